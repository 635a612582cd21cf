package lamplighter.apps;

import java.util.EnumSet;
import java.util.Set;
import lamplighter.protocol.agent.slots.Want;

/** An app's reasons to run, other than the requests that wait for it. Each lasts until the event that {@link Want} names. */
final class Wants {
    private final Set<Want> reasons = EnumSet.noneOf(Want.class);

    /** Its last run was ended only so that the next could begin. That is no reason to run, but it keeps the app's place. */
    private boolean madeWay;

    void add(Want reason) {
        reasons.add(reason);
    }

    boolean isEmpty() {
        return reasons.isEmpty();
    }

    boolean isOwedARun() {
        return reasons.stream().anyMatch(reason -> reason != Want.DEPLOY);
    }

    boolean hasMadeWay() {
        return madeWay;
    }

    void setMadeWay(boolean hasMadeWay) {
        madeWay = hasMadeWay;
    }

    /** A run has done what it was wanted for. Only its verdict ends a deploy. */
    void met() {
        reasons.retainAll(EnumSet.of(Want.DEPLOY));
        madeWay &= reasons.contains(Want.DEPLOY);
    }

    /** A start has failed, or none is to be had. */
    void startFailed(boolean runsUnasked) {
        if (!runsUnasked) {
            reasons.retainAll(EnumSet.of(Want.DEPLOY));
        }
        madeWay &= reasons.contains(Want.DEPLOY);
    }

    void deployEnded(boolean served) {
        reasons.remove(Want.DEPLOY);
        if (served) {
            madeWay = false;
        } else if (madeWay) {
            reasons.add(Want.RETURN);
        }
    }

    @Override
    public String toString() {
        return reasons.toString();
    }
}
