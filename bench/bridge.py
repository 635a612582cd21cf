"""Joins a network namespace that has only loopback to the machine's network. It makes no link or rule outside."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# HAProxy finds namespaces only under /run/netns, so it gets a /run of its own.
START = 'mount -t tmpfs none /run && mkdir /run/netns && ln -s "$1" /run/netns/inside && exec haproxy -db -f "$2"'
SETTINGS = """defaults
  mode tcp
  retries 0
  timeout connect 10s
  timeout client 1d
  timeout server 1d
"""


class Bridge:
    """HAProxy relays each connection. It keeps to the first core, since a container box takes the last."""

    def __init__(self, namespace: Path, inward: list[str], outward: dict[str, str], config: Path) -> None:
        """`inward` addresses are the same on both sides. `outward` maps addresses inside to those outside."""
        for ip in {address.split(":")[0] for address in (*inward, *outward)} - {"127.0.0.1"}:
            subprocess.run(["nsenter", f"--net={namespace}", "ip", "address", "add", ip, "dev", "lo"], check=True)
        paths = [(address, f"{address} namespace inside") for address in inward]
        paths += [(f"{inside} namespace inside", outside) for inside, outside in outward.items()]
        relays = (f"listen path-{n}\n  bind {bind}\n  server only {server}\n" for n, (bind, server) in enumerate(paths))
        config.write_text(SETTINGS + "".join(relays))
        confined = ["setpriv", "--pdeathsig=KILL", "taskset", "-c", str(min(os.sched_getaffinity(0)))]
        self._command = [*confined, "unshare", "--mount", "sh", "-c", START, "bridge", str(namespace), str(config)]
        self._proxy = subprocess.Popen(self._command)

    @contextmanager
    def silent(self) -> Iterator[None]:
        """No byte passes, and no connection ends, as if the machine had lost power. Afterwards all are gone."""
        self._proxy.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.close()
            self._proxy = subprocess.Popen(self._command)

    def close(self) -> None:
        """Ends every connection."""
        self._proxy.kill()
        self._proxy.wait()
