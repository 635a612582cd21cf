"""Checks the shipped units, from inside the virtual machine that `run` starts. It reconfigures the machine at will."""

import http.client
import os
import signal
import subprocess
import sys
import time
import unittest
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path

DEPLOY = Path("/opt/lamplighter/deploy")
UNIT = Path("/sys/fs/cgroup/system.slice/lamplighter-box.service")
OVERRIDE = Path("/etc/systemd/system/lamplighter-box.service.d/check.conf")
PLAIN_PROCESSES = (
    "UnsetEnvironment=LAMPLIGHTER_APP_RUNTIME\nEnvironment=LAMPLIGHTER_APP_COMMAND=/usr/local/bin/start-app"
)
TIMEOUT_S = 240
BUCKET = {
    "LAMPLIGHTER_BUCKET": "s3://fleet",
    "LAMPLIGHTER_ENDPOINT": "http://127.0.0.1:9000",
    "AWS_ACCESS_KEY_ID": "check",
    "AWS_SECRET_ACCESS_KEY": "check-secret",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}
MOCKS = ("169.254.169.254", "fd00:ec2::254")
CONNECT = """python3 -Sc '
import socket, sys
try: socket.create_connection((sys.argv[1], 80), 20); print("open")
except ConnectionRefusedError: print("refused")' """


def sh(script: str) -> str:
    """Runs a script as root, outside the unit."""
    done = subprocess.run(["/bin/sh", "-ec", script], env=os.environ | BUCKET, stdout=subprocess.PIPE, check=True)
    return done.stdout.decode().strip()


def eventually(what: str, condition: Callable[[], object]) -> None:
    """Waits for a condition, and shows the box's log if that is in vain."""
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"never happened: {what}\n{sh('journalctl -u lamplighter-box -n 40 -o cat')}")
        time.sleep(0.3)


def in_app(app: str, script: str) -> str:
    """Has an app run a script, through the edge, as soon as it is served."""
    outputs: list[str] = []

    def attempt() -> bool:
        connection = http.client.HTTPConnection("127.0.0.1:8080", timeout=TIMEOUT_S)
        try:
            connection.request("POST", "/", script, {"Host": app})
            reply = connection.getresponse()
            outputs.append(reply.read().decode().strip())
        except OSError:
            return False
        finally:
            connection.close()
        return reply.status == HTTPStatus.OK

    eventually(f"{app} is served", attempt)
    return outputs[-1]


def is_alive(pid: int) -> bool:
    """A zombie is not."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def cgroup_of(pid: int) -> Path:
    """The folder of the process's cgroup."""
    return Path("/sys/fs/cgroup" + Path(f"/proc/{pid}/cgroup").read_text().strip().removeprefix("0::"))


def agent() -> int:
    """The agent's process id, or 0."""
    return int(sh("systemctl show -P MainPID lamplighter-box"))


def children(pid: int, word: str) -> list[int]:
    """The children whose command line has that word."""
    ids = [
        int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()
    ]
    return [child for child in ids if word in Path(f"/proc/{child}/cmdline").read_text().split("\0")]


def send(number: signal.Signals, *pids: int) -> None:
    """Signals each process."""
    for pid in pids:
        os.kill(pid, number)


class Ticker:
    """A daemon of an app, in a process group of its own, which ignores SIGHUP and writes a line every 20 ms."""

    def __init__(self, app: str, through: str = "") -> None:
        """Starts it, through a command such as `su` if one is given."""
        self._file = Path(f"/tmp/ticks-{time.monotonic_ns()}")
        program = self._file.with_suffix(".sh")
        program.write_text(f"#!/bin/sh\ntrap '' HUP\nwhile :; do echo $$ >>{self._file}; sleep 0.02; done\n")
        program.chmod(0o755)
        in_app(app, f"bash -c 'set -m; {through} {program} & wait' >/dev/null </dev/null &")
        eventually("the ticker runs", lambda: self._file.exists() and self.ticks())
        self.pid = int(self._file.read_text().split()[0])

    def ticks(self) -> int:
        """Grows while it runs."""
        return self._file.stat().st_size

    def is_still(self) -> bool:
        """Whether it does not run for 2 s."""
        before = self.ticks()
        time.sleep(2)
        return self.ticks() == before


