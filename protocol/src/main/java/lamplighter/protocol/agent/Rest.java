package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.agent.lease.BeatWriter;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.lease.Vouching;
import lamplighter.protocol.agent.slots.Holdings;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * Brings an incarnation to a moment at which another agent can carry it on from a few facts: it depends on no witness, no slot
 * is changing hands, and every write that it has sent is settled. Only that last wait holds anything up.
 */
final class Rest {
    /** Commits wait this long at most, and then go on for as long before the next try. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(2);

    /** The box will stand still for up to half of what its lease has left. */
    private static final Duration LEAST_LEASE = Duration.ofSeconds(1);

    private static final Duration LONGEST_STAND_DOWN = Duration.ofSeconds(6);

    /** Time enough to name witnesses again. */
    private static final Duration BETWEEN_STAND_DOWNS = Duration.ofSeconds(10);

    private final Context context;
    private final Lease lease;
    private final BeatWriter beats;
    private final Vouching vouching;
    private final Holdings holdings;
    private @Nullable LocalTick began;
    private @Nullable LocalTick stoodDownAt;
    private LocalTick nextTry = LocalTick.LONG_AGO;
    private @Nullable CompletableFuture<Void> pagesChecked;
    private LocalTick holdBegan = LocalTick.LONG_AGO;

    Rest(Context context, Lease lease, BeatWriter beats, Vouching vouching, Holdings holdings) {
        this.context = context;
        this.lease = lease;
        this.beats = beats;
        this.vouching = vouching;
        this.holdings = holdings;
    }

    /** Takes the next step. Returns what it still waits for, or null. */
    @Nullable
    String settle() {
        if (pagesChecked == null) {
            pagesChecked = holdings.writeBackLostPages(); // The next agent starts with no copies.
        }
        reviewWitnesses();
        String busy = busy();
        if (busy == null && context.elapsed(holdBegan, LONGEST_HOLD.multipliedBy(2))) {
            holdBegan = context.now();
        }
        boolean holds = busy == null && !context.elapsed(holdBegan, LONGEST_HOLD);
        holdings.holdWrites(holds);
        if (busy != null) {
            return busy;
        }
        return holds && holdings.isAtRest() && beats.isAtRest() ? null : "the bucket has not answered its writes";
    }

    /** Without them a box cannot ride out an outage, so it gives them up only when rest is near, and not for long. */
    private void reviewWitnesses() {
        if (stoodDownAt != null && vouching.isOn() && context.elapsed(stoodDownAt, LONGEST_STAND_DOWN)) {
            nextTry = context.now().plus(BETWEEN_STAND_DOWNS);
            stoodDownAt = null;
            began = null;
        }
        boolean isNear = (holdings.isSteady() && arePagesChecked()) || !vouching.isOn();
        if (began == null && isNear && !context.now().isBefore(nextTry)) {
            began = context.now();
            beats.beatSoon();
        }
        // Only just after a beat has landed, or an outage may have begun already.
        if (began != null && stoodDownAt == null && began.isBefore(beats.lastLanded())) {
            stoodDownAt = context.now();
        }
        vouching.standDown(stoodDownAt != null);
    }

    void end() {
        pagesChecked = null;
        stoodDownAt = null;
        nextTry = LocalTick.LONG_AGO;
        vouching.standDown(false);
        holdings.holdWrites(false);
        began = null;
        holdBegan = LocalTick.LONG_AGO;
    }

    private @Nullable String busy() {
        if (!holdings.isSteady() && lease.runsOnBeats()) {
            return "apps are being moved or changed";
        } else if (!arePagesChecked() && lease.runsOnBeats()) {
            return "the bucket has not shown that it holds its apps' state";
        } else if (!lease.runsOnBeats()
                || !vouching.hasStoodDown()
                || lease.until().isBefore(context.now().plus(LEAST_LEASE))) {
            return "its beats are not landing";
        }
        return null;
    }

    private boolean arePagesChecked() {
        return pagesChecked != null && pagesChecked.isDone();
    }
}
