"""The rows of bench.volumes that are about saving."""

import multiprocessing
import random
import sqlite3
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

from bench.keeper import ROWS_PER_MIB, Database, EndedError, Keeper, Ledger, Store, Volume, percentiles, timed

KILLS = 8
BOXES, VOLUMES_PER_BOX, WRITES_PER_SECOND = 8, 25, 1000
WARMING_SECONDS, MEASURED_SECONDS = 30, 30


def filled(volume: Volume, mebibytes: int) -> Database:
    """A new database in that volume, opened again so that it is known for one."""
    ledger = Ledger(mebibytes * ROWS_PER_MIB)
    with closing(Database(volume.data / "db", ledger, volume.save)) as database:
        database.fill()
    return Database(volume.data / "db", ledger, volume.save)


def lone(store: Store) -> Iterator[str]:
    """One client updates a random row of 10 MiB as soon as its last write is confirmed."""
    with closing(Database(store.folder / "local", Ledger(10 * ROWS_PER_MIB))) as local:
        local.fill()
        here = percentiles([timed(local.update) for _ in range(1000)])
    with closing(Keeper(store)) as keeper, closing(filled(Volume(keeper, "lone"), 10)) as database:
        for _ in range(200):
            database.update()
        requests, cpu = store.requests(), keeper.cpu_seconds()
        times = [timed(database.update) for _ in range(1000)]
        yield (
            f"lone write: {percentiles(times)} (local {here}), {(store.requests() - requests) / len(times):.2f} "
            f"requests, {1000 * (keeper.cpu_seconds() - cpu) / len(times):.1f} ms CPU"
        )
        database.check()


def _box(store: Store, ready: threading.Barrier, number: int) -> list[float]:
    """Each write is timed from when it was due, whether or not earlier ones have been confirmed."""

    def write(database: Database, due: float) -> float:
        database.update()
        return 1000 * (time.monotonic() - due)

    random.seed()
    with closing(Keeper(store)) as keeper, ThreadPoolExecutor(256) as pool:
        names = (f"fleet-{number}-{each}" for each in range(VOLUMES_PER_BOX))
        databases = list(pool.map(lambda name: filled(Volume(keeper, name), 1), names))
        ready.wait(300)
        began = due = time.monotonic()
        writes = []
        while (due := due + random.expovariate(WRITES_PER_SECOND / BOXES)) < began + WARMING_SECONDS + MEASURED_SECONDS:
            time.sleep(max(0, due - time.monotonic()))
            writes.append((due, pool.submit(write, random.choice(databases), due)))
        times = [(due, took.result()) for due, took in writes]
        for database in databases:
            with closing(database):
                database.check()
        return [took for due, took in times if due > began + WARMING_SECONDS]


def fleet(store: Store) -> Iterator[str]:
    """Writes come at random, for random volumes on several keepers."""
    spawn = multiprocessing.get_context("spawn")
    with spawn.Manager() as manager, ProcessPoolExecutor(BOXES, spawn) as pool:
        times = [took for box in pool.map(partial(_box, store, manager.Barrier(BOXES)), range(BOXES)) for took in box]
    yield (
        f"{len(times) / MEASURED_SECONDS:.0f} writes/s, {BOXES * VOLUMES_PER_BOX} volumes, {BOXES} keepers: "
        f"{percentiles(times)}"
    )


def kills(store: Store) -> Iterator[str]:
    """A keeper is killed under eight writers. The next has an empty cache, and every row is read through it."""

    def write(database: Database) -> int:
        confirmed = 0
        with suppress(EndedError, OSError, sqlite3.Error):
            while True:
                database.update()
                confirmed += 1
        return confirmed

    with closing(Keeper(store)) as keeper, closing(filled(Volume(keeper, "kills"), 2)) as database:
        ledger, confirmed = database.ledger, 0
    for kill in range(KILLS + 1):
        with ThreadPoolExecutor(8) as pool, closing(Keeper(store)) as keeper:
            volume = Volume(keeper, "kills")
            database = Database(volume.data / "db", ledger, volume.save)
            database.sql.execute("pragma locking_mode=exclusive")  # A dead mount's mapped pages would raise SIGBUS.
            database.check()
            writers = [pool.submit(write, database) for _ in range(8 if kill < KILLS else 0)]
            time.sleep(random.uniform(2, 3))
        confirmed += sum(writer.result() for writer in writers)
    yield f"{KILLS} kills of the keeper: all of {confirmed} confirmed writes kept"


def stored(store: Store) -> Iterator[str]:
    """Random rows of 50 MiB are rewritten, 200 at a time, until each has been about twice."""
    with (
        closing(Keeper(store)) as keeper,
        closing(filled(volume := Volume(keeper, "stored"), 50)) as database,
        ThreadPoolExecutor(1) as pool,
    ):

        def ratio() -> float:
            return store.stored_bytes(volume.name) / sum(file.stat().st_size for file in volume.data.iterdir())

        writing = pool.submit(lambda: [database.update(200) for _ in range(2 * database.ledger.rows // 200)])
        ratios = []
        while not writing.done():
            ratios.append(ratio())
            time.sleep(0.3)
        writing.result()
        time.sleep(12)
        yield f"stored/live: up to {max(ratios):.2f} under rewrites, {ratio():.2f} at rest"
        volume_ledger = database.ledger
        database.close()
        volume.close()
        with closing(Database(Volume(keeper, "stored").data / "db", volume_ledger)) as again:
            again.check()
