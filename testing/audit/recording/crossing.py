"""An operator who passes one name back and forth between a wildcard and an exact entry."""

import asyncio
import random
import time

from testing.audit.recording.node import Node
from testing.audit.recording.operators import Console, Cue


class Crosser:
    """Has a zone of its own, and sees each change through before it makes the next."""

    def __init__(self, zone: str, console: Console, taken: Cue, seed: int, *, lapsing: bool) -> None:
        """`taken` returns at a command's first write. A `lapsing` wildcard is also removed and added again."""
        self.name = f"name.{zone}.test"
        self.hostnames = [self.name, f"bystander.{zone}.test"]
        self._wildcard = f"*.{zone}.test"
        self._own_apps = [f"{zone}-own-{number}" for number in range(3)]
        self._wild_apps = [f"{zone}-wild-{number}" for number in range(2)]
        self._console = console
        self._taken = taken
        self._lapsing = lapsing
        self._random = random.Random(f"{seed} {zone}")
        self._added: dict[str, str] = {}

    async def prepare(self) -> None:
        """Adds the wildcard."""
        await self._add(self._wildcard, self._wild_apps[0], [], None)

    async def work(self, until: float, edges: list[Node], *, interrupted: bool = False) -> None:
        """Moves the name at once, and then the name or its wildcard at random."""
        await self.cross(edges, interrupted=interrupted)
        while time.time() < until:
            await asyncio.sleep(self._random.uniform(0.3, 1.5))
            if self._random.random() < (0.5 if self._lapsing else 0.2):
                await self._change_wildcard()
            else:
                await self.cross(edges, interrupted=interrupted)

    async def cross(self, edges: list[Node], *, interrupted: bool = False) -> None:
        """Adds or removes the name, by command or through one of `edges`. If `interrupted`, some commands die."""
        cue = self._taken if interrupted and self._random.random() < 0.3 else None
        app = self._added.pop(self.name, None)
        if app is None:
            wild = [self._added[self._wildcard]] if self._wildcard in self._added else []
            await self._add(self.name, self._random.choice(2 * self._own_apps + wild), edges, cue, "--create-app")
        elif app in self._own_apps and self._random.random() < 0.25:
            await self._console.insist("apps", "delete", app)
        else:
            await self._change(["hosts", "remove", self.name], edges, cue)

    async def _change_wildcard(self) -> None:
        app = self._added.pop(self._wildcard, None)
        if app and self._lapsing:
            await self._console.insist("hosts", "remove", self._wildcard)
        else:
            other = self._random.choice([other for other in self._wild_apps if other != app])
            await self._add(self._wildcard, other, [], None, "--replace", "--create-app")

    async def _add(self, hostname: str, app: str, edges: list[Node], cue: Cue | None, *flags: str) -> None:
        await self._change(["hosts", "add", hostname, "--app", app, *flags], edges, cue)
        self._added[hostname] = app

    async def _change(self, args: list[str], edges: list[Node], cue: Cue | None) -> None:
        if cue:
            await self._console.run(*args, cue=cue)
            await asyncio.sleep(self._random.uniform(0, 8))  # An edge steps in after about 6 s.
        if edges and self._random.random() < 0.5:
            await self._console.insist_through(self._random.choice(edges), *args)
        else:
            await self._console.insist(*args)
