"""The phases of a run. Each starts with a whole fleet, and undoes its own faults."""

import asyncio
import itertools
import json
import random
import shutil
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack

from testing.audit.recording import damage
from testing.audit.recording.client import exchange
from testing.audit.recording.crossing import Crosser
from testing.audit.recording.deployer import Deployer
from testing.audit.recording.faults import Faults, NodeFault
from testing.audit.recording.fleet import Fleet
from testing.audit.recording.incidents import REQUESTS_PER_S, Incidents, steady_hostnames
from testing.audit.recording.load import Load
from testing.audit.recording.node import Node
from testing.audit.recording.operators import Console, Mover, Operator
from testing.audit.recording.options import Options

NAMES = [
    *("upkeep", "outage", "abandoned", "planned", "operating", "deploys", "neighbours", "drains", "second-outage"),
    *("moving-outage", "sick", "death", "site-loss", "unreachable", "split", "crossing", "blackout", "storm"),
    *("survivor", "damage"),
]
PLANNED_S = 12
UNCONFIRMED_S = 8
LONG_PAUSE_S = 40
PAST_THE_DEADLINE_S = 62
DAMAGED_S = 8
# With the 15 s that follow it, this passes the 45 s deadline.
BLACKOUT_S = 31
AFTER_BLACKOUT_S = 18
DRAINS = 4
DRAINS_S = 35
DRAIN_REQUESTS_PER_S = 100
CROSSING_REQUESTS_PER_S = 30
# Some end within the default lease, and some after it.
CROSSING_FAULTS_S = (5, 11, 5, 11)


