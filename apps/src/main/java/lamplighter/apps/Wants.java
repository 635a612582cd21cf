package lamplighter.apps;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.state.app.Definition;

/** An app's reasons to run, other than the requests that wait for it. Each lasts until the event that {@link Want} names. */
final class Wants {
    /** As an agent passes them to its successor. */
    record Saved(List<Want> reasons, boolean madeWay) {}

    private final Set<Want> reasons = EnumSet.noneOf(Want.class);

    /** Its last run was ended only so that the next could begin. That is no reason to run, but it keeps the app's place. */
    private boolean madeWay;

    void add(Want reason) {
        reasons.add(reason);
    }

    void remove(Want reason) {
        reasons.remove(reason);
    }

    void clear() {
        reasons.clear();
        madeWay = false;
    }

    boolean has(Want reason) {
        return reasons.contains(reason);
    }

    boolean isEmpty() {
        return reasons.isEmpty();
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

    /** A start has failed, or none is to be had. Only what the app's definition still asks for is tried again. */
    void startFailed(Definition definition) {
        reasons.removeIf(reason -> switch (reason) {
            case VISITOR, FAILOVER, RETURN -> true;
            case SCHEDULE -> definition.schedule().isEmpty();
            case ALWAYS_ON -> !definition.alwaysOn().orElse(false);
            case DEPLOY -> false;
        });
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

    Saved save() {
        return new Saved(List.copyOf(reasons), madeWay);
    }

    void restore(Saved saved) {
        reasons.addAll(saved.reasons());
        reasons.remove(Want.DEPLOY); // An upgrade waits for every deploy that is still to get a verdict.
        madeWay = saved.madeWay();
    }

    @Override
    public String toString() {
        return reasons.toString();
    }
}
