#!/usr/bin/env python3
"""Runs a fleet on separate machines, and records it while you cut their power.

Start `hub` on one machine, and `boxes` or `edge` on each of the others, all with the same AWS_SECRET_ACCESS_KEY.
The hub runs the store and the drill. Every other machine sends it a datagram 40 times a second, which says what runs
there. The last one to arrive marks the machine's death, so the list of faults writes itself. Nodes listen on
every interface, on ports from 3000 up, so use a private network.
"""

import argparse
import hashlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

OWN_LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "lamplighter"
STORE_PORT, PULSE_PORT, FIRST_NODE_PORT, FIRST_APP_PORT, APP_PORTS = 3000, 3001, 3002, 4000, 12384
PULSE_S, DEAD_AFTER_S, LONGEST_WAIT_S, MAX_SKEW_S = 0.025, 5, 600, 600
started: list[subprocess.Popen[bytes]] = []


@dataclass(frozen=True)
class Machine:
    """What one machine runs."""

    address: str
    role: str
    count: int

    def nodes(self) -> list[dict[str, str]]:
        """Each node's name and addresses."""
        ports = range(FIRST_NODE_PORT, FIRST_NODE_PORT + 2 * self.count, 2)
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


def anywhere(address: str) -> str:
    """The same port on every interface."""
    return "0.0.0.0:" + address.rpartition(":")[2]


def start(log: Path, *command: object) -> subprocess.Popen[bytes]:
    """Starts a process, which ends when this program does."""
    with log.open("ab") as output:
        started.append(subprocess.Popen(list(map(str, command)), stdout=output, stderr=output))
    return started[-1]


def succeeds(*command: object) -> bool:
    """Runs a command to its end."""
    return subprocess.run(list(map(str, command)), check=False).returncode == 0


def wait_for(what: str, done: Callable[[], bool]) -> None:
    """Exits if it takes too long."""
    deadline = time.monotonic() + LONGEST_WAIT_S
    while not done():
        if time.monotonic() > deadline:
            sys.exit(f"waited {LONGEST_WAIT_S} s for {what}")
        time.sleep(0.2)
    print(time.strftime("%T"), "got", what, flush=True)


def answers(address: str, path: str) -> bool:
    """Whether a GET succeeds."""
    with suppress(OSError), urllib.request.urlopen(f"http://{address}{path}", timeout=5):
        return True
    return False


def run_member(args: argparse.Namespace) -> None:
    """Starts this machine's nodes once the bucket is ready, and then sends its pulse for ever."""
    machine = Machine(args.address, args.role, args.count)
    hub = socket.socket(type=socket.SOCK_DGRAM)
    hub.connect((args.hub, PULSE_PORT))
    hub.settimeout(0.5)

    def bucket_is_ready() -> bool:
        with suppress(OSError):
            hub.send(b"")
            return hub.recv(16) == b"ready"
        return False

    def start_node(number: int, node: dict[str, str]) -> None:
        flags = [f"--name={node['name']}", f"--listen={anywhere(node['listen'])}", f"--admin={anywhere(node['admin'])}"]
        flags += [f"--pool={args.pool}", f"--clock-skew={random.randint(-MAX_SKEW_S, MAX_SKEW_S)}s"]
        if args.role == "box":
            flags += [f"--advertise={node['listen']}", f"--data={args.out / node['name']}", *app_flags(args, number)]
        log = args.out / f"{node['name']}.log"
        process = start(log, args.launcher, args.role, *flags)
        wait_for(node["name"], lambda: process.poll() is not None or answers(node["admin"], "/healthz"))
        if process.returncode is not None:
            sys.exit(log.read_text())

    wait_for("the bucket", bucket_is_ready)
    # A JVM's start keeps a core busy, so some cores are left for the boxes that already have leases to keep.
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) * 3 // 4)) as pool:
        list(pool.map(start_node, range(args.count), machine.nodes()))
    pulse = json.dumps(asdict(machine)).encode()
    while True:
        with suppress(OSError):
            hub.send(pulse)
        time.sleep(PULSE_S)


