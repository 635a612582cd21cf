"""What can be done to one node. Each fault lasts about `seconds`, and ends with the node running."""

import asyncio
import json
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from audit.entries import Environment, Fault
from audit.record import Journal
from audit.recording import processes
from audit.recording.client import exchange
from audit.recording.fleet import Box, Edge
from audit.recording.node import SECRET, Node, StuckError
from audit.recording.operators import Console


class Faults:
    """A node must be under one fault at a time."""

    def __init__(self, console: Console, journal: Journal) -> None:
        """Lists the faults by the role that they apply to."""
        self._console = console
        self._journal = journal
        self.of_nodes: list[Callable[[Node, float], Awaitable[None]]] = [self.kill, self.pause, self.terminate]
        self.of_wires: list[Callable[[Box | Edge, float], Awaitable[None]]] = [self.cut_bucket, self.lose_replies]
        self.of_boxes: list[Callable[[Box, float], Awaitable[None]]] = [
            self.power_off,
            self.kill_and_wipe,
            self.pause_agent,
            self.pause_guard,
            self.kill_guard,
            self.kill_both,
            self.cut_edges,
            self.cut_one_edge,
            self.isolate,
            self.drain,
            self.evict,
            self.evict_the_dead,
        ]

    @contextmanager
    def noted(self, kind: str, node: Node | str) -> Iterator[None]:
        """Records what happens inside as a fault of a node, or of the app of that name."""
        began = time.time()
        try:
            yield
        finally:
            self._journal.add(Fault(kind, node if isinstance(node, str) else node.name, began, time.time()))

    async def kill(self, node: Node, seconds: float) -> None:
        """SIGKILL to the process alone."""
        await self._restart("kill", node, signal.SIGKILL, seconds)

    async def kill_and_wipe(self, box: Box, seconds: float) -> None:
        """SIGKILL, and a start on an empty disk."""
        await self._restart("kill-and-wipe", box.node, signal.SIGKILL, seconds / 4, wiped=True)

    async def terminate(self, node: Node, seconds: float) -> None:
        """SIGTERM."""
        await self._restart("terminate", node, signal.SIGTERM, seconds / 4)

    async def stop(self, node: Node) -> None:
        """SIGTERM, for good."""
        with self.noted("terminate", node):
            await node.signal(signal.SIGTERM)

    async def power_off(self, box: Box, seconds: float) -> None:
        """The whole machine goes silent, with no reset and no guard."""
        with self.noted("power-off", box.node):
            with box.bucket.cut(), box.edges.cut():
                await box.node.kill_machine()
                await asyncio.sleep(seconds)
            await box.node.start(wiped=True)

    async def pause(self, node: Node, seconds: float) -> None:
        """The whole machine is frozen."""
        if node.running:
            await self._during("pause", node, seconds, processes.paused_tree(node.pid))

    async def pause_agent(self, box: Box, seconds: float) -> None:
        """The agent is frozen, and its guard and apps run on."""
        if box.node.running:
            await self._during("pause-agent", box.node, seconds, processes.paused([box.node.pid]))

    async def pause_guard(self, box: Box, seconds: float) -> None:
        """The guard is frozen, which the agent may answer by exiting."""
        with self.noted("pause-guard", box.node):
            with processes.paused(_guards(box)):
                await asyncio.sleep(seconds)
            await asyncio.sleep(3)
            await box.node.start()

    async def kill_guard(self, box: Box, seconds: float) -> None:
        """SIGKILL to the guard, which the agent must answer by exiting."""
        with self.noted("kill-guard", box.node):
            processes.send(_guards(box), signal.SIGKILL)
            await box.node.exited(30)
            await asyncio.sleep(seconds / 4)
            await box.node.start()

    async def kill_both(self, box: Box, seconds: float, *, restart: bool = True) -> None:
        """SIGKILL to agent and guard at once, and to none of their apps."""
        both = _agent_and_guard(box)
        with self.noted("kill-both", box.node):
            processes.send(both, signal.SIGSTOP)
            processes.send(both, signal.SIGKILL)
            await box.node.exited(30)
            await asyncio.sleep(seconds)
            if restart:
                await box.node.start()

    def note_environments(self, box: Box) -> None:
        """Looks at agent and guard as an app of the same user could."""
        for pid in _agent_and_guard(box):
            self._journal.add(Environment(box.node.name, pid, processes.shows(pid, "environ", SECRET)))

    async def cut_bucket(self, machine: Box | Edge, seconds: float) -> None:
        """The node's requests to the bucket arrive only afterwards."""
        await self._during("cut-bucket", machine.node, seconds, machine.bucket.cut())

    async def lose_replies(self, machine: Box | Edge, seconds: float) -> None:
        """The node's writes land, but it does not hear of it."""
        await self._during("lose-replies", machine.node, seconds, machine.bucket.cut(only_replies=True))

    async def cut_edges(self, box: Box, seconds: float) -> None:
        """The box and the edges cannot reach each other."""
        await self._during("cut-edges", box.node, seconds, box.edges.cut())

    async def cut_one_edge(self, box: Box, seconds: float) -> None:
        """The box and the first edge cannot reach each other."""
        await self._during("cut-edges", box.node, seconds, box.edges.cut([next(iter(box.edges))]))

    async def isolate(self, box: Box, seconds: float) -> None:
        """The box reaches nobody."""
        with box.edges.cut():
            await self._during("isolate", box.node, seconds, box.bucket.cut())

    async def drain(self, box: Box, seconds: float) -> None:
        """An operator drains the box, and it is restarted while drained."""
        with self.noted("drain", box.node):
            await self._console.run("drain", box.node.name, "--timeout=60s")
            await self.terminate(box.node, 0)
            await asyncio.sleep(seconds / 2)
            await self._console.insist("undrain", box.node.name)

    async def evict(self, box: Box, seconds: float) -> None:
        """An operator evicts the box."""
        with self.noted("evict", box.node):
            await self._console.run("evict", box.node.name, "--timeout=60s")
            await asyncio.sleep(seconds / 2)
            await self._console.insist("undrain", box.node.name)

    async def evict_the_dead(self, box: Box, seconds: float) -> None:
        """An operator evicts a box that has lost power, which must put off no deadline."""

        async def evict() -> None:
            await asyncio.sleep(seconds / 3)
            await self.evict(box, 0)

        await asyncio.gather(self.power_off(box, seconds), evict())

    async def brown_out(self, store: Node, seconds: float) -> None:
        """The store is slow, throttles hard, and fails one request in five, half of which take effect."""
        names = ("max_rps", "latency_p50_ms", "latency_p99_ms", "error_share", "lost_reply_share")
        with self.noted("brown-out", store):
            usual = await _store_faults(store, "GET", {})
            await _store_faults(store, "PUT", dict(zip(names, (60, 400, 2000, 0.1, 0.1), strict=True)))
            await asyncio.sleep(seconds)
            await _store_faults(store, "PUT", {name: usual[name] for name in names})

    async def _during(self, kind: str, node: Node, seconds: float, state: AbstractContextManager[None]) -> None:
        with self.noted(kind, node), state:
            await asyncio.sleep(seconds)

    async def _restart(
        self, kind: str, node: Node, number: signal.Signals, seconds: float, *, wiped: bool = False
    ) -> None:
        with self.noted(kind, node):
            await node.signal(number)
            await asyncio.sleep(seconds)
            await node.start(wiped=wiped)


def _guards(box: Box) -> list[int]:
    return list(processes.children([box.node.pid])) if box.node.running else []


def _agent_and_guard(box: Box) -> list[int]:
    guards = [pid for pid in _guards(box) if processes.shows(pid, "cmdline", "\0guard\0")]
    return [box.node.pid, *guards] if box.node.running else []


async def _store_faults(store: Node, method: str, fields: dict[str, float]) -> dict[str, float]:
    headers = {"Authorization": f"Bearer {SECRET}"}
    reply = await exchange(store.admin, method, "/_control/faults", 30, headers, json.dumps(fields) if fields else "")
    if reply.status // 100 != 2:
        raise StuckError(f"cannot set the store's faults: {reply}")
    return reply.fields()
