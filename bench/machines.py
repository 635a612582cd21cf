"""Runs a fleet on separate machines, and records it while you cut their power.

Start `hub` on one machine, and `boxes` or `edge` on each of the others, all with the same AWS_SECRET_ACCESS_KEY.
The hub runs the store, and one drill after another on the same fleet. Every other machine sends it a datagram 40
times a second, which says what runs there. The last one to arrive marks the machine's death, so the list of faults
writes itself. Nodes listen on ports from 3000 up, so use a private network. testing/drill/README.md has the commands.
"""

import argparse
import hashlib
import itertools
import json
import os
import queue
import random
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import IO, Any

from bench.bridge import Bridge
from testing.drill.client import LAUNCHER, Fleet, FleetError, Node

STORE_PORT, PULSE_PORT, REGISTRY_PORT, SERVICE_PORT = 3000, 3001, 3002, 3003
# Only a registry on loopback may speak plain HTTP.
REGISTRY_ON_BOX = f"127.0.0.1:{REGISTRY_PORT}"
BOX_MIB, CUT_FOR_S, WARM_UP_RPS = 3584, 10, 1000
CERTIFICATE = "work/store.crt"
PULSE_S, DEAD_AFTER_S, LONGEST_WAIT_S, MAX_SKEW_S = 0.025, 5, 1800, 600


@dataclass(frozen=True)
class Machine:
    """What one machine runs. Its nodes' ports follow one another, two each."""

    address: str
    role: str
    count: int

    @property
    def event(self) -> int:
        """Event 0 pools the deaths of machines with one box, and event 1 all the others. The outages follow."""
        return int(self.count > 1 or self.role != "box")

    def nodes(self) -> list[dict[str, str]]:
        """Each node's name and addresses."""
        ports = range(STORE_PORT, STORE_PORT + 2 * self.count, 2)
        at, name = self.address, f"{self.role}-{self.address.replace('.', '-')}"
        return [{"name": f"{name}-{p}", "listen": f"{at}:{p}", "admin": f"{at}:{p + 1}"} for p in ports]


@dataclass(frozen=True)
class Outage:
    """A time for which the store is paused or dead."""

    kill: bool
    at_s: float
    for_s: float


def outage(text: str) -> Outage:
    """Reads pause:AT:SECONDS or kill:AT:SECONDS."""
    how, at_s, for_s = text.split(":")
    if how not in ("pause", "kill"):
        raise ValueError(how)
    return Outage(how == "kill", float(at_s), float(for_s))


@dataclass(frozen=True)
class Run:
    """One drill. With a `share_of_peak`, it first finds the most that the fleet keeps up with."""

    rps: int
    share_of_peak: float
    duration_s: int


def run(text: str) -> Run:
    """Reads RPS:SECONDS or PERCENT%:SECONDS."""
    rate, seconds = text.split(":")
    if rate.endswith("%"):
        return Run(WARM_UP_RPS, float(rate[:-1]) / 100, int(seconds))
    return Run(int(rate), 0, int(seconds))


@dataclass(frozen=True)
class PowerCut:
    """Its time counts from its run's time 0."""

    run: int
    at_s: float
    for_s: float = CUT_FOR_S


def power_cut(text: str) -> PowerCut:
    """Reads RUN:AT or RUN:AT:SECONDS."""
    number, *times = text.split(":")
    return PowerCut(int(number), *map(float, times))


def wait_for(what: str, done: Callable[[], bool]) -> None:
    """Exits if it takes too long."""
    deadline = time.monotonic() + LONGEST_WAIT_S
    while not done():
        if time.monotonic() > deadline:
            sys.exit(f"waited {LONGEST_WAIT_S} s for {what}")
        time.sleep(0.2)
    print(time.strftime("%T"), "got", what, flush=True)


def ask(hub: str, question: str) -> bytes:
    """Waits until the hub has the answer."""
    answers: list[bytes] = []
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.connect((hub, PULSE_PORT))
        line.settimeout(0.5)

        def answered() -> bool:
            with suppress(OSError):
                line.send(json.dumps({"question": question}).encode())
                answers.append(line.recv(4096))
            return bool(answers)

        wait_for(question, answered)
    return answers[0]


