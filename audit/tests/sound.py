"""A small record in which every promise holds, and the means to doctor it.

box-0 serves shop at generation 1, and loses power at 100. It is sealed at 108, and box-1 claims at 109.
blog.test is moved at 21, and served by box-1 from slot 1. box-2 and box-3 hold nothing, and die at 150 and 175.
name.zone.test leaves its wildcard at 65. box-4 restarts at 5, sits out an outage, and drains slot 2 to box-1 at 82.
"""

import base64
import json
from dataclasses import replace

from audit.entries import (
    STORE,
    Ack,
    Activity,
    Command,
    Entry,
    Environment,
    Exit,
    Fault,
    Lookup,
    Members,
    Phase,
    Readiness,
    Request,
    Serving,
    Setup,
    Write,
)

FLOOR = 1000
ZONE = {"*.zone.test": "wild", "name.zone.test": "own"}


def beat(at: float, box: str, state: str = "SERVING", by: str = "", lease: int = 8) -> Write:
    """A beat of the box's one incarnation, which is named after it."""
    body = json.dumps({"incarnation": f"{box}'", "state": state, "leaseMillis": lease * 1000})
    return Write(at, f"beats/{box}", f"box/{by or box}", f"{box}@{at}", "unknown", None, body)


def bind(at: float, follows: float | None, box: str | None, generation: int, count: int | None) -> Write:
    """A write to slot 0. Its ETag is its time."""
    states = {} if count is None else {"shop": base64.b64encode(json.dumps({"count": count}).encode()).decode()}
    owner = {"owner": {"incarnation": f"{box}'"}} if box else {}
    body = json.dumps({"slot": 0, "generation": generation, "states": states, **owner})
    return Write(at, "apps/0", f"box/{box}", str(at), str(follows) if follows else None, generation, body)


def served(at: int, method: str, box: str, generation: int, count: int) -> Request:
    """A request for shop.test that takes a second. Its id is its time."""
    return Request(at, "edge-0", "shop.test", method, at, at + 1, 200, "", False, "shop", box, generation, count)


def blog(at: float, generation: int, app: str = "news") -> Request:
    """A read of blog.test, whose slot is 1."""
    return Request(int(at), "edge-0", "blog.test", "GET", at, at + 1.5, 200, "", False, app, "box-1", generation)


def zoned(at: int, app: str, generation: int) -> Request:
    """A read of name.zone.test, whose apps are both in slot 3."""
    return replace(blog(at, generation, app), hostname="name.zone.test")


def claim(slot: int, at: float, follows: float | None, box: str, generation: int) -> Write:
    """A claim of a slot that holds no state."""
    write = bind(at, follows, box, generation, None)
    return replace(write, key=f"apps/{slot}", body=json.dumps(json.loads(write.body) | {"slot": slot}))


def failed(at: int, method: str, status: int, refused: str = "") -> Request:
    """A request for shop.test that no app answered."""
    return Request(at, "edge-0", "shop.test", method, at, at + 1, status, refused, retry_after=status == 503)


def listing(at: float, app: str) -> Command:
    """What `hosts list --json` prints."""
    rows = [{"hostname": "shop.test", "app": app, "slot": 0}, {"hostname": "blog.test", "app": "news", "slot": 1}]
    rows += [{"hostname": name, "app": one, "slot": 3} for name, one in ZONE.items()]
    output = json.dumps({"hostnames": rows})
    return Command(["hosts", "list", "--json"], at, at + 1, 0, output)


