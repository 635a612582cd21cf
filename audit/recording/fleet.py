"""Lays out the store, boxes and edges, and the wires between them."""

import asyncio
import os
import random
from dataclasses import dataclass
from pathlib import Path

from audit.entries import STORE
from audit.record import APP_LOG, STORE_LOG, Journal
from audit.recording.client import Address
from audit.recording.node import ADMIN_TOKEN, LAUNCHER, Node
from audit.recording.options import Options
from audit.recording.wire import Wire, Wires

POOLS = ("dc", "cloud-a", "cloud-b")
MAX_SKEW_S = 600
APP_PORTS_PER_BOX = 80
HANG_TIMEOUT_S = 8
EDGES = ("edge-0", "edge-1", "edge-2", "outsider")
# Each edge finds this name in a hosts file of its own, and so has its own wire to each box.
BOXES_HOST = "boxes.localhost"
APP = Path(__file__).with_name("app.py")
PREPARE = Path(__file__).with_name("prepare.py")
DRIVER = LAUNCHER.parents[1] / "examples" / "counter-app" / "driver.py"
# The apps write to one log, in a folder that is the audit's own.
SAME_USER = ["--app-user=root"] if os.geteuid() == 0 else []


@dataclass(frozen=True)
class Box:
    """A box, with its wire to the bucket and the wires by which edges reach it."""

    node: Node
    bucket: Wire
    edges: Wires


@dataclass(frozen=True)
class Edge:
    """An edge, with its wire to the bucket and the address that clients use."""

    node: Node
    bucket: Wire
    listen: Address


class Fleet:
    """Listens on loopback addresses made from this process's id, so that several audits can run at once."""

    def __init__(self, options: Options, journal: Journal) -> None:
        """Plans the nodes, and starts none."""
        self._options = options
        self._journal = journal
        self._random = random.Random(options.seed)
        self._host = _loopback(0)
        self._ports = iter(range(28000, 29000))
        self._wires: list[Wire] = []
        self._nodes: list[Node] = []
        self._servers: list[asyncio.Server] = []
        address = self._address()
        args = ["store", f"--listen={address}", "--data=data", "--profile=reference"]
        self.store = self._node(STORE, [*args, f"--audit-log={options.out / STORE_LOG}"], address, address)
        self.operators = self._bucket_wire()
        self.boxes = [self._box(f"box-{number}", f"box-{number}", number) for number in range(options.boxes)]
        self.twin = self._box("twin", "box-0", options.boxes)
        *self.edges, self.outsider = [self._edge(number) for number in range(len(EDGES))]
        self.driven = self._box("driven", "driven", options.boxes + 1, driver=True)

    async def start_store(self) -> None:
        """Opens the wires and starts the store."""
        self._servers = [await wire.open() for wire in self._wires]
        await self.store.start()

    async def start_nodes(self) -> None:
        """Starts each box and edge that is not running."""
        nodes = [box.node for box in self.boxes] + [edge.node for edge in self.edges]
        await asyncio.gather(*(node.start() for node in nodes))

    async def stop(self) -> None:
        """Kills everything, the store first."""
        for node in self._nodes:
            await node.kill_machine()
        for server in self._servers:
            server.close()

    def _box(self, label: str, name: str, number: int, *, driver: bool = False) -> Box:
        listen, admin, bucket = self._address(), self._address(), self._bucket_wire()
        advertised = Address(BOXES_HOST, next(self._ports))
        edges = Wires({edge: Wire(Address(_loopback(n), advertised.port), listen) for n, edge in enumerate(EDGES)})
        self._wires += edges.values()
        args = ["box", *self._identity(name, number, listen, admin), f"--advertise={advertised}", "--data=data"]
        if self._options.real_apps:
            first = self._options.first_app_port + number * APP_PORTS_PER_BOX
            by_driver = [f"--app-driver={DRIVER}", f"--app-env=DRIVER_PROGRAM={APP}"]
            by_driver.append(f"--app-env=DRIVER_DIR={self._options.out / 'disks' / 'driver'}")
            args += [
                *(by_driver if driver else [f"--app-command={APP}", *SAME_USER]),
                f"--app-env=AUDIT_LOG={self._options.out / APP_LOG}",
                f"--app-ports={first}-{first + APP_PORTS_PER_BOX - 1}",
                "--idle-timeout=2s",
                f"--hang-timeout={HANG_TIMEOUT_S}s",
                *([f"--app-prepare={PREPARE}"] if self._options.prepare else []),
            ]
        else:
            args.append("--demo-app")
        return Box(self._node(label, args, admin, bucket.address), bucket, edges)

    def _edge(self, number: int) -> Edge:
        name, listen, admin, bucket = EDGES[number], self._address(), self._address(), self._bucket_wire()
        args = ["edge", *self._identity(name, number, listen, admin), "--threads=2", f"--admin-token={ADMIN_TOKEN}"]
        node = self._node(name, args, admin, bucket.address)
        hosts = self._options.out / f"{name}.hosts"
        hosts.write_text(f"{_loopback(number)} {BOXES_HOST}\n")
        node.environment["LAMPLIGHTER_JAVA_OPTS"] = f"-Djdk.net.hosts.file={hosts}"
        return Edge(node, bucket, listen)

    def _identity(self, name: str, number: int, listen: Address, admin: Address) -> list[str]:
        skew = self._random.choice([-MAX_SKEW_S, MAX_SKEW_S, self._random.randint(-MAX_SKEW_S, MAX_SKEW_S)])
        pool = POOLS[number % len(POOLS)]
        return [f"--name={name}", f"--pool={pool}", f"--listen={listen}", f"--admin={admin}", f"--clock-skew={skew}s"]

    def _node(self, name: str, args: list[str], admin: Address, endpoint: Address) -> Node:
        self._nodes.append(Node(name, args, admin, endpoint, self._options.out, self._journal))
        return self._nodes[-1]

    def _bucket_wire(self) -> Wire:
        self._wires.append(Wire(self._address(), self.store.admin, self._journal))
        return self._wires[-1]

    def _address(self) -> Address:
        return Address(self._host, next(self._ports))


def _loopback(number: int) -> str:
    offset = (os.getpid() * len(EDGES) + number) % (1 << 23)
    return "127." + ".".join(map(str, (offset + (1 << 23)).to_bytes(3, "big")))
