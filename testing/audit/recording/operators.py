"""Operators: they run commands, and keep changing a few hostnames."""

import asyncio
import json
import os
import random
import re
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from subprocess import PIPE

from testing.audit.entries import Command
from testing.audit.record import Journal
from testing.audit.recording.client import exchange
from testing.audit.recording.fleet import ADMIN_TOKEN
from testing.audit.recording.node import Node, StuckError
from testing.drill.client import LAUNCHER

COMMAND_LIMIT_S = 120
ATTEMPTS = 5
Cue = Callable[[], Awaitable[None]]
_TAKEN = re.compile(r'"key":"catalog/head","client":"cli/(add|remove)","outcome":"applied"')


class Console:
    """Runs `lamplighter` commands against the audit's store."""

    def __init__(self, environment: dict[str, str], journal: Journal) -> None:
        """Every command goes into the journal."""
        self._environment = environment
        self._journal = journal

    async def run(self, *args: str, limit: float = COMMAND_LIMIT_S, cue: Cue | None = None) -> Command:
        """Runs one command, and kills it after `limit` seconds or on its `cue`."""
        began = time.time()
        process = await asyncio.create_subprocess_exec(LAUNCHER, *args, env=self._environment, stdout=PIPE, stderr=PIPE)
        done = asyncio.create_task(process.communicate())
        cues = [asyncio.ensure_future(cue())] if cue else []
        try:
            await asyncio.wait([done, *cues], timeout=limit, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for waiting in cues:
                waiting.cancel()
            if process.returncode is None:
                process.kill()
        output, errors = await done
        command = Command(list(args), began, time.time(), await process.wait(), output.decode(), errors.decode()[-500:])
        self._journal.add(command)
        return command

    async def insist(self, *args: str) -> Command:
        """Repeats a command until it succeeds."""
        for _ in range(ATTEMPTS):
            command = await self.run(*args)
            if command.code == 0:
                return command
            await asyncio.sleep(2)
        raise StuckError(f"lamplighter {' '.join(args)} keeps failing: {command.errors}")

    async def insist_through(self, edge: Node, *args: str) -> None:
        """Does a `hosts add` or `hosts remove` of one name through an edge's API, and repeats it until it succeeds."""
        method, body = "DELETE", ""
        if args[1] == "add":
            method, body = "PUT", json.dumps({"app": args[4], "create_app": "--create-app" in args})
        headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
        deadline = time.time() + COMMAND_LIMIT_S
        while (began := time.time()) < deadline:
            reply = await exchange(edge.admin, method, f"/v1/hostnames/{args[2]}", COMMAND_LIMIT_S, headers, body)
            code = 0 if reply.status in (200, 201) else 1
            self._journal.add(Command([*args, f"--via={edge.name}"], began, time.time(), code, "", reply.body[:500]))
            if code == 0:
                return
            await asyncio.sleep(1)
        raise StuckError(f"{method} of {args[2]} through {edge.name} keeps failing")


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
        command = ("hosts", "add", hostname, "--app", app, "--replace", "--create-app")
        if (await self._console.run(*command, limit=limit)).code == 0:
            self._added[hostname] = app

    async def work(self, until: float, *, interrupted: bool = False) -> None:
        """Makes changes at random. If `interrupted`, some commands are killed half-way."""
        while time.time() < until:
            draw = self._random.random()
            limit = self._random.uniform(0.7, 2) if interrupted and self._random.random() < 0.2 else COMMAND_LIMIT_S
            if self._added and self._random.random() < 0.25:
                await self._console.run("apps", "move", self._random.choice(sorted(self._added.values())), limit=limit)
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


class Mover:
    """Has hostnames that go from app to app and never lack one, and one that is removed and added again."""

    MOVING = ("moving.test", "moving.wild.test")
    RETURNING = "returning.test"

    def __init__(self, console: Console, store_log: Path) -> None:
        """The store's log tells when a command has made its first write."""
        self.hostnames = [*self.MOVING, self.RETURNING]
        self._console = console
        self._store_log = store_log
        self._moves = dict.fromkeys(self.hostnames, 0)

    async def prepare(self) -> None:
        """Adds the hostnames, and a wildcard that one of them must never fall to."""
        for hostname in self.hostnames:
            await self.move(hostname)
        await self._console.insist("hosts", "add", "*.wild.test", "--app", "wild")

    async def move(self, hostname: str, *, interrupted: bool = False) -> None:
        """Gives a hostname to a new app. If `interrupted`, the command is killed once it has taken the hostname."""
        self._moves[hostname] += 1
        app = f"{hostname}-{self._moves[hostname]}"
        cue = self.taken if interrupted else None
        await self._console.run("hosts", "add", hostname, "--app", app, "--replace", "--create-app", cue=cue)

    async def work(self, until: float) -> None:
        """Keeps the hostnames moving."""
        while time.time() < until:
            await asyncio.gather(*map(self.move, self.MOVING))
            await asyncio.sleep(2)

    async def add_again(self) -> None:
        """Removes a hostname, deletes every app that it has had, and gives it to a new app."""
        await self._console.insist("hosts", "remove", self.RETURNING)
        apps = [f"{self.RETURNING}-{number + 1}" for number in range(self._moves[self.RETURNING])]
        await asyncio.gather(*(self._console.insist("apps", "delete", app) for app in apps))
        await self.move(self.RETURNING)

    async def taken(self) -> None:
        """Returns once a `hosts add` or `remove` has written the catalog. Edges write it too, to finish a move."""
        with self._store_log.open() as log:
            log.seek(0, os.SEEK_END)
            while not _TAKEN.search(log.read()):
                await asyncio.sleep(0.005)