def send_pulses(hub: str, pulse: dict[str, Any], fleet: Fleet) -> None:
    """Sends it as it then is, for ever, with the first line about each node that has exited unasked."""
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.connect((hub, PULSE_PORT))
    while True:
        with suppress(OSError):
            line.send(json.dumps(pulse | {"exits": [one.splitlines()[0] for one in fleet.troubles]}).encode())
        time.sleep(PULSE_S)


def meter(fleet: Fleet, pulse: dict[str, Any]) -> None:
    """Keeps the pulse's account of a container box's memory and CPU fresh."""
    while True:
        pulse["loads"] = fleet.ask("loads").result()
        time.sleep(1)


def run_member(args: argparse.Namespace, fleet: Fleet) -> None:
    """Starts this machine's nodes once the bucket is ready, sends its pulse for ever, and makes its power cuts."""
    machine = Machine(args.address, args.role, args.count)
    skews_s = {node["name"]: random.randint(-MAX_SKEW_S, MAX_SKEW_S) for node in machine.nodes()}

    def plan(number: int, name: str) -> Node:
        apps = args.app_command and {"command": str(args.app_command), "number": number, "boxes": args.count}
        flags = ["--demo-app"] if args.role == "box" and not apps else []
        if args.containers:
            flags = [f"--app-allow={args.hub}:{SERVICE_PORT}"]
        return Node(fleet, args.role, name, flags, pool=args.pool, skew_s=skews_s[name], apps=apps)

    def start(node: Node) -> None:
        node.launch(args.launcher)
        node.answering().result()

    def power_off(node: Node) -> None:
        node.kill("all")
        node.exiting().result()
        if not args.keep_disks:
            node.wipe()

    nodes = [plan(number, name) for number, name in enumerate(skews_s)]
    (args.out / CERTIFICATE).write_bytes(ask(args.hub, "the bucket"))
    # The hub takes a machine's nodes for running while `up` holds.
    pulse: dict[str, Any] = {"machine": asdict(machine), "skews_s": skews_s, "up": True, "loads": None}
    with closing(bridge_to_hub(args, fleet, nodes[0])) if args.containers else nullcontext() as bridge:
        # A JVM's start keeps a core busy, so some cores are left for the boxes that already have leases to keep.
        with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) * 3 // 4)) as pool:
            list(pool.map(start, nodes))
        if args.containers:
            threading.Thread(target=meter, args=(fleet, pulse), daemon=True).start()
        threading.Thread(target=send_pulses, args=(args.hub, pulse, fleet), daemon=True).start()
        for cut in args.power_cut:
            at = float(ask(args.hub, f"time 0 of run {cut.run}")) + cut.at_s
            time.sleep(max(0, at - time.time()))
            with ThreadPoolExecutor(len(nodes)) as pool:
                with bridge.silent() if bridge else nullcontext():
                    pulse["up"] = False
                    list(pool.map(power_off, nodes))
                    time.sleep(max(0, at + cut.for_s - time.time()))
                list(pool.map(start, nodes))
            pulse["up"] = True
        threading.Event().wait()


def bridge_to_hub(args: argparse.Namespace, fleet: Fleet, box: Node) -> Bridge:
    """The box sees the store, the registry and the apps' server, and others see its two ports."""
    outward = {address: address for address in (f"{args.hub}:{STORE_PORT}", f"{args.hub}:{SERVICE_PORT}")}
    outward[REGISTRY_ON_BOX] = f"{args.hub}:{REGISTRY_PORT}"
    return Bridge(fleet.network(), [str(box.listen), str(box.admin)], outward, args.out / "haproxy.cfg")


