"""Measures the table of volumes in docs/performance.md, beside a local disk and Litestream, and prints it last.

python3 -m bench.volumes [PART...]

It needs root, /dev/fuse, curl, `litestream` from conda-forge, and 15 GB of disk. Each part has a store of its own, and
exits at a wrong answer. With no part named, all run, several side by side, which takes 32 cores.
VOLUME_SIZES='10 1024 4096' sets the sizes in MiB of the volumes that are woken.
"""

import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from bench.keeper import Store, isolated_store
from bench.litestream import litestream_kills, litestream_restores
from bench.volume_files import memory, reads
from bench.volume_saves import fleet, kills, lone, stored
from bench.volume_wakes import wakes
from testing.drill.client import LAUNCHER

PARTS: dict[str, Callable[[Store], Iterator[str]]] = {
    part.__name__: part
    for part in (kills, lone, fleet, reads, wakes, stored, memory, litestream_kills, litestream_restores)
}
# The second wave keeps the disk busy, and with it every store.
WAVES = (
    ("kills", "lone", "fleet", "reads", "memory", "litestream_kills"),
    ("wakes", "stored", "litestream_restores", "storm"),
)


def _lines_of(part: str) -> list[str]:
    ended = subprocess.run(
        [sys.executable, "-m", "bench.volumes", part], stdout=subprocess.PIPE, text=True, check=False
    )
    print(ended.stdout, end="", file=sys.stderr, flush=True)
    return ended.stdout.splitlines() + ([f"FAILED: {part}"] if ended.returncode else [])


def _storm() -> None:
    """Simulated, since it takes 100 boxes with their agents."""
    root = LAUNCHER.parents[1]
    wide = os.environ | {"JDK_JAVA_OPTIONS": "-Dwide"}
    subprocess.run([root / "bin/test", "StormOfSavesTest"], env=wide, check=True, stdout=sys.stderr)
    print(*sorted(re.findall(r"simulated, \d{4} .*", (root / "target/test-logs/simulator.log").read_text())), sep="\n")


def main() -> None:
    """Exits 1 if a part has failed."""
    named = sys.argv[1:]
    if not {*named} <= {*PARTS, "storm"}:
        raise SystemExit(f"{__doc__}\nThe parts are {', '.join(PARTS)} and storm.")
    if named == ["storm"]:
        _storm()
    elif len(named) == 1:
        with isolated_store() as store:
            for line in PARTS[named[0]](store):
                print(line, flush=True)
    else:
        subprocess.run([LAUNCHER, "--version"], check=True)
        with ThreadPoolExecutor(len(PARTS)) as pool:
            waves = [(part,) for part in named] or WAVES
            lines = [line for wave in waves for part in pool.map(_lines_of, wave) for line in part]
        print("", *lines, sep="\n")
        sys.exit(any(line.startswith("FAILED") for line in lines))


if __name__ == "__main__":
    main()
