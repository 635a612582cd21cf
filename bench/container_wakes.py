"""Times the wake of a container through edge and box, in turn with its runtime alone and with the bare program.

python3 -m bench.container_wakes [--runtime runc] [--wakes 200] [--gap 0.2]

Needs root and a static busybox, whose web server is the app. Each figure runs from the start to the first whole answer.
"""

import argparse
import json
import os
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from testing.drill.client import LAUNCHER, isolate

POLL_SECONDS = 0.0005


def answers(port: int, hostname: str = "app") -> bool:
    """Whether the app's page comes back."""
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
            connection.sendall(f"GET / HTTP/1.0\r\nHost: {hostname}\r\n\r\n".encode())
            return connection.makefile("rb").read().endswith(b"hello\n")
    except ConnectionRefusedError:
        return False


def through_edge(port: int, number: int) -> float:
    """The seconds that one request for that sample app takes."""
    began = time.perf_counter()
    if not answers(port, f"app-{number}.example.com"):
        raise SystemExit(f"app {number} did not answer")
    return time.perf_counter() - began


def by_itself(command: list[str], port: int, stop: Callable[[subprocess.Popen[bytes]], object]) -> float:
    """The seconds from starting the command to its first answer."""
    began = time.perf_counter()
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as process:
        while not answers(port):
            if process.poll() is not None:
                raise SystemExit(f"{command[0]} failed")
            time.sleep(POLL_SECONDS)
        took = time.perf_counter() - began
        stop(process)
    return took


def server(port: int, folder: str = "/www") -> list[str]:
    """The app's command."""
    return ["busybox", "httpd", "-f", "-p", f"127.0.0.1:{port}", "-h", folder]


def make_bundle(bundle: Path, runtime: str, port: int) -> None:
    """The runtime's own defaults, less the network namespace: no user namespace, seccomp filter or layer."""
    for folder in ("bin", "www"):
        (bundle / "rootfs" / folder).mkdir(parents=True)
    shutil.copy(shutil.which("busybox") or "busybox", bundle / "rootfs/bin")
    (bundle / "rootfs/www/index.html").write_text("hello\n")
    subprocess.run([runtime, "spec"], cwd=bundle, check=True)
    config = json.loads((bundle / "config.json").read_text())
    config["process"].update(terminal=False, args=server(port))
    config["linux"]["namespaces"].remove({"type": "network"})
    (bundle / "config.json").write_text(json.dumps(config))


def main() -> None:
    """Measures each way in turn, so that all meet the same load."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runtime", default="runc")
    parser.add_argument("--wakes", type=int, default=200)
    parser.add_argument("--gap", type=float, default=0.2, help="seconds between one measurement and the next")
    parser.add_argument("--port", type=int, default=8080, help="it and the next ten must be free")
    flags = parser.parse_args()
    isolate()
    own_port, name = flags.port + 10, f"wakes-{os.getpid()}"

    with tempfile.TemporaryDirectory() as bundle:
        make_bundle(Path(bundle), flags.runtime, own_port)
        ways: dict[str, Callable[[int], float]] = {
            "a wake through edge and box": lambda number: through_edge(flags.port, number),
            "the same request, awake": lambda number: through_edge(flags.port, number),
            "the runtime alone": lambda _: by_itself(
                [flags.runtime, "run", "--bundle", bundle, name],
                own_port,
                lambda _: subprocess.run([flags.runtime, "kill", name, "KILL"], check=True),
            ),
            "the bare program": lambda _: by_itself(
                server(own_port, f"{bundle}/rootfs/www"), own_port, subprocess.Popen.kill
            ),
        }
        times: dict[str, list[float]] = {way: [] for way in ways}
        up = [str(LAUNCHER), "up", "--boxes=1", f"--hostnames={flags.wakes}", f"--port={flags.port}"]
        up += [f"--app-runtime={flags.runtime}", f"--app-image=rootfs:{bundle}/rootfs"]
        variables = os.environ | {"LAMPLIGHTER_IMAGE_COMMAND": " ".join(server(8080))}
        with subprocess.Popen(up, env=variables, stdout=subprocess.PIPE, text=True) as fleet:
            try:
                if not any("Ctrl-C" in line for line in fleet.stdout or ()):
                    raise SystemExit("the fleet did not start")
                for number in range(1, flags.wakes + 1):
                    for way, measure in ways.items():
                        time.sleep(flags.gap)
                        times[way].append(measure(number) * 1000)
            finally:
                fleet.terminate()

    print(f"{'ms':30}{'p50':>7}{'p90':>7}{'p99':>7}{'most':>7}")
    for way, taken in times.items():
        at = statistics.quantiles(taken, n=100, method="inclusive")
        print(f"{way:30}{at[49]:7.1f}{at[89]:7.1f}{at[98]:7.1f}{max(taken):7.1f}")


if __name__ == "__main__":
    main()
