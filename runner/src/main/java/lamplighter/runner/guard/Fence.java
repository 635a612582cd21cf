package lamplighter.runner.guard;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.runner.run.Enclosures;
import org.jspecify.annotations.Nullable;

/**
 * The guard's rule: apps run only while the last lease that the agent reported has time left (rule 7).
 *
 * <p>Shortly before that lease ends, it freezes them. In case it cannot, because the box is paused or starved, a kernel timer
 * is set whenever they are thawed. That kills the guard, and the apps with it, before another box may start them.
 * It is cleared only once each run is frozen or killed. Their sockets may send data only while it is set and not yet due.
 */
final class Fence {
    /** From the end of serving. The rest of the lease's margin is for the kernel to finish in. */
    private static final Duration KILL_DELAY = Lease.STOP_MARGIN.minusMillis(150);

    /** The scheduler's timers stand still while the machine is suspended, so no wait is longer than this. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    /** A run that is not frozen this long before the timer is due is killed, so that its neighbours need not be. */
    private static final Duration LAST_LOOK = Duration.ofMillis(50);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(5);

    private final Scheduler scheduler;
    private final Enclosures enclosures;
    private final Consumer<@Nullable LocalTick> killTimer;

    private @Nullable String incarnation;
    private LocalTick leaseEnd = LocalTick.LONG_AGO;
    private @Nullable LocalTick killAt;
    private boolean lapsed;
    private Timer nextCheck = Timer.NONE;
    private volatile Spell spell;
    private volatile boolean sendsFreely;

    /** The time since the last freeze or thaw. */
    private record Spell(boolean frozen, LocalTick since, Duration thawedBefore) {}

    /** @param killTimer is told when to kill the guard, or null for never */
    Fence(Scheduler scheduler, Enclosures enclosures, Consumer<@Nullable LocalTick> killTimer) {
        this.scheduler = scheduler;
        this.enclosures = enclosures;
        this.killTimer = killTimer;
        spell = new Spell(true, scheduler.now(), Duration.ZERO);
    }

    void leaseEnds(String current, LocalTick until) {
        if (!current.equals(incarnation)) {
            freeze();
            incarnation = current;
            sendsFreely = false;
            enclosures.beginIncarnation(current);
        } else if (until.equals(LocalTick.LONG_AGO)) {
            dismissed(); // The agent gives the lease up, with its apps gone.
            enclosures.abandonHeldData();
        }
        leaseEnd = until;
        enforce();
    }

    void setLapsed(boolean lapsed) {
        this.lapsed = lapsed;
        enforce();
    }

    /** Apps that ended while the lease ran may have left data in their sockets, such as the end of a reply. It is let go. */
    void dismissed() {
        if (!spell.frozen() && scheduler.now().isBefore(leaseEnd)) {
            sendsFreely = true;
            enclosures.sendFreely();
        }
    }

    /** Any thread may ask. */
    boolean sendsFreely() {
        return sendsFreely;
    }

    /** Any thread may ask. */
    boolean isFrozen() {
        return spell.frozen();
    }

    /** How long apps have been able to run. Any thread may ask. */
    Duration thawedTime() {
        Spell now = spell;
        return now.frozen()
                ? now.thawedBefore()
                : now.thawedBefore().plus(scheduler.now().since(now.since()));
    }

    private void enforce() {
        nextCheck.cancel();
        Duration left = leaseEnd.minus(Lease.FREEZE_LEAD).since(scheduler.now());
        if (lapsed || !left.isPositive()) {
            freeze();
            return;
        }
        setKillTimer(leaseEnd.plus(KILL_DELAY)); // First, or a pause just after the thaw would find no timer.
        if (spell.frozen()) {
            setFrozen(false);
        }
        nextCheck = scheduler.after(Spans.min(left, LONGEST_WAIT), this::enforce);
    }

    private void freeze() {
        if (!spell.frozen()) {
            setFrozen(true);
        }
        nextCheck.cancel();
        if (killAt == null) {
            return;
        }
        if (enclosures.areFrozen()) {
            setKillTimer(null);
        } else if (scheduler.now().isBefore(killAt.minus(LAST_LOOK))) {
            nextCheck = scheduler.after(LOOK_AGAIN, this::freeze);
        } else {
            enclosures.killUnfrozen();
            setKillTimer(null);
        }
    }

    private void setKillTimer(@Nullable LocalTick due) {
        killAt = due;
        enclosures.sendUntil(due);
        killTimer.accept(due);
    }

    private void setFrozen(boolean frozen) {
        enclosures.setFrozen(frozen);
        spell = new Spell(frozen, scheduler.now(), thawedTime());
    }
}
