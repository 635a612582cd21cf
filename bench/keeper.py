"""Real keepers and a real store at its reference profile, over TLS, for the benchmarks of volumes.

No agent takes part. A write is held as a reply would be: until the keeper says that it is in the bucket.
"""

import hashlib
import itertools
import json
import mmap
import os
import queue
import random
import re
import shutil
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from testing.drill.client import LAUNCHER, Address, Fleet, Node, isolate

TOKEN = "bench"
SIGNING = [
    "--aws-sigv4",
    "aws:amz:us-east-1:s3",
    "-u",
    f"drill:{TOKEN}",
    "-H",
    "x-amz-content-sha256: UNSIGNED-PAYLOAD",
]
FOREVER = 2**62
ROWS_PER_MIB = 1024
HANDLES = itertools.count(1)


@dataclass(frozen=True)
class Store:
    """`environment` leads commands to it. It keeps its objects in `disk`. `folder` is for a benchmark's own files."""

    listen: Address
    environment: dict[str, str]
    folder: Path
    disk: Path

    def requests(self) -> int:
        """How many it has had."""
        return int(self.stats()["requests"])

    def stats(self) -> dict[str, Any]:
        """The counts that testing/store/README.md lists."""
        url = f"http://{self.listen}/_control/stats"
        with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {TOKEN}"})) as reply:
            return dict(json.load(reply))

    def stored_bytes(self, volume: str) -> int:
        """By a listing."""
        return sum(self.sizes(volume).values())

    def sizes(self, volume: str) -> dict[str, int]:
        """Of its objects, by their keys."""
        sizes: dict[str, int] = {}
        while True:
            query = f"list-type=2&prefix=volumes/{volume}/&start-after={max(sizes, default='a')}".replace("/", "%2F")
            command = ["curl", "-sSf", "--retry", "5", "--retry-all-errors", *SIGNING]
            page = subprocess.check_output([*command, f"http://{self.listen}/drill?{query}"], text=True)
            sizes |= {key: int(size) for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page)}
            if "<IsTruncated>true" not in page:
                return sizes


