#!/usr/bin/env python3
"""An app for the end-to-end tests: it records every moment at which it runs, and misbehaves on request.

The app, and a child that does its best to get away, each append "APP BOX GENERATION ROLE PID NANOS" to the file
PROBE_LOG every few milliseconds. An app named crash.* exits at once, mute.* never listens, stubborn.* ignores SIGTERM,
and committer.* commits all the time and records the answers as the role "commit-STATUS".
Any app exits at once if PROBE_CRASH is set.
workers.* has a worker in a process group of its own, which records being continued as "woke".
"""

import base64
import hashlib
import http.client
import json
import os
import signal
import socketserver
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler
from urllib.parse import urlsplit

TICK_S = 0.02
CHUNK = 1 << 16
WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"


def record(log: str, who: str, role: str) -> None:
    """Appends one line; ends the process once the test has removed the file."""
    try:
        file = os.open(log, os.O_WRONLY | os.O_APPEND)
    except FileNotFoundError:
        os._exit(1)
    os.write(file, f"{who} {role} {os.getpid()} {time.monotonic_ns()}\n".encode())
    os.close(file)


def tick(log: str, who: str, role: str) -> None:
    """Records that this process is running, for as long as it is."""
    while True:
        record(log, who, role)
        time.sleep(TICK_S)


def start_worker(log: str, who: str) -> None:
    """Like a server's worker that reloads on SIGHUP."""
    worker = os.fork()
    if worker == 0:
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        signal.signal(signal.SIGCONT, lambda _signal, _frame: record(log, who, "woke"))
        tick(log, who, "worker")
    os.setpgid(worker, worker)


def call_state_api(method: str, body: bytes | None = None) -> tuple[int, bytes]:
    """Sends one request to the state API, with this run's token."""
    url = urlsplit(os.environ["LAMPLIGHTER_STATE_URL"])
    connection = http.client.HTTPConnection(url.netloc)
    connection.request(method, url.path, body, {"Authorization": "Bearer " + os.environ["LAMPLIGHTER_STATE_TOKEN"]})
    response = connection.getresponse()
    return response.status, response.read()


def commit_for_ever(log: str, who: str) -> None:
    """Commits this run's identity again and again."""
    while True:
        status, _ = call_state_api("PUT", who.encode())
        record(log, who, f"commit-{status}")
        time.sleep(TICK_S)


class Handler(BaseHTTPRequestHandler):
    """Each path is one kind of traffic."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        """Serves the kind of reply that the path names."""
        match self.path.strip("/").split("/"):
            case ["slow", millis]:
                record(os.environ["PROBE_LOG"], identity(), "slow")
                time.sleep(int(millis) / 1000)
                self._reply(200, b"slow")
            case ["download", size]:
                self._download(int(size))
            case ["events"]:
                self._events()
            case ["websocket"]:
                self._websocket()
            case ["state"]:
                self._reply(*call_state_api("GET"))
            case ["environment", pid]:
                self._environment(int(pid))
            case ["exit"]:
                os._exit(3)
            case _:
                about = {"pid": os.getpid(), "uid": os.getuid(), "env": dict(os.environ), "headers": dict(self.headers)}
                self._reply(200, json.dumps(about).encode())

    def do_POST(self) -> None:
        """Answers the SHA-256 of the body."""
        if self.path == "/acknowledge":
            self._acknowledge()
            return
        digest = hashlib.sha256()
        left = int(self.headers["Content-Length"])
        while left > 0 and (chunk := self.rfile.read(min(left, CHUNK))):
            digest.update(chunk)
            left -= len(chunk)
        self._reply(200, digest.hexdigest().encode())

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Keeps requests out of the log."""

    def _reply(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def _acknowledge(self) -> None:
        """Begins a 200, and reads the body only once the test has made the file PROBE_LOG.read."""
        log = os.environ["PROBE_LOG"]
        self.send_response(200)
        self.send_header("Content-Length", "2")
        self.end_headers()
        while not os.access(log + ".read", os.F_OK):
            time.sleep(TICK_S)
        body = self.rfile.read(int(self.headers["Content-Length"]))
        record(log, identity(), f"stored-{len(body)}")
        self.wfile.write(b"ok")

    def _environment(self, pid: int) -> None:
        """Says only whether that process's environment can be read."""
        try:
            os.close(os.open(f"/proc/{pid}/environ", os.O_RDONLY))
        except PermissionError:
            self._reply(403, b"")
        else:
            self._reply(200, b"")

    def _download(self, size: int) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(size))
        self.end_headers()
        for offset in range(0, size, CHUNK):
            self.wfile.write(b"x" * min(CHUNK, size - offset))

    def _events(self) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.send_header("Connection", "close")
        self.end_headers()
        while True:
            self.wfile.write(f"data: {os.getpid()}\n\n".encode())
            time.sleep(0.1)

    def _websocket(self) -> None:
        """Echoes frames of up to 125 bytes."""
        proof = hashlib.sha1((self.headers["Sec-WebSocket-Key"] + WEBSOCKET_GUID).encode(), usedforsecurity=False)
        self.send_response(101)
        self.send_header("Upgrade", "websocket")
        self.send_header("Connection", "Upgrade")
        self.send_header("Sec-WebSocket-Accept", base64.b64encode(proof.digest()).decode())
        self.end_headers()
        self.close_connection = True
        while head := self.rfile.read(2):
            mask = self.rfile.read(4)
            payload = bytes(byte ^ mask[i % 4] for i, byte in enumerate(self.rfile.read(head[1] & 0x7F)))
            self.wfile.write(bytes([head[0], len(payload)]) + payload)


class Server(socketserver.ThreadingTCPServer):
    """Does not ask for SO_REUSEADDR, as a careless app would not."""

    daemon_threads = True
    request_queue_size = 256


def identity() -> str:
    """The first three fields of a line."""
    return " ".join(os.environ[f"LAMPLIGHTER_{name}"] for name in ("APP", "BOX", "GENERATION"))


def main() -> None:
    """Runs as the app or, given arguments, as the child that gets away."""
    if len(sys.argv) > 1:
        if os.fork() == 0:
            tick(sys.argv[1], sys.argv[2], "daemon")
        return
    log, who = os.environ["PROBE_LOG"], identity()
    record(log, who, "start")
    print("hello from the probe", flush=True)
    if who.startswith("crash.") or "PROBE_CRASH" in os.environ:
        sys.exit(7)
    if who.startswith("stubborn."):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if who.startswith("workers."):
        start_worker(log, who)
    if who.startswith("committer."):
        threading.Thread(target=commit_for_ever, args=(log, who), daemon=True).start()
    threading.Thread(target=tick, args=(log, who, "app"), daemon=True).start()
    # A new session, an empty environment, and a parent that exits at once.
    may_leave = os.environ["PROBE_IN_CGROUP"] == "true"
    subprocess.run([sys.executable, __file__, log, who], env={}, start_new_session=may_leave, check=True)
    if who.startswith("mute."):
        signal.pause()
    Server(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()


if __name__ == "__main__":
    main()
