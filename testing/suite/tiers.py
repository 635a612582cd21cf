"""Which jobs each tier has, and how many cores each keeps busy. journal/test-tiers.md has the measurements."""

import os
import shutil
import sys
from collections.abc import Iterable, Iterator, Mapping, Set
from pathlib import Path

from testing.suite import java
from testing.suite.pool import ROOT, Job, isolated

USUAL = ["lint", "unit", "simulator", "process"]
ALL = [*USUAL, "models", "open-bugs", "wide", "audit"]
START_THE_PROGRAM = {"process", "open-bugs", "audit"}
# Long sources start first, as a guess at long runs. These are short sources that run for about a minute or more.
SLOW = {"CommandsIT", "DrillIT", "BoxHeapIT", "SeaweedFsIT"}
SLOW |= {"InterruptedCommandsTest", "TombstoneCollectorTest", "EdgeLimitTest"}
UNITTEST = [sys.executable, "-B", "-m", "unittest"]


def without_the_build(tiers: Set[str], cores: int) -> Iterator[Job]:
    """The jobs that need only the sources."""
    if "models" in tiers:
        searches = max(1, cores // 4)
        yield Job("models", ["testing/models/check"], searches, variables={"JOBS": str(searches)})
    if "lint" in tiers:
        # In a folder of its own: the tests need not wait for it, and no class that was built without it escapes it.
        yield java.maven("lint-java", "-Dbuild.folder=target/lint", "test-compile")
        for language in "python", "shell", "javascript":
            yield Job(f"lint-{language}", ["testing/suite/lint", language])
    if "unit" in tiers:
        yield Job("judge", [*UNITTEST, "discover", "-t", ".", "-s", "testing/audit/tests"])
        yield Job("suite", [*UNITTEST, "testing.suite.test_suite", "testing.suite.test_known_issues"])


def images(tests: Iterable[java.TestClass]) -> Job | None:
    """Builds the tests' images ahead, since the tests that run containers can fetch no package."""
    can_build = os.geteuid() == 0 and shutil.which("umoci") and shutil.which("apt-get")
    if can_build and any(test.runs_containers for test in tests):
        return Job("test-images", ["testing/containers/build", "target/test-images"])
    return None


def on_the_build(tiers: Set[str], tests: Mapping[java.TestClass, list[str]], cores: int) -> Iterator[Job]:
    """The other jobs, those that tend to take longest first. Each class comes with the selectors for JUnit."""
    simulated = [test for test in tests if test.tier == "simulator"]
    if simulated:
        # These only compute, and share nothing. In one JVM the protocol is compiled once, and no class is a long tail.
        threads = max(2, cores // 4)
        parallel = ["enabled=true", "mode.default=concurrent", "config.executor-service=worker_thread_pool"]
        parallel += ["config.strategy=fixed", f"config.fixed.parallelism={threads}"]
        arguments = [f"--config=junit.jupiter.execution.parallel.{setting}" for setting in parallel]
        arguments += [selector for test in simulated for selector in tests[test]]
        yield java.junit("simulator", simulated[0], arguments, threads)
    yield from _classes("process", tests)
    if "process" in tiers:
        yield Job("drill-client", [*UNITTEST, "testing.drill.test_client"])
    if "open-bugs" in tiers:
        for script in sorted(ROOT.glob("testing/open-bugs/[FGK]*.py")):
            yield Job(
                script.stem, isolated([sys.executable, "-B", str(script)]), 2, variables={"PYTHONPATH": str(ROOT)}
            )
    yield from _classes("unit", tests)


def alone(tiers: Set[str], logs: Path) -> Iterator[Job]:
    """The jobs that judge deadlines or need much memory, and so begin last. Their records go beside the logs."""
    if "wide" in tiers:
        wide = wide_classes()
        arguments = ["--include-tag=wide", *(f"--select-class={test.name}" for test in wide)]
        yield java.junit("wide", wide[0], arguments, 2, "-Dwide", "-Xmx7g", "-XX:ActiveProcessorCount=2")
    if "audit" in tiers:
        recommended = ["--damage=empty-disk", "--set", "witness=on", "ride-out=4h"]
        for name, flags in {"audit-default": [], "audit-recommended": recommended}.items():
            short = ["--short", "--containers", "--seed=1", f"--out={logs / name}"]
            yield Job(name, [sys.executable, "-B", "-m", "testing.audit", *short, *flags], 6)


def wide_classes() -> list[java.TestClass]:
    """Those with an incident that only the tier `wide` runs."""
    return [test for test in java.test_classes() if "@Wide" in test.source.read_text()]


def _classes(tier: str, tests: Mapping[java.TestClass, list[str]]) -> Iterator[Job]:
    for test in sorted(tests, key=lambda test: (test.source.stem not in SLOW, -test.source.stat().st_size)):
        if test.tier == tier:
            # A class that runs its tests one by one spends much of its time waiting.
            cores = 2 if "ExecutionMode.CONCURRENT" in test.source.read_text() else 0.75
            # Most end before the optimising compiler has paid for itself.
            compiler = f"-XX:TieredStopAtLevel={4 if test.source.stem in SLOW else 1}"
            yield java.junit(test.name.removeprefix("lamplighter."), test, tests[test], cores, compiler)
