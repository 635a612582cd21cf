"""Upgrades every box and edge of a fleet on loopback by SIGUSR2, from one build to another, under load.

Both builds are of this checkout, and the second has another version. Requests go out at a fixed rate, and each box
carries WebSockets. It prints how long requests took before and during the upgrade. It exits 1 if a request or a
WebSocket fails, a count is wrong, an app restarts or moves, or a node does not end up on the second build.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.upgrade import NEW, BrokenError, Fleet, say, start_old, wait_until
from testing.drill.client import Address, FleetError, Node

# Requests count as near a box's hand-over if they were open within this many seconds of it.
NEAR_S = 1


class Sample(NamedTuple):
    """One answered request."""

    method: str
    box: str
    due: float
    took: float


def make_builds(out: Path) -> tuple[Path, Path]:
    """Unpacks this checkout's release twice, and makes the start-up caches."""
    archive = subprocess.check_output([NEW / "bin/release", out], text=True).strip()
    first, second = out / "first", out / "second"
    for home in first, second:
        home.mkdir()
        subprocess.run(["tar", "-xzf", archive, "--strip-components=1", "-C", home], check=True)
    for jar in (first / "lib").glob("lamplighter*.jar"):
        with zipfile.ZipFile(jar) as source, zipfile.ZipFile(second / "lib" / jar.name, "w") as target:
            for entry in source.infolist():
                body = source.read(entry)
                if entry.filename == "META-INF/MANIFEST.MF":
                    body = re.sub(rb"(Implementation-Version: \S+)", rb"\1-next", body)
                target.writestr(entry, body)
    for home in first, second:
        subprocess.run([home / "bin/lamplighter", "--version"], env=os.environ | {"LAMPLIGHTER_AOT": "on"}, check=True)
    return first, second


class Load:
    """One client for each hostname, so that it knows what every answer must say."""

    def __init__(self) -> None:
        """Has no client yet."""
        self.samples: list[Sample] = []
        self.failures: list[str] = []
        self.echoes = 0
        self.answered: set[str] = set()

    def visit(self, hostname: str, edge: Address, gap: float) -> None:
        """Keeps its connection for as long as the edge lets it, and repeats nothing."""
        connection = http.client.HTTPConnection(*edge, timeout=70)
        expected = None
        due = time.monotonic() + random.uniform(0, gap)
        while True:
            time.sleep(max(0, due - time.monotonic()))
            method = "POST" if random.random() < 0.1 else "GET"
            try:
                connection.request(method, "/", headers={"Host": hostname})
                body = connection.getresponse().read()
                answer = json.loads(body)
            except (OSError, http.client.HTTPException, ValueError) as error:
                self.failures.append(f"{time.strftime('%T')} {method} {hostname}: {getattr(error, 'doc', error)!r}")
                return
            if expected and answer != expected | {"count": expected["count"] + (method == "POST")}:
                self.failures.append(f"{method} gave {answer} after {expected}")
            self.samples.append(Sample(method, answer["box"], due, time.monotonic() - due))
            self.answered.add(hostname)
            due = (due if expected else time.monotonic()) + gap
            expected = answer

    def chat(self, hostname: str, edge: Address) -> None:
        """Has one WebSocket echo a frame, five times a second."""
        try:
            with socket.create_connection(edge, timeout=70) as link, link.makefile("rb") as replies:
                link.sendall(
                    f"GET / HTTP/1.1\r\nHost: {hostname}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n".encode()
                )
                while replies.readline().strip():
                    pass
                while link.send(b"\x81\x81\0\0\0\0x") and replies.read(3) == b"\x81\x01x":
                    self.echoes += 1
                    time.sleep(0.2)
        except OSError as error:
            self.failures.append(f"{time.strftime('%T')} the WebSocket of {hostname} failed: {error}")
        else:
            self.failures.append(f"{time.strftime('%T')} the WebSocket of {hostname} was closed")


