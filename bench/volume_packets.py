"""Measures what it costs to hold a container's packets until its writes are saved.

python3 -m bench.volume_packets

It needs root and /dev/fuse. The app is a thread in a network namespace of its own, one link from its peer.
"""

import ctypes
import os
import socket
import statistics
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

from bench.keeper import Keeper, Store, Volume, isolated_store, timed

PEER = ("198.51.100.1", 7000)
BLOCK = os.urandom(1 << 17)
BLOCKS = 512
CLONE_NEWNET = 0x4000_0000


def answer(session: socket.socket) -> None:
    """The first byte asks for echoes, a download or an upload."""
    with session:
        kind = session.recv(1)
        for _ in range(BLOCKS if kind == b"d" else 0):
            session.sendall(BLOCK)
        while kind != b"d" and (data := session.recv(len(BLOCK))):
            if kind == b"e":
                session.sendall(data)


def serve(listener: socket.socket) -> None:
    """The peer."""
    while True:
        threading.Thread(target=answer, args=[listener.accept()[0]], daemon=True).start()


def connect(kind: bytes) -> socket.socket:
    """From the calling thread's namespace."""
    session = socket.create_connection(PEER)
    session.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    session.sendall(kind)
    return session


def measure(store: Store, volume: Volume, outside: ThreadPoolExecutor) -> None:
    """Each request ends as a reply would, with a wait for its writes."""
    with connect(b"e") as session, open(volume.data / "file", "wb", buffering=0) as file:

        def request(steps: str) -> None:
            for step in steps:
                if step == "w":
                    file.write(b"a line\n")
                else:
                    session.sendall(b"?")
                    session.recv(1)
            if "w" in steps:
                volume.save()

        def download() -> None:
            with connect(b"d") as source:
                while data := source.recv(len(BLOCK)):
                    file.write(data)
            volume.save()

        def upload() -> None:
            with connect(b"u") as sink:
                for _ in range(BLOCKS):
                    sink.sendall(BLOCK)
                sink.shutdown(socket.SHUT_WR)
                sink.recv(1)

        trials: list[tuple[str, int, Callable[[], None]]] = [
            ("a call", 5000, partial(request, "c")),
            ("a write, then ten calls", 60, partial(request, "w" + 10 * "c")),
            ("a write, a call, a write", 60, partial(request, "wcw")),
            ("ten times a write and a call", 15, partial(request, 10 * "wc")),
            ("64 MiB sent", 5, upload),
            ("64 MiB downloaded into the volume", 5, download),
        ]
        for name, count, trial in trials:
            requests = outside.submit(store.requests).result()
            median = statistics.median(timed(trial) for _ in range(count))
            requests = outside.submit(store.requests).result() - requests
            print(f"{name}: {median:.3f} ms, {requests / count:.1f} requests", flush=True)


def in_own_network(keeper: Keeper, is_gated: bool, home: ThreadPoolExecutor) -> None:
    """On a thread that stays there."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise SystemExit("no network namespace could be made")
    link = f"ip link add in type veth peer name out{is_gated:d} netns {os.getpid()}; ip link set in up"
    own = f"198.51.100.{2 + is_gated}"
    outside = (
        f"nsenter -t {os.getpid()} -n sh -ec 'ip link set out{is_gated:d} up; ip route add {own} dev out{is_gated:d}'"
    )
    subprocess.run(["sh", "-ec", f"{link}; ip address add {own}/24 dev in; {outside}"], check=True)
    print("with the gate" if is_gated else "without the gate")
    network = f"/proc/{threading.get_native_id()}/ns/net" if is_gated else None
    with closing(Volume(keeper, f"packets-{is_gated:d}", network)) as volume:
        measure(keeper.store, volume, home)


if __name__ == "__main__":
    with isolated_store() as opened, closing(Keeper(opened)) as running, ThreadPoolExecutor(1) as at_home:
        at_home.submit(opened.requests).result()  # Its thread begins here, and so reaches the store.
        subprocess.run(["ip", "address", "add", f"{PEER[0]}/32", "dev", "lo"], check=True)
        threading.Thread(target=serve, args=[socket.create_server(PEER)], daemon=True).start()
        for gated in False, True:
            with ThreadPoolExecutor(1) as thread:
                thread.submit(in_own_network, running, gated, at_home).result()
