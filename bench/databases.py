"""Times real databases on a volume, and random reads of a cold one. It checks every answer.

postgres  Random updates of a table, in commits of 2,000 that each wait for their save. Then the box loses power, and a
          keeper with an empty cache carries the recovery, which is timed until it has been saved.
redis     One snapshot of incompressible values, until it has been saved. Another keeper then reads it back.
reads     Pages at random from a cold volume whose file has been rewritten, 16 for each MiB. The rate is the file's size
          over their time.

It needs root, /dev/fuse, Debian's postgresql, `redis-server` on the PATH, and 6 GB of disk.
"""

import argparse
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.keeper import SIGNING, Keeper, Store, Volume, isolated_store, percentiles
from testing.drill.client import LAUNCHER

NOBODY = 65534
ROWS_PER_MB = 6667
ROWS_PER_COMMIT = 2000
PAGE = 4096
VALUE = 100_000
WARM_READS = 100_000


@dataclass
class Box:
    """A keeper with an empty cache, and a volume on it. With `--disk`, it is only a local folder."""

    store: Store
    options: argparse.Namespace
    keeper: Keeper | None
    volume: Volume | None = None

    def open(self, name: str, lease_seconds: float = 0) -> Path:
        """Returns the volume's folder."""
        if not self.keeper:
            (folder := self.store.folder / name).mkdir(exist_ok=True)
            return folder
        self.keeper.folder.chmod(0o755)
        self.volume = Volume(self.keeper, name, lease_seconds=lease_seconds)
        return self.volume.data

    def save(self) -> None:
        """Waits as a reply would."""
        if self.volume:
            self.volume.save()

    @contextmanager
    def costs(self, into: list[str]) -> Iterator[None]:
        """Appends what the keeper and the store did meanwhile."""

        def read() -> list[float]:
            stats = self.store.stats()
            kinds = Counter({kind.lower(): count for kind, count in stats["by_kind"].items()})
            carried = int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])
            down, cpu = stats["bytes_out"], self.keeper.cpu_seconds() if self.keeper else 0
            return [cpu, kinds["get"], down / 1e6, kinds["put"], (carried - down) / 1e6]

        before = read()
        yield
        used = [after - earlier for after, earlier in zip(read(), before, strict=True)]
        peak = self.keeper.megabytes("VmHWM") if self.keeper else 0
        figures = "keeper {:.1f} s of CPU; {:.0f} gets, {:.0f} MB; {:.0f} puts, {:.0f} MB".format(*used)
        into.append(f"({figures}; peak {peak:.0f} MB; load {os.getloadavg()[0]:.0f})")

    @contextmanager
    def running(self, command: list[str], user: int = 0) -> Iterator[subprocess.Popen[bytes]]:
        """Runs a server on the box's cores. All its processes end with SIGKILL."""
        words = ["unshare", "--pid", "--ipc", "--kill-child", f"--setuid={user}", f"--setgid={user}", *command]
        with (self.store.folder / "server.log").open("a") as log:
            server = subprocess.Popen(
                [*_pinned(self.options), *words], stdout=log, stderr=log, cwd="/", start_new_session=True
            )
        try:
            yield server
        finally:
            with suppress(ProcessLookupError):
                os.killpg(server.pid, signal.SIGKILL)
            server.wait()

    def wait_until(self, server: subprocess.Popen[bytes], is_ready: Callable[[], object]) -> None:
        """Exits with the server's log if that ends first."""
        while not is_ready():
            if server.poll() is not None:
                raise SystemExit((self.store.folder / "server.log").read_text())
            time.sleep(0.05)


def _pinned(options: argparse.Namespace) -> list[str]:
    return ["taskset", "-c", options.cores] if options.cores else []


@contextmanager
def _box(store: Store, options: argparse.Namespace) -> Iterator[Box]:
    """It ends as in a power cut."""
    if options.disk:
        yield Box(store, options, None)
        return
    with closing(Keeper(store, [*_pinned(options), str(options.build / "bin/lamplighter")])) as keeper:
        time.sleep(3)  # A new keeper rehearses, which a box has done long before it inherits anything.
        yield Box(store, options, keeper)
    shutil.rmtree(keeper.folder / "cache")


def _expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise SystemExit(f"WRONG ANSWER: {what} is {found!r:.200}, and should be {wanted!r:.200}")


def _prepared(options: argparse.Namespace, store: Store, prepare: Callable[[], Any]) -> Any:  # noqa: ANN401
    """Returns what `prepare` does, now or in the run that made the folder of `--keep`."""
    if options.keep and options.keep.exists():
        return json.loads((options.keep / "known.json").read_text())
    known = prepare()
    if options.keep:
        time.sleep(1)  # The store may still be carrying out the dead keeper's last requests.
        shutil.copytree(store.disk, options.keep / "store")
        (options.keep / "known.json").write_text(json.dumps(known))
    return known


