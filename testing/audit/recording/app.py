#!/usr/bin/env -S python3 -S
"""A counter app that logs, on its own, when it can act, what it is asked and what it saves.

Each time is read before the line is written, so the app was certainly running at that time.
"""

# The image has only what is imported here, and Python would load the first three later.
import array  # noqa: F401
import encodings.idna
import encodings.latin_1  # noqa: F401
import json
import os
import select
import signal
import socket
import struct
import sys
import threading
import time
from contextlib import suppress

TICK_S = 0.1
# Long enough for a child that nobody stopped to overlap the next run.
ORPHAN_S = 30
# Within the default `--stop-timeout`.
LINGER_S = 2.5
# Every twentieth commit is this much longer, so that a shared slot's state spills into pages.
PADDING = 3000
VERSION = os.environ.get("AUDIT_VERSION", "")
HUNG = threading.Event()
RUN = os.urandom(6).hex()


def _audits_files() -> list[int]:
    """Opens the log and the folder of marks. A container has no path to them, and the audit hands them in."""
    if log := os.environ.get("AUDIT_LOG"):
        marks = os.path.join(os.path.dirname(log), "work", "marks")
        return [os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644), os.open(marks, os.O_RDONLY)]
    with socket.create_server(f"/tmp/{sys.argv[1]}", family=socket.AF_UNIX) as server:
        # The audit looks once at each new process, and may have seen this one too soon.
        if (beacon := os.fork()) == 0:
            signal.pause()
        files = socket.recv_fds(server.accept()[0], 1, 2)[1]
        os.kill(beacon, signal.SIGKILL)
        os.waitpid(beacon, 0)
        return files


def _log(what: str, **more: object) -> None:
    os.write(LOG, json.dumps({"at": time.time(), "what": what, "run": RUN, **SELF, **more}).encode() + b"\n")


def _tick() -> None:
    # The audit removes this when it ends. Nothing else would end a driver's app that its box failed to kill.
    while os.access("running", os.F_OK, dir_fd=MARKS):
        time.sleep(TICK_S)
        _log("tick")
    os._exit(0)


def _start_child() -> None:
    """Forks a ticking process in a session of its own, which the box must stop along with the app."""
    parent = os.getpid()
    if os.fork() == 0:
        os.setsid()
        threading.Thread(target=_tick, daemon=True).start()
        while os.getppid() == parent:
            time.sleep(1)
        time.sleep(ORPHAN_S)
        os._exit(0)


def _stop(_number: int, _frame: object) -> None:
    """Dies of SIGTERM, but not at once if the audit has left it a mark. Taking the mark tells the audit of the stop."""
    with suppress(FileNotFoundError):
        os.remove(f"{SELF['box']}-{SELF['app']}.lingers", dir_fd=MARKS)
        _log("stopping")
        time.sleep(LINGER_S)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


def _ask_state(method: str, body: str = "") -> socket.socket:
    # Plain sockets, since importing http.client would triple the time that each wake takes.
    authority, _, path = os.environ["LAMPLIGHTER_STATE_URL"].removeprefix("http://").partition("/")
    host, _, port = authority.rpartition(":")
    request = (
        f"{method} /{path} HTTP/1.1\r\nHost: {authority}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {os.environ['LAMPLIGHTER_STATE_TOKEN']}\r\n\r\n{body}"
    )
    connection = socket.create_connection((host, int(port)))
    connection.sendall(request.encode())
    return connection


def _first_effect() -> float:
    """When the run could first act. A container may begin earlier, so it awaits an answer to a packet or a call."""
    if "AUDIT_LOG" in os.environ:
        return time.time()
    with open("/etc/resolv.conf", encoding="latin-1") as settings:
        name_server = settings.read().split()[1]
    with socket.socket() as packet, _ask_state("GET") as call:
        packet.setblocking(False)
        packet.connect_ex((name_server, 53))
        select.select([call], [packet], [])
        answered = time.time()
        call.recv(1)  # A run that hangs up on it is not adopted.
    return answered


def _state(method: str, body: str = "") -> tuple[int, bytes]:
    try:
        with _ask_state(method, body) as connection:
            head, _, content = connection.makefile("rb").read().partition(b"\r\n\r\n")
        return int(head.split()[1]), content
    except (OSError, IndexError):
        return 503, b""


class _Counter:
    """Commits one total at a time, and shows only totals that are saved."""

    def __init__(self) -> None:
        status, body = _state("GET")
        if status not in (200, 404):
            raise SystemExit(f"cannot read the state: status {status}")
        self.saved: int = json.loads(body)["count"] if status == 200 else 0
        self._issued = self.saved
        self._numbering = threading.Lock()
        self._committing = threading.Lock()

    def add_one(self) -> int | None:
        with self._numbering:
            self._issued += 1
            mine = self._issued
        with self._committing:
            if self.saved < mine:
                total, sent = self._issued, time.time()
                if _state("PUT", json.dumps({"count": total}) + " " * PADDING * (total % 20 == 1))[0] != 204:
                    return None
                self.saved = total
                _log("saved", at=sent)
        return mine


def _answer(connection: socket.socket, counter: _Counter) -> None:
    with suppress(ConnectionError), connection, connection.makefile("r", encoding="latin-1") as lines:
        method = lines.readline().partition(" ")[0]
        headers = {}
        while line := lines.readline().strip():
            name, _, value = line.partition(":")
            headers[name.lower()] = value.strip()
        if "audit-hang" in headers:
            HUNG.set()
        if HUNG.is_set():
            threading.Event().wait()
        if "audit-request" not in headers:  # The box is only testing whether the app listens, or answers.
            connection.sendall(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n" if method else b"")
            lines.read()
            return
        leaks = [name for name, value in headers.items() if value == "from-a-client"]
        raised = headers.get("lamplighter-generation", "")
        generation = int(raised) if raised.isdigit() else SELF["generation"]
        _log("request", request=int(headers["audit-request"]), generation=generation, leaks=leaks)
        time.sleep(float(headers.get("audit-delay", 0)))
        count = counter.add_one() if method == "POST" else counter.saved
        body = json.dumps({**SELF, "generation": generation, "count": count, "version": VERSION})
        status = "502 Not Saved" if count is None else "200 OK"
        reply = f"HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        _log("answer", request=int(headers["audit-request"]), generation=generation)
        connection.sendall(reply.encode())
        lines.read()  # The box closes first.


def _main() -> None:
    if VERSION == "broken" or os.access(f"{SELF['box']}-{SELF['app']}.broken", os.F_OK, dir_fd=MARKS):
        raise SystemExit("the audit has broken this app")
    _log("start", at=_first_effect(), leaks=[name for name in os.environ if name.startswith("AWS_")])
    _start_child()
    signal.signal(signal.SIGTERM, _stop)
    threading.Thread(target=_tick, daemon=True).start()
    counter = _Counter()
    with socket.create_server(("127.0.0.1", int(os.environ["PORT"])), backlog=1024) as server:
        # No connection is left in TIME_WAIT, which would keep one of the box's few ports taken for a minute.
        server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        while True:
            threading.Thread(target=_answer, args=(server.accept()[0], counter), daemon=True).start()


if __name__ == "__main__":
    SELF = {
        "app": os.environ["LAMPLIGHTER_APP"],
        "box": os.environ["LAMPLIGHTER_BOX"],
        "generation": int(os.environ["LAMPLIGHTER_GENERATION"]),
    }
    LOG, MARKS = _audits_files()
    _main()
