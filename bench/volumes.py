"""Measures a volume through the keeper, with SQLite as the app and the store at its reference profile, over TLS.

python3 -m bench.volumes [--writes 1000] [--sizes 10 1024] [--only lone|crowd|cold|stored]

It needs root, /dev/fuse and curl. A write is timed as a reply would be held: from before its transaction until the
keeper says that it is in the bucket. Requests are counted by the store, and stored bytes are taken from a listing.
"""

import argparse
import itertools
import json
import mmap
import os
import queue
import random
import re
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from testing.drill.client import LAUNCHER, Fleet, Node, isolate

TOKEN = "bench"
ROW_BYTES = 1000
FOREVER = 2**62


class Site:
    """The store, and one keeper that talks to it."""

    def __init__(self, fleet: Fleet, folder: Path) -> None:
        """Starts both."""
        self.folder = folder
        self.store = Node(fleet, "store", "store", ["--profile=reference"])
        self.store.launch()
        self.store.answering().result()
        self.environment = fleet.environment()
        subprocess.run([LAUNCHER, "init"], env=self.environment, check=True, stdout=subprocess.DEVNULL)
        command = [str(LAUNCHER), "keeper", f"--cache={folder / 'cache'}", "--cache-size=4GiB"]
        self.keeper = subprocess.Popen(command, env=self.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.volumes: dict[int, Volume] = {}
        self.handles = itertools.count(1)
        self._sending = threading.Lock()
        threading.Thread(target=self._listen, daemon=True).start()
        self.send("Lease", untilNanos=FOREVER)

    def send(self, order: str, **fields: object) -> None:
        """Any thread may."""
        with self._sending:
            if self.keeper.stdin:
                self.keeper.stdin.write(json.dumps({"@c": f".ToKeeper${order}", **fields}).encode() + b"\n")
                self.keeper.stdin.flush()

    def requests(self) -> int:
        """How many the store has had."""
        url = f"http://{self.store.listen}/_control/stats"
        with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {TOKEN}"})) as reply:
            return int(json.load(reply)["requests"])

    def keeper_seconds(self) -> float:
        """The CPU time that the keeper has used."""
        fields = Path(f"/proc/{self.keeper.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def stored(self, name: str) -> dict[str, int]:
        """The size of each of a volume's keys."""
        sizes: dict[str, int] = {}
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"drill:{TOKEN}"]
        signing += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        while True:
            query = f"list-type=2&prefix=volumes/{name}/&start-after={max(sizes, default='a')}".replace("/", "%2F")
            command = ["curl", "-sSf", "--retry", "5", *signing, f"http://{self.store.listen}/drill?{query}"]
            page = subprocess.run(command, check=True, capture_output=True, text=True).stdout
            found = re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page)
            if not found:
                return sizes
            sizes |= {key: int(size) for key, size in found}

    def close(self) -> None:
        """Ends the keeper, and so its mounts."""
        self.keeper.kill()
        self.keeper.wait()

    def _listen(self) -> None:
        for line in self.keeper.stdout or ():
            news = json.loads(line)
            self.volumes[news["handle"]].hear(news["@c"].partition("$")[2], news)


class Volume:
    """An open and mounted volume with a database in it, which its writers share."""

    def __init__(self, site: Site, name: str, network: str | None = None) -> None:
        """Returns once the database is open. The packets of that network namespace wait for saves."""
        self.network = network
        self.site, self.name, self.handle = site, name, next(site.handles)
        self.news: queue.Queue[tuple[str, dict[str, Any]]] = queue.Queue()
        self.saved, self.saving, self.writing = -1, threading.Condition(), threading.Lock()
        site.volumes[self.handle] = self
        counters = site.folder / f"counters{self.handle}"
        site.send("Load", handle=self.handle, volume=name, floor=0, counters=str(counters))
        site.send("Open", handle=self.handle, generation=self.handle, floor=0)
        self.root = self.mount()
        with counters.open("rb") as file:
            self.counters = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        self.database = sqlite3.connect(self.root / "data/db", isolation_level=None, check_same_thread=False)
        self.database.execute("pragma journal_mode=wal")
        self.database.execute("create table if not exists records (id integer primary key, body)")

    def mount(self) -> Path:
        """On a new folder, which it returns."""
        root = Path(tempfile.mkdtemp(dir=self.site.folder))
        self.site.send(
            "Mount",
            handle=self.handle,
            namespace=f"/proc/{os.getpid()}/ns/mnt",
            network=self.network,
            path=str(root),
            ids={"first": 0, "count": 65536},
            folders=[{"path": "/data"}],
            user={"uid": 0, "gid": 0},
            quota={"bytes": 10 << 30, "files": 110_000},
            lazy=[],
        )
        self._wait_for("Mounted")
        return root

    def unmount(self) -> None:
        """It stays open."""
        self.database.close()
        self.site.send("Unmount", handle=self.handle)
        self._wait_for("Unmounted")
        subprocess.run(["umount", "--lazy", self.root], check=True)

    def hear(self, kind: str, news: dict[str, Any]) -> None:
        """Takes a message from the keeper."""
        if kind == "Saved":
            with self.saving:
                self.saved = news["changes"]
                self.saving.notify_all()
        elif kind == "Wanted":
            self.site.send("Save", handle=self.handle, changes=news["changes"])
        elif kind != "Throttled":
            self.news.put((kind, news))

    def write(self, statement: str, *values: int) -> None:
        """Returns once the transaction is in the bucket."""
        with self.writing:
            self.database.execute(statement, values)
            (written,) = struct.unpack_from("q", self.counters)
        self.await_saved(written)

    def await_saved(self, written: int) -> None:
        """Holds as a gate would."""
        self.site.send("Save", handle=self.handle, changes=written)
        with self.saving:
            if not self.saving.wait_for(lambda: self.saved >= written, timeout=120):
                raise SystemExit(f"{self.name} was not saved: {list(self.news.queue)}")

    def fill(self, megabytes: int) -> int:
        """Adds incompressible rows, and returns how many."""
        numbers = "with recursive n(i) as (select 1 union all select i + 1 from n where i < ?)"
        for done in range(0, megabytes, 10):
            rows = 1024 * min(10, megabytes - done)
            self.write(f"{numbers} insert into records (body) select randomblob({ROW_BYTES}) from n", rows)
        return 1024 * megabytes

    def update(self, rows: int) -> None:
        """Rewrites one old row."""
        self.write(f"update records set body = randomblob({ROW_BYTES}) where id = ?", random.randint(1, rows))

    def live_bytes(self) -> int:
        """What its files hold."""
        return sum(file.stat().st_size for file in (self.root / "data").iterdir())

    def close(self) -> None:
        """Also takes it out of the cache."""
        self.database.close()
        self.site.send("Close", handle=self.handle)
        self._wait_for("Ended")
        self.site.send("Erase", volume=self.name)
        subprocess.run(["umount", "--lazy", self.root], check=True)

    def _wait_for(self, wanted: str) -> None:
        kind, news = self.news.get(timeout=120)
        while kind != wanted:
            if kind in ("Ended", "NotMounted"):
                raise SystemExit(f"{self.name}: {news}")
            kind, news = self.news.get(timeout=120)