def app_flags(args: argparse.Namespace, number: int) -> list[str]:
    """Gives a box's real apps ports of their own, and a directory that they can write to as any user."""
    if not args.app_command:
        return ["--demo-app"]
    cache = args.out / f"cache-{number}"
    cache.mkdir(exist_ok=True)
    cache.chmod(0o1777)
    ports = APP_PORTS // args.count
    first = FIRST_APP_PORT + number * ports
    flags = [f"--app-command={args.app_command}", f"--app-ports={first}-{first + ports - 1}"]
    return [*flags, f"--app-env=APP_CACHE={cache}", "--app-env=JAVA_HOME"]


def listen(last_heard: dict[Machine, float]) -> None:
    """Tells members that the bucket is ready, and notes each one's latest pulse."""
    members = socket.socket(type=socket.SOCK_DGRAM)
    members.bind(("", PULSE_PORT))
    while True:
        pulse, sender = members.recvfrom(1024)
        if pulse:
            last_heard[Machine(**json.loads(pulse))] = time.time()
        else:
            members.sendto(b"ready", sender)


class Store:
    """The hub's store, and the outages that it has had."""

    def __init__(self, out: Path, address: str) -> None:
        """Starts it."""
        self.log, self.audit = out / "store.log", out / "audit.jsonl"
        self.flags = [f"--listen={anywhere(address)}", f"--data={out / 'store'}", f"--audit-log={self.audit}"]
        self.faults: list[dict[str, object]] = []
        self.process = self.launch()

    def launch(self) -> subprocess.Popen[bytes]:
        """Starts it on the data that it has."""
        return start(self.log, OWN_LAUNCHER, "store", *self.flags, "--profile=reference")

    def suffer(self, outages: list[Outage], time_0: float) -> None:
        """Goes through each outage in turn."""
        for event, away in enumerate(outages, start=2):
            time.sleep(max(0, time_0 + away.at_s - time.time()))
            began = time.time()
            self.process.send_signal(signal.SIGKILL if away.kill else signal.SIGSTOP)
            time.sleep(away.for_s)
            if away.kill:
                self.process.wait()
                self.process = self.launch()
                wait_for("the store", self.listens)
            else:
                self.process.send_signal(signal.SIGCONT)
            span = {"at_ms": int(began * 1000), "until_ms": int(time.time() * 1000)}
            self.faults.append({"event": event, "do": "store_restart", **span})

    def listens(self) -> bool:
        """Whether it takes connections."""
        with suppress(OSError), socket.create_connection(("127.0.0.1", STORE_PORT), timeout=1):
            return True
        return False


def record(out: Path, store: Store, outages: list[Outage]) -> None:
    """Runs the drill, and times the outages from its time 0."""
    command = list(map(str, (OWN_LAUNCHER, "drill", "--attach", out / "attach.json", "--out", out / "record")))
    drill = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    started.append(drill)
    for line in map(bytes.decode, drill.stdout or ()):
        print(line, end="", flush=True)
        if time_0 := re.search(r"time 0 is at (\d+) ms", line):
            threading.Thread(target=store.suffer, args=(outages, int(time_0[1]) / 1000), daemon=True).start()
    if drill.wait():
        sys.exit("the drill failed")


def run_hub(args: argparse.Namespace) -> None:
    """Brings the fleet up, records it, and judges the record."""
    out, address = args.out, f"{args.hub}:{STORE_PORT}"
    store = Store(out, address)
    wait_for("the bucket", lambda: succeeds(args.launcher, "init"))
    if args.set and not succeeds(args.launcher, "cluster", "set", *args.set):
        sys.exit("the settings were refused")

    last_heard: dict[Machine, float] = {}
    threading.Thread(target=listen, args=(last_heard,), daemon=True).start()

    def nodes(role: str) -> list[dict[str, str]]:
        return [node for machine in list(last_heard) if machine.role == role for node in machine.nodes()]

    wait_for("every node", lambda: len(nodes("box")) >= args.boxes and len(nodes("edge")) >= args.edges)
    hostnames = [f"app-{number}.drill.test" for number in range(args.hostnames)]
    (out / "all.txt").write_text("\n".join(hostnames))
    (out / "asked.txt").write_text("\n".join(hostnames[: args.asked]))
    began = time.monotonic()
    if not succeeds(args.launcher, "hosts", "import", out / "all.txt"):
        sys.exit("the import failed")
    wait_for("every hostname bound", lambda: start(out / "status.log", args.launcher, "status").wait() == 0)
    print(f"`status` showed everything bound {time.monotonic() - began:.1f} s after the import began", flush=True)

    long_requests = dict.fromkeys(("polls", "streams", "websockets"), args.long_requests)
    attachment = {
        "about": "A fleet on separate machines.",
        "seed": args.seed,
        "store": address,
        "audit_log": str(store.audit),
        "admin_token": os.environ["LAMPLIGHTER_ADMIN_TOKEN"],
        "edges": nodes("edge"),
        "boxes": [{"name": box["name"], "admin": box["admin"]} for box in nodes("box")],
        "hostnames_file": "asked.txt",
        "probe_one_in": args.probe_one_in,
        "traffic": {"rps": args.rps, "zipf": args.zipf, "write_share": 0.02, **long_requests},
        "duration_s": args.duration,
    }
    (out / "attach.json").write_text(json.dumps(attachment))
    record(out, store, args.outage)

    # Event 0 pools the deaths of machines with one box, and event 1 all the others. The outages follow.
    faults = [
        {
            "event": int(machine.count > 1 or machine.role != "box"),
            "at_ms": int(at * 1000),
            "do": "power_off",
            "role": machine.role,
            "nodes": [node["name"] for node in machine.nodes()],
        }
        for machine, at in list(last_heard.items())
        if at < time.time() - DEAD_AFTER_S
    ]
    (out / "record" / "faults.json").write_text(json.dumps({"faults": [*faults, *store.faults]}))
    store.process.terminate()
    sys.exit(not succeeds(OWN_LAUNCHER, "check", out / "record", "--audit-log", store.audit))


