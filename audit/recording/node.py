"""One long-running `lamplighter` process."""

import asyncio
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from audit.entries import Exit
from audit.record import Journal
from audit.recording import processes
from audit.recording.client import Address, exchange

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "lamplighter"
KEY, SECRET, REGION, BUCKET = "audit", "audit-secret", "us-east-1", "fleet"
ADMIN_TOKEN = "the-audits-admin-token"
START_LIMIT_S = 60


class StuckError(Exception):
    """The run cannot go on."""


def environment(endpoint: Address) -> dict[str, str]:
    """Returns variables that lead to the audit's store and to no other."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "LAMPLIGHTER_"))}
    return inherited | {
        # Apps then start on this interpreter, and not through a version manager's slow shim.
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": REGION,
        "AWS_EC2_METADATA_DISABLED": "true",
        "LAMPLIGHTER_BUCKET": f"s3://{BUCKET}",
        "LAMPLIGHTER_ENDPOINT": f"http://{endpoint}",
    }


class Node:
    """Can be started again and again with the same arguments. It runs in a directory of its own."""

    def __init__(self, name: str, args: list[str], admin: Address, endpoint: Address, out: Path, log: Journal) -> None:
        """`admin` is an address that answers once the node runs."""
        self.name = name
        self.admin = admin
        self.disk = out / "disks" / name
        self._args = args
        self.environment = environment(endpoint)
        self._output = out / "logs" / f"{name}.log"
        self._journal = log
        self._life: asyncio.Task[None] | None = None
        self.pid = 0

    @property
    def running(self) -> bool:
        """Whether the process is there, frozen or not."""
        return self._life is not None and not self._life.done()

    async def start(self, *, wiped: bool = False) -> None:
        """Starts the node unless it runs, and waits until it listens."""
        if self.running:
            return
        if wiped:
            shutil.rmtree(self.disk)
        self.disk.mkdir(parents=True, exist_ok=True)
        self._output.parent.mkdir(exist_ok=True)
        with self._output.open("a") as log:
            process = await asyncio.create_subprocess_exec(
                LAUNCHER, *self._args, env=self.environment, cwd=self.disk, stdout=log, stderr=log
            )
        self.pid = process.pid
        self._life = asyncio.create_task(self._note_exit(process))
        deadline = time.time() + START_LIMIT_S
        while not (await exchange(self.admin, "GET", "/healthz", 1)).status:
            if not self.running or time.time() > deadline:
                raise StuckError(f"{self.name} did not start: see {self._output}")
            await asyncio.sleep(0.1)

    async def ready(self) -> None:
        """Waits until the node says that it is fit for traffic."""
        deadline = time.time() + START_LIMIT_S
        while (await exchange(self.admin, "GET", "/readyz", 1)).status != 200:
            if time.time() > deadline:
                raise StuckError(f"{self.name} did not get ready: see {self._output}")
            await asyncio.sleep(0.1)

    async def exited(self, limit: float) -> None:
        """Waits for the process to end, and kills it after `limit` seconds."""
        if self._life:
            await asyncio.wait([self._life], timeout=limit)
            await self.kill_machine()

    async def signal(self, number: signal.Signals) -> None:
        """Sends the process alone a signal that should end it, and waits for that."""
        if self.running:
            processes.send([self.pid], number)
        await self.exited(60)

    async def kill_machine(self) -> None:
        """Kills the process with all that it started."""
        if self._life and self.running:
            processes.kill_tree(self.pid)
            await asyncio.wait([self._life])

    async def _note_exit(self, process: asyncio.subprocess.Process) -> None:
        code = await process.wait()
        self._journal.add(Exit(self.name, time.time(), code))
