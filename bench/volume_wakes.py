"""The rows of bench.volumes that are about waking. A wake opens a database, and reads and rewrites a random row."""

import os
import random
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

from bench.keeper import ROWS_PER_MIB, Database, Keeper, Ledger, Store, Volume, body, percentiles, timed

FILES = 100_000
# Each cuts an extent in two, and cleaning begins to join them at twice as many. So this is the largest index of a GiB.
MOST_REWRITES = 130_000


def sizes() -> list[int]:
    """In MiB."""
    return [int(size) for size in os.environ.get("VOLUME_SIZES", "10 1024 4096").split()]


def _wakes(keeper: Keeper, name: str, ledger: Ledger, also: Callable[[Path], object] = lambda _: None) -> str:
    """A cold one is timed until its write is saved, and a warm one until its read is answered."""
    cold, warm, requests, cpu = [], [], [], 0.0
    for _ in range(25):
        time.sleep(0.4)  # The last opening tidies the bucket in the background.
        before, cpu_before, began = keeper.store.requests(), keeper.cpu_seconds(), time.perf_counter()
        volume = Volume(keeper, name)
        also(volume.data)
        with closing(Database(volume.data / "db", ledger, volume.save)) as database:
            database.update()
            cold.append(1000 * (time.perf_counter() - began))
            cpu += keeper.cpu_seconds() - cpu_before
            requests.append(keeper.store.requests() - before)
        volume.close()

    def wake() -> None:
        volume.mount()
        with closing(Database(volume.data / "db", ledger)) as database:
            random.seed(0)  # The row that the last run read, and so this box has.
            database.check(1)

    with closing(volume := Volume(keeper, name)):
        for _ in range(30):
            volume.unmount()
            warm.append(timed(wake))
        random.seed()
        with closing(Database(volume.data / "db", ledger)) as database:
            database.check(100)
    return (
        f"cold {percentiles(cold)} ({statistics.median(requests):.0f} requests, {1000 * cpu / len(cold):.0f} ms CPU), "
        f"warm {statistics.median(warm):.0f} ms"
    )


def _small_files(keeper: Keeper) -> str:
    def path(folder: Path, number: int) -> Path:
        return folder / str(number // 100) / f"document-{number}.txt"

    def make(folder: Path) -> None:
        for number in range(FILES):
            if number % 100 == 0:
                path(folder, number).parent.mkdir(parents=True)
            with path(folder, number).open("wb", buffering=0) as file:
                file.write(body(number, 0)[:500])

    def read(folder: Path) -> None:
        if path(folder, number := random.randrange(FILES)).read_bytes() != body(number, 0)[:500]:
            raise SystemExit(f"WRONG ANSWER: file {number}")

    ledger = Ledger(ROWS_PER_MIB)
    with closing(volume := Volume(keeper, "files")):
        here, there = (timed(partial(make, folder)) / 1000 for folder in (keeper.folder / "local", volume.data))
        with closing(Database(volume.data / "db", ledger, volume.save)) as database:
            database.fill()
    return f"{FILES} files: {_wakes(keeper, 'files', ledger, read)}; made in {there:.0f} s (local {here:.0f})"


def wakes(store: Store) -> Iterator[str]:
    """Databases of each size, of which pages all over were rewritten; and many small files."""
    with closing(Keeper(store)) as keeper:
        for size in sizes():
            ledger, cpu = Ledger(size * ROWS_PER_MIB), keeper.cpu_seconds()
            rewrites = min(MOST_REWRITES, ledger.rows // 8)
            with (
                closing(volume := Volume(keeper, f"cold-{size}")),
                closing(Database(volume.data / "db", ledger, volume.save)) as database,
            ):
                took = timed(partial(database.fill, rewrites))
            written = size + rewrites / 256
            filling = (
                f"{1000 * written / took:.0f} MiB/s, {1000 * (keeper.cpu_seconds() - cpu) / written:.0f} ms CPU/MiB"
            )
            yield f"{size} MiB: {_wakes(keeper, volume.name, ledger)}; filled at {filling}"
        yield _small_files(keeper)