def start_box(override: str = "", apps: str = PLAIN_PROCESSES) -> None:
    """Starts the shipped unit afresh, with these lines added to it."""
    sh("systemctl stop lamplighter-box")
    OVERRIDE.parent.mkdir(exist_ok=True)
    OVERRIDE.write_text(f"[Service]\n{apps}\n{override}\n")
    sh("systemctl daemon-reload; systemctl start lamplighter-box")
    in_app("shop.test", "")


def setUpModule() -> None:
    """Installs the units as the manual says, beside a store and a mock of a metadata service."""
    sh(f"""
        ln -s /opt/lamplighter/bin/lamplighter /usr/local/bin/lamplighter
        mkdir -p /etc/lamplighter
        cd {DEPLOY}
        cp systemd/*.service /etc/systemd/system/
        install -m 600 systemd/*.env systemd/metadata.nft /etc/lamplighter/
        install -m 755 vm-check/shell_app.py /usr/local/bin/start-app
        sed -i s/THIS-MACHINE/127.0.0.1/ /etc/lamplighter/box.env
        sed -i s/YOUR-POOL/main/ /etc/lamplighter/*.env
        useradd -m customer
    """)
    settings = BUCKET | {"LAMPLIGHTER_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}
    for role in ("box", "edge"):
        with Path(f"/etc/lamplighter/{role}.env").open("a") as file:
            file.writelines(f"{name}={value}\n" for name, value in settings.items())
    sh(f"""
        ip address add {MOCKS[0]} dev lo
        ip address add {MOCKS[1]} dev lo
        systemd-run -q python3 -m http.server --bind :: --directory /var/empty 80
        systemd-run -q -p EnvironmentFile=/etc/lamplighter/edge.env \
            lamplighter store --listen 127.0.0.1:9000 --data /var/lib/store
    """)
    eventually("the store listens", lambda: sh("ss -Hltn sport = 9000"))
    eventually("the cluster is made", lambda: sh("lamplighter init >&2 && echo made || true"))
    sh("lamplighter hosts add shop.test blog.test; systemctl start lamplighter-edge")


class Containers(unittest.TestCase):
    """The unit and box.env as they are shipped, with only an image added."""

    def test_an_app_is_a_container_that_may_gain_privileges_inside(self) -> None:
        """It goes with its agent, and comes back with the next."""
        sh(r"""
            mkdir -p /srv/image/bin /srv/image/cgi-bin
            cd /srv/image
            cp /bin/busybox bin && chroot . /bin/busybox --install /bin
            printf '#!/bin/sh\necho Content-Type: text/plain\necho\nhead -c $CONTENT_LENGTH | sh\n' >cgi-bin/index.cgi
            chmod -R a+rx .
        """)
        start_box(apps='Environment=LAMPLIGHTER_APP_IMAGE=rootfs:/srv/image "LAMPLIGHTER_IMAGE_COMMAND=httpd -fp 8080"')
        self.assertEqual(in_app("shop.test", "ls /etc/lamplighter || echo apart"), "apart")
        self.assertEqual(in_app("shop.test", "grep NoNewPrivs /proc/self/status"), "NoNewPrivs:\t0")
        in_app("shop.test", "touch /mark")
        killed = agent()
        send(signal.SIGKILL, killed)
        eventually("systemd starts another agent", lambda: agent() not in (0, killed))
        self.assertEqual(in_app("shop.test", "ls /mark || echo afresh"), "afresh")
        sh("systemctl stop lamplighter-box")
        self.assertEqual(sh("systemctl show -P Result lamplighter-box"), "success")
        eventually("the unit's cgroup is gone", lambda: not UNIT.exists())


class ShippedUnit(unittest.TestCase):
    """The unit as it is shipped, with plain processes."""

    @classmethod
    def setUpClass(cls) -> None:
        """Starts it."""
        start_box()

    def test_each_app_has_its_own_cgroup_and_user_below_the_agent(self) -> None:
        """And so reads neither its neighbour's token nor the agent's keys."""
        shop, blog = (int(in_app(app, "echo $PPID")) for app in ("shop.test", "blog.test"))
        self.assertEqual(cgroup_of(shop).parents[1], cgroup_of(blog).parents[1])
        self.assertEqual(cgroup_of(shop).parents[3], UNIT)
        self.assertNotEqual(cgroup_of(shop), cgroup_of(blog))
        self.assertEqual((cgroup_of(agent()) / "cpu.weight").read_text(), "10000\n")
        self.assertEqual((cgroup_of(shop).parents[2] / "cpu.weight").read_text(), "100\n")
        files = f"/proc/{shop}/environ /proc/{blog}/environ /proc/{agent()}/environ /etc/lamplighter/box.env"
        readable = in_app("shop.test", f"for file in {files}; do cat $file >/dev/null 2>&1 && echo $file; done")
        self.assertEqual(readable, f"/proc/{shop}/environ")

    def test_only_apps_and_containers_lose_the_metadata_service(self) -> None:
        """The mock is on this machine, and for the container in a network namespace behind it."""
        for address in MOCKS:
            self.assertEqual(in_app("shop.test", CONNECT + address), "refused")
            self.assertEqual(sh(f"echo $$ >{UNIT}/lamplighter.agent/cgroup.procs; {CONNECT}{address}"), "open")
            self.assertEqual(sh(f"runuser -u customer -- {CONNECT}{address}"), "open")
        sh("""
            echo 1 >/proc/sys/net/ipv4/ip_forward
            link() {
                ip netns add $1
                ip link add $1 type veth peer name eth0 netns $1
                ip address add $2.1/24 dev $1 && ip link set $1 up
                ip -n $1 address add $2.2/24 dev eth0 && ip -n $1 link set eth0 up
                ip -n $1 route add default via $2.1
            }
            link container 10.0.1
            link cloud 169.254.170
            ip -n cloud address add 10.0.2.2 dev eth0 && ip route add 10.0.2.2 dev cloud
            systemd-run -q ip netns exec cloud python3 -m http.server --directory /var/empty 80
        """)
        eventually("the mock listens", lambda: sh(f"{CONNECT}169.254.170.2") == "open")
        self.assertEqual(sh(f"ip netns exec container {CONNECT}169.254.170.2"), "refused")
        self.assertEqual(sh(f"ip netns exec container {CONNECT}10.0.2.2"), "open")

    def test_busy_apps_are_frozen_and_stay_so_when_the_guard_dies(self) -> None:
        """With the agent stopped, only the dead man's switch is left to kill them."""
        ticker = Ticker("shop.test")
        stopped = agent()
        [guard] = children(stopped, "guard")
        in_app("blog.test", "for _ in $(seq 40); do setsid sh -c 'while :; do :; done' >/dev/null & done")
        run = cgroup_of(ticker.pid)
        send(signal.SIGSTOP, stopped)
        eventually("it is frozen", lambda: "frozen 1" in (run / "cgroup.events").read_text())
        ticks = ticker.ticks()
        send(signal.SIGKILL, guard)
        eventually("every app is gone", lambda: not list(UNIT.glob("lamplighter-*")))
        self.assertEqual(ticker.ticks(), ticks)
        send(signal.SIGCONT, stopped)
        eventually("systemd starts another agent", lambda: agent() not in (0, stopped))

    def test_apps_of_a_frozen_unit_are_killed_and_the_agent_goes_on(self) -> None:
        """No process of the unit can run, so that is the kernel's doing."""
        app, paused = int(in_app("shop.test", "echo $PPID")), agent()
        sh("systemctl freeze lamplighter-box")
        try:
            eventually("the app is gone", lambda: not is_alive(app))
        finally:
            sh("systemctl thaw lamplighter-box")
        in_app("shop.test", "")
        self.assertEqual(agent(), paused)

    def test_guard_outlives_a_killed_agent_and_seals(self) -> None:
        """Systemd must leave it the time, and then start another agent."""
        ticker = Ticker("shop.test")
        since = sh("date +@%s")
        send(signal.SIGKILL, agent())
        eventually("the app is gone", lambda: not is_alive(ticker.pid))
        eventually("it seals", lambda: "its guard stopped" in sh(f"journalctl -u lamplighter-box -S {since}"))
        in_app("shop.test", "")

    def test_next_agent_kills_what_outlived_agent_guard_and_switch(self) -> None:
        """Systemd must be able to start it in a cgroup that still has apps below it."""
        ticker = Ticker("shop.test")
        [guard] = children(agent(), "guard")
        watchers = [*children(guard, "dead-mans-switch"), guard, agent()]
        send(signal.SIGSTOP, *watchers)
        send(signal.SIGKILL, *watchers)
        self.assertFalse(ticker.is_still())
        eventually("the leftover is gone", lambda: not is_alive(ticker.pid))
        in_app("shop.test", "")

    def test_stop_drains_and_leaves_nothing(self) -> None:
        """SIGHUP, before that, changes nothing."""
        ticker = Ticker("shop.test")
        sh("systemctl kill --kill-whom=main -s HUP lamplighter-box lamplighter-edge")
        self.assertFalse(ticker.is_still())
        sh("systemctl stop lamplighter-box")
        self.assertEqual(sh("systemctl show -P Result lamplighter-box"), "success")
        self.assertFalse(is_alive(ticker.pid))
        eventually("the unit's cgroup is gone", lambda: not UNIT.exists())
        start_box()


class ChangingUser(unittest.TestCase):
    """Apps that are root and change user in the usual ways, which reset limits and open login sessions."""

    def check(self, override: str) -> None:
        """Each must keep running, freeze when the lease ends, and be killed when the agent is."""
        start_box(f"Environment=LAMPLIGHTER_APP_USER=root\n{override}")
        ways = ("su customer -c", "runuser -l customer -c", "runuser -u customer --", "sudo -u customer")
        tickers = {way: Ticker("shop.test", way) for way in ways}
        self.assertEqual([way for way, ticker in tickers.items() if ticker.is_still()], [])
        first = Ticker("shop.test")
        stopped = agent()
        send(signal.SIGSTOP, stopped)
        try:
            eventually("the app is frozen", first.is_still)
            self.assertEqual([way for way, ticker in tickers.items() if not ticker.is_still()], [])
        finally:
            send(signal.SIGKILL, stopped)
        eventually("all are gone", lambda: not any(is_alive(ticker.pid) for ticker in tickers.values()))

    def test_with_cgroups(self) -> None:
        """As shipped."""
        self.check("")

    def test_without_delegation(self) -> None:
        """Root makes cgroups all the same, and leaves the unit's controllers to systemd."""
        self.check("Delegate=no")
        in_app("shop.test", "")
        self.assertEqual((UNIT / "cgroup.subtree_control").read_text().strip(), "")


class OrdinaryUser(unittest.TestCase):
    """An agent that is not root."""

    def test_it_uses_the_cgroup_that_is_delegated_to_it(self) -> None:
        """The firewall is root's business, so that line of the unit goes."""
        start_box("User=customer\nExecStartPre=\nEnvironment=LAMPLIGHTER_ALLOW_SHARED_USER=true")
        ticker = Ticker("shop.test")
        self.assertEqual(cgroup_of(ticker.pid).parents[3], UNIT)
        self.assertEqual((cgroup_of(agent()) / "cpu.weight").read_text(), "10000\n")
        send(signal.SIGKILL, agent())
        eventually("the app is gone", lambda: not is_alive(ticker.pid))
        in_app("shop.test", "")


if __name__ == "__main__":
    if "vm-check" not in Path("/proc/cmdline").read_text().split():
        sys.exit("This runs only in the virtual machine that deploy/vm-check/run starts.")
    unittest.main()
