"""Operators: they run commands, and keep changing a few hostnames."""

import asyncio
import random
import time
from subprocess import PIPE

from audit.entries import Command
from audit.record import Journal
from audit.recording.client import Address
from audit.recording.node import LAUNCHER, StuckError, environment

COMMAND_LIMIT_S = 120
ATTEMPTS = 5


class Console:
    """Runs `lamplighter` commands against the audit's store."""

    def __init__(self, endpoint: Address, journal: Journal) -> None:
        """Every command goes into the journal."""
        self._environment = environment(endpoint)
        self._journal = journal

    async def run(self, *args: str, limit: float = COMMAND_LIMIT_S) -> Command:
        """Runs one command, and kills it after `limit` seconds."""
        began = time.time()
        process = await asyncio.create_subprocess_exec(LAUNCHER, *args, env=self._environment, stdout=PIPE, stderr=PIPE)
        done = asyncio.create_task(process.communicate())
        try:
            await asyncio.wait([done], timeout=limit)
        finally:
            if process.returncode is None:
                process.kill()
        output, errors = await done
        command = Command(list(args), began, time.time(), await process.wait(), output.decode(), errors.decode()[-500:])
        self._journal.add(command)
        return command

    async def insist(self, *args: str) -> None:
        """Repeats a command until it succeeds."""
        for _ in range(ATTEMPTS):
            command = await self.run(*args, limit=10 * COMMAND_LIMIT_S)  # The first one may have to build.
            if command.code == 0:
                return
            await asyncio.sleep(2)
        raise StuckError(f"lamplighter {' '.join(args)} keeps failing: {command.errors}")


class Operator:
    """Has hostnames and apps of its own, so that the commands about any one hostname follow one another."""

    def __init__(self, name: str, console: Console, seed: int) -> None:
        """Starts with none of its hostnames added."""
        self.hostnames = [f"{name}-{number}.test" for number in range(3)]
        self._apps = [f"{name}-app-{number}" for number in range(3)]
        self._console = console
        self._random = random.Random(f"{seed} {name}")
        self._added: dict[str, str] = {}

    async def give(self, limit: float = COMMAND_LIMIT_S) -> None:
        """Adds a hostname, or gives it to another app."""
        hostname = self._random.choice(self.hostnames)
        app = self._random.choice([app for app in self._apps if app != self._added.get(hostname)])
        if (await self._console.run("hosts", "add", hostname, "--app", app, "--replace", limit=limit)).code == 0:
            self._added[hostname] = app
        await self._console.run("apps", "show", app, "--json")

    async def work(self, until: float, *, interrupted: bool = False) -> None:
        """Makes changes at random. If `interrupted`, some commands are killed half-way."""
        while time.time() < until:
            draw = self._random.random()
            limit = self._random.uniform(0.7, 2) if interrupted and self._random.random() < 0.2 else COMMAND_LIMIT_S
            if draw < 0.65 or not self._added:
                await self.give(limit)
            elif draw < 0.85:
                hostname = self._random.choice(sorted(self._added))
                await self._console.run("hosts", "remove", hostname, limit=limit)
                del self._added[hostname]
            else:
                app = self._random.choice(sorted(self._added.values()))
                await self._console.run("apps", "delete", app, limit=limit)
                self._added = {hostname: other for hostname, other in self._added.items() if other != app}
            await asyncio.sleep(self._random.uniform(0, 1))
