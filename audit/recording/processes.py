"""Signals to a process and all that it started, which together stand for one machine."""

import os
import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def send(pids: Iterable[int], number: signal.Signals) -> None:
    """Signals those that are still there."""
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def children(parents: list[int]) -> dict[int, bool]:
    """Returns the children of these processes, and whether each is stopped."""
    found = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            state, parent = Path("/proc", name, "stat").read_text().rpartition(")")[2].split()[:2]
            if int(parent) in parents:
                found[int(name)] = state == "T"
    return found


def shows(pid: int, file: str, text: str) -> bool:
    """Whether one of a process's files in /proc holds that text."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return text.encode() in Path("/proc", str(pid), file).read_bytes()
    return False


def kill_tree(root: int) -> None:
    """Ends a process and its descendants, leaving none of them time to react."""
    send(_stop_tree(root), signal.SIGKILL)


@contextmanager
def paused_tree(root: int) -> Iterator[None]:
    """Freezes a process and its descendants. Those that were frozen before stay so."""
    tree = _stop_tree(root)
    try:
        yield
    finally:
        send([pid for pid in reversed(tree) if not tree[pid]], signal.SIGCONT)


@contextmanager
def paused(pids: list[int]) -> Iterator[None]:
    """Freezes just these processes."""
    send(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send(pids, signal.SIGCONT)


def _stop_tree(root: int) -> dict[int, bool]:
    tree: dict[int, bool] = {}
    level = {root: False}
    while level:
        send(level, signal.SIGSTOP)
        tree |= level
        level = children(list(level))
    return tree
