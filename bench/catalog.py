"""Times a catalog of any size on real processes, on a store with the reference latency, and checks every answer.

python3 -m bench.catalog [--release FOLDER] [--hostnames N] [--rate N] [--edges N] [--skip STEP,...]
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from testing.drill.client import LAUNCHER, Address, Fleet, Node

TOKEN = "bench-dummy-admin-token"
CHURN_S = 20
BOXES = 3
AWAKE_ON_A_BOX = 150
DEFINITION = {"memory": "64MiB", "env.A": "1"}


def call(address: Address, method: str, path: str, headers: dict[str, str], body: object = None) -> int:
    """Returns the status of one request."""
    with closing(http.client.HTTPConnection(*address, timeout=120)) as connection:
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        reply = connection.getresponse()
        reply.read()
        return reply.status


def api(node: Node, method: str, path: str, body: object = None) -> int:
    """The same on the admin port."""
    return call(node.admin, method, path, {"Authorization": f"Bearer {TOKEN}"}, body)


def visit(edge: Node, hostname: str) -> int:
    """The same as a visitor."""
    return call(edge.listen, "GET", "/", {"Host": hostname})


def report(name: str, **figures: float) -> None:
    """Prints one line of JSON."""
    print(json.dumps({name: {key: round(value, 2) for key, value in figures.items()}}), flush=True)


def megabytes(pids: Sequence[int], field: str, file: str = "status") -> int:
    """Adds up a field of the processes' files under /proc."""
    return sum(int(Path(f"/proc/{pid}/{file}").read_text().split(field + ":")[1].split()[0]) for pid in pids) >> 10


def churn(
    name: str, names: Sequence[str], rate: int, change: Callable[[str], int], holds: Callable[[str], bool]
) -> None:
    """Sends one change for each name at a fixed rate. Each must hold from the moment that it is confirmed."""

    def timed(one: str, due: float) -> tuple[float, bool, bool]:
        failed = change(one) >= 300
        return time.monotonic() - due, failed, not failed and not holds(one)

    with ThreadPoolExecutor(2000) as pool:
        began, sent = time.monotonic(), []
        for i, one in enumerate(names):
            due = began + i / rate
            time.sleep(max(0, due - time.monotonic()))
            sent.append(pool.submit(timed, one, due))
    results = sorted(future.result() for future in sent)
    report(
        name,
        p50_s=results[len(results) // 2][0],
        p99_s=results[len(results) * 99 // 100][0],
        refused=sum(failed for _, failed, _ in results),
        edge_behind=sum(behind for _, _, behind in results),
    )


class Bench:
    """A store and three boxes, and the release that runs on them."""

    def __init__(self, fleet: Fleet, program: Path) -> None:
        """Starts them."""
        self.fleet, self.program = fleet, program
        self.start(Node(fleet, "store", "store", ["--profile", "reference"]), "/healthz")
        self.run("init")
        self.boxes = [self.start(Node(fleet, "box", f"box-{i}", ["--demo-app"], pool="dc")) for i in range(BOXES)]

    def start(self, node: Node, path: str = "/readyz") -> Node:
        """Returns the node once it answers."""
        node.launch(self.program)
        node.answering(path).result()
        return node

    def run(self, *arguments: str | Path, check: bool = True) -> dict[str, float]:
        """Returns what the command took, and how it exited."""
        began = time.monotonic()
        command = subprocess.Popen([self.program, *arguments], env=self.fleet.environment(), stdout=subprocess.DEVNULL)
        _, status, usage = os.wait4(command.pid, 0)
        if check and status:
            raise SystemExit(f"{arguments} failed")
        cpu = usage.ru_utime + usage.ru_stime
        return {"s": time.monotonic() - began, "cpu_s": cpu, "mb": usage.ru_maxrss >> 10, "exit": status >> 8}

    def fill(self, hostnames: Path) -> None:
        """Imports the file, and waits until every hostname has an owner."""
        began = time.monotonic()
        report("import", **self.run("hosts", "import", hostnames))
        while self.run("status", check=False)["exit"]:
            time.sleep(0.5)
        report("all_bound", s=time.monotonic() - began)
        time.sleep(3)
        report("status", **self.run("status"))
        report("hosts add", **self.run("hosts", "add", "one-more.example"))
        # From now on each new app must be raised above this one's generation, as in any fleet that has been in use.
        report("apps delete", **self.run("apps", "delete", "one-more.example"))

    def new_edge(self, name: str, sample: Sequence[str]) -> Node:
        """Starts an edge, and has it wake some apps."""
        began = time.monotonic()
        edge = self.start(Node(self.fleet, "edge", name, ["--admin-token", TOKEN], pool="dc"))
        statuses = {visit(edge, sample[0])}
        took = time.monotonic() - began
        statuses |= {visit(edge, hostname) for hostname in sample}
        if statuses != {200}:
            raise SystemExit(f"imported hostnames gave {statuses}")
        report("new_edge", s=took, peak_mb=megabytes(edge.pids("agent"), "VmHWM"))
        return edge


def main() -> None:
    """Prints a line of JSON for each step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=Path, default=LAUNCHER.parents[1])
    parser.add_argument("--hostnames", type=int, default=40_000)
    parser.add_argument("--rate", type=int, default=200, help="creations, and then deletions, a second")
    parser.add_argument("--edges", type=int, default=1, help="that share the changes")
    parser.add_argument("--skip", default="", help="any of churn, definitions, export")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, closing(Fleet(Path(folder) / "fleet", "bench-secret")) as fleet:
        hostnames = Path(folder) / "hostnames"
        with hostnames.open("w+") as file:
            file.writelines(f"{random.getrandbits(64):016x}.sites.example\n" for _ in range(args.hostnames))
            file.seek(0)
            sample = file.read(100_000).split()[: BOXES * AWAKE_ON_A_BOX]
        bench = Bench(fleet, args.release.resolve() / "bin/lamplighter")
        bench.fill(hostnames)
        edges = [bench.new_edge(f"edge-{i}", sample) for i in range(args.edges)]
        edge, box = edges[0], bench.boxes[0]
        if args.hostnames <= 100_000 and api(box, "GET", "/v1/hostnames") != 200:
            raise SystemExit("a box did not list its hostnames")
        report(
            "box", apps=args.hostnames // BOXES, pss_mb=megabytes(box.pids("agent_and_guard"), "Pss", "smaps_rollup")
        )
        names = [f"{random.getrandbits(64):x}.new.example" for _ in range(args.rate * CHURN_S)]
        if "churn" not in args.skip:
            churn(
                "create",
                names,
                args.rate,
                lambda name: api(random.choice(edges), "PUT", f"/v1/hostnames/{name}"),
                lambda name: visit(edge, name) == 200,
            )
            churn(
                "delete",
                names,
                args.rate,
                lambda name: api(random.choice(edges), "DELETE", f"/v1/apps/{name}"),
                lambda name: visit(edge, name) == 404,
            )
        if "definitions" not in args.skip:

            def create(name: str) -> int:
                return api(random.choice(edges), "POST", "/v1/apps", {"app": name, "definition": DEFINITION})

            churn("create_defined", names, args.rate, create, lambda name: create(name) == 409)
        report("edge_afterwards", peak_mb=megabytes(edge.pids("agent"), "VmHWM"))
        if "export" not in args.skip:
            report("export", **bench.run("hosts", "export"))
            report("import_again", **bench.run("hosts", "import", hostnames))


if __name__ == "__main__":
    main()
