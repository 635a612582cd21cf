"""Reads the record of a drill as entries. Times become seconds of the scenario."""

import gzip
import re
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from testing.audit import record
from testing.audit.entries import Entry, Members, Phase, Request, Serving, Setup, Trouble

# The keys that are judged, without the prefix that an attached fleet may have.
_KEY = re.compile(r"(?:.*/)?(beats/[^/]+|apps/\d+|state/\d+/[^/]+|catalog/head)")
# The edge took no connection, or the drill had no room to send.
_UNSENT = ("-1", "-2")
_POSTS = ("write", "save")


def read(directory: Path, store_log: Path, origin_us: int) -> list[Entry]:
    """Returns all but the faults, which the drill puts together from several sources."""

    def time(microseconds: int) -> float:
        return (microseconds - origin_us) / 1e6

    entries: list[Entry] = []
    lists: dict[int, frozenset[str]] = {}
    slots: dict[str, int] = {}
    for note in record.lines(directory / "notes.jsonl"):
        match note["note"]:
            case "setup":
                setup = note
            case "ended":
                entries.append(Phase("a drill", 0, time(note["at"])))
            case "slots":
                slots |= note["slots"]
            case "members":
                lists[note["id"]] = frozenset(sys.intern(name.partition("/")[2]) for name in note["alive"])
            case "view":
                entries.append(Members(note["box"], time(note["asked"]), time(note["done"]), lists[note["members"]]))
            case "serving":
                entries.append(Serving(note["box"], time(note["asked"]), time(note["done"]), note["generations"]))
            case "trouble":
                entries.append(Trouble(time(note["at"]), note["what"]))
    requests = sorted(_requests(directory / "requests.tsv.gz", origin_us), key=lambda request: request.id)
    first = {one.app: one.count - (one.method == "POST") for one in reversed(requests) if one.status == 200}
    entries += requests
    entries.append(
        Setup(
            setup["seed"],
            setup["settings"],
            hostnames={request.hostname: request.hostname for request in requests},
            features=["a drill", *([] if setup["simulated"] else ["counts"])],
            edges=setup["edges"],
            slots=slots,
            first_counts=first if setup["attached"] else {},
            tolerance=setup["clock_tolerance"] / 1e6,
        )
    )
    for write in record.writes(store_log, origin_us + setup["store_clock_ahead"]):
        if key := _KEY.fullmatch(write.key):
            entries.append(write if key[1] == write.key else replace(write, key=key[1]))
    return entries


def _requests(path: Path, origin_us: int) -> Iterator[Request]:
    """A drill has millions, so only those are kept on which a verdict can turn.

    They are each POST that an app may have seen and, of the reads that got one same answer, the first to end and the
    last to be sent.
    """

    def request(number: int, line: str) -> Request:
        sent, done, kind, edge, hostname, status, _, app, box, generation, count, *_ = line.split("\t")
        began, ended = (int(sent) - origin_us) / 1e6, (int(done) - origin_us) / 1e6
        answer = int(status), "", False, sys.intern(app), sys.intern(box), int(generation), int(count)
        method = "POST" if kind in _POSTS else "GET"
        return Request(number, sys.intern(edge), sys.intern(hostname), method, began, ended, *answer)

    last_sent: dict[str, tuple[float, int, str]] = {}
    with gzip.open(path, "rt", encoding="utf-8") as lines:
        for number, line in enumerate(lines):
            sent, _, kind, _, answer = line.split("\t", 4)
            _, status, refusal, _ = answer.split("\t", 3)
            if kind in _POSTS:
                if not refusal and status not in _UNSENT:
                    yield request(number, line)
            elif status == "200":
                if answer not in last_sent:
                    yield request(number, line)
                    last_sent[answer] = int(sent), number, ""
                elif int(sent) > last_sent[answer][0]:
                    last_sent[answer] = int(sent), number, line
    yield from (request(number, line) for _, number, line in last_sent.values() if line)
