#!/usr/bin/env python3
"""Is installed in place of the launcher, and signals one process of an upgrade at one of its steps.

Usage: go_between.py STEP old|new SIGNAL LAUNCHER ARGUMENT...

It starts the real launcher, and passes on what the two processes tell each other. When the message STEP has been sent,
it signals the victim, prints the victim's id, and only then delivers the message.
"""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable

VARIABLE = "LAMPLIGHTER_PREDECESSOR"


def pass_files(source: socket.socket, target: socket.socket) -> None:
    """Keeps no copy, since the guard must see its pipe close."""
    with contextlib.suppress(OSError):
        while (received := socket.recv_fds(source, 1, 253))[0]:
            try:
                socket.send_fds(target, [received[0]], received[1])
            finally:
                for file in received[1]:
                    os.close(file)


def pass_lines(source: socket.socket, target: socket.socket, before: Callable[[bytes], None]) -> None:
    """Passes the end of the stream on too."""
    with contextlib.suppress(OSError):
        for line in source.makefile("rb"):
            before(line)
            target.sendall(line)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def main() -> None:
    """Exits when the new process does."""
    step, victim, name, *command = sys.argv[1:]
    old, own_name = os.getppid(), os.environ[VARIABLE] + "-between"
    listener = socket.socket(socket.AF_UNIX)
    listener.bind("\0" + own_name)
    listener.listen()
    new = subprocess.Popen(command, env=os.environ | {VARIABLE: own_name})
    new_files, new_lines = listener.accept()[0], listener.accept()[0]
    old_files, old_lines = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
    old_files.connect("\0" + os.environ[VARIABLE])
    old_lines.connect("\0" + os.environ[VARIABLE])

    def before(line: bytes) -> None:
        if f'${step}"'.encode() in line:
            pid = old if victim == "old" else new.pid
            os.kill(pid, signal.Signals["SIG" + name])
            print(f"signalled {pid}", flush=True)

    threading.Thread(target=pass_files, args=(old_files, new_files), daemon=True).start()
    threading.Thread(target=pass_lines, args=(old_lines, new_lines, before), daemon=True).start()
    threading.Thread(target=pass_lines, args=(new_lines, old_lines, before), daemon=True).start()
    os._exit(abs(new.wait()))


if __name__ == "__main__":
    main()
