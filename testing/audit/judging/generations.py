"""Promise 1: generations only rise."""

import itertools

from testing.audit.entries import KILLS, RECOVERERS, Lookup, StaleWrite, Write
from testing.audit.judging import lineage
from testing.audit.judging.bucket import fields
from testing.audit.judging.catalog import ABSENT, wildcard_over
from testing.audit.judging.check import Findings, after_highest, check, grouped
from testing.audit.judging.history import History


@check()
def stored_generations_rise(history: History) -> Findings:
    """No binding is replaced by an older one, a claim raises generation and count, and the header is true."""
    for stale in history.all(StaleWrite):
        yield f"S3 would have accepted {stale}"
    for step in lineage.steps(history):
        new, old = history.bindings.get(step.write), history.bindings.get(step.parent) if step.parent else None
        if new:
            rise = int(new.is_claim_over(old))
            # Apps with an offset rise by the count of claims alone. Releases before 0.6.0 keep none.
            uncounted = old and not old.claims and step.parent and "claims" not in fields(step.parent)
            # A dead owner's later heirs count the first one's claim too, which the store may have forgotten.
            if rise and old and old.owner not in (None, new.owner) and new.claims == old.claims + 2:
                rise = 2
            counted = old and (new.claims == old.claims + rise or uncounted or step.write.client in RECOVERERS)
            sound = step.write.generation == new.generation and (
                not old or (counted and new.generation >= old.generation + rise)
            )
            yield None if sound else f"{step.write} replaced {step.parent}"


@check()
def served_generations_rise(history: History) -> Findings:
    """A hostname's replies never go back, and one generation never means two boxes or two apps."""
    for requests in grouped(history.served, lambda request: request.hostname):
        for earlier, later in after_highest(requests, lambda request: request.generation):
            same = (later.generation, later.box, later.app) == (earlier.generation, earlier.box, earlier.app)
            yield None if same or later.generation > earlier.generation else f"{later} came after {earlier}"


@check("planned|drains|crossing|storm")
def crossings_raise_the_generation(history: History) -> Findings:
    """A name that passes between a wildcard's app and another is answered at a higher generation."""
    for requests in grouped(history.served, lambda request: request.hostname):
        wild = history.catalog.entries(wildcard_over(requests[0].hostname))
        pairs = after_highest(requests, lambda request: request.generation)
        crossings = {(a.generation, b.generation): (a, b) for a, b in pairs if (a.app in wild) != (b.app in wild)}
        for earlier, later in crossings.values():
            yield None if later.generation > earlier.generation else f"{later} came after {earlier}"


@check()
def routed_generations_rise(history: History) -> Findings:
    """An edge's lookups of a hostname never go back while that edge runs."""
    found = [lookup for lookup in history.all(Lookup) if lookup.status == 200]
    for lookups in grouped(found, lambda lookup: (lookup.edge, lookup.hostname)):
        for earlier, later in itertools.pairwise(lookups):
            faults = history.troubles(later.edge, earlier.received, later.sent)
            if not any(fault.kind in (*KILLS, "terminate") for fault in faults):
                yield None if later.generation >= earlier.generation else f"{later} came after {earlier}"


@check("upkeep")
def returning_names_outrank_their_past(history: History) -> Findings:
    """A hostname that is removed and added again has a higher generation than it ever had."""
    for removal in history.commands("hosts", "remove"):
        if removal.code == 0 and removal.ended < history.backup.began:
            requests = [request for request in history.served if request.hostname == removal.args[2]]
            before = [request.generation for request in requests if request.received < removal.began]
            after = [request for request in requests if request.sent > removal.ended]
            if before and after and history.catalog.entries(wildcard_over(removal.args[2])) == ABSENT:
                lowest = min(after, key=lambda request: request.generation)
                yield None if lowest.generation > max(before) else f"{lowest} is not above {max(before)}"


@check("damage")
def recovery_outranks_all(history: History) -> Findings:
    """Every claim after `recover` or `restore` is above every generation that was stored or answered before it."""
    for recovery in history.recoveries:
        stored = (write.generation or 0 for write in history.all(Write) if write.at < recovery.began)
        issued = max(*stored, *(one.generation for one in history.served if one.received < recovery.began))
        for tenures in history.tenures.values():
            for tenure in tenures:
                if tenure.began > recovery.ended:
                    yield None if tenure.generation > issued else f"{tenure} is not above {issued}"
