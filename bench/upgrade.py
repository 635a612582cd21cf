"""Upgrades a fleet on loopback from an older release to this checkout, under load, and checks every answer.

From format 3 or 4, nodes are upgraded one by one. The format is raised while an old command and edge are paused.
From an earlier format, the bucket is converted in a planned stop. It prints how long hostnames were dark. It exits 1
if a confirmed commit or a hostname is lost, a generation falls, a request fails outside that stop, the stop is over
60 s, or the older release is not shut out at the end.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from testing.drill import client
from testing.drill.client import Address, FleetError, Node

NEW = client.LAUNCHER.parents[1]
CLIENTS = 16
SAMPLE = 320
MOST_DARK_S = 60
# It stores a field that format 3 lacks.
NEW_CHANGE = ["hosts", "add", "new.example", "--request-id", "once"]


class BrokenError(Exception):
    """A step of the upgrade did not do what the docs say."""


def wait_until(what: str, condition: Callable[[], bool], seconds: float = 120) -> None:
    """Polls the condition, and fails after that long."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise BrokenError(f"gave up waiting until {what}")
        time.sleep(0.2)


class Fleet:
    """Starts and stops the processes of either release."""

    def __init__(self, out: Path, boxes: int, edges: int = 2, app: str = "--demo-app", cache: str = "off") -> None:
        """Plans a store, and that many boxes and edges."""
        self.out = out
        variables = {"LAMPLIGHTER_AOT": cache}
        self.processes = fleet = client.Fleet(out, "upgrade-secret", environment=os.environ | variables)
        self.store = Node(fleet, "store", "store", ["--profile=reference"])
        self.boxes = [Node(fleet, "box", f"box-{n}", [app], pool=f"pool-{n % 2}") for n in range(boxes)]
        self.edges = [Node(fleet, "edge", f"edge-{n}", pool=f"pool-{n}") for n in range(edges)]
        self.env = fleet.environment()

    def run(self, release: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Runs one of the operator's commands."""
        command = [str(release / "bin/lamplighter"), *arguments]
        return subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=300, check=False)

    def must(self, release: Path, *arguments: str) -> str:
        """The output of a command that has to succeed."""
        result = self.run(release, *arguments)
        if result.returncode != 0:
            raise BrokenError(f"{' '.join(arguments)} failed: {result.stderr}{result.stdout}")
        return result.stdout

    def start(self, release: Path, *nodes: Node) -> None:
        """Starts the nodes, and returns once they are ready."""
        for node in nodes:
            node.launch(release / "bin/lamplighter")
        for node in nodes:
            node.answering("/readyz").result(120)

    def replace(self, node: Node) -> None:
        """Stops the node as a service manager would, and starts this release in its place."""
        node.terminate()
        if code := node.exiting().result(150):
            raise BrokenError(f"{node.name} exited with {code} after SIGTERM")
        self.start(NEW, node)

    def reload(self, node: Node) -> None:
        """Signals the process that was first started, and returns when another has taken over."""
        log = next((self.out / "logs").glob(f"{node.name}.*"))
        before = len(log.read_text())
        os.kill(node.pids("agent")[0], signal.SIGUSR2)
        deadline = time.monotonic() + 180
        while "has taken over" not in (news := log.read_text()[before:]):
            if "the upgrade failed" in news or time.monotonic() > deadline:
                raise BrokenError(f"{node.name}: {news}")
            time.sleep(0.05)

    def settle(self, release: Path, boxes: int) -> None:
        """Waits until that many boxes are members, and every hostname has a live owner."""

        def served() -> bool:
            result = self.run(release, "status", "--json")
            return result.returncode == 0 and json.loads(result.stdout)["boxes"] == boxes

        wait_until(f"{boxes} boxes serve every hostname", served)


@dataclass
class Site:
    """What the one client of a hostname knows of its counter."""

    hostname: str
    count: int = 0
    unconfirmed: int = 0
    generation: int = 0
    answered_at: float = 0
    dark_s: float = 0

    def answered(self, method: str, body: bytes) -> str | None:
        """Notes the answer, and says what is wrong with it."""
        answer = json.loads(body)
        unexplained = answer["count"] - self.count - (method == "POST")
        right = answer["app"] == self.hostname and 0 <= unexplained <= self.unconfirmed
        problem = None if right and answer["generation"] >= self.generation else f"{method} gave {answer} after {self}"
        now = time.monotonic()
        self.dark_s = max(self.dark_s, now - (self.answered_at or now))
        self.count, self.generation, self.answered_at = answer["count"], answer["generation"], now
        self.unconfirmed = 0
        return problem


