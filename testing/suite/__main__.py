"""Builds what is needed, runs the chosen tests side by side, and exits 1 if any job failed."""

import argparse
import os
import shutil
import signal
import sys
import time
from fnmatch import fnmatchcase

from testing.suite import java, report, tiers
from testing.suite.pool import ROOT, Job, Pool

LOGS = ROOT / "target/test-logs"


def choose(names: list[str]) -> tuple[set[str], dict[java.TestClass, list[str]]]:
    """The tiers that are named, and every class to run with its selectors for JUnit."""
    chosen = set(tiers.ALL) if "all" in names else set(names) & set(tiers.ALL)
    classes = java.test_classes()
    tests = {test: [f"--select-class={test.name}"] for test in classes if test.tier in chosen}
    for name in sorted(set(names) - {"all", *tiers.ALL}):
        pattern, _, method = name.partition("#")
        found = [test for test in classes if fnmatchcase(f".{test.name}", f"*.{pattern}")]
        if not found:
            raise ValueError(f"no tier or test class is called {pattern}")
        for test in found:
            tests.setdefault(test, [f"--select-class={test.name}"])
            if method and len(names) > 1:
                raise ValueError(f"{name} names a method, so it must come alone")
            if method:
                tests[test].append(f"--include-methodname=.*#{method}")
    return chosen, tests


def main() -> int:
    """Returns the exit status."""
    parser = argparse.ArgumentParser(prog="bin/test", description=__doc__)
    parser.add_argument(
        "names",
        nargs="*",
        metavar="NAME",
        default=tiers.USUAL,
        help=f"a tier ({', '.join(tiers.ALL)}; or all), or tests: HeirsTest, 'box.*', 'EdgeIT#someMethod'. "
        f"The default is: {' '.join(tiers.USUAL)}",
    )
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="how many to keep busy")
    options = parser.parse_args()
    try:
        chosen, tests = choose(options.names)
    except ValueError as error:
        parser.error(str(error))

    began = time.monotonic()
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    pool = Pool(options.cores, LOGS, report.progress)
    starts_the_program = tiers.START_THE_PROGRAM & (chosen | {test.tier for test in tests})
    modules = {test.module for test in tests} | ({ROOT / "cli"} if starts_the_program else set())
    if "wide" in chosen:
        modules |= {test.module for test in tiers.wide_classes()}
    build = pool.start(java.build(modules)) if modules else None
    images = pool.start(needed) if (needed := tiers.images(tests)) else None
    for job in tiers.without_the_build(chosen, options.cores):
        pool.start(job)
    if starts_the_program and build and build.result().passed:
        # The launcher's first run makes the start-up cache, which no test should have to wait for.
        build = pool.start(Job("start-up-cache", ["bin/lamplighter", "--version"]))
    if images:
        images.result()
    if build and build.result().passed:
        for job in tiers.on_the_build(chosen, tests, options.cores):
            pool.start(job)
        pool.finish()
        for job in tiers.alone(chosen, LOGS):
            pool.start(job)
    outcomes = pool.finish()
    report.summary(outcomes, time.monotonic() - began)
    return 0 if all(outcome.passed for outcome in outcomes) else 1


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Ctrl-C reaches the jobs by itself.
    sys.exit(main())
