"""Runs jobs side by side, in the order given, so that those running never need more cores than there are."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LONGEST_SECONDS = 3600


@dataclass(frozen=True)
class Job:
    """A command that passes by exiting 0. Its name is that of its log."""

    name: str
    command: Sequence[str]
    cores: float = 1
    folder: Path = ROOT
    variables: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Outcome:
    """How a job ended."""

    job: Job
    passed: bool
    seconds: float
    log: Path


def isolated(command: list[str]) -> list[str]:
    """In a network namespace of its own. Only root can make one, and only root can run containers."""
    return command if os.geteuid() else [str(ROOT / "testing/isolated"), *command]


def _run(job: Job, logs: Path) -> Outcome:
    """Runs a job to its end. One that cannot start, or never ends, has failed."""
    log = logs / f"{job.name}.log"
    began = time.monotonic()
    with log.open("w") as output:
        try:
            status = subprocess.call(
                job.command,
                cwd=job.folder,
                env={**os.environ, **job.variables},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                timeout=LONGEST_SECONDS,
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            print(error, file=output)
            status = 1
    return Outcome(job, status == 0, time.monotonic() - began, log)


class Pool:
    """Shares the cores out. A job that wants more than there are runs alone."""

    def __init__(self, cores: int, logs: Path, ended: Callable[[Outcome], None]) -> None:
        """Calls back with each outcome."""
        self._cores = cores
        self._logs = logs
        self._ended = ended
        self._threads = ThreadPoolExecutor(max_workers=sys.maxsize)
        self._running: dict[Future[Outcome], float] = {}
        self._outcomes: list[Outcome] = []

    def start(self, job: Job) -> Future[Outcome]:
        """First waits until there is room for it."""
        while self._running and sum(self._running.values()) + job.cores > self._cores:
            self._await_one()
        started = self._threads.submit(_run, job, self._logs)
        self._running[started] = job.cores
        return started

    def finish(self) -> list[Outcome]:
        """Waits for every job."""
        while self._running:
            self._await_one()
        return self._outcomes

    def _await_one(self) -> None:
        for ended in wait(self._running, return_when=FIRST_COMPLETED).done:
            del self._running[ended]
            self._outcomes.append(ended.result())
            self._ended(ended.result())
