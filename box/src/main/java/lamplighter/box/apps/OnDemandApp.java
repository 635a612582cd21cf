package lamplighter.box.apps;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import lamplighter.box.process.Ending;
import lamplighter.box.process.Runner;
import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler.Timer;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * An app with a port of its own, woken by its first request. It has at most one run at a time.
 *
 * <pre>
 * ASLEEP  -> WAKING   a request, once the last run's commits are settled, unless it is backing off after a failure
 * WAKING  -> AWAKE    it accepts a connection; the requests that waited go in
 * AWAKE   -> WAKING   it accepted none, so it is given a moment to do so again
 * any     -> ENDING   told to stop, killed, or too slow to listen
 * any     -> ASLEEP   it is confirmed gone
 * </pre>
 */
public final class OnDemandApp implements App, Runner.Listener {
    static final String APP_FAILED = "app-failed";

    private static final System.Logger LOG = System.getLogger("lamplighter.app");
    private static final Duration KNOCK_GAP = Duration.ofMillis(4);
    private static final Duration COMMIT_LOOK_GAP = Duration.ofMillis(10);
    private static final Duration DEAF_FOR = Duration.ofSeconds(2);

    private enum State {
        ASLEEP,
        WAKING,
        AWAKE,
        ENDING
    }

    private final Launcher launcher;
    private final Duration startTimeout;
    private final TrafficThread traffic;
    private final AppMetrics metrics;
    private final Tenure tenure;
    private final String name;
    private final Runnable changed;
    private final Backoff backoff = new Backoff();
    private final Set<AdmittedRequest> waiting = new LinkedHashSet<>();
    private State state = State.ASLEEP;
    private int run;
    private @Nullable Upstream upstream;
    private LocalTick startedAt = LocalTick.LONG_AGO;
    private boolean hasListened;
    private @Nullable String failure;
    private Timer giveUp = Timer.NONE;
    private Timer nextLook = Timer.NONE;

    private OnDemandApp(Host host, Tenure tenure, String name, Runnable changed) {
        launcher = host.launcher();
        startTimeout = host.startTimeout();
        traffic = host.traffic();
        metrics = host.metrics();
        this.tenure = tenure;
        this.name = name;
        this.changed = changed;
    }

    /** What all the apps of one box share. */
    public record Host(Launcher launcher, Duration startTimeout, TrafficThread traffic, AppMetrics metrics)
            implements App.Factory {
        @Override
        public App create(Tenure tenure, String name, Runnable changed) {
            return new OnDemandApp(this, tenure, name, changed);
        }
    }

    @Override
    public void serve(AdmittedRequest visit) {
        if (state == State.AWAKE && upstream != null) {
            visit.forward(upstream, () -> wentDeaf(visit));
            return;
        }
        waiting.add(visit);
        visit.whenEnded(() -> waiting.remove(visit));
        if (!tenure.isOpen()) {
            turnAwayWaiting();
        } else if (state == State.ASLEEP) {
            wake();
        }
    }

    private void wake() {
        if (backoff.isWaiting(traffic.now())) {
            refuseWaiting(APP_FAILED, "The app failed, and is started again soon.");
            return;
        }
        if (tenure.isSaving(name)) {
            awaitLastCommits();
            return;
        }
        OptionalInt launched = launcher.launch(tenure, name, this);
        if (launched.isEmpty()) {
            refuseWaiting(Answers.OVERLOADED, "The box has no room for another app.");
            return;
        }
        run = launched.getAsInt();
        startedAt = traffic.now();
        hasListened = false;
        awaitListening(startTimeout);
        changed.run();
    }

    /** A commit of the last run must not land after the next has read its state. */
    private void awaitLastCommits() {
        nextLook.cancel();
        nextLook = traffic.after(COMMIT_LOOK_GAP, () -> {
            if (!tenure.isSaving(name)) {
                takeWaiting().forEach(this::serve);
            } else if (!waiting.isEmpty()) {
                awaitLastCommits();
            }
        });
    }

    private void awaitListening(Duration patience) {
        state = State.WAKING;
        giveUp = traffic.after(patience, () -> {
            kill();
            failure = "accepted no connection within " + patience.toMillis() + " ms";
        });
    }

    @Override
    public void started(int startedRun, String address) {
        upstream = Upstream.app(Integer.toString(run), address, launcher.checkFor(run, address));
        knock(upstream);
    }

    private void knock(Upstream door) {
        if (state != State.WAKING || !door.equals(upstream)) {
            return;
        }
        var dial = Sockets.dial(traffic.loop(), door.address());
        dial.addListener(_ -> {
            if (!dial.isSuccess()) {
                traffic.after(KNOCK_GAP, () -> knock(door));
                return;
            }
            Sockets.closeNow(dial.getNow());
            if (state == State.WAKING && door.equals(upstream)) {
                listens();
            }
        });
    }

    private void listens() {
        state = State.AWAKE;
        giveUp.cancel();
        Duration took = traffic.now().since(startedAt);
        takeWaiting().forEach(this::serve);
        if (!hasListened) {
            hasListened = true;
            metrics.woke(took.toNanos());
            LOG.log(INFO, "app " + name + " woke in " + took.toMillis() + " ms, at generation " + tenure.generation());
        }
    }

    /** No connection was made, so the app has not seen the request, and it may wait for this run or the next. */
    private void wentDeaf(AdmittedRequest visit) {
        if (state == State.AWAKE && upstream != null) {
            awaitListening(DEAF_FOR);
            knock(upstream);
        }
        serve(visit);
    }

    @Override
    public void gone(int goneRun, Ending ending) {
        String why = ending.why();
        giveUp.cancel();
        boolean blameless =
                ending.kind() == Ending.Kind.INTERRUPTED || (ending.kind() == Ending.Kind.CLEAN && hasListened);
        String cause = state == State.ENDING ? failure : blameless ? null : why;
        state = State.ASLEEP;
        upstream = null;
        failure = null;
        if (cause == null) {
            backoff.reset();
            LOG.log(INFO, "app " + name + " is asleep: " + why);
        } else {
            Duration pause = backoff.failed(startedAt, traffic.now(), hasListened);
            metrics.crashed();
            LOG.log(WARNING, "app " + name + " failed: " + cause + "; no new start for " + pause.toMillis() + " ms");
        }
        takeWaiting().forEach(this::serve);
        changed.run();
    }

    @Override
    public void turnAwayWaiting() {
        refuseWaiting(Refusal.MOVING.text(), "The app is moving to another box.");
    }

    @Override
    public void stop() {
        if (state == State.WAKING || state == State.AWAKE) {
            end();
            launcher.stop(run);
        }
    }

    @Override
    public void kill() {
        if (state != State.ASLEEP) {
            end();
            launcher.kill(run);
        }
    }

    private void end() {
        state = State.ENDING;
        giveUp.cancel();
    }

    @Override
    public boolean isAwake() {
        return state != State.ASLEEP;
    }

    private void refuseWaiting(String reason, String detail) {
        takeWaiting().forEach(visit -> visit.refuse(reason, detail));
    }

    private List<AdmittedRequest> takeWaiting() {
        List<AdmittedRequest> taken = List.copyOf(waiting);
        waiting.clear();
        return taken;
    }
}