def upgrade(fleet: Fleet, node: Node) -> float:
    """Signals the process that was first started, and returns when another took over."""
    fleet.reload(node)
    return time.monotonic()


def report(title: str, samples: list[Sample]) -> None:
    """Prints a line for reads, and one for commits."""
    for method in "GET", "POST":
        if took := sorted(1000 * sample.took for sample in samples if sample.method == method):
            middle, high = took[len(took) // 2], took[len(took) * 99 // 100]
            print(f"{title:24} {len(took):6} {method:4} p50 {middle:4.0f}  p99 {high:4.0f}  most {took[-1]:4.0f} ms")


def run(fleet: Fleet, load: Load, options: argparse.Namespace) -> None:
    """Starts the fleet from a link to the first build, points that at the second, and goes through the nodes."""
    first, second = make_builds(fleet.out)
    installed = fleet.out / "installed"
    installed.symlink_to(first)
    hostnames = [f"site-{number}.example" for number in range(options.apps_per_box * options.boxes)]
    start_old(fleet, installed, hostnames, ["rebalance=off", *options.set])
    for number, hostname in enumerate(hostnames):
        edge = fleet.edges[number % len(fleet.edges)].listen
        threading.Thread(target=load.visit, args=(hostname, edge, len(hostnames) / options.rps), daemon=True).start()
        if not options.demo_app:
            threading.Thread(target=load.chat, args=(hostname, edge), daemon=True).start()
        time.sleep(0.02)
    wait_until("every hostname answers", lambda: len(load.answered) == len(hostnames))
    time.sleep(5)
    quiet_from = time.monotonic()
    time.sleep(15)

    say("upgrading")
    began = time.monotonic()
    installed.unlink()
    installed.symlink_to(second)
    nodes = random.sample([*fleet.edges, *fleet.boxes], len(fleet.edges) + len(fleet.boxes))
    with ThreadPoolExecutor(options.at_once) as machines:
        handed = dict(machines.map(lambda node: (node.name, upgrade(fleet, node)), nodes))
    say(f"{len(nodes)} nodes took {time.monotonic() - began:.0f} s")
    time.sleep(10)

    samples = list(load.samples)
    report("before", [sample for sample in samples if quiet_from < sample.due < began])
    report("during the upgrade", [sample for sample in samples if began < sample.due < max(handed.values()) + NEAR_S])
    report("near its box's hand-over", [s for s in samples if -NEAR_S - s.took < s.due - handed[s.box] < NEAR_S])
    versions = json.loads(fleet.must(second, "status", "--json"))["versions"]
    if not all(version.endswith("-next") for version in versions):
        raise BrokenError(f"the boxes run {versions}")


def main() -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser(prog="python3 -m bench.reload", description=__doc__)
    parser.add_argument("--boxes", type=int, default=60)
    parser.add_argument("--edges", type=int, default=3)
    parser.add_argument("--apps-per-box", type=int, default=4)
    parser.add_argument("--rps", type=int, default=600)
    parser.add_argument("--at-once", type=int, default=3, help="how many nodes are upgraded at a time")
    parser.add_argument("--demo-app", action="store_true", help="in place of processes, which need Node")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the fleet")
    options = parser.parse_args()
    out = Path(tempfile.mkdtemp(prefix="lamplighter-reload-"))
    out.chmod(0o755)
    app = shutil.copy(Path(__file__).with_name("reload-app.cjs"), out)
    fleet = Fleet(out, options.boxes, options.edges, "--demo-app" if options.demo_app else f"--app-command={app}", "on")
    print(f"Logs are in {out}.", flush=True)
    load = Load()
    with contextlib.closing(fleet.processes):
        try:
            run(fleet, load, options)
        except (BrokenError, FleetError, TimeoutError) as error:
            load.failures.insert(0, repr(error))
        failures = list(load.failures)
    print(*failures[:20], f"{len(load.samples)} requests, {load.echoes} echoes, {len(failures)} failures.", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