class Keeper:
    """One process, with an empty cache."""

    def __init__(self, store: Store, launcher: Sequence[str] = (str(LAUNCHER),)) -> None:
        """Returns once it answers. `launcher` may be another build's."""
        self.store, self.folder = store, Path(tempfile.mkdtemp(dir=store.folder))
        command = [*launcher, "keeper", f"--cache={self.folder / 'cache'}", "--cache-size=8GiB"]
        self.process = subprocess.Popen(command, env=store.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.volumes: dict[int, Volume] = {}
        self._sending, self._alive = threading.Lock(), threading.Event()
        threading.Thread(target=self._listen, daemon=True).start()
        self.send("Lease", untilNanos=FOREVER)
        self.send("Ping")
        if not self._alive.wait(120):
            raise SystemExit("the keeper did not start")

    def send(self, order: str, **fields: object) -> None:
        """Any thread may."""
        with self._sending:
            if self.process.stdin:
                line = json.dumps({"@c": f".ToKeeper${order}", **fields}).encode() + b"\n"
                os.write(self.process.stdin.fileno(), line)

    def cpu_seconds(self) -> float:
        """What it has used so far."""
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def megabytes(self, kind: str = "RssAnon") -> float:
        """By default, the resident memory that it shares with no other JVM."""
        status = dict(line.split(":") for line in Path(f"/proc/{self.process.pid}/status").read_text().splitlines())
        return int(status[kind].split()[0]) * 1024 / 1e6

    def close(self) -> None:
        """SIGKILL."""
        self.process.kill()
        self.process.wait()
        for volume in self.volumes.values():
            volume.detach()

    def _listen(self) -> None:
        for line in self.process.stdout or ():
            news = json.loads(line)
            kind = news["@c"].partition("$")[2]
            if kind == "Alive":
                self._alive.set()
            else:
                self.volumes[news["handle"]].hear(kind, news)
        for volume in list(self.volumes.values()):
            volume.hear("Ended", {"reason": "the keeper died"})


class EndedError(Exception):
    """A volume can be used no further."""


class Volume:
    """An open and mounted volume, whose folder is `data`."""

    def __init__(self, keeper: Keeper, name: str, network: str | None = None, lease_seconds: float = 0) -> None:
        """The packets of that network namespace wait for saves. It is loaded `lease_seconds` before it is opened."""
        self.keeper, self.name, self.network, self.handle = keeper, name, network, next(HANDLES)
        self._news: queue.Queue[tuple[str, dict[str, Any]]] = queue.Queue()
        self._saved, self._saving, self._has_ended = -1, threading.Condition(), False
        self.data = keeper.folder / str(self.handle) / "data"
        self.data.parent.mkdir()
        keeper.volumes[self.handle] = self
        counters = keeper.folder / f"counters{self.handle}"
        keeper.send("Load", handle=self.handle, volume=name, floor=0, counters=str(counters))
        time.sleep(lease_seconds)
        keeper.send("Open", handle=self.handle, generation=self.handle, floor=0)
        self.mount()
        with counters.open("rb") as file:
            self._counters = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)

    def mount(self) -> None:
        """With nothing in the kernel's cache."""
        self.keeper.send(
            "Mount",
            handle=self.handle,
            namespace=f"/proc/{os.getpid()}/ns/mnt",
            network=self.network,
            path=str(self.data.parent),
            ids={"first": 0, "count": 65536},
            folders=[{"path": "/data"}],
            user={"uid": 0, "gid": 0},
            quota={"bytes": 10 << 30, "files": 110_000},
            lazy=[],
        )
        self._wait_for("Mounted")

    def unmount(self) -> None:
        """It stays open."""
        self.keeper.send("Unmount", handle=self.handle)
        self._wait_for("Unmounted")
        self.detach()

    def detach(self) -> None:
        """Removes the dead mount, if there is one."""
        if f" {self.data.parent} " in Path("/proc/self/mounts").read_text():
            subprocess.run(["umount", "--lazy", self.data.parent], check=True)

    def hear(self, kind: str, news: dict[str, Any]) -> None:
        """Takes a message from the keeper."""
        if kind == "Wanted":
            self.keeper.send("Save", handle=self.handle, changes=news["changes"])
        elif kind not in ("Saved", "Throttled"):
            self._news.put((kind, news))
        with self._saving:
            self._saved = news["changes"] if kind == "Saved" else self._saved
            self._has_ended |= kind == "Ended"
            self._saving.notify_all()

    def save(self) -> None:
        """Returns once all that was written is in the bucket."""
        (written,) = struct.unpack_from("q", self._counters)
        self.keeper.send("Save", handle=self.handle, changes=written)
        with self._saving:
            self._saving.wait_for(lambda: self._saved >= written or self._has_ended, timeout=120)
            if self._saved < written:
                raise EndedError(f"{self.name} was not saved: {list(self._news.queue)}")

    def close(self) -> None:
        """Also takes it out of the cache."""
        self.keeper.send("Close", handle=self.handle)
        self._wait_for("Ended")
        self.keeper.send("Erase", volume=self.name)
        self.detach()
        deadline = time.monotonic() + 120
        while (self.keeper.folder / "cache" / self.name).exists():
            if time.monotonic() > deadline:
                raise SystemExit(f"{self.name} is still cached, so its next wake would not be cold")
            time.sleep(0.01)

    def _wait_for(self, wanted: str) -> None:
        while (news := self._news.get(timeout=120))[0] != wanted:
            if news[0] in ("Ended", "NotMounted"):
                raise EndedError(f"{self.name}: {news}")


@dataclass
class Ledger:
    """What a client knows: how many rows there are, and the stamp of each one's last write that was confirmed."""

    rows: int
    stamps: dict[int, int] = field(default_factory=dict)
    next_stamps: Iterator[int] = field(default_factory=lambda: itertools.count(1))


