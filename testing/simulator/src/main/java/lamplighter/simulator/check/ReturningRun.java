package lamplighter.simulator.check;

import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/**
 * Says which run of one app may be older than its confirmed version: one like the run that a deploy found awake, until a
 * restart or a later version is confirmed. It may start once. It may do so again only if it was still on its way to another slot or to the trial, or its owner went before it had stored the return.
 */
final class ReturningRun {
    private @Nullable Long version;
    private long whileCurrent;
    private @Nullable Object order;
    private boolean awaitsTrial;
    private @Nullable RunTenure cameBack;

    /** @param by the deploy's order, or that which announces its move */
    void foundAwake(Object by, RunTenure run, long current) {
        if (!by.equals(order) || whileCurrent != current) { // A set may land before the box has acted on the order.
            order = by;
            version = run.definition().version();
            whileCurrent = current;
            awaitsTrial = true;
            cameBack = null;
        }
    }

    void restarted() {
        version = null;
    }

    void trialBegan() {
        awaitsTrial = false;
    }

    /** @param isInPlace whether its slot has the class that it needs */
    boolean mayStart(RunTenure run, long confirmed, boolean isInPlace, Versions stored) {
        boolean may = version != null
                && version == run.definition().version()
                && confirmed <= whileCurrent
                && (cameBack == null || (version.equals(stored.returning()) && !haveOneTenure(cameBack, run)));
        if (isInPlace && !(stored.deploying() != null && awaitsTrial)) {
            cameBack = run;
        }
        return may;
    }

    private static boolean haveOneTenure(RunTenure one, RunTenure other) {
        return one.slot().slot() == other.slot().slot()
                && one.slot().generation() == other.slot().generation();
    }
}
