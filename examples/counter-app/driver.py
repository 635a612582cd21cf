#!/usr/bin/env -S python3 -S
"""An example `--app-driver`, with a mark that processes inherit standing in for a container.

A real driver would call `podman run`, `stop`, `kill`, `pause`, `unpause` and `ps` at the same six places.
It runs the program in DRIVER_PROGRAM (default: counter.py) and keeps its records under DRIVER_DIR:

    lamplighter box --app-driver examples/counter-app/driver.py --app-env DRIVER_DIR=/var/lib/counter-driver ...

The quicker `freeze` is, the more apps a box can run, so it imports little.
"""

import os
import resource
import sys
import time
import zlib

POLL_S = 0.01
RLIMIT_LOCKS = 10
SIGKILL, SIGTERM, SIGCONT, SIGSTOP = 9, 15, 18, 19


def records() -> str:
    """The folder with a file for each app that this box has started. It holds the id of the app's first process."""
    return f"{os.environ['DRIVER_DIR']}/{os.environ['LAMPLIGHTER_BOX']}"


def mark_for(app: str) -> int:
    """What the app's processes have as their limit on file locks, which Linux passes on and does not enforce."""
    name = f"{records()}/{app}".encode()
    return zlib.crc32(name) << 30 ^ zlib.crc32(name[::-1])


def read(pid: int, file: str) -> bytes:
    """One of the process's files in /proc."""
    with open(f"/proc/{pid}/{file}", "rb") as text:
        return text.read()


def mark_of(pid: int) -> int:
    """The process's hard limit on file locks, or -1."""
    try:
        return resource.prlimit(pid, RLIMIT_LOCKS)[1]
    except PermissionError:  # Another user's, which only root could signal.
        limit = b"" if os.getuid() else read(pid, "limits").partition(b"Max file locks")[2].split()[1]
        return int(limit) if limit.isdigit() else -1


def processes(marks: set[int]) -> dict[int, int]:
    """The live processes with any of these marks, and the mark of each."""
    found = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        try:
            if (mark := mark_of(pid)) in marks and not has_exited(pid):
                found[pid] = mark
        except (ProcessLookupError, FileNotFoundError, IndexError):
            continue  # It has just gone.
    return found


def has_exited(pid: int) -> bool:
    """Whether it is a zombie with no thread left."""
    fields = read(pid, "stat").rpartition(b")")[2].split()
    return fields[0] == b"Z" and fields[17] == b"1"


def own_processes() -> set[int]:
    """The processes of the app that this call is about."""
    return set(processes({mark_for(os.environ["LAMPLIGHTER_APP"])}))


def listens(port: int) -> bool:
    """Whether the app listens on the port. A connection would not tell it from a program that took the port first."""
    held = set()
    for pid in own_processes():
        try:
            thread = os.listdir(f"/proc/{pid}/task")[-1]  # The first may have ended, and then shows no files.
            held |= {os.readlink(file.path) for file in os.scandir(f"/proc/{pid}/task/{thread}/fd")}
        except (OSError, IndexError):
            continue  # It has exited or closed a file, and gets another look.
    for table in filter(os.path.exists, ("/proc/net/tcp", "/proc/net/tcp6")):
        with open(table) as rows:
            for fields in map(str.split, rows):
                if fields[3] not in ("st", "0A"):
                    break  # Listeners come first.
                if fields[1].endswith(f":{port:04X}") and f"socket:[{fields[9]}]" in held:
                    return True
    return False


def lower_session(pid: int) -> bool:
    """Linux may share the CPU by session, and a new one starts at full priority, where a busy app would delay the box.

    Returns False if it must be tried again: ordinary users may change ten sessions a second.
    """
    try:
        nice = os.getpriority(os.PRIO_PROCESS, pid)
        if nice <= 0 or os.getsid(pid) == os.getsid(0) or not read(pid, "autogroup").endswith(b" nice 0\n"):
            return True
        with open(f"/proc/{pid}/autogroup", "wb", buffering=0) as session:
            return bool(session.write(str(nice).encode()))
    except OSError:
        return True  # This kernel does not, or the app has exited.


def start() -> None:
    """Starts the app apart from this command, and prints its address once it listens."""
    import socket
    import subprocess

    name = os.environ["LAMPLIGHTER_APP"]
    program = os.environ.get("DRIVER_PROGRAM", os.path.join(os.path.dirname(__file__), "counter.py"))
    os.makedirs(records(), exist_ok=True)
    # Recorded and marked before the program runs, so no app goes unlisted even if this command is killed.
    with open(f"{records()}/{name}", "w") as record:
        resource.setrlimit(RLIMIT_LOCKS, (mark_for(name), mark_for(name)))
        app = subprocess.Popen([program], stdout=sys.stderr, start_new_session=True)
        record.write(str(app.pid))
    while not lower_session(app.pid):
        time.sleep(POLL_S)
    port = int(os.environ["PORT"])
    while app.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0 and listens(port):
                print(f"127.0.0.1:{port}")
                return
        time.sleep(POLL_S)
    sys.exit(f"the app exited with status {app.returncode}")


def send(number: int, pids: set[int]) -> None:
    """Asks and freezes parents first, which could otherwise exit unasked, or on seeing their job stop.

    Kills them last, since their death thaws children.
    """
    waited = number != SIGSTOP
    for pid in sorted(pids, reverse=number in (SIGKILL, SIGCONT)):
        try:
            if not waited and os.getpgid(pid) != os.getsid(pid):
                time.sleep(5 * POLL_S)  # For its shell to stop.
                waited = True
            os.kill(pid, number)
        except ProcessLookupError:
            continue


def sweep(number: int) -> None:
    """Signals the app's processes, and those that they started meanwhile."""
    signalled: set[int] = set()
    while others := own_processes() - signalled:
        send(number, others)
        signalled |= others


def stop() -> None:
    """Asks once, so that what the app starts in order to save its state is left alone. Returns once all are gone."""
    send(SIGTERM, own_processes())
    while own_processes():
        time.sleep(10 * POLL_S)


def kill() -> None:
    """Returns once all are gone."""
    while pids := own_processes():
        send(SIGKILL, pids)
        time.sleep(POLL_S)


def list_apps() -> None:
    """An app runs for as long as any of its processes does. The box asks often, so new sessions are lowered here."""
    apps = {mark_for(app): app for app in (os.listdir(records()) if os.path.exists(records()) else [])}
    running = processes(set(apps))
    for mark in set(running.values()):
        print(apps[mark])
    for pid in running:
        if not lower_session(pid):
            break


def main() -> None:
    """Carries out the verb in the first argument."""
    match sys.argv[1:]:
        case ["start"]:
            start()
        case ["stop"]:
            stop()
        case ["kill"]:
            kill()
        case ["freeze"]:
            sweep(SIGSTOP)
        case ["thaw"]:
            send(SIGCONT, own_processes())
        case ["list"]:
            list_apps()
        case _:
            sys.exit("usage: driver.py start|stop|kill|freeze|thaw|list")


if __name__ == "__main__":
    main()
