"""Each fault that a script can ask for takes effect on real nodes, and ends."""

import os
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from testing.drill.client import LAUNCHER, Fleet, FleetError, Node


def state(pid: int) -> str:
    """Returns the letter that Linux has for a process. One that is gone counts as a zombie."""
    try:
        return Path("/proc", str(pid), "stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


class ClientTest(unittest.TestCase):
    """A store and one box."""

    def setUp(self) -> None:
        """Starts them."""
        self.out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.puts: list[str] = []
        self.fleet = Fleet(self.out, "secret", on_put=lambda key, _etag, _at: self.puts.append(key))
        self.enterContext(closing(self.fleet))
        self.store = Node(self.fleet, "store", "store")
        self.box = Node(self.fleet, "box", "box-1", ["--demo-app"], pool="dc", relayed=["bucket"])
        self.store.launch()
        self.store.answering().result()
        subprocess.run([LAUNCHER, "init"], env=self.fleet.environment(), check=True, capture_output=True)
        self.box.launch()
        self.box.answering("/readyz").result()

    def until(self, condition: Callable[[], bool]) -> None:
        """Fails after a minute."""
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)

    def test_a_cut_box_stores_no_beat_until_it_is_mended(self) -> None:
        """Unless only its replies are held."""
        with self.box.cut_from_bucket():
            time.sleep(1)  # The store answers what had crossed.
            self.puts.clear()
            time.sleep(3)
            self.assertEqual(self.puts, [])
        self.until(lambda: "beats/box-1" in self.puts)
        self.until(self.a_beat_lands_while_replies_are_held)

    def a_beat_lands_while_replies_are_held(self) -> bool:
        """False if the cut caught the reply to the beat before, since the box then lacks the tag for another."""
        self.puts.clear()
        self.until(lambda: "beats/box-1" in self.puts)
        time.sleep(0.3)
        with self.box.cut_from_bucket(only_replies=True):
            self.puts.clear()
            time.sleep(3)
            return "beats/box-1" in self.puts

    def test_a_box_that_exits_unasked_leaves_its_status_and_last_words(self) -> None:
        """Even if its log is not UTF-8."""
        with (self.out / "logs/box-1.log").open("ab") as log:
            log.write(b"last words \xff\n")
        os.kill(self.box.pids("agent")[0], signal.SIGKILL)
        self.until(lambda: bool(self.fleet.troubles))
        self.assertRegex(self.fleet.troubles[0], "(?s)^box box-1 exited 137 unasked.*last words")

    def test_signals_reach_the_part_that_they_name(self) -> None:
        """And closing ends whatever is left, frozen or not."""
        agent, guard = self.box.pids("agent_and_guard")
        with self.box.frozen("agent"):
            self.until(lambda: state(agent) == "T")
            self.assertNotEqual(state(guard), "T")
        self.until(lambda: state(agent) != "T")
        self.box.kill("guard")
        self.assertEqual(self.box.exiting().result(), 1)
        self.box.launch()
        self.box.answering().result()
        self.box.kill("all")
        self.assertEqual(self.box.exiting().result(), -signal.SIGKILL)

        with self.assertRaisesRegex(FleetError, "refused the faults"), self.store.impaired(no_such_fault=1):
            pass
        (store,) = self.store.pids("all")
        with self.assertRaisesRegex(FleetError, "has ended"), self.store.frozen("all"):
            self.fleet.close()
        self.until(lambda: state(store) == "Z")