def postgres(store: Store, options: argparse.Namespace, lines: list[str]) -> None:
    """It has the default settings, and checksums."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    (sockets := store.folder / "sockets").mkdir()
    os.chown(sockets, NOBODY, NOBODY)
    client = ["-h", str(sockets), "-U", "app"]

    def sql(text: str) -> str:
        command = [str(programs / "psql"), *client, "-XAtq", "-v", "ON_ERROR_STOP=1", "postgres"]
        return subprocess.check_output(command, input=text, text=True).strip()

    @contextmanager
    def serving(box: Box, data: Path) -> Iterator[None]:
        for stale in (data / "pg/postmaster.pid", *sockets.iterdir()):
            stale.unlink(missing_ok=True)
        command = [str(programs / "postgres"), "-D", str(data / "pg"), "-k", str(sockets), "-c", "listen_addresses="]
        with box.running([*command, "-c", "dynamic_shared_memory_type=sysv"], NOBODY) as server:
            pid_file = data / "pg/postmaster.pid"
            box.wait_until(server, lambda: any(sockets.iterdir()) and "ready" in pid_file.read_text())
            yield

    def update() -> str:
        scale, counts, costs = max(1, round(options.table_mb * ROWS_PER_MB / 100_000)), Counter[int](), list[str]()
        with _box(store, options) as box:
            (data := box.open("postgres")).joinpath("pg").mkdir()
            os.chown(data / "pg", NOBODY, NOBODY)
            initdb = [str(programs / "initdb"), "-U", "app", "-A", "trust", "--data-checksums", "--locale=C"]
            subprocess.run([*initdb, data / "pg"], user=NOBODY, cwd="/", check=True, stdout=subprocess.DEVNULL)
            with serving(box, data):
                fill = [str(programs / "pgbench"), *client, "-iq", "-s", str(scale), "postgres"]
                subprocess.run(fill, check=True, stderr=subprocess.DEVNULL)
                sql("checkpoint")
                box.save()
                with box.costs(costs):
                    began = time.perf_counter()
                    for _ in range(options.updates // ROWS_PER_COMMIT):
                        counts.update(rows := random.sample(range(1, scale * 100_000 + 1), ROWS_PER_COMMIT))
                        sql(f"update pgbench_accounts set abalance = abalance + 1 where aid = any(array{rows})")
                        box.save()
                    took = time.perf_counter() - began
                wal = int(sql("select pg_current_wal_lsn() - redo_lsn from pg_control_checkpoint()"))
                lines.append(f"postgres, {counts.total()} updates, {wal / 1e6:.0f} MB of WAL: {took:.1f} s {costs[0]}")
                if box.keeper:
                    box.keeper.process.kill()
        return f"{scale * 100_000}|{counts.total()}|{sum(row * count for row, count in counts.items())}"

    sums, costs = _prepared(options, store, update), list[str]()
    with _box(store, options) as box, ExitStack() as stack:
        with box.costs(costs):
            began = time.perf_counter() + options.lease
            stack.enter_context(serving(box, box.open("postgres", options.lease)))
            box.save()
            took = time.perf_counter() - began
        found = sql("select count(*), sum(abalance), sum(aid::bigint * abalance) from pgbench_accounts")
        _expect("the table's count and sums", found, sums)
    lines.append(f"postgres, cold recovery: {took:.1f} s {costs[0]}")


def redis(store: Store, options: argparse.Namespace, lines: list[str]) -> None:
    """The snapshot is in the foreground, as at a stop."""
    path, costs = store.folder / "redis.sock", list[str]()

    @contextmanager
    def serving(box: Box, data: Path) -> Iterator[Callable[..., bytes]]:
        path.unlink(missing_ok=True)
        command = ["redis-server", "--dir", str(data), "--port", "0", "--unixsocket", str(path), "--save", ""]
        with box.running(command) as server, socket.socket(socket.AF_UNIX) as connection:
            box.wait_until(server, lambda: connection.connect_ex(str(path)) == 0)
            replies = connection.makefile("rb")

            def call(*words: bytes) -> bytes:
                connection.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
                line = replies.readline().strip()
                return replies.read(int(line[1:]) + 2)[:-2] if line[:1] == b"$" and line != b"$-1" else line

            box.wait_until(server, lambda: call(b"ping") == b"+PONG")
            yield call

    keys, seed = [b"%d" % key for key in range(options.redis_mb * 1_000_000 // VALUE)], random.randbytes(8)
    with _box(store, options) as box, serving(box, box.open("redis")) as call:
        for key in keys:
            _expect("a set", call(b"set", key, hashlib.shake_128(seed + key).digest(VALUE)), b"+OK")
        with box.costs(costs):
            began = time.perf_counter()
            _expect("the save", call(b"save"), b"+OK")
            box.save()
            saving = time.perf_counter() - began
    with _box(store, options) as box, ExitStack() as stack:
        with box.costs(costs):
            began = time.perf_counter() + options.lease
            call = stack.enter_context(serving(box, box.open("redis", options.lease)))
            loading = time.perf_counter() - began
        for key in keys:
            _expect(f"key {key!r}", call(b"get", key), hashlib.shake_128(seed + key).digest(VALUE))
    lines.append(f"redis, saving {options.redis_mb} MB: {saving:.1f} s {costs[0]}")
    lines.append(f"redis, cold start: {loading:.1f} s {costs[1]}")


def _fetch_rate(store: Store, options: argparse.Namespace) -> float:
    """In MB a second, of up to 1,000 of the volume's objects. A stalled get is given up, as the keeper would."""
    endpoint = store.environment["LAMPLIGHTER_ENDPOINT"]
    keys = list(store.sizes("reads"))[:1000]
    command = ["curl", "-s", "--parallel", "--parallel-immediate", "--parallel-max", "16", "--max-time", "1", *SIGNING]
    command += ["--cacert", store.environment["AWS_CA_BUNDLE"], "-w", "%{size_download}\\n", "--config", "-"]
    urls = "".join(f"url={endpoint}/drill/{key}\noutput=/dev/null\n" for key in keys)
    began = time.perf_counter()
    sizes = subprocess.run(
        [*_pinned(options), *command], input=urls, text=True, capture_output=True, check=False
    ).stdout
    return sum(map(int, sizes.split())) / 1e6 / (time.perf_counter() - began)


