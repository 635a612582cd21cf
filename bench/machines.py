"""Runs a fleet on separate machines, and records it while you cut their power.

Start `hub` on one machine, and `boxes` or `edge` on each of the others, all with the same AWS_SECRET_ACCESS_KEY.
The hub runs the store and the drill. Every other machine sends it a datagram 40 times a second, which says what runs
there. The last one to arrive marks the machine's death, so the list of faults writes itself. Nodes listen on
ports from 3000 up, so use a private network.
"""

import argparse
import hashlib
import json
import os
import random
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from testing.drill.client import LAUNCHER, Fleet, FleetError, Node

STORE_PORT, PULSE_PORT = 3000, 3001
CERTIFICATE = "work/store.crt"
PULSE_S, DEAD_AFTER_S, LONGEST_WAIT_S, MAX_SKEW_S = 0.025, 5, 600, 600


@dataclass(frozen=True)
class Machine:
    """What one machine runs. Its nodes' ports follow one another, two each."""

    address: str
    role: str
    count: int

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


def wait_for(what: str, done: Callable[[], bool]) -> None:
    """Exits if it takes too long."""
    deadline = time.monotonic() + LONGEST_WAIT_S
    while not done():
        if time.monotonic() > deadline:
            sys.exit(f"waited {LONGEST_WAIT_S} s for {what}")
        time.sleep(0.2)
    print(time.strftime("%T"), "got", what, flush=True)


def run_member(args: argparse.Namespace, fleet: Fleet) -> None:
    """Starts this machine's nodes once the bucket is ready, and then sends its pulse for ever."""
    machine = Machine(args.address, args.role, args.count)
    hub = socket.socket(type=socket.SOCK_DGRAM)
    hub.connect((args.hub, PULSE_PORT))
    hub.settimeout(0.5)

    def bucket_is_ready() -> bool:
        with suppress(OSError):
            hub.send(b"")
            (args.out / CERTIFICATE).write_bytes(hub.recv(4096))
            return True
        return False

    def plan(number: int, name: str) -> Node:
        apps = args.app_command and {"command": str(args.app_command), "number": number, "boxes": args.count}
        flags = ["--demo-app"] if args.role == "box" and not apps else []
        if args.app_image:
            flags = ["--app-runtime=runc", f"--app-image={args.app_image}"]
        skew_s = random.randint(-MAX_SKEW_S, MAX_SKEW_S)
        return Node(fleet, args.role, name, flags, pool=args.pool, skew_s=skew_s, apps=apps)

    def start(node: Node) -> None:
        node.launch(args.launcher)
        node.answering().result()

    nodes = [plan(number, node["name"]) for number, node in enumerate(machine.nodes())]
    wait_for("the bucket", bucket_is_ready)
    # A JVM's start keeps a core busy, so some cores are left for the boxes that already have leases to keep.
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) * 3 // 4)) as pool:
        list(pool.map(start, nodes))
    pulse = json.dumps(asdict(machine)).encode()
    while True:
        with suppress(OSError):
            hub.send(pulse)
        time.sleep(PULSE_S)


def listen(address: str, certificate: bytes, last_heard: dict[Machine, float]) -> None:
    """Gives members the store's certificate, which says that the bucket is ready, and notes each one's latest pulse."""
    members = socket.socket(type=socket.SOCK_DGRAM)
    members.bind((address, PULSE_PORT))
    while True:
        pulse, sender = members.recvfrom(1024)
        if pulse:
            last_heard[Machine(**json.loads(pulse))] = time.time()
        else:
            members.sendto(certificate, sender)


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


def record(out: Path, environment: dict[str, str], store: Node, outages: list[Outage]) -> list[dict[str, object]]:
    """Runs the drill, and times the outages from its time 0. Returns them as faults."""
    faults: list[dict[str, object]] = []
    command = list(map(str, (LAUNCHER, "drill", "--attach", out / "attach.json", "--out", out / "record")))
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as drill:
        for line in map(bytes.decode, drill.stdout or ()):
            print(line, end="", flush=True)
            if time_0 := re.search(r"time 0 is at (\d+) ms", line):
                threading.Thread(
                    target=suffer, args=(store, outages, int(time_0[1]) / 1000, faults), daemon=True
                ).start()
    if drill.returncode:
        sys.exit("the drill failed")
    return faults


def run_hub(args: argparse.Namespace, fleet: Fleet) -> None:
    """Brings the fleet up, records it, and judges the record."""
    out, environment, audit_log = args.out, fleet.environment(), args.out / "audit.jsonl"

    def succeeds(*command: object, output: int | None = None) -> bool:
        return subprocess.run(list(map(str, command)), env=environment, stdout=output, check=False).returncode == 0

    store = Node(fleet, "store", "store", ["--profile=reference", f"--audit-log={audit_log}"])
    store.launch()
    store.answering().result()
    wait_for("the bucket", lambda: succeeds(args.launcher, "init"))
    if args.set and not succeeds(args.launcher, "cluster", "set", *args.set):
        sys.exit("the settings were refused")

    last_heard: dict[Machine, float] = {}
    threading.Thread(target=listen, args=(args.hub, (out / CERTIFICATE).read_bytes(), last_heard), daemon=True).start()

    def nodes(role: str) -> list[dict[str, str]]:
        return [node for machine in list(last_heard) if machine.role == role for node in machine.nodes()]

    wait_for("every node", lambda: len(nodes("box")) >= args.boxes and len(nodes("edge")) >= args.edges)
    hostnames = [f"app-{number}.drill.test" for number in range(args.hostnames)]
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
        "traffic": {"rps": args.rps, "zipf": args.zipf, "write_share": 0.02, **long_requests},
        "duration_s": args.duration,
    }
    (out / "attach.json").write_text(json.dumps(attachment))
    outages = record(out, environment, store, args.outage)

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
    (out / "record" / "faults.json").write_text(json.dumps({"faults": [*faults, *outages]}))
    store.terminate()
    sys.exit(not succeeds(LAUNCHER, "check", out / "record", "--audit-log", audit_log))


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
    edge.set_defaults(run=run_member, role="edge", count=1, app_command=None, app_image=None)
    boxes = roles.add_parser("boxes", parents=[member])
    boxes.set_defaults(run=run_member, role="box")
    boxes.add_argument("--count", required=True, type=int)
    boxes.add_argument("--app-command", type=Path, help="real apps; set LAMPLIGHTER_APP_PREPARE too, if any")
    boxes.add_argument("--app-image", help="runs every app as a container of this image, which answers as the demo app")
    hub = roles.add_parser("hub", parents=[common])
    hub.set_defaults(run=run_hub, address=None)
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
    os.environ["LAMPLIGHTER_ADMIN_TOKEN"] = hashlib.sha256(secret.encode()).hexdigest()
    args.out = args.out.resolve()
    args.out.mkdir(parents=True)
    flags = [f"--address={args.address or args.hub}"]
    flags += [f"--store=http://{args.hub}:{STORE_PORT}"] if args.address else []
    try:
        with closing(Fleet(args.out, secret, flags)) as fleet:
            args.run(args, fleet)
    except FleetError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
