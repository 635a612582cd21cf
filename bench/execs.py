"""Times `apps exec` in a container that is awake, through the API and the command.

python3 -m bench.execs [--apps 10] [--calls 100]

Needs root and a static busybox. Each figure runs from the connection, or the command's start, to the exit status.
"""

import argparse
import json
import os
import re
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from testing.drill.client import LAUNCHER, isolate

APP = "app-1.example.com"
TEXT, BINARY = 1, 2
MIB = 256


def through_api(edge: str, command: list[str]) -> int:
    """Runs a short command that must succeed, and returns how many bytes it wrote."""
    host, port = edge.split(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(
            f"GET /v1/apps/{APP}/exec HTTP/1.1\r\nAuthorization: Bearer bench\r\nConnection: upgrade\r\n"
            f"Upgrade: websocket\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
        )
        answer = connection.makefile("rb")
        if b" 101 " not in answer.readline():
            raise SystemExit(answer.read().decode())
        while answer.readline().strip():
            pass
        start = json.dumps({"command": command}).encode()
        connection.sendall(bytes([0x80 | TEXT, 0x80 | len(start)]) + bytes(4) + start)
        written = 0
        while True:
            kind, length = answer.read(2)
            extended = {126: 2, 127: 8}.get(length)
            payload = answer.read(int.from_bytes(answer.read(extended)) if extended else length)
            if kind & 0xF == BINARY:
                written += len(payload) - 1
            elif kind & 0xF == TEXT:
                if json.loads(payload) != {"exit_code": 0}:
                    raise SystemExit(payload.decode())
                return written


def report(name: str, calls: int, call: Callable[[], object]) -> None:
    """Prints the times of that many calls."""
    taken = []
    for _ in range(calls):
        began = time.perf_counter()
        call()
        taken.append((time.perf_counter() - began) * 1000)
    print(f"{name:30}{statistics.median(taken):7.0f}{max(taken):7.0f}", flush=True)


def measure(edge: str, calls: int) -> None:
    """The first call wakes the app."""
    print(f"{'ms':30}{'p50':>7}{'most':>7}")
    report("the API, with a wake", 1, lambda: through_api(edge, ["busybox", "true"]))
    report("the API", calls, lambda: through_api(edge, ["busybox", "true"]))
    zeros = ["busybox", "dd", "if=/dev/zero", "bs=1M", f"count={MIB}"]
    report(f"the API, {MIB} MiB of output", 3, lambda: through_api(edge, zeros))
    command = [str(LAUNCHER), "apps", "exec", APP, "--bucket=s3://unused", f"--edge={edge}", "--admin-token=bench"]
    command += ["--", "busybox", "true"]
    report("the command", 10, lambda: subprocess.run(command, stdin=subprocess.DEVNULL, check=True))


def main() -> None:
    """Starts a fleet of one box and one edge."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--apps", type=int, default=10)
    parser.add_argument("--calls", type=int, default=100)
    flags = parser.parse_args()
    isolate()
    with tempfile.TemporaryDirectory() as root:
        Path(root).chmod(0o755)
        (Path(root) / "bin").mkdir()
        shutil.copy(shutil.which("busybox") or "busybox", Path(root) / "bin")
        up = [str(LAUNCHER), "up", "--boxes=1", f"--hostnames={flags.apps}"]
        up += ["--app-runtime=runc", f"--app-image=rootfs:{root}"]
        variables = {"LAMPLIGHTER_IMAGE_COMMAND": "busybox httpd -f -p 8080", "LAMPLIGHTER_ADMIN_TOKEN": "bench exec"}
        with subprocess.Popen(up, env=os.environ | variables, stdout=subprocess.PIPE, text=True) as fleet:
            try:
                edges: list[str] = []
                for line in fleet.stdout or ():
                    edges += re.findall(r"status page on http://(\S+:\d+)", line)
                    if "Ctrl-C" in line:
                        break
                if not edges:
                    raise SystemExit("the fleet did not start")
                measure(edges[0], flags.calls)
            finally:
                fleet.terminate()


if __name__ == "__main__":
    main()
