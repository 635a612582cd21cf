"""A small record in which every promise holds, and the means to doctor it.

box-0 serves shop at generation 1, and loses power at 100. It is sealed at 108, and box-1 claims at 109.
blog.test is moved at 21, and served by box-1 from slot 1. box-2 and box-3 hold nothing, and die at 150 and 175.
name.zone.test leaves its wildcard at 65. box-4 restarts at 5, sits out an outage, and drains slot 2 to box-1 at 82.
Before 0, cart.test passes from box to box through one incident after another, and box-1 serves mail.test.
"""

import base64
import json
from dataclasses import replace

from testing.audit.entries import (
    BROKEN,
    SLOWED,
    STORE,
    VERSION,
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
    Preparation,
    Readiness,
    Request,
    Serving,
    Setup,
    Write,
)
from testing.audit.recording.phases import NAMES

FLOOR = 1000
SHOP_ID = "5" * 32
ZONE = {"*.zone.test": "wild", "name.zone.test": "own"}


def beat(at: float, box: str, state: str = "SERVING", by: str = "", lease: int = 8, short: float = 0) -> Write:
    """A beat of the box's one incarnation, which is named after it. With a `short` lease, it names witnesses."""
    term = {"witnesses": {"leaseMillis": short * 1000}} if short else {}
    body = json.dumps({"incarnation": f"{box}'", "state": state, "leaseMillis": lease * 1000, **term})
    return Write(at, f"beats/{box}", f"box/{by or box}", f"{box}@{at}", "unknown", None, body)


def saved_count(count: int) -> dict[str, dict[str, str]]:
    """The state of shop, as a binding or a page holds it."""
    return {SHOP_ID: {"app": "shop", "bytes": base64.b64encode(json.dumps({"count": count}).encode()).decode()}}


def holding(write: Write, **fields: object) -> Write:
    """The same write, with these fields in its body."""
    return replace(write, body=json.dumps(json.loads(write.body) | fields))


def head(at: float, *rows: str) -> Write:
    """A head of the catalog. Each row is one of shop's, as its status, slot and offset."""
    log = [f"shop {row.replace(' ', f' {SHOP_ID} ', 1)} {int(at)}" for row in rows]
    return Write(
        at,
        "catalog/head",
        "cli/move",
        str(at),
        "unknown",
        None,
        json.dumps({"log": log, "mark": 0, "since": 0, "version": 1}),
    )


def bind(at: float, follows: float | None, box: str | None, generation: int, count: int | None) -> Write:
    """A write to slot 0. Its ETag is its time."""
    state = {"recent": {} if count is None else saved_count(count), "pages": []}
    owner = {"owner": {"incarnation": f"{box}'"}} if box else {}
    body = json.dumps({"slot": 0, "generation": generation, "claims": generation, "state": state, **owner})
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


def claim(slot: int, at: float, follows: float | None, box: str | None, generation: int, by: str = "") -> Write:
    """A claim or release of a slot that holds no state."""
    return replace(bind(at, follows, box, generation, None), key=f"apps/{slot}", client=f"box/{box or by}")


def failed(at: int, method: str, status: int, refused: str = "") -> Request:
    """A request for shop.test that no app answered."""
    return Request(at, "edge-0", "shop.test", method, at, at + 1, status, refused, retry_after=status == 503)


def read(at: float, app: str, box: str, generation: int, takes: float = 0.5) -> Request:
    """A read of cart.test or mail.test."""
    return Request(int(at), "edge-0", f"{app}.test", "GET", at, at + takes, 200, "", False, app, box, generation)


def refused(request: Request) -> Request:
    """The same request, had it found no owner."""
    return replace(request, status=503, refused="no-owner", retry_after=True, app="", box="", generation=0)


def listing(at: float, app: str) -> Command:
    """What `hosts list --json` prints."""
    rows = [{"hostname": "shop.test", "app": app, "slot": 0}, {"hostname": "blog.test", "app": "news", "slot": 1}]
    rows += [{"hostname": name, "app": one, "slot": 3} for name, one in ZONE.items()]
    rows += [{"hostname": f"{one}.test", "app": one, "slot": slot} for one, slot in (("cart", 4), ("mail", 5))]
    output = json.dumps({"hostnames": rows})
    return Command(["hosts", "list", "--json"], at, at + 1, 0, output)