class Members:
    """Answers the other machines' questions, and turns their pulses into notes for the drill."""

    def __init__(self, address: str, probe_one_in: int) -> None:
        """Starts to listen."""
        self.answers: dict[str, bytes] = {}
        self.last_heard: dict[Machine, float] = {}
        self.pulses: dict[Machine, dict[str, Any]] = {}
        self.notes: queue.SimpleQueue[dict[str, object]] = queue.SimpleQueue()
        self._probe_one_in = probe_one_in
        self._fault_ids = itertools.count()
        self._faults: dict[str, int] = {}
        threading.Thread(target=self._listen, args=(address,), daemon=True).start()

    def nodes(self, role: str) -> list[dict[str, str]]:
        """Those that have been heard from."""
        return [node for machine in list(self.pulses) if machine.role == role for node in machine.nodes()]

    def tell(self, drill: IO[bytes]) -> None:
        """Gives the drill each note, until it has ended or the next drill takes over."""
        self.notes = queue.SimpleQueue()
        notes = self.notes
        self._faults.clear()
        skews = {name: 1000 * s for pulse in self.pulses.values() for name, s in pulse["skews_s"].items()}
        self.notes.put({"note": "clocks", "skews_ms": skews})
        with suppress(OSError, ValueError):
            while True:
                drill.write(json.dumps(notes.get()).encode() + b"\n")
                drill.flush()

    def meter(self) -> None:
        """Notes the container boxes' loads each second, until the next drill takes over."""
        notes = self.notes
        while notes is self.notes and (loads := [pulse["loads"] for pulse in self.pulses.values() if pulse["loads"]]):
            boxes = {name: load for some in loads for name, load in some["boxes"].items()}
            kills = sum(some["kills"] for some in loads)
            notes.put({"note": "box_loads", "at": int(time.time() * 1e6), "boxes": boxes, "kills": kills})
            time.sleep(1)

    def deaths(self) -> list[dict[str, object]]:
        """The machines that have fallen silent, as faults."""
        return [
            {
                "event": machine.event,
                "at_ms": int(at * 1000),
                "do": "power_off",
                "role": machine.role,
                "nodes": [node["name"] for node in machine.nodes()],
            }
            for machine, at in list(self.last_heard.items())
            if at < time.time() - DEAD_AFTER_S
        ]

    def _listen(self, address: str) -> None:
        line = socket.socket(type=socket.SOCK_DGRAM)
        line.bind((address, PULSE_PORT))
        while True:
            datagram, sender = line.recvfrom(65_535)
            message = json.loads(datagram)
            if "machine" in message:
                self._heard(Machine(**message["machine"]), message)
            elif answer := self.answers.get(message["question"]):
                line.sendto(answer, sender)

    def _heard(self, machine: Machine, pulse: dict[str, Any]) -> None:
        """A power cut counts from the last pulse before it."""
        before = self.pulses.get(machine, pulse)
        for what in pulse["exits"][len(before["exits"]) :]:
            self.notes.put({"note": "trouble", "at": int(time.time() * 1e6), "what": what})
        if pulse["up"] != before["up"]:
            for name in pulse["skews_s"]:
                if name in self._faults:
                    self.notes.put({"note": "lifted", "id": self._faults.pop(name), "at": int(time.time() * 1e6)})
                elif not pulse["up"]:
                    self._faults[name] = next(self._fault_ids)
                    self.notes.put(
                        {
                            "note": "fault",
                            "id": self._faults[name],
                            "event": machine.event,
                            "at": int(self.last_heard[machine] * 1e6),
                            "action": "power_off",
                            "role": machine.role,
                            "node": name,
                            "probe_one_in": self._probe_one_in,
                        }
                    )
        self.pulses[machine], self.last_heard[machine] = pulse, time.time()


def suffer(store: Node, outages: list[Outage], time_0: float, faults: list[dict[str, object]]) -> None:
    """Goes through each outage in turn, and adds it to `faults`."""
    for event, away in enumerate(outages, start=2):
        time.sleep(max(0, time_0 + away.at_s - time.time()))
        began = time.time()
        if away.kill:
            store.kill("all")
            time.sleep(away.for_s)
            store.launch()
            store.answering().result()
        else:
            with store.frozen("all"):
                time.sleep(away.for_s)
        span = {"at_ms": int(began * 1000), "until_ms": int(time.time() * 1000)}
        faults.append({"event": event, "do": "store_restart", **span})


