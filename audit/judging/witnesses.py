"""What `witness=on` and `ride-out=on` promise."""

import math
from collections.abc import Iterator

from audit.entries import STORE, Activity, Request, Serving
from audit.judging.bucket import Tenure
from audit.judging.check import Findings
from audit.judging.history import History
from audit.judging.liveness import LONGEST_LEASE_S
from audit.judging.operations import OUTAGES
from audit.judging.silence import DEATHS

# The documents give no bound beyond the short lease. This allows for a warden that was the box, or missed vouches.
SEALED_S = 5
# A read that takes longer was held. One that is sent later than this before the bucket's return proves nothing.
PROMPT_S = 5


def a_quorum_hastens_the_seal(history: History) -> Findings:
    """A box that dies alone, or with one edge of three, is sealed soon after its short lease."""
    for fault in history.incidents("power-off", *DEATHS):
        for life in history.lives.values():
            if life.box == fault.node and life.beats and life.beats[0] < fault.began < life.sealed_at:
                due = fault.began + life.short_leases.get(life.last_beat(fault.began), 0) + SEALED_S
                yield None if life.sealed_at <= due else f"{life} was sealed long after {fault}"


def losing_one_witness_seals_nobody(history: History) -> Findings:
    """While one edge of three is lost, no box dies but the one that was lost with it."""
    for fault in history.incidents("pause", "site-loss"):
        for life in history.lives.values():
            alive = life.beats and life.beats[0] < fault.began < life.sealed_at
            if alive and not history.troubles(life.box, fault.began, fault.ended):
                yield None if life.sealed_at > fault.ended else f"{life} was sealed during {fault}"


def reads_ride_through_an_outage(history: History) -> Findings:
    """Past the longest lease, a read is served at once, unless a commit of its slot may be unsettled."""
    for phase in history.phases(*OUTAGES):
        for outage in history.troubles(STORE, phase.began, phase.ended):
            during = [one for one in history.all(Request) if one.received > outage.began and one.sent < outage.ended]
            written = {None, *(history.slot_of(one) for one in during if one.method == "POST")}
            for request in during:
                late = outage.began + LONGEST_LEASE_S < request.sent < outage.ended - PROMPT_S
                if late and history.slot_of(request) not in written:
                    yield None if request.status == 200 and request.received < request.sent + PROMPT_S else str(request)


def heirs_wait_for_the_unconfirmed(history: History) -> Findings:
    """No heir wakes or offers an app of a box that is lost with all its witnesses, until somebody has spoken for it."""
    for tenure, until in _waits(history):
        apps = {app for app, slot in history.slots.items() if slot == tenure.slot}
        early = [
            f"{line}"
            for line in history.all(Activity)
            if line.what == "start" and line.app in apps and line.generation > tenure.generation and line.at < until
        ] + [
            f"{view.box} at {view.sent}"
            for view in history.all(Serving)
            if tenure.began < view.received < until
            and any(view.generations.get(app, 0) > tenure.generation for app in apps)
        ]
        yield f"{early[0]} came before {until}, after {tenure}" if early else None


def status_reports_the_unconfirmed(history: History) -> Findings:
    """While heirs wait for `confirm-down`, `status` exits 1 with a `WAITING` line."""
    waits = list(_waits(history))
    for status in history.commands("status"):
        if "--json" not in status.args and any(one.ended < status.began and status.ended < end for one, end in waits):
            yield None if status.code == 1 and "WAITING" in status.output else str(status)


def recover_asks_about_riders(history: History) -> Findings:
    """`recover` refuses until it is told that no site is cut off."""
    for recovery in history.commands("recover"):
        if "--none-cut-off" not in recovery.args:
            yield None if recovery.code == 1 and "--none-cut-off" in recovery.errors else str(recovery)


def _waits(history: History) -> Iterator[tuple[Tenure, float]]:
    """Each tenure of a box that was cut off or killed with all edges, and until when its heir must wait.

    The audit's own faults decide this, and not what the seal says.
    """
    for fault in history.incidents("split", "split") + history.incidents("power-off", "survivor"):
        confirms = (one.began for one in history.commands("confirm-down", fault.node) if one.began > fault.began)
        until = fault.ended if fault.kind == "split" else min(confirms, default=math.inf)
        for tenure in history.tenures_at(fault.node, fault.began):
            # A box whose last beat named no witnesses cannot ride, and one that has released has stopped.
            riding = tenure.owner.beats[-1] in tenure.owner.short_leases
            if riding and tenure.ended >= tenure.owner.sealed_at:
                yield tenure, until
