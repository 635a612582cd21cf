"""Measures a volume's file system beside a local folder, and the keeper's memory.

python3 -m bench.volume_files reads|memory|files|stream

It needs what bench.volumes does, which measures saves.
"""

import os
import random
import sqlite3
import statistics
import struct
import sys
import tempfile
import time
import timeit
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from bench.volumes import Site, Volume, isolated_site, percentiles, timed


def save(volume: Volume) -> None:
    """All that replies would wait for."""
    volume.await_saved(struct.unpack_from("q", volume.counters)[0])


def memory_of(site: Site) -> tuple[float, float]:
    """The keeper's resident megabytes, and how many of them it shares with no other JVM."""
    status = dict(line.split(":") for line in Path(f"/proc/{site.keeper.pid}/status").read_text().splitlines())
    return int(status["VmRSS"].split()[0]) / 1000, int(status["RssAnon"].split()[0]) / 1000


def local_folder(site: Site) -> Path:
    """As deep as a volume's."""
    folder = Path(tempfile.mkdtemp(dir=site.folder), "data")
    folder.mkdir()
    return folder


def read_calls(folder: Path) -> dict[str, Callable[[], object]]:
    """Fills the folder, and returns ways to read it."""
    for number in range(100):
        (folder / f"page-{number}").write_bytes(os.urandom(4000))
    page, missing = str(folder / "page-7"), str(folder / "missing")

    def read_page() -> None:
        file = os.open(page, os.O_RDONLY)
        os.read(file, os.fstat(file).st_size)
        os.close(file)

    def query(database: sqlite3.Connection, rows: int = 1) -> object:
        first = random.randrange(10_000 - rows)
        return database.execute(
            "select count(*) from t where rowid between ? and ?", [first + 1, first + rows]
        ).fetchone()

    def reopen(path: Path) -> None:
        with closing(sqlite3.connect(path)) as database:
            query(database)

    calls: dict[str, Callable[[], object]] = {
        "stat": partial(os.stat, page),
        "look for a missing file": partial(os.access, missing, os.F_OK),
        "open, read and close": read_page,
        "read a file that is open for writing": partial(os.pread, os.open(page, os.O_RDWR), 4000, 0),
        "list 100 names": partial(os.listdir, folder),
    }
    numbers = "with recursive n(i) as (select 1 union all select i + 1 from n where i < 10000)"
    for mode in "wal", "delete":
        for name in f"open-{mode}", f"closed-{mode}":
            with closing(sqlite3.connect(folder / name)) as database:
                database.executescript(
                    f"pragma journal_mode={mode}; create table t as {numbers} select randomblob(999) from n"
                )
        calls[f"query, {mode}"] = partial(query, sqlite3.connect(folder / f"open-{mode}"))
        calls[f"query of 100 pages, {mode}"] = partial(query, sqlite3.connect(folder / f"open-{mode}"), 400)
        calls[f"open, query and close, {mode}"] = partial(reopen, folder / f"closed-{mode}")
    return calls


def reads(site: Site) -> None:
    """Reads that change nothing, in turn with a local folder's."""
    with closing(Volume(site, "reads")) as volume:
        local, mounted = read_calls(local_folder(site)), read_calls(volume.root / "data")
        for name in local:
            pairs = [[timeit.timeit(side[name], number=200) / 200 for side in (local, mounted)] for _ in range(100)]
            here, there = (statistics.median(side) * 1e6 for side in zip(*pairs, strict=True))
            print(f"{name}: {there:.1f} us, local {here:.1f} us, ratio {there / here:.2f}", flush=True)


def memory(site: Site) -> None:
    """More and more volumes with an open database of 1 MB, updated some 20 times, and then idle."""

    def use(number: int) -> Volume:
        volume = Volume(site, f"memory-{number}")
        rows = volume.fill(1)
        for _ in range(number % 40):
            volume.update(rows)
        return volume

    volumes: list[Volume] = []
    with ThreadPoolExecutor(8) as pool:
        for count in 1, 15, 100, 300:
            volumes += pool.map(use, range(len(volumes), count))
            time.sleep(20)
            print("{} volumes: {:.0f} MB, of which {:.0f} are its own".format(count, *memory_of(site)), flush=True)
        list(pool.map(Volume.close, volumes))


def files(site: Site) -> None:
    """100,000 files of 500 bytes."""

    def make(folder: Path) -> None:
        for number in range(100_000):
            if number % 100 == 0:
                os.mkdir(f"{folder}/{number // 100}")
            with open(f"{folder}/{number // 100}/document-{number}.txt", "wb", buffering=0) as file:
                file.write(os.urandom(500))

    def wake(volume: Volume) -> None:
        volume.root = volume.mount()
        (volume.root / "data/3/document-345.txt").read_bytes()

    with closing(Volume(site, "files")) as volume:
        local, mounted = timed(partial(make, local_folder(site))), timed(partial(make, volume.root / "data"))
        print(f"made in {mounted / 1000:.1f} s, local {local / 1000:.1f} s")
        save(volume)
        time.sleep(20)
        print("{:.0f} MB, of which {:.0f} are the keeper's own".format(*memory_of(site)))
        wakes = []
        for _ in range(100):
            volume.unmount()
            wakes.append(timed(partial(wake, volume)))
        print(f"mounted again and a file read, on the same box: {percentiles(wakes)}", flush=True)
    opened, saved = [], []
    for _ in range(20):
        time.sleep(0.5)  # The cache is erased in the background.
        began = time.perf_counter()
        with closing(Volume(site, "files")) as volume:
            opened.append(1000 * (time.perf_counter() - began))
            volume.write("insert into records (body) values (1)")
            saved.append(1000 * (time.perf_counter() - began))
    print(f"on a cold box: database open after {percentiles(opened)}, first write after {percentiles(saved)}")


def stream(site: Site) -> None:
    """One file of 512 MiB."""
    block, blocks = os.urandom(1 << 20), 512

    def write(volume: Volume) -> None:
        with open(volume.root / "data/large", "wb", buffering=0) as file:
            for _ in range(blocks):
                file.write(block)
        save(volume)

    def read(volume: Volume) -> None:
        with open(volume.root / "data/large", "rb", buffering=0) as file:
            assert all(file.read(len(block)) == block for _ in range(blocks))

    def report(what: str, work: Callable[[], None]) -> None:
        cpu = site.keeper_seconds()
        rate = blocks * len(block) / 1000 / timed(work)
        print(f"{what}: {rate:.0f} MB/s, {site.keeper_seconds() - cpu:.1f} s of CPU, {memory_of(site)[1]:.0f} MB")

    with closing(Volume(site, "stream")) as volume:
        report("written and saved", partial(write, volume))
    time.sleep(2)  # The cache is erased in the background.
    with closing(Volume(site, "stream")) as volume:
        report("read from the bucket", partial(read, volume))
        volume.unmount()
        volume.root = volume.mount()
        report("read from the cache", partial(read, volume))


if __name__ == "__main__":
    trial = {each.__name__: each for each in (reads, memory, files, stream)}.get("".join(sys.argv[1:]))
    if not trial:
        raise SystemExit(__doc__)
    with isolated_site() as opened_site:
        trial(opened_site)
