"""Deploys an app again and again under steady requests, and measures how long they wait beyond the app's own start.

python3 -m bench.deploys [--deploys 100] [--rps 100] [--start 0.3 | --runtime runc]

The store has the reference profile's latencies. The app notes how long it took to listen, from its first instruction.
Each deploy's figure is that of its slowest request, less that start. It exits 1 if any request fails or gets an older
version. With --runtime, which needs root and a static busybox, the app is a container and no start is subtracted.
"""

import argparse
import http.client
import json
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from testing.drill.client import LAUNCHER, Address, Fleet, Node, isolate

HOSTNAME = "shop.example"
TOKEN = "bench"
APP = """#!/bin/bash
BEGAN=$EPOCHREALTIME exec /usr/bin/python3 -c '
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
    def log_message(self, *_):
        pass
class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024
time.sleep(float(os.environ["START"]))
server = Server(("127.0.0.1", int(os.environ["PORT"])), Handler)
body = ("%s %f" % (os.environ["RELEASE"], time.time() - float(os.environ["BEGAN"]))).encode()
server.serve_forever()
'
"""


class Visit(NamedTuple):
    """One request. Its release is None if it failed."""

    sent: float
    took: float
    release: int | None
    start: float


def call(address: Address, method: str, path: str, body: object = None) -> tuple[int, bytes]:
    """One request to the edge's listener or its admin port."""
    with closing(http.client.HTTPConnection(*address, timeout=120)) as connection:
        headers = {"Host": HOSTNAME, "Authorization": f"Bearer {TOKEN}"}
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read()


def visit(edge: Node, due: float) -> Visit:
    """Counts from when the request was due, so that a stall hides nothing."""
    try:
        status, body = call(edge.listen, "GET", "/")
    except OSError:
        status = 0
    if status != 200:
        return Visit(due, time.monotonic() - due, None, 0)
    release, start = body.split()
    return Visit(due, time.monotonic() - due, int(release), float(start))


def visit_steadily(edge: Node, rps: float, stop: threading.Event) -> list[Visit]:
    """Sends at a fixed rate, whether or not replies come."""
    sent: list[Future[Visit]] = []
    with ThreadPoolExecutor(1000) as visitors:
        began = time.monotonic()
        while not stop.wait(max(0, (due := began + len(sent) / rps) - time.monotonic())):
            sent.append(visitors.submit(visit, edge, due))
    return [each.result() for each in sent]


def make_app(folder: Path, runtime: str | None, start: float) -> tuple[list[str], dict[str, str]]:
    """Returns the box's flags, and the app's definition."""
    folder.chmod(0o755)
    if runtime:
        (folder / "root/bin").mkdir(parents=True)
        shutil.copy(shutil.which("busybox") or "busybox", folder / "root/bin")
        serve = "echo $RELEASE 0 >/index.html; exec busybox httpd -f -p $PORT -h /"
        flags = [f"--app-runtime={runtime}", f"--app-image-dir={folder}/root"]
        return flags, {"image": f"rootfs:{folder}/root", "command": f"busybox sh -c '{serve}'"}
    (folder / "app").write_text(APP)
    (folder / "app").chmod(0o755)
    unprivileged = [] if os.geteuid() == 0 else ["--allow-shared-user", "--without-cgroups"]
    return [f"--app-command={folder}/app", *unprivileged], {"env.START": str(start)}


def start_fleet(fleet: Fleet, flags: list[str], keys: dict[str, str]) -> Node:
    """Returns the edge, once the app answers through it."""
    store = Node(fleet, "store", "store", ["--profile=reference"])
    store.launch()
    store.answering().result()
    subprocess.run([LAUNCHER, "init"], env=fleet.environment(), check=True, stdout=subprocess.DEVNULL)
    edge = Node(fleet, "edge", "edge", [f"--admin-token={TOKEN}"], pool="dc")
    nodes = [edge, Node(fleet, "box", "box", flags, pool="dc")]
    for node in nodes:
        node.launch()
    for node in nodes:
        node.answering("/readyz").result()
    call(edge.admin, "POST", "/v1/apps", {"app": "shop", "definition": keys | {"env.RELEASE": "0"}})
    call(edge.admin, "PUT", f"/v1/hostnames/{HOSTNAME}?wait=1m", {"app": "shop"})
    if visit(edge, 0).release != 0:
        raise SystemExit(f"the app does not answer: {call(edge.admin, 'GET', '/v1/apps/shop')}")
    return edge


def main() -> None:
    """Prints the figures, and what went wrong."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deploys", type=int, default=100)
    parser.add_argument("--rps", type=float, default=100)
    parser.add_argument("--start", type=float, default=0.3, help="seconds that the app sleeps before it listens")
    parser.add_argument("--runtime")
    flags = parser.parse_args()
    if flags.runtime:
        isolate()

    spans: list[tuple[float, float]] = []
    stop = threading.Event()
    with tempfile.TemporaryDirectory() as folder, closing(Fleet(Path(folder, "out"), TOKEN)) as fleet:
        edge = start_fleet(fleet, *make_app(Path(folder), flags.runtime, flags.start))
        with ThreadPoolExecutor(1) as traffic:
            visiting = traffic.submit(visit_steadily, edge, flags.rps, stop)
            try:
                for release in range(1, flags.deploys + 1):
                    began = time.monotonic()
                    status, answer = call(edge.admin, "POST", "/v1/apps/shop/deploy", {"env.RELEASE": str(release)})
                    if status != 200:
                        raise SystemExit(f"deploy {release} failed: {answer.decode()}")
                    spans.append((began, time.monotonic()))
                    time.sleep(0.3 + random.random() / 2)
            finally:
                stop.set()
        visits = visiting.result()

    starts = {each.release: each.start for each in visits}
    figures = {
        "added wait, slowest request": [
            max(each.took for each in visits if began <= each.sent <= ended) - starts[release]
            for release, (began, ended) in enumerate(spans, 1)
        ],
        "the app's own start": [starts[release] for release in range(1, len(spans) + 1)],
        "the whole deploy": [ended - began for began, ended in spans],
    }
    print(f"{'ms':30}{'p50':>7}{'p99':>7}{'most':>7}")
    for name, seconds in figures.items():
        at = statistics.quantiles(seconds, n=100, method="inclusive")
        print(f"{name:30}{1000 * at[49]:7.0f}{1000 * at[98]:7.0f}{1000 * max(seconds):7.0f}")
    failed = sum(each.release is None for each in visits)
    older = sum(
        each.release is not None and each.release < sum(ended < each.sent for _, ended in spans) for each in visits
    )
    print(f"{len(visits)} requests; {failed} failed; {older} got an older version after their deploy was confirmed")
    raise SystemExit(1 if failed or older else 0)


if __name__ == "__main__":
    main()
