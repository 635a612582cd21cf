"""What `witness=on` and `ride-out=on` promise."""

import math
from collections.abc import Iterator

from testing.audit.entries import STORE, Activity, Serving
from testing.audit.judging.bucket import Tenure
from testing.audit.judging.check import Findings, check
from testing.audit.judging.history import History
from testing.audit.judging.liveness import LONGEST_LEASE_S
from testing.audit.judging.operations import MOVING_OUTAGE, OUTAGES, reads_beside_no_commit
from testing.audit.judging.silence import DEATHS

# The documents give no bound beyond the short lease. This allows for a warden that was the box, or missed vouches.
SEALED_S = 5
# A read that takes longer was held. One that is sent later than this before the bucket's return proves nothing.
PROMPT_S = 5
# By this long after an outage is noted, it has begun, and the last beat is too old to let a release go.
NO_BEAT_S = 1
# The app's slow stop and the documents' 2 s, and then a wake and a slow request on a busy machine.
BACKED_OUT_S = 8


@check("witness", "death|site-loss")
def a_quorum_hastens_the_seal(history: History) -> Findings:
    """A box that dies alone, or with one edge of three, is sealed soon after its short lease."""
    for fault in history.incidents("power-off", *DEATHS):
        for life in history.lives.values():
            if life.box == fault.node and life.beats and life.beats[0] < fault.began < life.sealed_at:
                due = fault.began + life.short_leases.get(life.last_beat(fault.began), 0) + SEALED_S
                yield None if life.sealed_at <= due else f"{life} was sealed long after {fault}"


@check("witness", "site-loss")
def losing_one_witness_seals_nobody(history: History) -> Findings:
    """While one edge of three is lost, no box dies but the one that was lost with it."""
    for fault in history.incidents("pause", "site-loss"):
        for life in history.lives.values():
            alive = life.beats and life.beats[0] < fault.began < life.sealed_at
            if alive and not history.troubles(life.box, fault.began, fault.ended):
                yield None if life.sealed_at > fault.ended else f"{life} was sealed during {fault}"


@check("ride-out", "outage|second-outage")
def reads_ride_through_an_outage(history: History) -> Findings:
    """Past the longest lease, a read is served at once, unless a commit of its app may be unsettled."""
    for phase in history.phases(*OUTAGES):
        for outage in history.troubles(STORE, phase.began, phase.ended):
            for request in reads_beside_no_commit(history, outage):
                if outage.began + LONGEST_LEASE_S < request.sent < outage.ended - PROMPT_S:
                    yield None if request.status == 200 and request.received < request.sent + PROMPT_S else str(request)


@check("ride-out", "real apps", "moving-outage")
def handovers_back_out_in_an_outage(history: History) -> Findings:
    """A slot whose app was still running as an outage began has sent no release, so it serves throughout.

    Nothing is examined unless one of those apps had been told to stop.
    """
    for phase in history.phases(MOVING_OUTAGE):
        for outage in history.troubles(STORE, phase.began, phase.ended):
            runs = [run for run in history.runs().values() if run[0].at < outage.began < run[-1].at - NO_BEAT_S]
            if any(line.what == "stopping" and line.at < outage.began for run in runs for line in run):
                slots = {history.slot_at(run[0].app, outage.began) for run in runs}
                for request in reads_beside_no_commit(history, outage):
                    if history.slot_of(request) in slots and request.sent < outage.ended - BACKED_OUT_S:
                        sound = request.status == 200 and request.received < request.sent + BACKED_OUT_S
                        yield None if sound else f"{request} met {outage}"


@check("ride-out", "split|survivor")
def heirs_wait_for_the_unconfirmed(history: History) -> Findings:
    """No heir wakes or offers an app of a box that is lost with all its witnesses, until somebody has spoken for it."""
    for tenure, until in _waits(history):
        highest = {
            app: max(home.generations(tenure))
            for app, homes in history.homes.items()
            for home in homes
            if home.slot == tenure.slot and home.began < until and tenure.owner.beats[-1] < home.ended
        }
        early = [
            f"{line}"
            for line in history.all(Activity)
            if line.what == "start" and line.generation > highest.get(line.app, math.inf) and line.at < until
        ] + [
            f"{view.box} at {view.sent}"
            for view in history.all(Serving)
            if tenure.began < view.received < until
            and any(view.generations.get(app, 0) > highest[app] for app in highest)
        ]
        yield f"{early[0]} came before {until}, after {tenure}" if early else None


@check("ride-out", "survivor")
def status_reports_the_unconfirmed(history: History) -> Findings:
    """While heirs wait for `confirm-down`, `status` exits 1 with a `WAITING` line."""
    waits = list(_waits(history))
    for status in history.commands("status"):
        if "--json" not in status.args and any(one.ended < status.began and status.ended < end for one, end in waits):
            yield None if status.code == 1 and "WAITING" in status.output else str(status)


@check("ride-out", "damage")
def recover_asks_about_riders(history: History) -> Findings:
    """`recover` and `restore` refuse until they are told that no site is cut off."""
    for recovery in history.commands("recover") + history.commands("restore"):
        if "--none-cut-off" not in recovery.args:
            yield None if recovery.code == 1 and "--none-cut-off" in recovery.errors else str(recovery)


def _waits(history: History) -> Iterator[tuple[Tenure, float]]:
    """Each tenure of a box that was cut off or killed with all edges, and until when its heir must wait.

    The audit's own faults decide this, and not what the seal says.
    """
    for fault in history.incidents("split", "split") + history.incidents("power-off", "survivor"):
        named = (one for one in history.commands("confirm-down") if one.args[1].startswith(f"{fault.node}:"))
        confirms = (one.began for one in named if one.began > fault.began)
        until = fault.ended if fault.kind == "split" else min(confirms, default=math.inf)
        for tenure in history.tenures_at(fault.node, fault.began):
            # A box whose last beat named no witnesses cannot ride, and one that has released has stopped.
            riding = tenure.owner.beats[-1] in tenure.owner.short_leases
            if riding and tenure.ended >= tenure.owner.sealed_at:
                yield tenure, until
