#!/usr/bin/env python3
"""An example `--app-driver`, with a process group standing in for a container.

A real driver would call `podman run`, `stop`, `kill`, `pause`, `unpause` and `ps` at the same six places.
It runs the program in DRIVER_PROGRAM (default: counter.py) and keeps its records under DRIVER_DIR:

    lamplighter box --app-driver examples/counter-app/driver.py --app-env DRIVER_DIR=/var/lib/counter-driver ...
"""

import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

POLL_S = 0.01


def records() -> Path:
    """The folder with one record for each app of this box. A record holds a process group's id."""
    folder = Path(os.environ["DRIVER_DIR"], os.environ["LAMPLIGHTER_BOX"])
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def own_record() -> Path:
    """The record of the app that this call is about."""
    return records() / os.environ["LAMPLIGHTER_APP"]


def is_running(record: Path) -> bool:
    """An app inherits a lock on its record, so neither a reboot nor a reused id can pass for a running app."""
    with record.open("a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        return False


def start() -> None:
    """Starts the app apart from this command, and prints its address once it listens."""
    program = os.environ.get("DRIVER_PROGRAM", str(Path(__file__).with_name("counter.py")))
    with own_record().open("w") as record:
        fcntl.flock(record, fcntl.LOCK_EX)

        def write_own_id() -> None:
            # Written before the program runs, so no app goes unrecorded even if this command is killed.
            os.write(record.fileno(), str(os.getpid()).encode())

        app = subprocess.Popen(
            [program],
            stdout=sys.stderr,
            pass_fds=[record.fileno()],
            start_new_session=True,
            preexec_fn=write_own_id,  # noqa: PLW1509 - this program has one thread
        )
    port = int(os.environ["PORT"])
    while app.poll() is None:
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
            print(f"127.0.0.1:{port}")
            return
        time.sleep(POLL_S)
    sys.exit(f"the app exited with status {app.returncode}")


def send(number: signal.Signals) -> None:
    """Signals the app's process group, if the app is running."""
    record = own_record()
    if is_running(record):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(record.read_text()), number)


def end(number: signal.Signals) -> None:
    """Signals the app, and returns once it is gone."""
    send(number)
    while is_running(own_record()):
        time.sleep(POLL_S)


def main() -> None:
    """Carries out the verb in the first argument."""
    match sys.argv[1:]:
        case ["start"]:
            start()
        case ["stop"]:
            end(signal.SIGTERM)
        case ["kill"]:
            end(signal.SIGKILL)
        case ["freeze"]:
            send(signal.SIGSTOP)
        case ["thaw"]:
            send(signal.SIGCONT)
        case ["list"]:
            for record in filter(is_running, records().iterdir()):
                print(record.name)
        case _:
            sys.exit("usage: driver.py start|stop|kill|freeze|thaw|list")


if __name__ == "__main__":
    main()
