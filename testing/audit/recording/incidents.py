"""Phases in which one thing goes wrong in a healthy fleet, so that the judge can ask what each request got."""

import asyncio
import random
from contextlib import ExitStack, suppress

from testing.audit.recording.client import exchange
from testing.audit.recording.faults import Faults
from testing.audit.recording.fleet import HANG_TIMEOUT_S, Fleet
from testing.audit.recording.load import Load
from testing.audit.recording.node import Node
from testing.audit.recording.operators import Console
from testing.audit.recording.options import Options

REQUESTS_PER_S = 40
# Past the default lease and the heirs' claims.
DEATH_S = 14
UNREACHABLE_S = 12
# Past the longest lease, the seal and the heirs' claims.
SPLIT_S = 40
AFTER_SPLIT_S = 8
MOVED_AFTER_S = 27
MOVED = "split.test"
BROKEN_S = 15
SIGN_UPS = ("ann", "bob")
NEVER_IDLE_PER_S = 7
# For the apps of a drained box to be told to stop.
STOPPING_LIMIT_S = 20


class Incidents:
    """Each aims more requests at the hostnames that it concerns."""

    def __init__(self, options: Options, fleet: Fleet, faults: Faults, console: Console, load: Load) -> None:
        """Takes a running fleet."""
        self._options = options
        self._fleet = fleet
        self._faults = faults
        self._console = console
        self._load = load
        self._random = random.Random(f"{options.seed} incidents")

    async def operating(self) -> None:
        """A busy app is restarted, moved to a named box, and moved again."""
        box, held = await self._victim()
        hostname, app = next(iter(held.items()))
        other = self._random.choice([other for other in self._fleet.boxes if other is not box])
        async with self._load.aimed_at([hostname], REQUESTS_PER_S):
            for args in (["restart", app], ["move", app, "--to", other.name], ["restart", app], ["move", app]):
                await asyncio.sleep(1.5)
                await self._console.run("apps", *args)
            await asyncio.sleep(1)

    async def neighbours(self) -> None:
        """Apps move, and others sign up under a wildcard and are deleted, while those that they meet are kept busy."""
        await self._console.insist("cluster", "set", "rebalance=off")
        box, held = await self._victim()
        hostname, moved = next(iter(held.items()))
        for name in SIGN_UPS:
            await self._console.insist("hosts", "add", f"{name}.test", "--app", name)
        rows = (await self._console.insist("hosts", "list", "--json")).fields()["hostnames"]
        busy = {"wild": "other.wild.test"}
        for slot in {row["slot"] for row in rows if row["app"] in (moved, "wild", *SIGN_UPS)}:
            mates = [row for row in rows if row["slot"] == slot and row["hostname"].startswith("site-")]
            busy |= {row["app"]: row["hostname"] for row in mates[:3] if row["app"] != moved}
        hostnames = [hostname, *busy.values(), *(f"{name}.wild.test" for name in SIGN_UPS)]
        async with self._load.aimed_at(hostnames, NEVER_IDLE_PER_S * len(hostnames)):
            await self._load.sweep(hostnames)
            with ExitStack() as spans:
                for app in busy:
                    spans.enter_context(self._faults.noted("neighbour", app))
                for name, to in zip(SIGN_UPS, ([], ["--to", box.name]), strict=True):
                    await self._console.insist("hosts", "add", f"{name}.wild.test", "--app", name)
                    await self._console.run("apps", "move", moved, *to)
                    await self._console.insist("apps", "delete", name)
                await asyncio.sleep(2)
        await self._console.insist("cluster", "set", "rebalance=on")

    async def moving_outage(self) -> None:
        """The bucket goes away while a drained box is stopping busy apps. With ride-out, another box gets SIGTERM.

        Clients only read, since an app with an unsettled commit may not be woken.
        """
        box, held = await self._victim()
        others = [other for other in self._fleet.boxes if other is not box and await steady_hostnames(other)]
        other = self._random.choice(others)
        busy = list(held)[:6]
        marks = {self._options.marks / f"{box.name}-{held[hostname]}.lingers" for hostname in busy}
        with self._load.reading_only(), self._faults.noted("drain", box):
            async with self._load.aimed_at([*busy, *list(await steady_hostnames(other))[:3]], REQUESTS_PER_S):
                await asyncio.sleep(3)
                for mark in marks:
                    mark.touch()
                drain = asyncio.create_task(self._console.insist("drain", box.name, "--timeout=60s"))
                with suppress(TimeoutError):
                    async with asyncio.timeout(STOPPING_LIMIT_S if self._options.real_apps else 1.5):
                        while all(mark.exists() for mark in marks):
                            await asyncio.sleep(0.02)
                outage = self._random.choice([self._faults.kill, self._faults.pause])
                stopped = [self._faults.terminate(other, 0)] if self._options.rides_out else []
                await asyncio.gather(outage(self._fleet.store, self._options.outage_s), *stopped, drain)
                await asyncio.sleep(2)
            await self._console.insist("undrain", box.name)
        for mark in marks:
            mark.unlink(missing_ok=True)

    async def sick(self) -> None:
        """One app hangs, and a client gives up on it. Another stops starting on its box."""
        if not self._options.real_apps:
            return
        box, held = await self._victim()
        (hanging, hung), *_, (failing, broken) = held.items()
        marker = self._options.marks / f"{box.name}-{broken}.broken"
        with self._faults.noted("hang", hung), self._faults.noted("no-start", broken):
            marker.touch()
            await self._console.insist("apps", "restart", broken)
            await exchange(self._fleet.edges[0].listen, "GET", "/", 2, {"Host": hanging, "Audit-Hang": "yes"})
            async with self._load.aimed_at([hanging, failing], REQUESTS_PER_S / 4):
                await asyncio.sleep(HANG_TIMEOUT_S + BROKEN_S)
            marker.unlink()

    async def death(self) -> None:
        """A busy box loses power."""
        box, held = await self._victim()
        async with self._load.aimed_at(list(held)[:6], REQUESTS_PER_S):
            await asyncio.sleep(2)
            await self._faults.power_off(box, DEATH_S)

    async def site_loss(self) -> None:
        """A busy box and one edge lose power together."""
        box, held = await self._victim()
        lost, *others = self._random.sample(self._fleet.edges, len(self._fleet.edges))
        with self._load.through(others):
            async with self._load.aimed_at(list(held)[:6], REQUESTS_PER_S):
                await asyncio.sleep(2)
                await asyncio.gather(self._faults.power_off(box, DEATH_S), self._faults.pause(lost, DEATH_S))

    async def unreachable(self) -> None:
        """A busy box goes on beating, and no edge reaches it."""
        box, held = await self._victim()
        async with self._load.aimed_at(list(held)[:6], REQUESTS_PER_S):
            await asyncio.sleep(2)
            await self._faults.cut_edges(box, UNREACHABLE_S)

    async def split(self) -> None:
        """A box and every edge lose the bucket and the other boxes, and keep each other. A new edge serves the rest.

        Once the box is sealed, an operator gives one of its hostnames to another app.
        """
        box, held = await self._victim()
        inside, outsider = self._fleet.edges, self._fleet.outsider
        await self._console.insist("hosts", "add", MOVED, "--app", next(iter(held.values())))
        async with self._load.aimed_at(list(held), REQUESTS_PER_S), self._load.aimed_at([MOVED], REQUESTS_PER_S / 4):
            await asyncio.sleep(2)
            with ExitStack() as cuts:
                cuts.enter_context(self._faults.noted("split", box))
                cuts.enter_context(box.machine.cut_from_bucket())
                cuts.enter_context(box.machine.cut_from_edges([outsider.name]))
                for other in (other for other in self._fleet.boxes if other is not box):
                    cuts.enter_context(self._faults.noted("cut-edges", other))
                    cuts.enter_context(other.machine.cut_from_edges([edge.name for edge in inside]))
                for edge in inside:
                    cuts.enter_context(self._faults.noted("cut-bucket", edge))
                    cuts.enter_context(edge.machine.cut_from_bucket())
                move = asyncio.create_task(self._move_later())
                await outsider.start()
                with self._load.through([*inside, outsider, outsider]):
                    await asyncio.sleep(SPLIT_S)
            with self._load.through([*inside, outsider]):
                await move
                await asyncio.sleep(AFTER_SPLIT_S)
        await self._load.finish()
        await self._faults.stop(outsider)

    async def _move_later(self) -> None:
        await asyncio.sleep(MOVED_AFTER_S)
        await self._console.insist("hosts", "add", MOVED, "--app", "after-the-split", "--replace", "--create-app")

    async def _victim(self) -> tuple[Node, dict[str, str]]:
        """Picks among the boxes that hold a fair share, once the faults before have had time to pass."""
        await asyncio.sleep(3)
        held = [(box, await steady_hostnames(box)) for box in self._fleet.boxes]
        held.sort(key=lambda one: len(one[1]), reverse=True)
        return self._random.choice(held[: len(held) // 2])


async def steady_hostnames(box: Node) -> dict[str, str]:
    """Returns the hostnames that a box serves and no operator changes, with their apps."""
    held = (await exchange(box.admin, "GET", "/v1/hostnames", 10)).fields().get("hostnames", [])
    return {row["hostname"]: row["app"] for row in held if row["hostname"].startswith("site-")}
