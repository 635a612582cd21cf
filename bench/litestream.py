"""The rows of bench.volumes that are about Litestream, with its defaults and the same database."""

import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

from bench.keeper import ROWS_PER_MIB, Database, Ledger, Store, percentiles, timed
from bench.volume_saves import KILLS
from bench.volume_wakes import sizes


def _command(store: Store, path: Path, replica: str, verb: str, *arguments: str) -> list[str]:
    config = store.folder / "litestream.yml"
    config.write_text(f"logging: {{level: error}}\ndbs: [{{path: {path}, replica: {{{replica}}}}}]")
    # It refuses to start with AWS_CA_BUNDLE, so it reaches the store without TLS.
    variables = [f"{name}={store.environment[name]}" for name in ("PATH", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")]
    return [
        "env",
        "-i",
        *variables,
        "AWS_EC2_METADATA_DISABLED=true",
        "litestream",
        verb,
        f"-config={config}",
        *arguments,
    ]


def _restore(store: Store, path: Path, replica: str) -> tuple[Path, float]:
    restored = path.with_name("restored")
    command = _command(store, path, replica, "restore", f"-o={restored}", str(path))
    return restored, timed(partial(subprocess.run, command, check=True)) / 1000


def litestream_kills(store: Store) -> Iterator[str]:
    """It is killed under a client that writes 100 times a second, and what it has sent to the store is restored."""
    writes, losses, restores = [], [], []
    for kill in range(KILLS):
        path = store.folder / str(kill) / "db"
        path.parent.mkdir()
        replica = f"type: s3, bucket: drill, path: litestream/{kill}, endpoint: 'http://{store.listen}'"
        replica += ", region: us-east-1, force-path-style: true"
        confirmed: dict[int, float] = {}
        with closing(Database(path, Ledger(2 * ROWS_PER_MIB))) as database:
            database.fill()
            with subprocess.Popen(_command(store, path, replica, "replicate")) as litestream:
                end = time.monotonic() + random.uniform(5, 7)
                while (began := time.monotonic()) < end:
                    stamp = database.update()
                    confirmed[stamp] = time.monotonic()
                    writes.append(1000 * (confirmed[stamp] - began))
                    time.sleep(0.01)
                litestream.kill()
        restored, took = _restore(store, path, replica)
        with closing(Database(restored, Ledger(database.ledger.rows))) as database:
            database.check()
            (last,) = database.sql.execute("select max(stamp) from records").fetchone()
        losses.append(max(confirmed.values()) - confirmed[max(1, last)])
        restores.append(took)
    yield (
        f"Litestream: write {percentiles(writes)}; {KILLS} kills lost {min(losses):.2f} to {max(losses):.2f} s each; "
        f"2 MiB restored in {min(restores):.1f} to {max(restores):.1f} s"
    )


def litestream_restores(store: Store) -> Iterator[str]:
    """From a local folder, since the store takes no multipart uploads. A bucket can only be slower."""
    figures = []
    for size in sizes()[:2]:
        path = store.folder / "large" / "db"
        path.parent.mkdir()
        replica, ledger = f"type: file, path: {path.parent / 'replica'}", Ledger(size * ROWS_PER_MIB)
        with closing(Database(path, ledger)) as database:
            database.fill()
        subprocess.run(_command(store, path, replica, "replicate", "-once"), check=True)
        restored, took = _restore(store, path, replica)
        with closing(Database(restored, ledger)) as database:
            database.check()
        shutil.rmtree(path.parent)
        figures.append(f"{size} MiB in {took:.1f} s")
    yield f"Litestream restores from a local folder: {', '.join(figures)}"