def record(args: argparse.Namespace, number: int, fleet: Fleet, store: Node, members: Members) -> Path:
    """Runs the drill, and times the outages and power cuts from its time 0. Returns the record, with its faults."""
    faults: list[dict[str, object]] = []
    folder: Path = args.out / f"record-{number}"
    command = list(map(str, (LAUNCHER, "drill", "--attach", args.out / "attach.json", "--out", folder)))
    pipe = subprocess.PIPE
    with subprocess.Popen(
        command, 0, env=fleet.environment(), stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT
    ) as drill:
        threading.Thread(target=members.tell, args=(drill.stdin,), daemon=True).start()
        for line in map(bytes.decode, drill.stdout or ()):
            print(line, end="", flush=True)
            if found := re.search(r"time 0 is at (\d+) ms", line):
                time_0 = int(found[1]) / 1000
                members.answers[f"time 0 of run {number}"] = str(time_0).encode()
                threading.Thread(target=members.meter, daemon=True).start()
                outages = args.outage if number == 1 else []
                threading.Thread(target=suffer, args=(store, outages, time_0, faults), daemon=True).start()
    if drill.returncode:
        sys.exit("the drill failed")
    if args.containers:
        shutil.copy(args.out / "images/profiles.json", folder)
    (folder / "faults.json").write_text(json.dumps({"faults": [*members.deaths(), *faults]}))
    return folder


def build_images(args: argparse.Namespace, fleet: Fleet, apps: list[str]) -> None:
    """Starts the registry and the apps' server, pushes the images, and names them as the boxes will see them."""
    images = args.out / "images"
    options = [*fleet.ask("services").result(), f"--largest-volume-mib={args.largest_volume_mib}"]
    subprocess.run([LAUNCHER.parents[1] / "testing/fleet/images", *options, images, *apps], check=True)
    pushed = (images / "definitions.json").read_text()
    (args.out / "definitions.json").write_text(pushed.replace(f"{args.hub}:{REGISTRY_PORT}", REGISTRY_ON_BOX))


def run_hub(args: argparse.Namespace, fleet: Fleet) -> None:
    """Brings the fleet up, and then records and judges each run."""
    out, environment, audit_log = args.out, fleet.environment(), args.out / "audit.jsonl"

    def succeeds(*command: object, output: int | None = None) -> bool:
        return subprocess.run(list(map(str, command)), env=environment, stdout=output, check=False).returncode == 0

    if args.store_data:
        (out / "work/store").symlink_to(args.store_data.resolve())
    store = Node(
        fleet, "store", "store", ["--profile=reference", f"--max-rps={args.max_rps}", f"--audit-log={audit_log}"]
    )
    store.launch()
    store.answering().result()
    wait_for("the bucket", lambda: succeeds(args.launcher, "init"))
    if args.set and not succeeds(args.launcher, "cluster", "set", *args.set):
        sys.exit("the settings were refused")

    members = Members(args.hub, args.probe_one_in)
    members.answers["the bucket"] = (out / CERTIFICATE).read_bytes()
    hostnames = [f"app-{number}.drill.test" for number in range(args.hostnames)]
    if args.containers:
        build_images(args, fleet, hostnames)
    nodes = members.nodes
    wait_for("every node", lambda: len(nodes("box")) >= args.boxes and len(nodes("edge")) >= args.edges)
    (out / "all.txt").write_text("\n".join(hostnames))
    (out / "asked.txt").write_text("\n".join(hostnames[: args.asked]))
    began = time.monotonic()
    if not succeeds(args.launcher, "hosts", "import", out / "all.txt"):
        sys.exit("the import failed")
    wait_for("every hostname bound", lambda: succeeds(args.launcher, "status", output=subprocess.DEVNULL))
    print(f"`status` showed everything bound {time.monotonic() - began:.1f} s after the import began", flush=True)

    long_requests = dict.fromkeys(("polls", "streams", "websockets"), args.long_requests)
    attachment = {
        "about": "A fleet on separate machines.",
        "seed": args.seed,
        "store": str(store.listen),
        "audit_log": str(audit_log),
        "admin_token": environment["LAMPLIGHTER_ADMIN_TOKEN"],
        "edges": nodes("edge"),
        "boxes": [{"name": box["name"], "admin": box["admin"]} for box in nodes("box")],
        "hostnames_file": "asked.txt",
        "probe_one_in": args.probe_one_in,
        "settings": dict(setting.split("=", 1) for setting in args.set),
        "definitions": "definitions.json" if args.containers else None,
        "notes_on_input": True,
    }
    passed = True
    for number, one in enumerate(args.runs, start=1):
        rate = {"rps": one.rps, "share_of_peak": one.share_of_peak}
        traffic = {"zipf": args.zipf, "write_share": 0.02, **rate, **long_requests}
        (out / "attach.json").write_text(json.dumps(attachment | {"traffic": traffic, "duration_s": one.duration_s}))
        passed &= succeeds(LAUNCHER, "check", record(args, number, fleet, store, members), "--audit-log", audit_log)
    sys.exit(not passed)


