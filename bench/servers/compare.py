#!/usr/bin/env python3
"""Counts the errors that visitors of ordinary servers meet behind a box, nginx and Traefik. Every answer is checked.

    bench/servers/compare.py [OTHER_CHECKOUT]

Needs nginx, node, gunicorn, uwsgi, php and traefik on PATH, and ports 23000 to 23199 of loopback.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from http.client import HTTPException, HTTPResponse
from pathlib import Path

HERE = Path(__file__).resolve().parent
SERVERS = ["python", "python-threads", "python-keepalive", "gunicorn", "gunicorn-threads", "uwsgi", "node", "php"]
FIRST_PORT = int(os.environ.get("FIRST_PORT", "23000"))
PORTS = iter(range(FIRST_PORT, FIRST_PORT + 200))
MEBIBYTE = 1 << 20


@dataclass(frozen=True)
class Workload:
    """Every second request is a POST with a body of this size."""

    name: str
    requests: int
    at_once: int
    path: str = "/"
    size: int = 100
    chunked: bool = False
    expect: bool = False


WORKLOADS = [
    Workload("steady", 1500, 8),
    Workload("burst", 200, 200, "/slow"),
    Workload("upload", 40, 4, size=4 * MEBIBYTE),
    Workload("expect", 40, 4, size=2 * MEBIBYTE, expect=True),
    Workload("chunked", 40, 4, size=10_000, chunked=True),
    Workload("chunked-large", 40, 4, size=MEBIBYTE, chunked=True),
    Workload("deny", 200, 4, "/deny"),
    Workload("deny-large", 80, 4, "/deny", size=8 * MEBIBYTE),
]


def visit(port: int, server: str, work: Workload, number: int) -> str:
    """One request on a connection of its own, read while it is sent. Returns "ok", or what went wrong."""
    post, path = number % 2 == 1, f"{work.path}{number}"
    body = b"x" * work.size if post else b""
    head = f"{'POST' if post else 'GET'} {path} HTTP/1.1\r\nHost: {server}.example\r\n"
    expected = (401, b"denied") if work.path == "/deny" else (200, f"{path} {len(body)}".encode())
    if post:
        head += "Expect: 100-continue\r\n" if work.expect else ""
        head += "Transfer-Encoding: chunked\r\n" if work.chunked else f"Content-Length: {len(body)}\r\n"
        body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body) if work.chunked else body

    def send(connection: socket.socket) -> None:
        with suppress(OSError):
            connection.sendall(f"{head}\r\n".encode() + body)

    try:
        with socket.create_connection(("127.0.0.1", port), timeout=20) as connection:
            threading.Thread(target=send, args=[connection], daemon=True).start()
            with HTTPResponse(connection) as reply:
                reply.begin()
                if (reply.status, reply.read()) == expected:
                    return "ok"
                return "wrong body" if reply.status == expected[0] else str(reply.status)
    except (OSError, HTTPException) as error:
        return type(error).__name__


def measure(port: int, server: str, work: Workload) -> tuple[Counter[str], float]:
    """Returns the errors by kind, and the seconds taken."""
    began = time.monotonic()
    with ThreadPoolExecutor(work.at_once) as pool:
        outcomes = Counter(pool.map(lambda number: visit(port, server, work, number), range(work.requests)))
    del outcomes["ok"]
    return outcomes, time.monotonic() - began


def wait_until(what: str, done: Callable[[], bool]) -> None:
    """Polls for up to two minutes."""
    deadline = time.monotonic() + 120
    while not done():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.3)


class Fronts:
    """Starts each front with servers of its own behind it, and returns its port."""

    def __init__(self, stack: ExitStack) -> None:
        """Whatever is started stops when the stack closes."""
        self.stack = stack
        self.dir = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.dir.chmod(0o755)  # For nginx's workers.

    def start(self, *command: str, **environment: str) -> None:
        """Runs a program in the background."""
        process = subprocess.Popen(
            command, env=os.environ | environment, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)

    def servers(self) -> dict[str, int]:
        """Starts one of each server, and returns their ports."""
        ports = {server: next(PORTS) for server in SERVERS}
        for server, port in ports.items():
            self.start(str(HERE / "serve"), LAMPLIGHTER_APP=server, PORT=str(port))
        return ports

    def lamplighter(self, checkout: Path) -> int:
        """Starts the checkout's store, box and edge. The box starts the servers."""
        launcher = str(checkout / "bin/lamplighter")
        store, edge = next(PORTS), next(PORTS)
        environment = {
            "AWS_ACCESS_KEY_ID": "bench",
            "AWS_SECRET_ACCESS_KEY": "bench-secret",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "LAMPLIGHTER_WITHOUT_CGROUPS": "true" if os.getuid() else "false",
            "LAMPLIGHTER_ALLOW_SHARED_USER": "true",
            "LAMPLIGHTER_ALLOW_V1_FREEZER": "true",
            "LAMPLIGHTER_BUCKET": "s3://bench",
            "LAMPLIGHTER_ENDPOINT": f"http://127.0.0.1:{store}",
        }

        def succeeds(*arguments: str) -> bool:
            done = subprocess.run(
                [launcher, *arguments], env=os.environ | environment, capture_output=True, check=False
            )
            return done.returncode == 0

        def node(role: str, port: int, *flags: str) -> None:
            addresses = ["--listen", f"127.0.0.1:{port}", "--admin", f"127.0.0.1:{next(PORTS)}"]
            self.start(launcher, role, "--name", role, "--pool", "bench", *addresses, *flags, **environment)

        self.start(launcher, "store", "--listen", f"127.0.0.1:{store}", "--data", f"{self.dir}/{store}", **environment)
        wait_until("the bucket is made", lambda: succeeds("init"))
        hosts = self.dir / "hosts.csv"
        hosts.write_text("hostname,app\n" + "".join(f"{server}.example,{server}\n" for server in SERVERS))
        wait_until("the hostnames are added", lambda: succeeds("hosts", "import", str(hosts)))
        app = ["--app-command", str(HERE / "serve"), "--app-env", f"PATH={os.environ['PATH']}"]
        node("box", next(PORTS), "--data", f"{self.dir}/box{store}", *app)
        node("edge", edge)
        return edge

    def nginx(self, keep_alive: bool) -> int:
        """By default nginx buffers each body, and opens a connection for each request."""
        port = next(PORTS)
        pool = "keepalive 32;" if keep_alive else ""
        proxying = 'proxy_http_version 1.1; proxy_set_header Connection "";' if keep_alive else ""
        sites = "".join(
            f"upstream {server} {{ server 127.0.0.1:{upstream}; {pool} }}"
            f"server {{ listen 127.0.0.1:{port}; server_name {server}.example;"
            f"location / {{ proxy_pass http://{server}; {proxying} }} }}"
            for server, upstream in self.servers().items()
        )
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        temporary = "".join(f"{kind}_temp_path {self.dir}/{kind}{port};" for kind in kinds)
        config = self.dir / f"nginx{port}.conf"
        config.write_text(
            f"daemon off; pid {config}.pid; events {{ worker_connections 4096; }}"
            f"http {{ access_log off; client_max_body_size 0; {temporary} {sites} }}"
        )
        self.start("nginx", "-e", "stderr", "-c", str(config))
        return port

    def traefik(self) -> int:
        """Traefik streams each body, and keeps its connections."""
        port = next(PORTS)
        routers = {server: {"rule": f"Host(`{server}.example`)", "service": server} for server in SERVERS}
        services = {
            server: {"loadBalancer": {"servers": [{"url": f"http://127.0.0.1:{upstream}"}]}}
            for server, upstream in self.servers().items()
        }
        config = self.dir / "traefik.yml"
        config.write_text(json.dumps({"http": {"routers": routers, "services": services}}))
        quiet = ["--global.checknewversion=false", "--global.sendanonymoususage=false"]
        self.start(
            "traefik", *quiet, f"--entrypoints.web.address=127.0.0.1:{port}", f"--providers.file.filename={config}"
        )
        return port