class Load:
    """Clients behind a load balancer. Each has its own hostnames, so it knows what every answer must say."""

    def __init__(self, hostnames: list[str], edges: list[Node]) -> None:
        """Starts the clients."""
        self.sites = [Site(hostname) for hostname in hostnames]
        self.failures: list[str] = []
        self.may_be_dark = True
        self._edges = [edge.listen for edge in edges]
        for number in range(min(CLIENTS, len(hostnames))):
            threading.Thread(target=self._client, args=(self.sites[number::CLIENTS],), daemon=True).start()

    def await_round(self) -> None:
        """Waits until every hostname has answered once more."""
        began = time.monotonic()
        wait_until("every hostname answers", lambda: all(site.answered_at > began for site in self.sites))

    def _client(self, sites: list[Site]) -> None:
        while True:
            for site in sites:
                self._request(site, "POST" if random.random() < 0.5 else "GET", random.choice(self._edges))
                time.sleep(0.02)

    def _request(self, site: Site, method: str, edge: Address) -> None:
        with contextlib.closing(http.client.HTTPConnection(*edge, timeout=70)) as connection:
            try:
                connection.request(method, "/", headers={"Host": site.hostname})
                reply = connection.getresponse()
                body = reply.read()
            except (OSError, http.client.HTTPException) as error:
                self._failed(site, method, repr(error), refused=isinstance(error, ConnectionRefusedError))
                return
        if reply.status != 200:
            self._failed(site, method, f"{reply.status} {body!r}", refused="Lamplighter-Refused" in reply.headers)
        elif problem := site.answered(method, body):
            self.failures.append(problem)

    def _failed(self, site: Site, method: str, why: str, *, refused: bool) -> None:
        site.unconfirmed += method == "POST" and not refused
        if not self.may_be_dark:
            self.failures.append(f"{time.strftime('%T')} {method} {site.hostname}: {why}")


def say(step: str) -> None:
    """Names the next step."""
    print(f"{time.strftime('%T')} load average {os.getloadavg()[0]:.0f}; {step}", flush=True)


def start_old(fleet: Fleet, old: Path, hostnames: list[str], settings: list[str]) -> None:
    """Returns once the older release serves every hostname."""
    say("starting the old fleet")
    fleet.start(NEW, fleet.store)
    fleet.must(old, "init")
    if settings:
        fleet.must(old, "cluster", "set", *settings)
    fleet.start(old, *fleet.boxes, *fleet.edges)
    listing = fleet.out / "hostnames.txt"
    listing.write_text("\n".join(hostnames))
    fleet.must(old, "hosts", "import", str(listing))
    fleet.settle(old, len(fleet.boxes))


def exported(fleet: Fleet, release: Path) -> list[list[str]]:
    """Every hostname, with its app's name."""
    return sorted(row.split(",")[:2] for row in fleet.must(release, "hosts", "export").splitlines())