def parse_arguments() -> argparse.Namespace:
    """Reads the command line."""
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--hub", required=True, help="the hub's address")
    common.add_argument("--out", required=True, type=Path, help="a new directory, for disks, logs and the record")
    common.add_argument("--launcher", type=Path, default=LAUNCHER, help="the release to measure")
    member = argparse.ArgumentParser(add_help=False, parents=[common])
    member.add_argument("--address", required=True, help="this machine's address")
    member.add_argument("--pool", required=True)

    parser = argparse.ArgumentParser(prog="python3 -m bench.machines", description=__doc__)
    roles = parser.add_subparsers(required=True)
    edge = roles.add_parser("edge", parents=[member])
    edge.set_defaults(run=run_member, role="edge", count=1, app_command=None, containers=False, power_cut=[])
    boxes = roles.add_parser("boxes", parents=[member])
    boxes.set_defaults(run=run_member, role="box")
    boxes.add_argument("--count", required=True, type=int)
    boxes.add_argument("--app-command", type=Path, help="real apps; set LAMPLIGHTER_APP_PREPARE too, if any")
    boxes.add_argument(
        "--containers", action="store_true", help="is a box of the container fleet; needs root and HAProxy"
    )
    boxes.add_argument(
        "--power-cut",
        action="append",
        default=[],
        type=power_cut,
        metavar="RUN:AT[:SECONDS]",
        help=f"kills its boxes AT seconds into that run, and starts empty ones {CUT_FOR_S} s later; repeat it in order",
    )
    boxes.add_argument("--keep-disks", action="store_true", help="after a power cut, the boxes have their disks")
    hub = roles.add_parser("hub", parents=[common])
    hub.set_defaults(run=run_hub, address=None)
    for name in ("boxes", "edges", "hostnames"):
        hub.add_argument(f"--{name}", required=True, type=int)
    hub.add_argument("--asked", type=int, help="how many of the hostnames get traffic and probes (all)")
    hub.add_argument("--probe-one-in", type=int, default=1)
    hub.add_argument(
        "--run",
        action="append",
        required=True,
        type=run,
        dest="runs",
        metavar="RPS|PERCENT%:SECONDS",
        help="a drill at that rate, or at that share of the fleet's peak; repeat it to keep the fleet for more",
    )
    hub.add_argument("--zipf", type=float, default=1.1)
    hub.add_argument("--long-requests", type=int, default=0, help="open polls, streams and WebSockets, of each")
    hub.add_argument("--seed", type=int, default=1)
    hub.add_argument("--store-data", type=Path, help="an empty folder for the store, such as one in memory")
    hub.add_argument("--max-rps", type=int, default=3000, help="the store's throttle")
    hub.add_argument(
        "--containers", action="store_true", help="runs the apps of the container fleet, and their registry"
    )
    hub.add_argument("--largest-volume-mib", type=int, default=1024)
    hub.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    hub.add_argument(
        "--outage",
        action="append",
        default=[],
        type=outage,
        metavar="pause|kill:AT:SECONDS",
        help="stops the store, so many seconds into the first run; give several in order",
    )
    return parser.parse_args()


def main() -> None:
    """Points every process at the hub's store and at no other, and ends them all in the end."""
    args = parse_arguments()
    secret = os.environ.get("AWS_SECRET_ACCESS_KEY") or sys.exit("set AWS_SECRET_ACCESS_KEY to a secret of your choice")
    os.environ["LAMPLIGHTER_ADMIN_TOKEN"] = hashlib.sha256(secret.encode()).hexdigest()
    args.out = args.out.resolve()
    args.out.mkdir(parents=True)
    flags = [f"--address={args.address or args.hub}"]
    flags += [f"--store=http://{args.hub}:{STORE_PORT}"] if args.address else []
    isolated = bool(args.address and args.containers)
    flags += [f"--box-mib={BOX_MIB}"] * isolated
    try:
        with closing(Fleet(args.out, secret, flags, isolated=isolated)) as fleet:
            args.run(args, fleet)
    except FleetError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