SETTINGS = {"witness": "on", "witness-lease": "1s", "ride-out": "on", "orphan-wait": "15s", "retry-reads": "on"}
HOSTNAMES = {"shop.test": "shop", "blog.test": "diary", "cart.test": "cart", "mail.test": "mail"}
SETUP = Setup(1, SETTINGS, HOSTNAMES, features=[*NAMES, "real apps", "--prepare"])
DEFAULTS = replace(SETUP, settings={})
SEAL = beat(108, "box-0", "SEALED", by="box-1")
CLAIM = bind(109, 10.5, "box-1", 2, 1)
COMMIT = bind(120.5, 109, "box-1", 2, 2)
RECOVERED = holding(bind(290, 120.5, "box-1", FLOOR + 1, 2), claims=3)
MOVED = blog(23, 1)
RETURNED = blog(27, 2)
CROSSED = zoned(67, "own", 2)
DRAIN = Command(["drain", "box-4"], 81, 83, 0)
RELEASED = claim(2, 81.8, 8, None, 1, by="box-4")
HANDED_OVER = claim(2, 82, 81.8, "box-1", 2)
RESTART = Command(["apps", "restart", "cart"], -393, -392, 0)
MOVE = Command(["apps", "move", "cart", "--to", "box-5"], -390, -388, 0)
PREPARED = Preparation(-389.9, -389.2, "cart", "box-5")
CURED = read(-358, "cart", "box-5", 2)
RETRIED = read(-350.2, "cart", "box-6", 3, takes=4)
WAITED = read(-348.4, "cart", "box-6", 3, takes=2)
FAST_SEAL = beat(-347.8, "box-5", "SEALED", by="box-1")
BYSTANDER = read(-345, "mail", "box-1", 1)
GIVEN_UP = claim(4, -323, -347.5, None, 3, by="box-6")
FOLLOWED = read(-323.4, "cart", "box-7", 4, takes=2)
UNCONFIRMED = beat(-279, "box-7", "SEALED", by="box-1", short=1)
WAITING = Command(["status"], -208, -207, 1, "WAITING for box-8")
CONFIRM = Command(["confirm-down", "box-8:0123456789abcdef"], -205, -204, 0)
RIDDEN = read(-170, "mail", "box-1", 1)
UNNOTICED = read(-194, "mail", "box-1", 1)
STOPPING = Activity(-140.1, "stopping", "lingering", "mail", "box-1", 1)
BACKED_OUT = read(-139, "mail", "box-1", 1, takes=4)
ASKED = Command(["recover", "--json"], 258, 259, 1, "", "add --none-cut-off")
DEPLOY = Command(["apps", "deploy", "mail", VERSION + "1"], -98, -97, 0)
BAD_DEPLOY = Command(["apps", "deploy", "mail", VERSION + BROKEN], -96, -95, 1)
DEPLOYED = replace(read(-94, "mail", "box-1", 1), version="1")
ROLLBACK = Command(["apps", "rollback", "mail"], -93, -92, 0)
INCIDENTS: list[Entry] = [
    *(beat(at, "box-1", short=1) for at in range(-400, 0)),
    *(beat(at, "box-6", short=1) for at in range(-400, -300)),
    *(
        beat(at, box, lease=20, short=1)
        for box, last in (("box-5", -350), ("box-7", -300), ("box-8", -240))
        for at in range(-400, last + 1)
    ),
    beat(-300, "box-6", "SEALED"),
    claim(5, -399, None, "box-1", 1),
    claim(4, -398, None, "box-6", 1),
    Phase("operating", -395, -380),
    Activity(-394, "start", "restarted", "cart", "box-6", 1),
    RESTART,
    MOVE,
    PREPARED,
    claim(4, -389.5, -398, None, 1, by="box-6"),
    claim(4, -389, -389.5, "box-5", 2),
    Phase("sick", -379, -355),
    Fault("hang", "cart", -378, -356),
    CURED,
    Phase("site-loss", -354, -330),
    Fault("power-off", "box-5", -350, -336),
    Fault("pause", "edge-1", -350, -336),
    RETRIED,
    Activity(-350.1, "request", "dying", "cart", "box-5", 2, request=RETRIED.id),
    Activity(-347, "request", "heir", "cart", "box-6", 3, request=RETRIED.id),
    WAITED,
    FAST_SEAL,
    claim(4, -347.5, -389, "box-6", 3),
    BYSTANDER,
    Phase("unreachable", -329, -310),
    Fault("cut-edges", "box-6", -325, -313),
    GIVEN_UP,
    claim(4, -322.5, -323, "box-7", 4),
    FOLLOWED,
    Phase("split", -309, -250),
    Fault("split", "box-7", -300, -260),
    UNCONFIRMED,
    claim(4, -278, -322.5, "box-8", 5),
    read(-270, "cart", "box-7", 4),
    Activity(-255, "start", "healed", "cart", "box-8", 5),
    Phase("survivor", -249, -200),
    Fault("power-off", "box-8", -240, -210),
    beat(-219, "box-8", "SEALED", by="box-1", short=1),
    claim(4, -218, -278, "box-1", 6),
    WAITING,
    CONFIRM,
    Activity(-203, "start", "confirmed", "cart", "box-1", 6),
    Phase("outage", -199, -150),
    Fault("pause", STORE, -195, -160),
    UNNOTICED,
    RIDDEN,
    Phase("moving-outage", -149, -100),
    Activity(-145, "start", "lingering", "mail", "box-1", 1),
    STOPPING,
    Fault("pause", STORE, -140, -106),
    BACKED_OUT,
    Activity(-138, "tick", "lingering", "mail", "box-1", 1),
    ASKED,
    Phase("deploys", -99, -90),
    DEPLOY,
    BAD_DEPLOY,
    DEPLOYED,
    ROLLBACK,
    Fault(SLOWED, STORE, -80, -70),
]
RECORD: list[Entry] = [
    SETUP,
    *INCIDENTS,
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
    Command(["recover", "--json", "--none-cut-off"], 260, 285, 0, json.dumps({"generation_floor": FLOOR})),
    Phase("upkeep", 20, 29),
    claim(1, 3, None, "box-1", 1),
    Command(["hosts", "add", "blog.test", "--app", "news", "--replace"], 21, 22, -9),
    Write(21.9, "catalog/head", "cli/add", "taken", None, None, ""),
    MOVED,
    Command(["hosts", "remove", "blog.test"], 25, 25.2, 0),
    Command(["hosts", "add", "blog.test", "--app", "news"], 25.3, 26, 0),
    claim(1, 25.4, 3, None, 1, by="box-1"),
    claim(1, 25.5, 25.4, "box-1", 2),
    RETURNED,
    blog(45, 2),
    holding(claim(1, 291, 25.5, "box-1", FLOOR + 1), claims=3),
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
    Command(["hosts", "add", "*.zone.test", "--app", "wild"], -400, -399, 0),
    claim(3, 4, None, "box-1", 1),
    Phase("neighbours", 61, 69),
    Fault("neighbour", "wild", 61.5, 68),
    zoned(62, "wild", 1),
    Activity(62.1, "request", "wild", "wild", "box-1", 1, request=62),
    Command(["hosts", "add", "name.zone.test", "--app", "own", "--via=edge-0"], 64, 66, 0),
    claim(3, 64.9, 4, None, 1, by="box-1"),
    claim(3, 65, 64.9, "box-1", 2),
    CROSSED,
    Activity(67.1, "request", "own", "own", "box-1", 2, request=67),
    *(replace(one, body=one.body.replace("'", "'s first")) for one in (beat(4, "box-4"), beat(5, "box-4", "SEALED"))),
    *(beat(at, "box-4") for at in range(6, 90)),
    beat(90, "box-4", "SEALED"),
    claim(2, 8, None, "box-4", 1),
    Phase("second-outage", 72, 79),
    Fault("pause", STORE, 73, 74),
    Command(["cluster", "set", "rebalance=on"], 77, 78, 0),
    Phase("drains", 80, 89),
    DRAIN,
    RELEASED,
    HANDED_OVER,
    read(82, "mail", "box-1", 1),
]
BEAT_ACKS = [Ack(one.key, one.etag or "", one.at) for one in RECORD if isinstance(one, Write) and "beats/" in one.key]
RECORD += BEAT_ACKS


def doctored(*added: Entry, without: tuple[Entry, ...] = ()) -> list[Entry]:
    """Returns the sound record with these changes, in the order in which a run would have written it."""
    entries = [entry for entry in RECORD if entry not in without] + list(added)
    return sorted(entries, key=lambda entry: getattr(entry, "at", getattr(entry, "sent", getattr(entry, "began", 0))))