def reads(store: Store, options: argparse.Namespace, lines: list[str]) -> None:
    """An eighth of the pages have been rewritten. Each count of readers has a cold keeper."""

    def page(number: int, *, is_rewritten: bool) -> bytes:
        return hashlib.shake_128(b"%d %d" % (number, is_rewritten)).digest(PAGE)

    def write() -> tuple[int, list[int]]:
        pages = options.file_mb * 1_000_000 // PAGE
        rewritten = random.sample(range(pages), pages // 8)
        with _box(store, options) as box:
            with (box.open("reads") / "file").open("wb", buffering=1 << 20) as file:
                file.writelines(page(number, is_rewritten=False) for number in range(pages))
                file.flush()
                for number in rewritten:
                    os.pwrite(file.fileno(), page(number, is_rewritten=True), number * PAGE)
            box.save()
        return pages, rewritten

    pages, listed = _prepared(options, store, write)
    rewritten = set(listed)

    def read(file: int, numbers: list[int]) -> list[float]:
        if options.cores:
            subprocess.run(
                ["taskset", "-pc", options.cores, str(threading.get_native_id())], stdout=subprocess.DEVNULL, check=True
            )
        times = []
        for number in numbers:
            began = time.perf_counter()
            found = os.pread(file, PAGE, number * PAGE)
            times.append(1000 * (time.perf_counter() - began))
            _expect(f"page {number}", found, page(number, is_rewritten=number in rewritten))
        return times

    _fetch_rate(store, options)  # The store's own code has to warm up.
    lines.append(f"the store alone, to curl on the box's cores, 16 at a time: {_fetch_rate(store, options):.0f} MB/s")
    for readers in options.readers:
        costs, numbers = list[str](), random.sample(range(pages), pages // 16)
        with _box(store, options) as box, ThreadPoolExecutor(readers) as pool:
            with box.costs(costs):
                began = time.perf_counter() + options.lease
                path = box.open("reads", options.lease) / "file"
                with path.open("rb") as file:
                    shares = [numbers[first::readers] for first in range(readers)]
                    times = [each for share in pool.map(partial(read, file.fileno()), shares) for each in share]
                took = time.perf_counter() - began
            with path.open("r+b") as writable, box.costs(costs):
                warm = pool.submit(read, writable.fileno(), random.choices(numbers, k=WARM_READS)).result()
        rate = f"{pages * PAGE / 1e6 / took:.0f} MB/s, {took:.1f} s, each {percentiles(times)}"
        lines.append(f"reads of {pages * PAGE / 1e6:.0f} MB, {readers} at a time: {rate} {costs[0]}")
        lines.append(f"then {WARM_READS} warm ones, open for writing: {sum(warm) / 1000:.1f} s {costs[1]}")


def main() -> None:
    """Exits 1 at a wrong answer."""
    parts = {part.__name__: part for part in (postgres, redis, reads)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--build", type=Path, default=LAUNCHER.parents[1], help="the checkout whose keeper runs")
    parser.add_argument("--disk", action="store_true", help="use a local folder, for comparison")
    parser.add_argument("--cores", help="the box's, as taskset takes them: for the keeper and the database")
    parser.add_argument("--lease", type=float, default=0, help="untimed seconds between an heir's load and its opening")
    parser.add_argument(
        "--keep", type=Path, help="a folder for the bucket as the heir finds it. Later runs start there."
    )
    parser.add_argument("--table-mb", type=int, default=300)
    parser.add_argument("--updates", type=int, default=400_000)
    parser.add_argument("--redis-mb", type=int, default=900)
    parser.add_argument("--file-mb", type=int, default=1000)
    parser.add_argument("--readers", type=int, nargs="+", default=[1, 8])
    options, lines = parser.parse_args(), list[str]()
    with isolated_store(options.keep / "store" if options.keep and options.keep.exists() else None) as store:
        store.folder.chmod(0o755)
        try:
            parts[options.part](store, options, lines)
        finally:
            print(*lines, sep="\n")


if __name__ == "__main__":
    main()
