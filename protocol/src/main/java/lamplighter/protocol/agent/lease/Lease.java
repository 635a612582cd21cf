package lamplighter.protocol.agent.lease;

import java.time.Duration;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Whether the box may serve at this instant (rule 7).
 *
 * <pre>
 * waiting --beats allow, and a roster read after that has us--> running --time runs out--> waiting
 * </pre>
 *
 * A lapse is not a death, but a beat that lands after one proves less than it seems: some stores let a conditional
 * write create a missing key, so a box that slept through its seal and the collection of its beat could beat again.
 * Beats are collected only after the roster has dropped them, hence the read.
 *
 * <p>A box that rides out an outage also serves while the lease waits, for as long as its witnesses allow.
 *
 * <p>A deadline that was given out is never brought forward. The guard and the edges act on it, and news of an earlier
 * one could reach them after the beat that made it true had reached the bucket. So no beat may state terms that end
 * before {@link #promised}, and a lease shortens only as fast as time passes.
 */
public final class Lease {
    /** Serving ends this long before the lease does, which is the time that the guard has to freeze the apps. */
    public static final Duration STOP_MARGIN = Duration.ofMillis(250);

    /** The guard freezes the apps this long before serving ends, whatever their kind and number. */
    public static final Duration FREEZE_LEAD = Duration.ofMillis(100);

    /** What the lease needs from its incarnation. */
    public interface Holder {
        /** Runs the task after a roster read that begins from now on, if that read shows us as a member. */
        void confirmMembership(Runnable confirmed);

        void extended(LocalTick until);

        /** The beats allow it, and the box was a member when they did. */
        void confirmed();

        void began();

        void lapsed();
    }

    private final Context context;
    private final Holder holder;
    private volatile LocalTick until = LocalTick.LONG_AGO;
    private LocalTick allowed = LocalTick.LONG_AGO;
    /** What the beats allowed while the lease last ran. Only a ride-out takes {@link #until} past it. */
    private LocalTick runsUntil = LocalTick.LONG_AGO;

    private boolean serving;
    /** While the roster is being read: until when serving has been allowed, without a break since that read began. */
    private @Nullable LocalTick confirmingUntil;

    private Scheduler.Timer expiry = Scheduler.Timer.NONE;

    public Lease(Context context, Holder holder) {
        this.context = context;
        this.holder = holder;
    }

    /** Any thread may ask. It reads the clock, and so does not depend on a timer having fired. */
    public boolean isRunning() {
        return context.now().isBefore(until);
    }

    /** False while the box rides out an outage, and so cannot count on the bucket. */
    public boolean runsOnBeats() {
        return context.now().isBefore(runsUntil);
    }

    public LocalTick until() {
        return until;
    }

    /** When the guard will have frozen the apps, if it hears no more. */
    public LocalTick promised() {
        return until.plus(STOP_MARGIN);
    }

    /** The lease for a beat to state now: the one wanted, or as much more as keeps the promise. */
    public Duration covering(Duration wanted) {
        long surelyPerMilli = Timings.surely(Duration.ofMillis(1)).toNanos();
        long millis = Math.ceilDiv(promised().leftAt(context.now()).toNanos(), surelyPerMilli);
        return Spans.max(wanted, Spans.min(Timings.LONGEST_LEASE, Duration.ofMillis(millis)));
    }

    /** Takes what the beats now allow, and what the witnesses allow without them. */
    public void update(LocalTick beatsAllow, LocalTick rideAllows) {
        allowed = beatsAllow.minus(STOP_MARGIN);
        if (context.now().isBefore(runsUntil)) {
            runsUntil = runsUntil.orLater(allowed);
        } else {
            confirm();
        }
        serveUntil(runsUntil.orLater(rideAllows.minus(STOP_MARGIN)));
    }

    /** As an agent passes it to its successor, while it runs on beats. */
    public record Saved(LocalTick until, LocalTick runsUntil) {}

    public Saved save() {
        return new Saved(until, runsUntil);
    }

    public void restore(Saved saved) {
        runsUntil = saved.runsUntil();
        serveUntil(saved.until());
    }

    /** For an agent that has handed over: its successor has extended the lease. Any thread may call. */
    public void follow(LocalTick extended) {
        until = extended;
    }

    /** For good. */
    public void end() {
        until = LocalTick.LONG_AGO;
        runsUntil = LocalTick.LONG_AGO;
    }

    private void confirm() {
        if (confirmingUntil == null && context.now().isBefore(allowed)) {
            confirmingUntil = allowed;
            holder.confirmMembership(this::rosterRead);
        } else if (isUnbroken()) {
            confirmingUntil = allowed;
        }
    }

    private void rosterRead() {
        boolean unbroken = isUnbroken();
        confirmingUntil = null;
        if (unbroken) {
            runsUntil = allowed;
            serveUntil(allowed);
            holder.confirmed();
        } else {
            confirm();
        }
    }

    /** Nobody can have sealed the box during such a read, though it may take longer than any one vouch lasts. */
    private boolean isUnbroken() {
        return confirmingUntil != null && context.now().isBefore(confirmingUntil);
    }

    private void serveUntil(LocalTick deadline) {
        lapseIfOver();
        if (until.isBefore(deadline) && context.now().isBefore(deadline)) {
            until = deadline;
            holder.extended(until);
            expiry.cancel();
            expiry = context.at(until, this::expire);
            if (!serving) {
                serving = true;
                holder.began();
            }
        }
    }

    private void expire() {
        lapseIfOver();
        if (serving) {
            expiry = context.at(until, this::expire);
        }
    }

    private void lapseIfOver() {
        if (serving && !isRunning()) {
            serving = false;
            expiry.cancel();
            holder.lapsed();
        }
    }
}
