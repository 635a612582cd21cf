"""Prints what this machine does, as a line of JSON every 250 ms.

Run `python3 -m bench.sampler >ADDRESS.samples` for `bench.phases`.
Counters are the kernel's, and run from its start. It ends at SIGTERM.
"""

import json
import os
import re
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

EVERY_S = 0.25
COMMAND = re.compile(r"lamplighter\.cli\.Main\0([-\w]+)")


def read(path: str) -> str:
    """Several times as fast as pathlib, which counts on a machine that is being measured."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 65_536).decode(errors="replace")
    finally:
        os.close(descriptor)


def machine() -> dict[str, object]:
    """Each core's ticks as in /proc/stat, the bytes of links and disks, and the microseconds of each pressure."""
    links = {row[0]: row for row in (line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:])}
    disks = [row for row in map(str.split, read("/proc/diskstats").splitlines()) if re.fullmatch(r"[sv]d.", row[2])]
    return {
        "cores": [list(map(int, row.split()[:8])) for row in re.findall(r"^cpu\d+ (.*)", read("/proc/stat"), re.M)],
        "links": {name: [int(row[1]), int(row[9])] for name, row in links.items() if name != "lo"},
        "disk": [sum(512 * int(row[column]) for row in disks) for column in (5, 9)],
        "pressure": {
            path.name: list(map(int, re.findall(r"total=(\d+)", read(str(path)))))
            for path in Path("/proc/pressure").glob("*")
        },
    }


def busy_processes(ticks: dict[str, int]) -> list[tuple[int, str, int, int, int]]:
    """Those that have run since the last call, each with its id, name, age in seconds, last core and new ticks."""
    busy, uptime_s = [], time.clock_gettime(time.CLOCK_BOOTTIME)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            head, _, tail = read(f"/proc/{pid}/stat").rpartition(")")
            name, fields = head.partition("(")[2], tail.split()
            used, born, key = int(fields[11]) + int(fields[12]), int(fields[19]), f"{pid} {fields[19]}"
            if new := used - ticks.get(key, 0):
                ticks[key] = used
                if name == "java" and (found := COMMAND.search(read(f"/proc/{pid}/cmdline"))):
                    name = found[1]
                busy.append((int(pid), name, round(uptime_s - born / 100), int(fields[36]), new))
    return busy


def main() -> None:
    """The first line has every process's ticks so far."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    ticks: dict[str, int] = {}
    while True:
        print(json.dumps({"at": time.time(), **machine(), "processes": busy_processes(ticks)}))
        time.sleep(EVERY_S - time.time() % EVERY_S)


if __name__ == "__main__":
    main()