def parse_arguments() -> argparse.Namespace:
    """Reads the command line."""
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--hub", required=True, help="the hub's address")
    common.add_argument("--out", required=True, type=Path, help="a new directory, for disks, logs and the record")
    common.add_argument("--launcher", type=Path, default=OWN_LAUNCHER, help="the release to measure")
    member = argparse.ArgumentParser(add_help=False, parents=[common])
    member.add_argument("--address", required=True, help="this machine's address")
    member.add_argument("--pool", required=True)

    parser = argparse.ArgumentParser(description=__doc__)
    roles = parser.add_subparsers(required=True)
    roles.add_parser("edge", parents=[member]).set_defaults(run=run_member, role="edge", count=1)
    boxes = roles.add_parser("boxes", parents=[member])
    boxes.set_defaults(run=run_member, role="box")
    boxes.add_argument("--count", required=True, type=int)
    boxes.add_argument("--app-command", type=Path, help="real apps; set JAVA_HOME, and LAMPLIGHTER_APP_PREPARE if any")
    hub = roles.add_parser("hub", parents=[common])
    hub.set_defaults(run=run_hub)
    for name in ("boxes", "edges", "hostnames", "duration"):
        hub.add_argument(f"--{name}", required=True, type=int)
    hub.add_argument("--asked", type=int, help="how many of the hostnames get traffic and probes (all)")
    hub.add_argument("--probe-one-in", type=int, default=1)
    hub.add_argument("--rps", type=int, default=2000)
    hub.add_argument("--zipf", type=float, default=1.1)
    hub.add_argument("--long-requests", type=int, default=0, help="open polls, streams and WebSockets, of each")
    hub.add_argument("--seed", type=int, default=1)
    hub.add_argument("--set", action="append", metavar="KEY=VALUE")
    hub.add_argument(
        "--outage",
        action="append",
        default=[],
        type=outage,
        metavar="pause|kill:AT:SECONDS",
        help="stops the store, so many seconds after time 0; give several in order",
    )
    return parser.parse_args()


def main() -> None:
    """Points every process at the hub's store and at no other, and ends them all in the end."""
    args = parse_arguments()
    secret = os.environ.get("AWS_SECRET_ACCESS_KEY") or sys.exit("set AWS_SECRET_ACCESS_KEY to a secret of your choice")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_ACCESS_KEY_ID="drill",
        AWS_SECRET_ACCESS_KEY=secret,
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
        LAMPLIGHTER_BUCKET="s3://drill",
        LAMPLIGHTER_ENDPOINT=f"http://{args.hub}:{STORE_PORT}",
        LAMPLIGHTER_ADMIN_TOKEN=hashlib.sha256(secret.encode()).hexdigest(),
    )
    args.out = args.out.resolve()
    args.out.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda _signal, _frame: sys.exit(1))
    try:
        args.run(args)
    finally:
        for process in started:
            process.kill()


if __name__ == "__main__":
    main()
