"""Promise 1: no two boxes serve an app at once, and no two copies of it run at once."""

import itertools
import math

from testing.audit.entries import RECOVERERS, Activity, Request, Serving, Write
from testing.audit.judging import lineage
from testing.audit.judging.bucket import fields
from testing.audit.judging.check import Findings, check, grouped
from testing.audit.judging.history import History

# A run that has logged within this time is still there.
RUNNING_S = 1.0


@check()
def boxes_claim_only_what_they_hold(history: History) -> Findings:
    """A box would serve an app only while the binding names it and it is unsealed."""
    for view in history.all(Serving):
        for app, generation in view.generations.items():
            sound = history.held(app, view.box, generation, view.sent, view.received) or not history.is_known(app)
            yield None if sound else f"{view.box} would serve {app} at {generation}, at {view.sent}"


@check()
def claims_follow_a_release_or_a_seal(history: History) -> Findings:
    """No heir or standby writes its name over an owner that has neither released nor been sealed, until `recover`."""
    for tenures in history.tenures.values():
        for earlier, later in itertools.pairwise(tenures):
            if not earlier.generation < history.recovered_floor <= later.generation:
                free = earlier.released or earlier.owner.sealed_at <= later.began or earlier.over < later.began
                yield None if free else f"{later.owner} took slot {later.slot} from {earlier.owner} at {later.began}"


@check()
def only_the_owner_writes_its_part(history: History) -> Findings:
    """Only a box's own write makes it the owner. While that lasts, others only give orders."""
    for step in lineage.steps(history):
        write, parent = step.write, step.parent
        new, old = history.bindings.get(write), history.bindings.get(parent) if parent else None
        if new and new.is_claim_over(old):
            claimant = history.lives.get(new.owner or "")
            yield None if claimant and claimant.wrote(write) else f"{write} names {claimant or 'a box that never beat'}"
        elif new and parent and old and (owner := history.lives.get(old.owner or "")):
            ends = not new.owner and (owner.sealed_at <= write.at or write.client in RECOVERERS)
            sound = owner.wrote(write) or ends or _only_orders(parent, write)
            yield None if sound else f"{write} changed what {owner} owned"


@check("real apps")
def one_copy_runs(history: History) -> Findings:
    """Once a run has started, no earlier run of its app does anything. A container starts at its first effect."""
    for runs in grouped(history.runs().values(), lambda run: run[0].app):
        runs.sort(key=lambda run: run[0].at)
        for earlier, later in itertools.pairwise(runs):
            late = [line for line in earlier if line.at > later[0].at]
            yield f"{len(late)} lines, up to {late[-1]}, come after {later[0]}" if late else None


@check("real apps", "upkeep|planned|storm")
def one_app_answers_a_name(history: History) -> Findings:
    """By the apps' own logs, a hostname's next app has a higher generation, and starts on it after the last is done."""
    requests = {request.id: request for request in history.all(Request)}
    work = sorted((line for line in history.all(Activity) if line.request in requests), key=lambda line: line.at)
    for lines in grouped(work, lambda line: requests[line.request].hostname):
        newest = lines[0]
        for line in lines:
            if line.app != newest.app:
                sound = line.generation > newest.generation
                yield None if sound else f"for {requests[line.request].hostname}, {line} comes after {newest}"
            if line.generation > newest.generation:
                newest = line


@check("real apps", "abandoned")
def apps_die_with_agent_and_guard(history: History) -> Findings:
    """An app that was running when both were killed does nothing once its box is sealed, with a driver or without."""
    runs = history.runs().values()
    for fault in history.faults:
        if fault.kind == "kill-both":
            seals = (life.sealed_at for life in history.lives.values() if life.box == fault.node)
            sealed = min((at for at in seals if at > fault.began), default=math.inf)
            for run in runs:
                if run[0].box == fault.node and run[0].at < fault.began < run[-1].at + RUNNING_S:
                    yield f"{run[-1]} comes after the seal at {sealed}" if run[-1].at > sealed else None


def _only_orders(parent: Write, write: Write) -> bool:
    """A command or an edge may add edits of definitions, or lift the ceiling. A box gives orders to move an app."""
    old, new = fields(parent), fields(write)
    old_edits, new_edits = (body.get("state", {}).pop("edits", []) for body in (old, new))
    changed = {name for name in old.keys() | new.keys() if old.get(name) != new.get(name)}
    role = write.client.partition("/")[0]
    if new.get("amendments") == old.get("amendments", 0) + 1:
        changed.remove("amendments")
    return changed <= {"orders", "ceiling", "sequence", "write", "checksum"} and (
        (role in ("cli", "edge") and new_edits[: len(old_edits)] == old_edits)
        or (role == "box" and bool(new.get("orders")) and new_edits == old_edits)
    )
