"""Starts and faults real nodes from a script, through `lamplighter fleet`. They end when the script does."""

import itertools
import json
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, Literal, NamedTuple

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "lamplighter"
ISOLATED = str(LAUNCHER.parents[1] / "testing/isolated")
# Which of a machine's processes. An edge or the store counts as an agent.
Part = Literal["agent", "guard", "agent_and_guard", "all"]


def isolate() -> None:
    """Starts this script again in a network namespace of its own, as boxes with containers need."""
    if os.environ.get("TEST_NETWORK") != str(Path("/proc/self/ns/net").readlink()):
        subprocess.run([LAUNCHER, "--version"], check=True, stdout=subprocess.DEVNULL)  # A build may need the network.
        os.execv(ISOLATED, [ISOLATED, sys.executable, *sys.orig_argv[1:]])


class FleetError(Exception):
    """A node did not start, or a fault could not be made."""


class Address(NamedTuple):
    """Where something listens."""

    host: str
    port: int

    def __str__(self) -> str:
        """Spells it as the flags take it."""
        return f"{self.host}:{self.port}"


class Fleet:
    """Any thread may use it. The nodes' logs are in `out/logs`, and their disks in `out/work`."""

    def __init__(
        self,
        out: Path,
        secret: str,
        flags: Sequence[str] = (),
        environment: dict[str, str] | None = None,
        on_put: Callable[[str, str, float], None] = lambda _key, _etag, _at: None,
        *,
        isolated: bool = False,
    ) -> None:
        """Nodes inherit `environment`. `on_put` hears of each put that the store acknowledges through a relay.

        If it is `isolated`, the nodes get a network namespace of their own, and the script stays outside.
        """
        inherited = os.environ if environment is None else environment
        self._inherited = {name: value for name, value in inherited.items() if not name.startswith("AWS_")}
        self._process = subprocess.Popen(
            [*[ISOLATED] * isolated, str(LAUNCHER), "fleet", f"--out={out}", *flags],
            env=self._inherited | {"AWS_SECRET_ACCESS_KEY": secret},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,  # Ctrl-C is for the script, which then undoes its faults.
        )
        # Each node that has exited unasked, with its exit status and the end of its log.
        self.troubles: list[str] = []
        self._on_put = on_put
        self._ids = itertools.count()
        self._waiting: dict[int, Future[Any]] = {}
        self._lock = threading.Lock()
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def environment(self, relay: str | None = None) -> dict[str, str]:
        """Returns variables that lead commands to this fleet's store and to no other, through a new relay if named."""
        return self._inherited | dict(self.ask("environment", relay=relay).result())

    def network(self) -> Path:
        """Names the nodes' network namespace."""
        self.environment()  # Once it answers, it has left ours.
        return Path(f"/proc/{self._process.pid}/ns/net")

    def ask(self, do: str, **fields: object) -> Future[Any]:
        """Sends one request. Requests are carried out side by side."""
        reply: Future[Any] = Future()
        reply.set_running_or_notify_cancel()
        with self._lock:
            if not self._process.stdin or self._process.stdin.closed:
                raise FleetError("the fleet has ended")
            self._waiting[number := next(self._ids)] = reply
            self._process.stdin.write(json.dumps({"id": number, "do": do, **fields}).encode() + b"\n")
            self._process.stdin.flush()
        return reply

    def close(self) -> None:
        """Ends every node, with all that it started."""
        self._hang_up()
        self._reader.join()
        self._process.wait()

    def _hang_up(self) -> None:
        with self._lock:
            if self._process.stdin:
                self._process.stdin.close()

    def _read(self) -> None:
        for line in map(json.loads, self._process.stdout or ()):
            if put := line.get("put"):
                self._on_put(put["key"], put["etag"], put["at"] / 1e6)
            elif "trouble" in line:
                self.troubles.append(line["trouble"])
            elif "error" in line:
                self._waiting.pop(line["id"]).set_exception(FleetError(line["error"]))
            else:
                self._waiting.pop(line["id"]).set_result(line["result"])
        self._hang_up()
        for reply in self._waiting.values():
            reply.set_exception(FleetError("the fleet has ended"))


class Node:
    """A box, an edge or the store. It can be started again and again, at the same addresses."""

    def __init__(
        self,
        fleet: Fleet,
        role: Literal["box", "edge", "store"],
        name: str,
        flags: Sequence[str] = (),
        *,
        pool: str = "",
        skew_s: int = 0,
        relayed: Sequence[Literal["bucket", "edges"]] = (),
        passes_for: str | None = None,
        apps: dict[str, object] | None = None,
        dial_out: bool = False,
    ) -> None:
        """Only `relayed` paths can be cut. `apps` has a `command`, for box `number` of so many `boxes` here."""
        self.role, self.name, self._fleet = role, name, fleet
        identity = {"role": role, "name": passes_for or name, "pool": pool, "skew_ms": 1000 * skew_s}
        added = self._ask("add", **identity, flags=flags, relayed=relayed, apps=apps, dial_out=dial_out).result()
        self.listen, self.admin = _address(added["listen"]), _address(added["admin"])
        self.disk = Path(added["data"])

    def launch(self, program: Path = LAUNCHER) -> None:
        """Starts the process, from this release's launcher or another's."""
        self._ask("launch", program=str(program)).result()

    def answering(self, path: str = "/healthz") -> Future[Any]:
        """Completes once the admin port gives 200 at that path, or the store answers at all."""
        return self._ask("await", path=path)

    def exiting(self) -> Future[int]:
        """Completes with the exit code of the latest launch. A negative one is a signal."""
        return self._ask("await_exit")

    def wipe(self) -> None:
        """Empties its disk."""
        self._ask("wipe").result()

    def terminate(self) -> None:
        """SIGTERM."""
        self._ask("terminate").result()

    def kill(self, part: Part) -> None:
        """SIGKILL to all of those at one moment."""
        self._ask("kill", part=part).result()

    def pids(self, part: Part) -> list[int]:
        """Is empty once the agent has ended."""
        return list(self._ask("pids", part=part).result())

    def frozen(self, part: Part) -> AbstractContextManager[None]:
        """SIGSTOP. Apps that their guard had stopped stay so afterwards."""
        return self._under("freeze", part=part)

    def cut_from_bucket(self, *, only_replies: bool = False) -> AbstractContextManager[None]:
        """What is held up arrives afterwards. With `only_replies`, writes land and the node does not hear of it."""
        return self._under("lose_replies" if only_replies else "cut_bucket")

    def cut_from_edges(self, edges: Sequence[str] = ()) -> AbstractContextManager[None]:
        """Cuts a box off from the edges of these names, or from all."""
        return self._under("cut_edges", edges=edges)

    def impaired(self, **faults: float) -> AbstractContextManager[None]:
        """Gives the store's own faults, which testing/store/README.md lists, other values."""
        return self._under("impair", faults=faults)

    @contextmanager
    def _under(self, do: str, **fields: object) -> Iterator[None]:
        fault = self._ask(do, **fields).result()
        try:
            yield
        finally:
            self._ask("undo", fault=fault).result()

    def _ask(self, do: str, **fields: object) -> Future[Any]:
        return self._fleet.ask(do, node=self.name, **fields)


def _address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    return Address(host, int(port))
