"""Says which apps' requests failed, other than between a death and just after its claims."""

import gzip
from collections import defaultdict
from pathlib import Path

from testing.fleet import logs
from testing.fleet.orphans import ABOUT_APP, Orphan

SHOWN = 3
# As the drill's report allows a victim.
RECOVERY_S = 5
ROUTINE = ("was noticed", "was prepared", "loaded", "opened", "left the start queue")


def worst(record: Path, orphans: list[Orphan]) -> list[str]:
    """For each, the span in which they were sent, whether it was an orphan then, and what boxes logged of it."""
    began = logs.notes(record, "started")[0]["at"] / 1e6
    by_app = defaultdict(list)
    for one in orphans:
        by_app[one.app].append(one)
    groups = defaultdict(list)
    with gzip.open(record / "requests.tsv.gz", "rt") as file:
        for sent_us, done_us, kind, _, app, status, refusal, *_ in (line.split("\t") for line in file):
            sent, done = int(sent_us) / 1e6, int(done_us) / 1e6
            is_failure = kind in ("read", "write") and status != "200" and sent >= began
            if is_failure and not any(_excuses(one, sent, done) for one in by_app[app]):
                groups[app, f"{status} {refusal}".strip()].append(sent)
    told = [(at, box, found) for box, at, text in logs.lines(record) if (found := ABOUT_APP.fullmatch(text))]
    lines = []
    for (app, answer), times in sorted(groups.items(), key=lambda group: -len(group[1]))[:SHOWN]:
        first, last = min(times), max(times)
        is_dark = any(0 < first - one.fault_us / 1e6 < one.dark for one in by_app[app])
        said = [
            f"{at - began:.0f} {box} {found[2][:30]}"
            for at, box, found in sorted(told, key=lambda line: line[0])
            if found[1] == app and first - 10 < at < last + 30 and not found[2].startswith(ROUTINE)
        ]
        head = f"failed {len(times)} of {app.split('.')[0]}{', still dark,' * is_dark} with {answer}"
        lines.append("; ".join([f"{head} at {first - began:.0f}-{last - began:.0f} s", *said[:2]]))
    return lines


def _excuses(one: Orphan, sent: float, done: float) -> bool:
    fault = one.fault_us / 1e6
    return done > fault and sent < fault + one.steps.get("claim", one.dark) + RECOVERY_S
