"""The programs that TerminationTest puts together. The first argument names one."""

import fcntl
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path


def app(repeat: str = "exits") -> None:
    """Logs, also as it saves. At a second SIGTERM it `exits`, `dies` for want of a handler, or `ignores` it."""

    def save(*_: object) -> None:
        if repeat == "dies":
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        else:
            signal.signal(signal.SIGTERM, lambda *_: repeat == "ignores" or os._exit(1))
        Path("asked").touch()
        time.sleep(float(os.environ.get("SAVE_SECONDS", "3")))
        for _write in range(int(os.environ.get("LAST_WRITES", "1"))):
            os.write(1, b"." * int(os.environ.get("LAST_BYTES", "1")))
        Path("saved").touch()
        os._exit(0)

    signal.signal(signal.SIGTERM, save)
    if Path("sidecar").exists():
        threading.Thread(target=die_without_sidecar).start()
    if "LISTEN_ON" in os.environ:
        socket.create_server(("127.0.0.1", int(os.environ["LISTEN_ON"])), reuse_port=True).detach()
    Path("pid").write_text(str(os.getpid()))
    Path("ready").touch()
    while True:
        time.sleep(0.5)
        os.write(1, b".")


def awaiter() -> None:
    """An app with no handler, which takes SIGTERM through `sigwait` and exits at a second."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    Path("ready").touch()
    signal.sigwait([signal.SIGTERM])
    Path("asked").touch()
    if signal.sigtimedwait([signal.SIGTERM], 25) is None:
        Path("saved").touch()


def die_without_sidecar() -> None:
    """The sidecar holds the lock for as long as it lives."""
    fcntl.flock(os.open("sidecar", os.O_RDONLY), fcntl.LOCK_EX)
    if "NEEDS_SIDECAR" in os.environ:
        os._exit(1)
    time.sleep(8)
    if not Path("asked").exists():
        os._exit(1)


def helper() -> None:
    """Copies its input, and has a handler that only exits, as every Node program has."""
    signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    Path("up").touch()
    while True:
        os.write(1, os.read(0, 100))
        time.sleep(0.5)


def master(manner: str, *command: str) -> None:
    """Has a pipe to its worker, and at SIGTERM `forwards` it, `waits` or exits.

    One that `leaves` does not read the worker, and one that `drops` it does.
    One that `deserts` it has passed the signal on, and one that `repeats` has done so twice.
    """

    def stop(*_: object) -> None:
        if manner in ("deserts", "repeats"):
            worker.terminate()
            while not Path("asked").exists():
                time.sleep(0.1)
        if manner == "repeats":
            worker.terminate()
        if manner in ("leaves", "drops", "deserts"):
            os._exit(0)
        if manner == "forwards":
            Path("forwarding").touch()
            time.sleep(float(os.environ.get("FORWARD_SECONDS", "1")))
            worker.terminate()

    signal.signal(signal.SIGTERM, stop)
    ends = socket.socketpair()
    output = ends[0].fileno() if "THROUGH_SOCKET" in os.environ else subprocess.PIPE
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=None if manner == "leaves" else output)
    Path("up").touch()
    while worker.poll() is None:
        time.sleep(0.2)


globals()[sys.argv[1]](*sys.argv[2:])
