"""Times status, suspend and resume on a large catalog at the reference latency, and checks what visitors get.

python3 -m bench.suspensions [--apps 40000]
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path

from bench.api import TOKEN, call, start_fleet
from bench.catalog import visit
from testing.drill.client import LAUNCHER, Fleet

TRIES = 9


def main() -> None:
    """Prints the median and the longest time of each step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--apps", type=int, default=40_000)
    flags = parser.parse_args()
    times: dict[str, list[float]] = {}

    def timed(name: str, work: Callable[[], object]) -> object:
        began = time.monotonic()
        result = work()
        times.setdefault(name, []).append(time.monotonic() - began)
        return result

    with tempfile.TemporaryDirectory() as folder, closing(Fleet(Path(folder, "out"), TOKEN)) as fleet:
        edge = start_fleet(fleet, Path(folder), flags.apps)

        def command(*arguments: str) -> None:
            subprocess.run([LAUNCHER, *arguments], env=fleet.environment(), stdout=subprocess.DEVNULL, check=True)

        def expect(name: str, app: str, status: int) -> None:
            if (got := timed(name, partial(visit, edge, app))) != status:
                raise SystemExit(f"{name}: {app} gave {got}, not {status}")

        for number in range(2 * TRIES):
            app = f"site-{number}.example"
            expect("a first visitor", app, 200)
            for verb, status in (("suspend", 503), ("resume", 200)):
                if number % 2:
                    timed(f"apps {verb}", partial(command, "apps", verb, app))
                    timed("status --strict", partial(command, "status", "--strict"))
                else:
                    timed(f"POST /v1/apps/NAME/{verb}", partial(call, edge, "POST", f"/v1/apps/{app}/{verb}"))
                    timed("GET /v1/fleet", partial(call, edge, "GET", "/v1/fleet"))
                    timed("GET /v1/status", partial(call, edge, "GET", "/v1/status"))
                expect(f"the next visitor after {verb}", app, status)
    print(f"{'seconds':36}{'p50':>8}{'max':>8}")
    for name, seconds in times.items():
        print(f"{name:36}{statistics.median(seconds):8.3f}{max(seconds):8.3f}")


if __name__ == "__main__":
    main()