def timed(work: Callable[[], object]) -> float:
    """In milliseconds."""
    began = time.perf_counter()
    work()
    return 1000 * (time.perf_counter() - began)


def percentiles(times: list[float]) -> str:
    """Its p50 and p99."""
    ordered = sorted(times)
    return f"{ordered[len(ordered) // 2]:.0f}/{ordered[len(ordered) * 99 // 100]:.0f} ms"


def measure_writes(site: Site, writers: int, count: int) -> None:
    """Each writer updates a random row of a database of 10 MB as soon as its last write is confirmed."""
    with closing(Volume(site, f"writers-{writers}")) as volume, ThreadPoolExecutor(writers) as pool:
        rows = volume.fill(10)
        list(pool.map(lambda _: volume.update(rows), range(count // 5)))
        requests, cpu, began = site.requests(), site.keeper_seconds(), time.monotonic()
        times = list(pool.map(lambda _: timed(lambda: volume.update(rows)), range(count)))
        print(
            f"{writers} writing: {percentiles(times)}, {count / (time.monotonic() - began):.0f} a second; "
            f"each takes {(site.requests() - requests) / count:.2f} requests "
            f"and {1000 * (site.keeper_seconds() - cpu) / count:.1f} ms of the keeper's CPU"
        )


def measure_cold(site: Site, megabytes: int) -> None:
    """From the order to load it, with an empty cache, until it is mounted and until a first update is confirmed."""
    name = f"cold-{megabytes}"
    with closing(Volume(site, name)) as volume:
        rows = volume.fill(megabytes)
    opened, saved, requests = [], [], site.requests()
    for _ in range(rounds := 40):
        time.sleep(0.5)  # The cache is erased in the background.
        began = time.perf_counter()
        with closing(Volume(site, name)) as volume:
            opened.append(1000 * (time.perf_counter() - began))
            volume.update(rows)
            saved.append(1000 * (time.perf_counter() - began))
    print(
        f"cold, {megabytes} MB: database open after {percentiles(opened)}, first write after {percentiles(saved)}; "
        f"{(site.requests() - requests) / rounds:.0f} requests until it is closed, "
        f"and a head of {site.stored(name)[f'volumes/{name}/head']} bytes"
    )


def measure_stored(site: Site) -> None:
    """Rewrites random rows of 50 MB, 200 at a time, until each has been written about four times."""
    with closing(Volume(site, "stored")) as volume:
        rows = volume.fill(50)
        ratios = []
        for batch in range(4 * rows // 200):
            chosen = ",".join(str(random.randint(1, rows)) for _ in range(200))
            volume.write(f"update records set body = randomblob({ROW_BYTES}) where id in ({chosen})")
            if batch % 50 == 49:
                ratios.append(sum(site.stored("stored").values()) / volume.live_bytes())
        time.sleep(30)
        at_rest = sum(site.stored("stored").values()) / volume.live_bytes()
    print(f"stored over live bytes: up to {max(ratios):.2f} while it is rewritten, {at_rest:.2f} after 30 s of rest")


@contextmanager
def isolated_site() -> Iterator[Site]:
    """First starts this script again, in network and mount namespaces of its own."""
    isolate()
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe(
            "unshare", ["unshare", "--mount", sys.executable, *sys.orig_argv[1:]], os.environ | {"OWN_MOUNTS": "1"}
        )
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Fleet(Path(folder, "out"), TOKEN)) as fleet,
        closing(Site(fleet, Path(folder))) as site,
    ):
        yield site


def main() -> None:
    """Prints one line for each figure."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--writes", type=int, default=1000)
    parser.add_argument("--sizes", type=int, nargs="+", default=[10, 1024], help="of the cold volumes, in MB")
    parser.add_argument("--only", choices=["lone", "crowd", "cold", "stored"])
    flags = parser.parse_args()
    with isolated_site() as site:
        if flags.only in (None, "lone"):
            measure_writes(site, 1, flags.writes)
        if flags.only in (None, "crowd"):
            measure_writes(site, 32, 10 * flags.writes)
        if flags.only in (None, "cold"):
            for megabytes in flags.sizes:
                measure_cold(site, megabytes)
        if flags.only in (None, "stored"):
            measure_stored(site)


if __name__ == "__main__":
    main()
