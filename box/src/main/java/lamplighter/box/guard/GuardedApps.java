package lamplighter.box.guard;

import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.box.process.Ending;
import lamplighter.box.process.Run;
import lamplighter.box.process.Runner;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Scheduler.Timer;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * The guard's rule: an app runs only while the last lease that the agent reported has time left.
 *
 * <p>The guard starts every app itself, so there is no moment at which an app runs and the guard does not know of it.
 * A start waits while apps are frozen, and until what earlier agents left behind is dead.
 */
final class GuardedApps implements Runner.Listener {
    private static final System.Logger LOG = System.getLogger(GuardedApps.class.getName());

    /** Timers stand still while the machine is suspended and the lease does not, so no wait is longer than this. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    private final Scheduler scheduler;
    private final Runner runner;
    private final Runner.Listener agent;
    private final Deque<Run> waiting = new ArrayDeque<>();
    private final Set<Integer> running = new HashSet<>();
    private LocalTick leaseEnd = LocalTick.LONG_AGO;
    private boolean lapsed;
    private boolean frozen;
    private int leftoverHunts;
    private Timer nextCheck = Timer.NONE;
    private @Nullable Runnable whenAllGone;

    GuardedApps(Scheduler scheduler, Function<Runner.Listener, Runner> newRunner, Runner.Listener agent) {
        this.scheduler = scheduler;
        this.agent = agent;
        this.runner = newRunner.apply(this);
    }

    void leaseEnds(LocalTick until) {
        leaseEnd = until;
        enforce();
    }

    void setLapsed(boolean lapsed) {
        this.lapsed = lapsed;
        enforce();
    }

    void killLeftovers() {
        leftoverHunts++;
        runner.killLeftovers(() -> {
            leftoverHunts--;
            enforce();
        });
    }

    void start(Run run) {
        waiting.add(run);
        enforce();
    }

    void stop(int run) {
        if (!cancelStart(run)) {
            runner.stop(run);
        }
    }

    void kill(int run) {
        if (!cancelStart(run)) {
            runner.kill(run);
        }
    }

    void confirm(int run, Consumer<Boolean> stillRuns) {
        runner.confirm(run, stillRuns);
    }

    /** Nothing starts or thaws afterwards. */
    void killAll(Runnable done) {
        waiting.clear();
        whenAllGone = done;
        List.copyOf(running).forEach(runner::kill);
        if (running.isEmpty()) {
            done.run();
        }
    }

    @Override
    public void started(int run, String address) {
        agent.started(run, address);
    }

    @Override
    public void gone(int run, Ending ending) {
        running.remove(run);
        if (whenAllGone == null) {
            agent.gone(run, ending);
        } else if (running.isEmpty()) {
            whenAllGone.run();
        }
    }

    private boolean cancelStart(int run) {
        boolean cancelled = waiting.removeIf(candidate -> candidate.id() == run);
        if (cancelled) {
            agent.gone(run, Ending.interrupted("never started"));
        }
        return cancelled;
    }

    private void enforce() {
        nextCheck.cancel();
        if (whenAllGone != null) {
            return;
        }
        Duration left = leaseEnd.since(scheduler.now()).minus(runner.freezeTime());
        boolean mustFreeze = lapsed || !left.isPositive();
        if (frozen != mustFreeze) {
            frozen = mustFreeze;
            runner.setFrozen(frozen);
            if (frozen && !running.isEmpty()) {
                LOG.log(WARNING, "the guard froze " + running.size() + " apps: the lease was not renewed in time");
            }
        }
        if (frozen) {
            return;
        }
        if (leftoverHunts == 0 && !waiting.isEmpty()) {
            // One start, then the clock again: a burst of starts must not carry us past the deadline.
            nextCheck = scheduler.after(Duration.ZERO, this::enforce);
            Run run = waiting.remove();
            running.add(run.id());
            runner.start(run);
        } else if (!running.isEmpty()) {
            nextCheck = scheduler.after(Spans.min(left, LONGEST_WAIT), this::enforce);
        }
    }
}