SETUP = Setup(seed=1, witness=False, real_apps=True, hostnames={"shop.test": "shop", "blog.test": "diary"})
SEAL = beat(108, "box-0", "SEALED", by="box-1")
CLAIM = bind(109, 10.5, "box-1", 2, 1)
COMMIT = bind(120.5, 109, "box-1", 2, 2)
RECOVERED = bind(290, 120.5, "box-1", FLOOR + 1, 2)
MOVED = blog(23, 1)
COLLECTED = blog(27, 2)
CROSSED = zoned(67, "own", 2)
DRAIN = Command(["drain", "box-4"], 81, 83, 0)
HANDED_OVER = claim(2, 82, 8, "box-1", 2)
RECORD: list[Entry] = [
    SETUP,
    Phase("planned", 5, 20),
    Phase("outage", 30, 60),
    Phase("storm", 90, 300),
    Fault("twin", "twin", 5, 15),
    Fault("pause", STORE, 35, 50),
    Fault("power-off", "box-0", 100, 300),
    Exit("box-0", 100.1, -9),
    *(beat(at, "box-0") for at in range(101)),
    *(beat(at, "box-1") for at in range(301)),
    SEAL,
    bind(2, None, "box-0", 1, None),
    bind(10.5, 2, "box-0", 1, 1),
    CLAIM,
    COMMIT,
    RECOVERED,
    Ack("apps/0", "120.5", 120.6),
    served(10, "POST", "box-0", 1, 1),
    failed(104, "POST", 503, "no-owner"),
    served(110, "GET", "box-1", 2, 1),
    served(120, "POST", "box-1", 2, 2),
    Lookup("edge-0", "shop.test", 12, 12.1, 200, "shop", 0, "box-0", "box-0'", 1),
    Lookup("edge-0", "shop.test", 112, 112.1, 200, "shop", 0, "box-1", "box-1'", 2),
    Members("box-1", 99, 99.1, ["box-0'", "box-1'"]),
    Members("box-1", 110, 110.1, ["box-1'"]),
    Serving("box-0", 99, 99.1, {"shop": 1}),
    Readiness("edge-0", 40, 200),
    Activity(10.1, "start", "first", "shop", "box-0", 1),
    Activity(10.2, "request", "first", "shop", "box-0", 1, request=10),
    Activity(110.1, "start", "second", "shop", "box-1", 2),
    Command(["drain", "box-1"], 70, 71, 0),
    Serving("box-1", 72, 72.1, {}),
    Command(["undrain", "box-1"], 75, 76, 0),
    Command(["status"], 108.2, 108.8, 1),
    listing(130, "shop"),
    Command(["recover", "--json"], 260, 285, 0, json.dumps({"generation_floor": FLOOR})),
    Phase("upkeep", 20, 29),
    claim(1, 3, None, "box-1", 1),
    Command(["hosts", "add", "blog.test", "--app", "news", "--replace"], 21, 22, -9),
    Write(21.9, "catalog/head", "cli/add", "taken", None, None, ""),
    MOVED,
    Command(["hosts", "collect"], 25, 26, 0),
    claim(1, 25.5, 3, "box-1", 2),
    COLLECTED,
    blog(45, 2),
    claim(1, 291, 25.5, "box-1", FLOOR + 1),
    blog(292, FLOOR + 1),
    Environment("box-2", 7, shows_key=False),
    beat(149, "box-2"),
    Activity(149.9, "start", "abandoned", "wiki", "box-2", 1),
    Fault("kill-both", "box-2", 150, 160),
    beat(158, "box-2", "SEALED", by="box-1"),
    Phase("blackout", 170, 230),
    beat(175, "box-3", lease=20),
    Fault("pause", STORE, 176, 207),
    beat(212, "box-3", "SEALED", by="box-1"),
    Members("box-1", 223, 223.1, ["box-1'"]),
    Command(["hosts", "add", "*.zone.test", "--app", "wild"], 1, 2, 0),
    claim(3, 4, None, "box-1", 1),
    zoned(62, "wild", 1),
    Activity(62.1, "request", "wild", "wild", "box-1", 1, request=62),
    Command(["hosts", "add", "name.zone.test", "--app", "own", "--via=edge-0"], 64, 66, 0),
    claim(3, 65, 4, "box-1", 2),
    CROSSED,
    Activity(67.1, "request", "own", "own", "box-1", 2, request=67),
    *(replace(one, body=one.body.replace("'", "'s first")) for one in (beat(4, "box-4"), beat(5, "box-4", "SEALED"))),
    *(beat(at, "box-4") for at in range(6, 90)),
    claim(2, 8, None, "box-4", 1),
    Phase("second-outage", 72, 79),
    Fault("pause", STORE, 73, 74),
    Command(["cluster", "set", "rebalance=on"], 77, 78, 0),
    Phase("drains", 80, 89),
    DRAIN,
    HANDED_OVER,
    blog(82, 2),
]
WITNESSED = replace(SETUP, witness=True)


def doctored(*added: Entry, without: tuple[Entry, ...] = ()) -> list[Entry]:
    """Returns the sound record with these changes, in the order in which a run would have written it."""
    entries = [entry for entry in RECORD if entry not in without] + list(added)
    return sorted(entries, key=lambda entry: getattr(entry, "at", getattr(entry, "sent", getattr(entry, "began", 0))))
