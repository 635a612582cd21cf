package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * One wait for a run to be ready: at its start, or again after it has refused a connection or failed its {@link ReadyCheck}.
 * It ends in at most one callback. The first wait has no time limit here, since its {@link Start} has one.
 */
final class ListenWait {
    /** A start is polled after this share of the time that it has taken so far, which bounds what polling adds. */
    private static final int POLLS_PER_AGE = 16;

    private static final Duration SHORTEST_POLL = Duration.ofMillis(1);
    private static final Duration LONGEST_POLL = Duration.ofMillis(40);

    /** For a scheduled job that has outlasted the start timeout, and will hardly listen now. */
    private static final Duration JOB_POLL = Duration.ofSeconds(1);

    /** What it needs of the run's app. */
    interface Waiter {
        /** Whether the run still has requests to answer, as a server has that is closing in order. */
        boolean hasRepliesToFinish();

        /** A frozen app cannot listen, so the time limit begins anew after a lapse. */
        boolean isLapsed();

        /** Whether the run is {@link Phase.Working}. */
        boolean isWorking();

        /** Since this wait began. The time limit stands still meanwhile. */
        default Duration waitedForVolume() {
            return Duration.ZERO;
        }

        void ready();

        void notReady(Duration within);
    }

    private final AppHost host;
    private final Scheduler traffic;
    private final AppRun run;
    private final @Nullable ReadyCheck check;
    private final boolean wasReady;
    private final Waiter app;
    private LocalTick finishingAt = LocalTick.LONG_AGO;
    private boolean listens;
    private boolean over;

    ListenWait(AppHost host, AppRun run, @Nullable ReadyCheck check, boolean wasReady, Waiter app) {
        this.host = host;
        traffic = host.traffic();
        this.run = run;
        this.check = check;
        this.wasReady = wasReady;
        this.app = app;
    }

    void poll() {
        poll(traffic.now());
    }

    void cancel() {
        over = true;
        if (check != null) {
            check.cancel();
        }
    }

    /** Whether it accepts connections, and so has only its check to pass. */
    boolean listens() {
        return listens;
    }

    String complaint(Duration within) {
        return listens && check != null
                ? "was not ready within " + within.toMillis() + " ms: it " + check.complaint()
                : "accepted no connection within " + within.toMillis() + " ms" + run.whereItListens();
    }

    private void poll(LocalTick since) {
        if (!over) {
            run.dial(isListening -> {
                listens = isListening;
                if (isListening && check != null && !over) {
                    check.ask(status -> polled(since, ReadyCheck.isReady(status)));
                } else {
                    polled(since, isListening);
                }
            });
        }
    }

    private void polled(LocalTick since, boolean isReady) {
        if (over) {
            return;
        }
        Duration age = traffic.now().since(since);
        if (age.compareTo(host.startTimeout()) < 0 && app.hasRepliesToFinish() && !listens) {
            finishingAt = traffic.now();
        }
        if (isReady) {
            cancel();
            app.ready();
        } else if (app.isLapsed()) {
            traffic.after(LONGEST_POLL, this::poll);
        } else if (wasReady
                && since.orLater(finishingAt)
                        .plus(ReadyCheck.PATIENCE)
                        .plus(app.waitedForVolume())
                        .isBefore(traffic.now())) {
            cancel();
            app.notReady(age);
        } else {
            Duration pause = Spans.min(LONGEST_POLL, Spans.max(SHORTEST_POLL, age.dividedBy(POLLS_PER_AGE)));
            traffic.after(app.isWorking() ? JOB_POLL : pause, () -> poll(since));
        }
    }
}
