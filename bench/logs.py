"""Times `apps logs` and its API on a large catalog, and checks the lines.

python3 -m bench.logs [--apps 40000]
"""

import argparse
import http.client
import json
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from bench.api import TOKEN, call, start_fleet
from testing.drill.client import LAUNCHER, Fleet, Node

TALKER = LAUNCHER.parents[1] / "cli/src/test/resources/apps/talker.py"
HOSTNAME = "talker.example"
LOGS = "/v1/apps/talker/logs"


def report(name: str, seconds: list[float]) -> None:
    """Prints one row."""
    print(f"{name:44}{len(seconds):6}{statistics.median(seconds):9.3f}{max(seconds):9.3f}", flush=True)


def timed(name: str, count: int, work: Callable[[], object]) -> None:
    """Does it that often, one after another."""
    seconds = []
    for _ in range(count):
        began = time.monotonic()
        work()
        seconds.append(time.monotonic() - began)
    report(name, seconds)


def visit(edge: Node, path: str = "/") -> None:
    """The app must answer."""
    with closing(http.client.HTTPConnection(*edge.listen, timeout=120)) as connection:
        connection.request("GET", path, headers={"Host": HOSTNAME})
        if connection.getresponse().read() != b"real":
            raise SystemExit("the app did not answer")


def delays(follower: "subprocess.Popen[str]", count: int) -> list[float]:
    """Returns the seconds from the app's writing of each line until the command has printed it."""
    assert follower.stdout
    entries = ((json.loads(line), time.time()) for line in follower.stdout)
    lines = [(entry["text"].split(), at) for (entry, at), _ in zip(entries, range(count + 40), strict=False)]
    numbers = [int(words[2]) for words, _ in lines]
    if numbers != list(range(numbers[0], numbers[0] + count + 40)):
        raise SystemExit(f"wrong lines: {numbers}")
    return [at - float(words[3]) for words, at in lines[40:]]


def main() -> None:
    """Prints a table."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--apps", type=int, default=40_000)
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, closing(Fleet(Path(folder, "out"), TOKEN)) as fleet:
        edge = start_fleet(fleet, Path(folder), flags.apps)
        subprocess.check_output([LAUNCHER, "cluster", "set", "rebalance=off"], env=fleet.environment())
        Path(folder).chmod(0o755)
        box = Node(fleet, "box", "real", [f"--app-command={shutil.copy(TALKER, folder)}"], pool="real")
        box.launch()
        box.answering("/readyz").result()
        call(edge, "POST", "/v1/apps", {"app": "talker", "definition": {"pools": "real"}})
        call(edge, "PUT", f"/v1/hostnames/{HOSTNAME}?wait=1m", {"app": "talker"})
        visit(edge)

        command = [str(LAUNCHER), "apps", "logs", "talker"]
        environment = fleet.environment() | {"LAMPLIGHTER_ADMIN_TOKEN": TOKEN}
        print(f"{'seconds':44}{'count':>6}{'median':>9}{'worst':>9}")
        timed("GET logs?last=100", 30, lambda: call(edge, "GET", LOGS + "?last=100"))
        since = f"{LOGS}?since={call(edge, 'GET', LOGS + '?last=0')['cursor']}"
        timed("GET logs?since=...", 100, lambda: call(edge, "GET", since))
        timed("apps logs", 5, lambda: subprocess.run(command, env=environment, capture_output=True, check=True))
        with subprocess.Popen(
            [*command, "-f", "--last=0", "--json"], env=environment, stdout=subprocess.PIPE, text=True
        ) as follower:
            try:
                report("from the app's write to apps logs -f", delays(follower, 400))
            finally:
                follower.terminate()
        timed("a request that writes a million lines", 5, lambda: visit(edge, "/flood"))


if __name__ == "__main__":
    main()
