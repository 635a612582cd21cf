"""Compares boxes that dial out with boxes that listen, behind one edge: CPU for a request, and a failover.

python3 -m bench.dial_out [--apps 40000] [--rounds 60] [--swap]

Names decide which boxes are wardens, whose work counts too. So run it with and without --swap, and take the mean.
It checks every answer. `lamplighter drill --dial-out` times whole fleets.
"""

import argparse
import http.client
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from bench.api import TOKEN, call
from testing.drill.client import LAUNCHER, Fleet, Node

KINDS = ("listens", "dials")
CONNECTIONS = 32
PASSES = 100
HOSTNAMES = 400
WARM_UPS = 20


def answer(connection: http.client.HTTPConnection, hostname: str) -> dict[str, Any] | None:
    """Returns the demo app's answer, which must be that hostname's, or None for an error of the edge's."""
    reply = connection.getresponse()
    body = reply.read()
    if reply.status in (502, 503):
        return None
    said: dict[str, Any] = json.loads(body)
    if said["app"] != hostname:
        raise SystemExit(f"{hostname} was answered by {said}")
    return said


def served(edge: Node, hostname: str) -> dict[str, Any]:
    """Asks until an app answers."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with closing(http.client.HTTPConnection(*edge.listen, timeout=60)) as connection:
            connection.request("GET", "/", headers={"Host": hostname})
            if said := answer(connection, hostname):
                return said | {"at": time.monotonic()}
        time.sleep(0.05)
    raise SystemExit(f"{hostname} stayed dark")


def cpu_seconds(pids: list[int]) -> float:
    """Adds up user and system time."""
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def cost(edge: Node, box: Node, hostnames: list[str]) -> float:
    """Returns the microseconds of CPU that the edge and that box spend on one request."""
    connections = {name: http.client.HTTPConnection(*edge.listen, timeout=60) for name in hostnames[:CONNECTIONS]}
    pids = edge.pids("agent") + box.pids("agent")
    before = cpu_seconds(pids)
    for _ in range(PASSES):
        for hostname, connection in connections.items():
            connection.request("GET", "/", headers={"Host": hostname})
        for hostname, connection in connections.items():
            if not (said := answer(connection, hostname)) or said["box"] != box.name:
                raise SystemExit(f"{hostname} is on {box.name}, and got {said}")
    spent = cpu_seconds(pids) - before
    for connection in connections.values():
        connection.close()
    return 1e6 * spent / PASSES / len(connections)


def start_fleet(fleet: Fleet, folder: Path, apps: int, names: dict[str, str]) -> tuple[Node, dict[str, Node]]:
    """Returns the edge, and two boxes of each kind, once every slot has its owner."""

    def start(nodes: list[Node], path: str) -> None:
        for node in nodes:
            node.launch()
        for node in nodes:
            node.answering(path).result()

    start([Node(fleet, "store", "store", ["--profile=reference"])], "/healthz")
    subprocess.check_output([LAUNCHER, "init"], env=fleet.environment())
    edge = Node(fleet, "edge", "edge", [f"--admin-token={TOKEN}", "--threads=1"], pool="dc", dial_out=True)
    boxes = [
        Node(fleet, "box", f"{names[kind]}-{i}", ["--demo-app"], pool="dc", dial_out=kind == "dials")
        for kind in KINDS
        for i in (1, 2)
    ]
    start([edge, *boxes], "/readyz")
    (folder / "hostnames").write_text("".join(f"site-{i}.example\n" for i in range(apps)))
    subprocess.check_output([LAUNCHER, "hosts", "import", folder / "hostnames"], env=fleet.environment())
    while not call(edge, "GET", "/v1/fleet")["settled"]:
        time.sleep(1)
    return edge, {box.name: box for box in boxes}


def main() -> None:
    """Prints a row for each kind of box."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--apps", type=int, default=40_000, help=f"at least {HOSTNAMES}")
    parser.add_argument("--rounds", type=int, default=60)
    parser.add_argument("--swap", action="store_true", help="the boxes b-* listen, and a-* dial out")
    flags = parser.parse_args()
    names = dict(zip(KINDS, "ba" if flags.swap else "ab", strict=True))
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Fleet(Path(folder, "out"), TOKEN)) as fleet,
        ThreadPoolExecutor(HOSTNAMES) as pool,
    ):
        edge, boxes = start_fleet(fleet, Path(folder), max(flags.apps, HOSTNAMES), names)
        first = {said["app"]: said for said in pool.map(lambda i: served(edge, f"site-{i}.example"), range(HOSTNAMES))}
        held = {box: [name for name, said in first.items() if said["box"] == box] for box in boxes}

        costs = defaultdict(list)
        for turn in range(-WARM_UPS, flags.rounds):
            for kind in KINDS if turn % 2 else reversed(KINDS):
                box = f"{names[kind]}-{1 + turn // 2 % 2}"
                costs[kind if turn >= 0 else "warm-up"].append(cost(edge, boxes[box], held[box]))

        for kind in KINDS:
            boxes[f"{names[kind]}-1"].kill("all")
        died, dark = time.monotonic(), defaultdict(list)
        for said in pool.map(lambda name: served(edge, name), held["a-1"] + held["b-1"]):
            if said["generation"] <= first[said["app"]]["generation"]:
                raise SystemExit(f"{said} follows {first[said['app']]}")
            dark[first[said["app"]]["box"], said["box"]].append(said["at"] - died)

    for (dead, heir), seconds in sorted(dark.items()):
        print(f"failover from {dead} to {heir}: median {statistics.median(seconds):.2f} s, most {max(seconds):.2f}")
    medians = {kind: statistics.median(costs[kind]) for kind in KINDS}
    for kind in KINDS:
        print(
            f"{names[kind]}-* {kind}: {medians[kind]:.1f} us of CPU ({min(costs[kind]):.1f} to {max(costs[kind]):.1f})"
        )
    ratios = [dials / listens for dials, listens in zip(costs["dials"], costs["listens"], strict=True)]
    error = statistics.stdev(ratios) / len(ratios) ** 0.5
    print(f"ratio in a round: mean {statistics.geometric_mean(ratios):.3f}, standard error {error:.3f}")


if __name__ == "__main__":
    main()
