"""The rows of bench.volumes that are about reading, and the keeper's memory."""

import os
import random
import sqlite3
import statistics
import time
import timeit
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from bench.keeper import Database, Keeper, Store, Volume, body
from bench.volume_saves import filled


def _read_calls(folder: Path) -> dict[str, Callable[[], bool]]:
    """Fills the folder, and returns ways to read it. Each says whether its answer was right."""
    text = body(0, 0) * 4
    for number in range(100):
        (folder / f"page-{number}").write_bytes(text)
    page, missing = str(folder / "page-7"), str(folder / "missing")
    writable = os.open(page, os.O_RDWR)

    def read_page() -> bool:
        file = os.open(folder / "page-8", os.O_RDONLY)
        found = os.read(file, os.fstat(file).st_size)
        os.close(file)
        return found == text

    def query(database: sqlite3.Connection) -> bool:
        row = random.randint(1, 10_000)
        return bool(database.execute("select i from t where rowid = ?", [row]).fetchone() == (row,))

    def reopen(path: Path) -> bool:
        with closing(sqlite3.connect(path)) as database:
            return query(database)

    numbers = "with recursive n(i) as (select 1 union all select i + 1 from n where i < 10000)"
    for mode in "wal", "delete":
        for name in f"open-{mode}", f"closed-{mode}":
            with closing(sqlite3.connect(folder / name)) as database:
                database.executescript(
                    f"pragma journal_mode={mode}; create table t as {numbers} select i, randomblob(999) from n"
                )
            with closing(sqlite3.connect(folder / name)) as database:
                database.execute("select sum(i) from t").fetchone()  # Into the kernel's cache.
    wal, rollback = (sqlite3.connect(folder / f"open-{mode}") for mode in ("wal", "delete"))
    return {
        "query WAL": lambda: query(wal),
        "rollback": lambda: query(rollback),
        "open+query WAL": lambda: reopen(folder / "closed-wal"),
        "open+query rollback": lambda: reopen(folder / "closed-delete"),
        "stat": lambda: os.stat(page).st_size == len(text),
        "missing name": lambda: not os.access(missing, os.F_OK),
        "list": lambda: len(os.listdir(folder)) >= 100,
        "open+read": read_page,
        "read of a file open for writing": lambda: os.pread(writable, 4000, 0) == text,
    }


def reads(store: Store) -> Iterator[str]:
    """Reads that change nothing, in turn with those of a local folder that is as deep."""

    def microseconds(call: Callable[[], bool]) -> float:
        def checked() -> None:
            if not call():
                raise SystemExit("WRONG ANSWER to a read")

        return timeit.timeit(checked, number=200) / 200 * 1e6

    with closing(Keeper(store)) as keeper:
        (folder := keeper.folder / "local/data").mkdir(parents=True)
        local, mounted = _read_calls(folder), _read_calls(Volume(keeper, "reads").data)
        figures = []
        for name in local:
            pairs = [[microseconds(side[name]) for side in (local, mounted)] for _ in range(60)]
            here, there = (statistics.median(side) for side in zip(*pairs, strict=True))
            figures.append(f"{name} {there / here:.2f}" + (f" (+{there - here:.1f} us)" if there > 1.1 * here else ""))
    yield f"reads/local: {', '.join(figures)}"


def memory(store: Store) -> Iterator[str]:
    """More and more volumes with an open database of 1 MiB, updated some 20 times, and then idle."""

    def use(number: int) -> Database:
        database = filled(Volume(keeper, f"memory-{number}"), 1)
        for _ in range((20 + number) % 40):
            database.update()
        return database

    databases: list[Database] = []
    figures = {}
    with closing(Keeper(store)) as keeper, ThreadPoolExecutor(8) as pool:
        for count in 1, 15, 100:
            databases += pool.map(use, range(len(databases), count))
            time.sleep(15)
            figures[count] = keeper.megabytes()
        shared = keeper.megabytes("VmRSS") - figures[100]
        for database in databases:
            with closing(database):
                database.check()
    yield (
        f"keeper's own MB with 1, 15, 100 volumes: {', '.join(f'{each:.0f}' for each in figures.values())}; "
        f"{(figures[100] - figures[15]) / 85:.2f} each; {shared:.0f} shared"
    )
