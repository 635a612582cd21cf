"""A TCP relay that can hold up either direction, as a broken network does."""

import asyncio
import re
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from audit.entries import Ack
from audit.record import Journal
from audit.recording.client import Address

_REQUEST = re.compile(rb"([A-Z]+) /[^/ ]+/?([^ ?]*)\S* HTTP/1\.1\r\n")
_ACK = re.compile(rb'HTTP/1\.1 200 .*?\r\netag: "(\w+)"', re.IGNORECASE | re.DOTALL)


class Wire:
    """Held bytes are delivered when the wire is mended, even if their sender has given up or died."""

    def __init__(self, address: Address, target: Address, acks: Journal | None = None) -> None:
        """A wire to the store also notes each acknowledged put in `acks`."""
        self.address = address
        self._target = target
        self._acks = acks
        self._out = asyncio.Event()
        self._back = asyncio.Event()
        self._out.set()
        self._back.set()
        self._relays: set[asyncio.Task[None]] = set()

    async def open(self) -> asyncio.Server:
        """Starts to listen."""
        return await asyncio.start_server(self._accept, *self.address, backlog=1024)

    @contextmanager
    def cut(self, *, only_replies: bool = False) -> Iterator[None]:
        """Lets nothing through. With `only_replies`, writes land and their senders never hear of it."""
        self._back.clear()
        if not only_replies:
            self._out.clear()
        try:
            yield
        finally:
            self._out.set()
            self._back.set()

    def _accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        relay = asyncio.create_task(self._relay(reader, writer))
        self._relays.add(relay)
        relay.add_done_callback(self._relays.discard)

    async def _relay(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tap = _Tap(self._acks)
        try:
            with suppress(OSError):
                await self._out.wait()
                far_reader, far_writer = await asyncio.open_connection(*self._target)
                await asyncio.gather(
                    _pump(reader, far_writer, self._out, tap.request), _pump(far_reader, writer, self._back, tap.reply)
                )
        finally:
            writer.close()


class Wires(dict[str, Wire]):
    """The wires to one box, by the name of the edge at their other end."""

    @contextmanager
    def cut(self, edges: list[str] | None = None) -> Iterator[None]:
        """Cuts the box off from these edges, or from all."""
        with ExitStack() as cuts:
            for edge in edges or self:
                cuts.enter_context(self[edge].cut())
            yield


class _Tap:
    """Pairs the puts of one connection with their replies."""

    def __init__(self, acks: Journal | None) -> None:
        self._acks = acks
        self._key: str | None = None

    def request(self, data: bytes) -> None:
        if line := _REQUEST.match(data):
            self._key = line[2].decode() if line[1] == b"PUT" else None

    def reply(self, data: bytes) -> None:
        if self._acks and self._key and (ack := _ACK.match(data)):
            self._acks.add(Ack(self._key, ack[1].decode(), time.time()))


async def _pump(
    source: asyncio.StreamReader, sink: asyncio.StreamWriter, gate: asyncio.Event, see: Callable[[bytes], None]
) -> None:
    try:
        with suppress(OSError):
            while data := await source.read(65536):
                see(data)
                await gate.wait()
                sink.write(data)
                await sink.drain()
        await gate.wait()
    finally:
        sink.close()
