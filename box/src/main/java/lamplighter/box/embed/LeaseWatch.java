package lamplighter.box.embed;

import static java.lang.System.Logger.Level.ERROR;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import lamplighter.apps.AppGuard;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Ends a library box's apps before its lease ends (rule 7). Threads cannot be frozen or killed, so it goes by steps:
 *
 * <pre>
 * the lease is nearly over   every app is closed
 * the box stops serving      a close() that has not returned is interrupted
 * the lease is over          the {@link LastResort}, which by default halts the JVM, even one that is paused
 * </pre>
 *
 * It has a platform thread of its own, since the apps may be using every carrier of virtual threads.
 */
final class LeaseWatch implements AppGuard {
    private static final System.Logger LOG = System.getLogger(LeaseWatch.class.getName());
    private static final Duration LONGEST_LEAD = Duration.ofSeconds(1);

    /** Closing takes no more than this part of a lease, so that a short one still has time to be renewed. */
    private static final int LEADS_PER_LEASE = 4;

    /** The rest of the margin is for this thread to be late in. */
    private static final Duration AFTER_INTERRUPT = Spans.times(Lease.STOP_MARGIN, 0.6);

    /** The rest of the margin is for the kernel to finish in. */
    private static final Duration PAUSED_AFTER = Spans.times(Lease.STOP_MARGIN, 0.9);

    private static final Duration LOOK_EVERY = Duration.ofMillis(20);

    private final InProcessLauncher apps;
    private final Scheduler traffic;
    private final LastResort lastResort;
    private Runnable frozenChanged = () -> {};
    private LocalTick servesUntil = LocalTick.LONG_AGO;
    private Duration lead = Duration.ZERO;
    private LocalTick interruptAt = LocalTick.LONG_AGO;
    private @Nullable LocalTick pausedAt;
    private volatile Step step = Step.OVER;
    private volatile boolean boxClosed;

    private enum Step {
        SERVING,
        CLOSING,
        INTERRUPTED,
        OVER
    }

    LeaseWatch(InProcessLauncher apps, Scheduler traffic, LastResort lastResort) {
        this.apps = apps;
        this.traffic = traffic;
        this.lastResort = lastResort;
        apps.beforeEachOpen(this::look);
    }

    void start() {
        Thread.ofPlatform().daemon().name("lease watch").start(() -> {
            // An app that outstays its box's close would run beside its heir too.
            while (!boxClosed || (step != Step.OVER && !apps.running().isEmpty())) {
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
                look();
            }
            end();
        });
    }

    /** The program goes on without its box, so no timer may be left. */
    private synchronized void end() {
        apps.closeAll();
        step = Step.OVER;
        setTimer();
    }

    synchronized void boxClosed() {
        boxClosed = true;
    }

    /** The lead goes by this. A reply that came late leaves little of a lease, and the apps need no less time for that. */
    @Override
    public synchronized void leaseLasts(Duration length) {
        lead = Spans.min(LONGEST_LEAD, length.minus(Lease.STOP_MARGIN).dividedBy(LEADS_PER_LEASE));
    }

    @Override
    public synchronized Duration closingLead() {
        return lead;
    }

    @Override
    public synchronized void leaseExtended(String incarnation, LocalTick until) {
        servesUntil = until;
        interruptAt = interruptAt.orLater(until);
        if (step != Step.SERVING && !boxClosed && traffic.now().isBefore(until.minus(lead))) {
            step = Step.SERVING;
            apps.reopen();
            tell(frozenChanged);
        }
        setTimer();
    }

    /** The clock has said so already. */
    @Override
    public void setLapsed(boolean lapsed) {}

    @Override
    public void leaseGivenUp() {}

    @Override
    public boolean isFrozen() {
        return step != Step.SERVING;
    }

    @Override
    public synchronized void whenFrozenChanges(Runnable listener) {
        frozenChanged = listener;
    }

    synchronized void look() {
        takeStep();
        setTimer();
    }

    private void setTimer() {
        boolean mayRun = step == Step.SERVING ? apps.hasRuns() : !apps.running().isEmpty();
        // A new incarnation has no lease yet, and its predecessor's runs have ended.
        boolean hasLease = step != Step.OVER && !servesUntil.equals(LocalTick.LONG_AGO);
        LocalTick due = mayRun && hasLease ? servesUntil.plus(PAUSED_AFTER) : null;
        if (!Objects.equals(due, pausedAt)) {
            pausedAt = due;
            lastResort.unlessHeardFromBy(due);
        }
    }

    private void takeStep() {
        LocalTick now = traffic.now();
        if (step == Step.SERVING && servesUntil.minus(lead).isBefore(now)) {
            step = Step.CLOSING;
            // A JVM that has survived a pause past its lease is late whatever it does now, so its apps get their usual
            // time.
            interruptAt = servesUntil.plus(Lease.STOP_MARGIN).isBefore(now) ? now.plus(lead) : servesUntil;
            tell(frozenChanged);
            apps.closeAll();
        } else if (step == Step.CLOSING && interruptAt.isBefore(now)) {
            step = Step.INTERRUPTED;
            apps.interruptAll();
            List<String> late = apps.running();
            if (!late.isEmpty()) {
                // Not from this thread, which a logger that blocks would stop.
                tell(() -> LOG.log(
                        ERROR,
                        "the lease is ending, and by default the JVM halts unless these apps close now: " + late));
            }
        } else if (step == Step.INTERRUPTED && interruptAt.plus(AFTER_INTERRUPT).isBefore(now)) {
            step = Step.OVER;
            List<String> stuck = apps.running();
            if (!stuck.isEmpty()) {
                lastResort.take(stuck);
            }
        }
    }

    /** A closed box's traffic thread refuses tasks, and that must not end the watch. */
    private void tell(Runnable task) {
        if (!boxClosed) {
            traffic.execute(task);
        }
    }
}