class Phases:
    """The seed fixes which faults are drawn, but not how they interleave."""

    def __init__(
        self,
        options: Options,
        fleet: Fleet,
        faults: Faults,
        console: Console,
        operators: list[Operator],
        mover: Mover,
        crossers: list[Crosser],
        deployers: list[Deployer],
        load: Load,
    ) -> None:
        """Takes a running fleet."""
        self._options = options
        self._fleet = fleet
        self._faults = faults
        self._console = console
        self._operators = operators
        self._mover = mover
        self._crossers = crossers
        self._deployers = deployers
        self._load = load
        self._random = random.Random(options.seed)

    async def start(self) -> None:
        """Starts every box and edge, and copies their disks once they have served."""
        driven = [self._fleet.driven.start()] if "abandoned" in self._options.phases else []
        await asyncio.gather(self._fleet.start_nodes(), *driven)
        await self._load.sweep()
        await asyncio.gather(*(node.copy_disk() for node in [*self._fleet.boxes, *self._fleet.edges]))

    def in_order(self) -> dict[str, Callable[[], Awaitable[None]]]:
        """Names the phases as the record does."""
        incidents = Incidents(self._options, self._fleet, self._faults, self._console, self._load)
        return {
            "upkeep": self._upkeep,
            "outage": self._outage,
            "abandoned": self._abandoned,
            "planned": self._planned,
            "operating": incidents.operating,
            "deploys": self._deploys,
            "neighbours": incidents.neighbours,
            "drains": self._drains,
            "second-outage": self._second_outage,
            "moving-outage": incidents.moving_outage,
            "sick": incidents.sick,
            "death": incidents.death,
            "site-loss": incidents.site_loss,
            "unreachable": incidents.unreachable,
            "split": incidents.split,
            "crossing": self._crossing,
            "blackout": self._blackout,
            "storm": self._storm,
            "survivor": self._survivor,
            "damage": self._damage,
        }

    async def _upkeep(self) -> None:
        """Interrupted moves, and a hostname that comes back."""
        mover = self._mover
        for _ in range(3):  # This lifts the hostname's generation above that of other slots.
            await mover.move(mover.RETURNING)
        await self._load.sweep(mover.hostnames)
        for hostname in mover.MOVING:
            await mover.move(hostname, interrupted=True)
        await self._load.sweep(mover.hostnames)
        await mover.add_again()
        await self._load.sweep(mover.hostnames)

    async def _abandoned(self) -> None:
        """Two boxes lose agent and guard while their apps are awake. The one with a driver does not come back."""
        driven, other = self._fleet.driven, self._random.choice(self._fleet.boxes[1:])
        self._faults.note_environments(driven)
        awake = []
        for box in (driven, other):
            awake += list(await steady_hostnames(box))[:4]
        await self._load.sweep(awake)
        await asyncio.gather(self._faults.kill_both(driven, 9, restart=False), self._faults.kill_both(other, 9))

    async def _planned(self) -> None:
        """Only what should fail no request: drains, changes to hostnames, and a second agent under a live name."""
        drained, restarted = self._random.sample(self._fleet.boxes[1:], 2)
        twin = self._fleet.twin
        with self._faults.noted("twin", twin):
            await asyncio.gather(
                twin.start(),
                self._faults.drain(drained, 6),
                self._faults.terminate(restarted, 8),
                self._mover.work(time.time() + PLANNED_S),
                *(operator.work(time.time() + PLANNED_S) for operator in self._operators),
                *(crosser.work(time.time() + PLANNED_S, self._fleet.edges) for crosser in self._crossers),
            )
            await twin.kill_machine()

    async def _deploys(self) -> None:
        """Busy apps are deployed, rolled back and moved."""
        async with self._load.aimed_at(
            [one.hostname for one in self._deployers] or [self._load.pick()], REQUESTS_PER_S
        ):
            await asyncio.gather(*(deployer.tour() for deployer in self._deployers))

    async def _drains(self) -> None:
        """A rolling deploy of some boxes and then an edge. Names pass to and from their wildcards meanwhile."""
        until = time.time() + DRAINS_S
        await asyncio.gather(self._drain_boxes(), *(one.work(until, self._fleet.edges) for one in self._crossers))
        await self._drain_an_edge()

    async def _drain_boxes(self) -> None:
        for number, box in enumerate(self._random.sample(self._fleet.boxes, DRAINS)):
            hostnames = list(await steady_hostnames(box)) or [self._load.pick()]
            async with self._load.aimed_at(hostnames, DRAIN_REQUESTS_PER_S):
                await asyncio.sleep(2)
                await (self._faults.drain(box, 0) if number % 2 else self._faults.terminate(box, 0))
            await box.ready()

    async def _drain_an_edge(self) -> None:
        edge = self._random.choice(self._fleet.edges)
        async with self._load.aimed_at([self._load.pick()], DRAIN_REQUESTS_PER_S):
            await asyncio.sleep(2)
            with self._load.through([other for other in self._fleet.edges if other is not edge]):
                await asyncio.sleep(0.4)  # What was sent has arrived, and the slow requests are still in hand.
                await self._faults.terminate(edge, 0)
                await edge.ready()

    async def _second_outage(self) -> None:
        """An outage for restarted boxes. Rebalancing would still be filling them, so it is off meanwhile."""
        await self._console.insist("cluster", "set", "rebalance=off")
        await self._outage()
        await self._load.sweep()
        await self._console.insist("cluster", "set", "rebalance=on")

    async def _crossing(self) -> None:
        """Names leave or join a wildcard while the box that answers one fails, and an edge cannot hear of it."""
        faults = self._faults
        kinds: list[NodeFault] = [*faults.of_wires, faults.isolate, faults.pause_agent, faults.power_off]
        kinds += [faults.pause, faults.kill]
        drawn = self._random.sample(kinds, len(CROSSING_FAULTS_S))
        for aim, fault, seconds in zip(itertools.cycle(self._crossers), drawn, CROSSING_FAULTS_S):
            stale, fresh = self._random.sample(self._fleet.edges, 2)
            async with self._load.aimed_at([crosser.name for crosser in self._crossers], CROSSING_REQUESTS_PER_S):
                await asyncio.sleep(2)
                route = (await exchange(fresh.admin, "GET", f"/v1/hostnames/{aim.name}", 10)).fields()
                owners = [box for box in self._fleet.boxes if box.name == route.get("box")]
                await asyncio.gather(
                    fault(self._random.choice(owners or self._fleet.boxes), seconds),
                    faults.cut_bucket(stale, seconds),
                    *(one.work(time.time() + seconds - 2, [fresh], interrupted=True) for one in self._crossers),
                )

    async def _outage(self) -> None:
        """The bucket is away, and nothing else is wrong."""
        await self._quiet()
        fault = self._random.choice([self._faults.kill, self._faults.pause])
        await fault(self._fleet.store, self._options.outage_s)
        await asyncio.sleep(8)

    async def _blackout(self) -> None:
        """With the longest lease, a box loses power just as a long outage begins."""
        await self._console.insist("cluster", "set", "lease=20s")
        await asyncio.sleep(6)
        await asyncio.gather(
            self._faults.power_off(self._random.choice(self._fleet.boxes), BLACKOUT_S + AFTER_BLACKOUT_S),
            self._faults.pause(self._fleet.store, BLACKOUT_S),
        )
        await self._console.insist("cluster", "set", "lease=auto")

    async def _storm(self) -> None:
        """Faults overlap at random. One box is left alone, and another frozen for 40 s."""
        until = time.time() + self._options.duration
        _, sleeper, *victims = self._random.sample(self._fleet.boxes, len(self._fleet.boxes))
        faults = self._faults
        deck = _deck([*faults.of_boxes, *faults.of_wires, *faults.of_nodes], random.Random(self._random.random()))
        await asyncio.gather(
            self._trouble_box(sleeper, deck, until, random.Random(self._random.random()), LONG_PAUSE_S),
            *(self._trouble_box(box, deck, until, random.Random(self._random.random())) for box in victims),
            self._trouble_edges(until, random.Random(self._random.random())),
            self._trouble_store(until, random.Random(self._random.random())),
            self._ask_status(until),
            self._mover.work(until),
            *(deployer.work(until) for deployer in self._deployers),
            *(operator.work(until, interrupted=True) for operator in self._operators),
            *(crosser.work(until, self._fleet.edges, interrupted=True) for crosser in self._crossers),
        )

    async def _survivor(self) -> None:
        """Every edge and all boxes but one go silent, until that one has taken everything or the deadline is past."""
        _, *lost = self._random.sample(self._fleet.boxes, len(self._fleet.boxes))
        listed = json.loads((await self._console.insist("boxes", "--json")).output)["boxes"]
        incarnations = {box["box"]: f"{box['box']}:{box.get('incarnation')}" for box in listed}
        deadline = time.time() + PAST_THE_DEADLINE_S
        # The edges die first, or on a slow machine they would have time to withdraw from the boxes.
        nodes = [*self._fleet.edges, *lost]
        with ExitStack() as faults:
            for node in nodes:
                faults.enter_context(self._faults.noted("power-off", node))
            with ExitStack() as cuts:
                for box in lost:
                    cuts.enter_context(box.machine.cut_from_bucket())
                await asyncio.gather(*(node.kill_machine() for node in nodes))
                self._fleet.clear_edges_memory()
                while time.time() < deadline and not await self._all_on_one_box():
                    await asyncio.sleep(1)
            await self._fleet.start_nodes()
        if self._options.rides_out:
            await asyncio.sleep(UNCONFIRMED_S)
            await self._console.run("status")
            await asyncio.gather(*(self._console.run("confirm-down", incarnations[box.name]) for box in lost))

    async def _damage(self) -> None:
        """The bucket goes back in time or loses an object, and is recovered. Or a backup is restored."""
        restores = self._options.damage in ("restore", "empty-disk")
        store = self._fleet.store
        backup = self._options.out / "work" / "backup"
        with self._faults.noted("backup", store):
            if restores:
                changes = (operator.work(time.time() + 2) for operator in self._operators)
                await asyncio.gather(self._console.insist("backup", str(backup)), *changes)
            else:
                with store.machine.frozen("agent"):
                    await asyncio.sleep(0.1)
                    shutil.copytree(store.machine.disk, backup)
        if self._random.random() < 0.5:
            await asyncio.sleep(self._random.uniform(0.2, 1.5))  # So little changes that it is hard to notice.
        else:
            await asyncio.gather(
                self._faults.kill(self._random.choice(self._fleet.boxes), 1),
                *(operator.give() for operator in self._operators),
                *(crosser.cross(self._fleet.edges) for crosser in self._crossers),
                asyncio.sleep(self._random.uniform(3, 7)),
            )
        with self._faults.noted(self._options.damage, store):
            if self._options.damage in ("old-disk", "empty-disk"):
                await store.kill_machine()
                store.machine.wipe()
                if not restores:
                    backup.rename(store.machine.disk)
                await store.start()
            elif self._options.damage != "restore":
                key = "roster" if self._options.damage == "lost-roster" else "apps/0"
                await damage.delete(store.listen, self._fleet.processes.environment(), key)
            await asyncio.sleep(DAMAGED_S)
            mend = ["restore", str(backup), "--json"] if restores else ["recover", "--json"]
            if self._options.rides_out:
                await self._console.run(*mend)
            await self._console.insist(*mend, *(["--none-cut-off"] if self._options.rides_out else []))
            if self._options.damage == "lost-binding":
                await self._console.insist("apps", "confirm-lost", "--all")

    async def _trouble_box(
        self, box: Node, deck: Iterator[NodeFault], until: float, draws: random.Random, paused_s: float = 0
    ) -> None:
        if paused_s:
            await self._faults.pause(box, paused_s)
        while await _rest(draws.uniform(1, 10), until):
            await next(deck)(box, _length(draws, until))

    async def _trouble_edges(self, until: float, draws: random.Random) -> None:
        deck = _deck([*self._faults.of_nodes, self._faults.cut_bucket], draws)
        while await _rest(draws.uniform(2, 8), until):
            await next(deck)(draws.choice(self._fleet.edges), _length(draws, until))

    async def _trouble_store(self, until: float, draws: random.Random) -> None:
        deck = _deck([self._faults.kill, self._faults.pause, self._faults.brown_out], draws)
        while await _rest(draws.uniform(10, 22), until):
            await next(deck)(self._fleet.store, draws.uniform(0, 9))

    async def _ask_status(self, until: float) -> None:
        while await _rest(1, until):
            await self._console.run("status", "--json")

    async def _all_on_one_box(self) -> bool:
        status = await self._console.run("status", "--json")
        fields = status.fields()
        if fields.get("boxes") != 1:
            return False
        return fields["moving_slots"] == 0 if self._options.rides_out else status.code == 0

    async def _quiet(self) -> None:
        """Waits for rebalancing to end, so that any later move is the outage's doing.

        A fleet is also `settled` before rebalancing begins, so that must be off if a box has left or joined.
        """
        calm = 0
        for _ in range(30):
            status = (await self._console.run("status", "--json")).fields()
            running = sum(box.running for box in [*self._fleet.boxes, self._fleet.driven])
            whole = status.get("settled") and status["states"] == {"serving": running}
            calm = calm + 1 if whole else 0
            if calm == 3:
                return


def _deck(kinds: list[NodeFault], draws: random.Random) -> Iterator[NodeFault]:
    """Deals every kind of fault once before any comes again."""
    while True:
        yield from draws.sample(kinds, len(kinds))


def _length(draws: random.Random, until: float) -> float:
    """Favours lengths near the leases of 3.5 s and 8 s, where a race is closest."""
    seconds = draws.choice([draws.uniform(0, 5), draws.uniform(6, 11), draws.uniform(11, 25)])
    return min(seconds, until - time.time() + 2)


async def _rest(seconds: float, until: float) -> bool:
    """Sleeps, and says whether there is time for more."""
    await asyncio.sleep(min(seconds, until - time.time()))
    return time.time() < until - 1