def roll(fleet: Fleet, old: Path, installed: Path, load: Load) -> None:
    """Takes the steps of docs/upgrading.md, from format 3 or 4."""
    load.await_round()
    load.may_be_dark = False
    stray = Node(fleet.processes, "edge", "stray", pool="pool-0")
    fleet.start(old, stray)
    installed.unlink()
    installed.symlink_to(NEW)
    nodes = random.sample([*fleet.edges, *fleet.boxes], len(fleet.edges) + len(fleet.boxes))
    for node in nodes:
        if fleet.run(NEW, "cluster", "upgrade").returncode == 0:
            raise BrokenError(f"the format was raised before {node.name} knew it")
        say(f"upgrading {node.name} in place")
        fleet.reload(node)
    if stray.name not in fleet.run(NEW, "cluster", "upgrade").stderr:
        raise BrokenError("an old edge that still runs was not named")

    names = "\n".join(f"late-{number}.example" for number in range(3000))
    (fleet.out / "late.txt").write_text(names)
    command = [str(old / "bin/lamplighter"), "hosts", "import", str(fleet.out / "late.txt")]
    with stray.frozen("agent"), subprocess.Popen(command, env=fleet.env, stdout=subprocess.DEVNULL) as paused:
        time.sleep(random.uniform(0.8, 2.5))
        paused.send_signal(signal.SIGSTOP)
        try:
            say("raising the format, while an old command and an old edge are paused")
            wait_until("the format is raised", lambda: fleet.run(NEW, "cluster", "upgrade").returncode == 0)
            fleet.must(NEW, *NEW_CHANGE)
            load.await_round()
        finally:
            paused.send_signal(signal.SIGCONT)
    say(f"the old command exited with {paused.returncode}")
    time.sleep(15)
    fleet.must(NEW, *NEW_CHANGE)
    if fleet.run(NEW, *NEW_CHANGE[:2], "other.example", *NEW_CHANGE[3:]).returncode == 0:
        raise BrokenError("the request id was dropped: another change was taken under it")
    for refused in ["hosts", "add", "late.example"], ["recover", "--none-cut-off"]:
        if fleet.run(old, *refused).returncode == 0:
            raise BrokenError(f"the old release can still run {refused}")
    fleet.must(NEW, "hosts", "import", str(fleet.out / "late.txt"))
    fleet.settle(NEW, len(fleet.boxes))
    load.await_round()


def convert(fleet: Fleet, old: Path, load: Load) -> None:
    """Takes the steps of docs/upgrading.md, from format 1 or 2."""
    load.await_round()
    load.may_be_dark = False
    before = exported(fleet, old)
    say("backing up, and making a dry run")
    fleet.must(NEW, "backup", str(fleet.out / "backup"))
    fleet.must(NEW, "cluster", "upgrade", "--dry-run")

    say("converting")
    highest = max(site.generation for site in load.sites)
    load.may_be_dark = True
    fleet.must(NEW, "cluster", "upgrade")
    say("restarting every node")
    nodes = [*fleet.edges, *fleet.boxes]
    with ThreadPoolExecutor(len(nodes)) as machines:
        list(machines.map(fleet.replace, nodes))
    say("every node is ready")
    fleet.settle(NEW, len(fleet.boxes))
    say("every hostname has an owner")
    load.await_round()
    load.may_be_dark = False

    if any(site.generation <= highest for site in load.sites):
        raise BrokenError("a generation did not rise")
    if fleet.run(old, "hosts", "add", "late.example").returncode == 0:
        raise BrokenError("the old release can still change hostnames")
    if exported(fleet, NEW) != before:
        raise BrokenError("the hostnames changed")
    load.await_round()


def main() -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser(prog="python3 -m bench.upgrade", description=__doc__)
    parser.add_argument("old", type=Path, help="the folder of the older release, which holds bin/lamplighter")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the old fleet")
    parser.add_argument("--boxes", type=int, default=4)
    parser.add_argument("--hostnames", type=int, default=200)
    options = parser.parse_args()
    old: Path = options.old.resolve()
    hostnames = [f"site-{number}.example" for number in range(options.hostnames)]
    fleet = Fleet(Path(tempfile.mkdtemp(prefix="lamplighter-upgrade-")), options.boxes)
    print(f"Logs are in {fleet.out}.", flush=True)
    with contextlib.closing(fleet.processes):
        installed = fleet.out / "installed"
        installed.symlink_to(old)
        start_old(fleet, installed, hostnames, options.set)
        load = Load(random.sample(hostnames, min(SAMPLE, len(hostnames))), fleet.edges)
        try:
            if any(f"format {number}" in fleet.must(old, "--version") for number in (3, 4)):
                roll(fleet, old, installed, load)
            else:
                convert(fleet, old, load)
        except (BrokenError, FleetError, TimeoutError) as error:
            load.failures.insert(0, repr(error))
        failures = list(load.failures)
        dark = sorted(site.dark_s for site in load.sites)
    print(
        *failures[:20],
        f"{sum(site.count for site in load.sites)} commits to {len(dark)} hostnames, {len(failures)} failures.",
        f"Dark for {dark[len(dark) // 2]:.1f} s at the median, and {dark[-1]:.1f} s at most.",
        sep="\n",
    )
    return 1 if failures or dark[-1] > MOST_DARK_S else 0


if __name__ == "__main__":
    sys.exit(main())