def body(row: int, stamp: int) -> bytes:
    """Incompressible, and different for every write."""
    return hashlib.shake_128(struct.pack("qq", row, stamp)).digest(1000)


class Database:
    """SQLite in WAL mode, which threads may share. Every row that it reads is checked."""

    def __init__(self, path: Path, ledger: Ledger, save: Callable[[], None] = lambda: None) -> None:
        """A write counts as confirmed once `save` has returned."""
        self.ledger, self._save, self._using = ledger, save, threading.Lock()
        self.sql = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self.sql.executescript("pragma busy_timeout=10000; pragma synchronous=normal")
        self.sql.create_function("body", 2, body)

    def fill(self, rewrites: int = 0) -> None:
        """Makes its rows with no journal, and then rewrites so many at random."""
        self.sql.executescript("pragma journal_mode=off; create table records (id integer primary key, stamp, body)")
        numbers = "with recursive n(i) as (select 1 union all select i + 1 from n where i < ?)"
        self.sql.execute(f"{numbers} insert into records select i, 0, body(i, 0) from n", [self.ledger.rows])
        for _ in range(rewrites // 1000):
            self.update(1000, save=False)
        self.sql.execute("pragma journal_mode=wal")
        self._save()

    def update(self, count: int = 1, *, save: bool = True) -> int:
        """Reads and rewrites random rows in one transaction, and returns its stamp."""
        rows = random.sample(range(1, self.ledger.rows + 1), count)
        with self._using:
            stamp = next(self.ledger.next_stamps)
            self.sql.execute("begin immediate")
            for row in rows:
                self._read(row)
                self.sql.execute("update records set stamp = ?, body = ? where id = ?", [stamp, body(row, stamp), row])
            self.sql.execute("commit")
        if save:
            self._save()
        with self._using:
            self.ledger.stamps |= {row: max(stamp, self.ledger.stamps.get(row, 0)) for row in rows}
        return stamp

    def check(self, most_rows: int = 20_000) -> None:
        """Exits if a row lacks a confirmed write, or has the wrong bytes."""
        with self._using:
            for row in random.sample(range(1, self.ledger.rows + 1), min(most_rows, self.ledger.rows)):
                self._read(row)

    def close(self) -> None:
        """As an app that stops does."""
        self.sql.close()

    def _read(self, row: int) -> None:
        stamp, found = self.sql.execute("select stamp, body from records where id = ?", [row]).fetchone()
        if stamp < self.ledger.stamps.get(row, 0) or found != body(row, stamp):
            raise SystemExit(f"WRONG ANSWER: row {row} has stamp {stamp}, after {self.ledger.stamps.get(row)}")


def timed(work: Callable[[], object]) -> float:
    """In milliseconds."""
    began = time.perf_counter()
    work()
    return 1000 * (time.perf_counter() - began)


def percentiles(times: list[float]) -> str:
    """Its p50 and p99."""
    ordered = sorted(times)
    middle, high = ordered[len(ordered) // 2], ordered[len(ordered) * 99 // 100]
    digits = 2 if middle < 1 else 0
    return f"{middle:.{digits}f}/{high:.{digits}f} ms"


@contextmanager
def isolated_store(copy_of: Path | None = None) -> Iterator[Store]:
    """First starts this script again, in network and mount namespaces of its own. `copy_of` is an earlier `disk`."""
    isolate()
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe(
            "unshare", ["unshare", "--mount", sys.executable, *sys.orig_argv[1:]], os.environ | {"OWN_MOUNTS": "1"}
        )
    with tempfile.TemporaryDirectory() as folder, closing(Fleet(Path(folder, "out"), TOKEN)) as fleet:
        store = Node(fleet, "store", "store", ["--profile=reference"])
        if copy_of:
            shutil.copytree(copy_of, store.disk, dirs_exist_ok=True)
        store.launch()
        store.answering().result()
        if not copy_of:
            subprocess.run([LAUNCHER, "init"], env=fleet.environment(), check=True, stdout=subprocess.DEVNULL)
        yield Store(store.listen, fleet.environment(), Path(folder), store.disk)