def compare(fronts: dict[str, int], server: str) -> None:
    """Prints a row for each workload."""

    def all_answer() -> bool:
        return all(visit(port, server, WORKLOADS[0], 0) == "ok" for port in fronts.values())

    wait_until(f"{server} answers", all_answer)
    for work in WORKLOADS:
        results = {front: measure(port, server, work) for front, port in fronts.items()}
        errors = {front: outcomes.total() for front, (outcomes, _) in results.items()}
        cells = "".join(f"{errors[front]:>9} {seconds:4.1f}s" for front, (_, seconds) in results.items())
        kinds = {front: dict(outcomes) for front, (outcomes, _) in results.items() if outcomes}
        print(f"{server:<17}{work.name:<14}{cells}  {kinds or ''}", flush=True)


def main() -> None:
    """Prints the table."""
    with ExitStack() as stack:
        start = Fronts(stack)
        fronts = {"box": start.lamplighter(HERE.parent.parent)}
        if sys.argv[1:]:
            fronts["other"] = start.lamplighter(Path(sys.argv[1]))
        fronts |= {"nginx": start.nginx(False), "nginx-pooled": start.nginx(True), "traefik": start.traefik()}
        print(f"{'errors, and time':<31}" + "".join(f"{front:>15}" for front in fronts))
        for server in SERVERS:
            compare(fronts, server)


if __name__ == "__main__":
    main()
