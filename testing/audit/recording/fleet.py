"""The audit's store, boxes and edges. Every path between them has a relay."""

import asyncio
import getpass
import os
import random
import sys
import tempfile
from pathlib import Path
from typing import Literal

from testing.audit.entries import STORE, Ack
from testing.audit.record import APP_LOG, STORE_LOG, Journal
from testing.audit.recording.containers import APP, Images
from testing.audit.recording.node import Node
from testing.audit.recording.options import Options
from testing.drill import client

SECRET = "audit-secret"
ADMIN_TOKEN = "the-audits-admin-token"
POOLS = ("dc", "cloud-a", "cloud-b")
MAX_SKEW_S = 600
APP_PORTS_PER_BOX = 80
HANG_TIMEOUT_S = 8
EDGES = ("edge-0", "edge-1", "edge-2", "outsider")
PREPARE = Path(__file__).with_name("prepare.py")
DRIVER = client.LAUNCHER.parents[1] / "examples" / "counter-app" / "driver.py"
# The apps write to one log, in a folder that is the audit's own.
SAME_USER = ["--app-user=root"] if os.geteuid() == 0 else []


class Fleet:
    """Must be made in the event loop."""

    def __init__(self, options: Options, journal: Journal) -> None:
        """Plans the nodes, and starts none."""
        self._options = options
        self._journal = journal
        self._random = random.Random(options.seed)
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("LAMPLIGHTER_")}
        # Apps then start on this interpreter, and not through a version manager's slow shim.
        inherited["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        # Edges keep a digest of their disks in memory.
        self._memory = tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True)
        inherited["RUNTIME_DIRECTORY"] = self._memory.name
        options.marks.mkdir(parents=True)
        options.marks.chmod(0o777)  # A container is nobody here.
        (options.marks / "running").touch()
        self.images: list[str] = []
        if options.apps == "containers":
            images = Images(options.out / "work")
            self.images = images.references
            log = os.open(options.out / APP_LOG, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
            self._handing_out = asyncio.create_task(images.hand_out([log, os.open(options.marks, os.O_RDONLY)]))
        loop = asyncio.get_running_loop()

        def note_put(key: str, etag: str, at: float) -> None:
            loop.call_soon_threadsafe(journal.add, Ack(key, etag, at))

        self.processes = client.Fleet(options.out, SECRET, environment=inherited, on_put=note_put)
        flags = ["--profile=reference", f"--audit-log={options.out / STORE_LOG}"]
        self.store = Node(client.Node(self.processes, "store", STORE, flags), journal)
        self.boxes = [self._box(f"box-{number}", number) for number in range(options.boxes)]
        self.twin = self._box("twin", options.boxes, passes_for="box-0")
        flags = ["--threads=2", f"--admin-token={ADMIN_TOKEN}"]
        *self.edges, self.outsider = [
            self._node("edge", name, number, [*flags, f"--data={options.out / 'work' / name}"])
            for number, name in enumerate(EDGES)
        ]
        self.driven = self._box("driven", options.boxes + 1, driver=True)

    async def start_nodes(self) -> None:
        """Starts each box and edge that is not running."""
        await asyncio.gather(*(node.start() for node in [*self.boxes, *self.edges]))

    def clear_edges_memory(self) -> None:
        """As a reboot of every edge does. Each then starts as a new witness."""
        for digest in Path(self._memory.name).iterdir():
            digest.unlink()

    def _box(self, name: str, number: int, *, driver: bool = False, passes_for: str | None = None) -> Node:
        first = self._options.first_app_port + number * APP_PORTS_PER_BOX
        by_driver = [f"--app-driver={DRIVER}", f"--app-env=DRIVER_PROGRAM={APP}"]
        by_driver.append(f"--app-env=DRIVER_USER={getpass.getuser()}")
        if self.images and not driver:
            flags = ["--app-runtime=runc", f"--app-image={self.images[0]}", "--app-memory=128MiB"]
            flags.append(f"--app-image-dir={self._options.out / 'work/images'}")
        else:
            flags = [
                *(by_driver if driver else [f"--app-command={APP}", *SAME_USER]),
                f"--app-env=AUDIT_LOG={self._options.out / APP_LOG}",
                f"--app-ports={first}-{first + APP_PORTS_PER_BOX - 1}",
                *([f"--app-prepare={PREPARE}"] if self._options.prepare else []),
            ]
        flags += ["--idle-timeout=2s", f"--hang-timeout={HANG_TIMEOUT_S}s"]
        return self._node("box", name, number, flags if self._options.real_apps else ["--demo-app"], passes_for)

    def _node(
        self, role: Literal["box", "edge"], name: str, number: int, flags: list[str], passes_for: str | None = None
    ) -> Node:
        skew_s = self._random.choice([-MAX_SKEW_S, MAX_SKEW_S, self._random.randint(-MAX_SKEW_S, MAX_SKEW_S)])
        machine = client.Node(
            self.processes,
            role,
            name,
            flags,
            pool=POOLS[number % len(POOLS)],
            skew_s=skew_s,
            relayed=("bucket", "edges"),
            passes_for=passes_for,
            dial_out=self._options.dial_out and (role == "edge" or number % 2 == 1),
        )
        return Node(machine, self._journal)
