"""Clients: a steady stream of requests that does not slow down when replies do."""

import asyncio
import itertools
import random
import time

from audit.entries import Request
from audit.record import Journal
from audit.recording.client import exchange
from audit.recording.fleet import Edge

REQUESTS_PER_S = 100
WRITE_SHARE = 0.4
HOT_HOSTNAMES = 24
TIMEOUT_S = 50
SWEEP_LIMIT_S = 60
SWEEP_WIDTH = 16


class Load:
    """Most requests go to a few hot hostnames and to those that operators keep changing."""

    def __init__(self, edges: list[Edge], steady: list[str], changing: list[str], seed: int, journal: Journal) -> None:
        """`steady` hostnames always exist. `changing` ones come and go."""
        self._edges = edges
        self._steady = steady
        self._changing = changing
        self._random = random.Random(seed)
        self._hot = self._random.sample(steady, min(HOT_HOSTNAMES, len(steady)))
        self._journal = journal
        self._ids = itertools.count(1)
        self._open: set[asyncio.Task[int]] = set()

    def pick(self) -> str:
        """Draws a hostname."""
        return self._random.choice(self._random.choices([self._hot, self._changing, self._steady], [75, 18, 7])[0])

    async def run(self) -> None:
        """Sends until it is cancelled."""
        while True:
            method = "POST" if self._random.random() < WRITE_SHARE else "GET"
            request = asyncio.create_task(self._send(self._random.choice(self._edges), self.pick(), method))
            self._open.add(request)
            request.add_done_callback(self._open.discard)
            await asyncio.sleep(self._random.expovariate(REQUESTS_PER_S))

    async def finish(self) -> None:
        """Waits for the requests that are open now."""
        await asyncio.gather(*self._open)

    async def sweep(self, hostnames: list[str] | None = None) -> list[str]:
        """Asks each edge for these hostnames, or the steady ones, until served. Returns those that never were."""
        hostnames = hostnames or self._steady
        deadline = time.time() + SWEEP_LIMIT_S
        width = asyncio.Semaphore(SWEEP_WIDTH)

        async def served(hostname: str) -> bool:
            waiting = self._edges
            while waiting and time.time() < deadline:
                async with width:
                    waiting = [edge for edge in waiting if await self._send(edge, hostname, "GET") != 200]
                await asyncio.sleep(1 if waiting else 0)
            return not waiting

        outcomes = await asyncio.gather(*map(served, hostnames))
        return [hostname for hostname, ok in zip(hostnames, outcomes, strict=True) if not ok]

    async def _send(self, edge: Edge, hostname: str, method: str) -> int:
        number, sent = next(self._ids), time.time()
        headers = {
            "Host": self._random.choice([hostname, hostname.upper(), f"{hostname}."]),
            "Audit-Request": str(number),
            "Lamplighter-App": "from-a-client",
        }
        reply = await exchange(edge.listen, method, "/", TIMEOUT_S, headers)
        fields = reply.fields()
        self._journal.add(
            Request(
                *(number, edge.node.name, hostname, method, sent, time.time(), reply.status),
                refused=reply.headers.get("lamplighter-refused", ""),
                retry_after="retry-after" in reply.headers,
                text="" if fields else reply.body[:200],
                **{name: fields[name] for name in ("app", "box", "generation", "count") if name in fields},
            )
        )
        return reply.status
