package lamplighter.apps;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.volume.Excuse;
import org.jspecify.annotations.Nullable;

/**
 * Tells a hung run from a slow one (rule 15). A run is hung when, for the whole timeout, it has answered nothing though
 * it had two requests or more, and one of them has been given up.
 *
 * <p>The time in which it waits for its volume does not count (rule 29). Nor is it judged while it has mostly waited for a core, and has had
 * little of one (rule 20): a restart would only add to the work of its box.
 *
 * <p>An app that serves only long polls looks the same. So half way through, the box sends {@code GET /} itself, and
 * any answer but 502 clears the app. One long job alone on a server with one thread is never judged.
 */
final class HangDetector {
    private static final int BAD_GATEWAY = 502;
    private static final int LEAST_UNANSWERED = 2;
    private static final int LOOKS_PER_TIMEOUT = 12;

    /** Of the timeout. A run that spins is judged once it has had that much CPU, however crowded its box is. */
    private static final double ENOUGH_CPU = 0.1;

    private final AppRun run;
    private final Duration timeout;
    private final Scheduler traffic;
    private final BooleanSupplier mayBeReplying;
    private final Supplier<Excuse> excuses;
    private final Runnable hung;
    private Excuse excuse = Excuse.none();
    private int unanswered;
    private boolean givenUp;
    private LocalTick silentSince = LocalTick.LONG_AGO;
    private @Nullable AppRequest latest;
    private @Nullable Timer probe;
    private boolean probeUnanswered;
    private @Nullable RunUsage atFirstLook;
    private @Nullable Timer nextLook;

    /**
     * @param timeout zero never to judge
     * @param mayBeReplying whether it has a reply under way whose pieces this agent does not see
     */
    HangDetector(
            AppRun run,
            Duration timeout,
            Scheduler traffic,
            BooleanSupplier mayBeReplying,
            Supplier<Excuse> excuses,
            Runnable hung) {
        this.excuses = excuses;
        this.mayBeReplying = mayBeReplying;
        this.run = run;
        this.timeout = timeout;
        this.traffic = traffic;
        this.hung = hung;
    }

    void asked(AppRequest request) {
        latest = request;
        if (unanswered++ == 0) {
            silentSince = request.since();
            excuse = excuses.get().withFewSaves();
            if (nextLook == null && timeout.isPositive()) {
                lookLater();
            }
        }
    }

    /** A request ended with no reply. */
    void givenUp() {
        givenUp = unanswered > 0;
    }

    /** The run has shown life, or has had no chance to. */
    void clear() {
        unanswered = 0;
        givenUp = false;
        latest = null;
        atFirstLook = null;
        probeUnanswered = false;
        if (probe != null) {
            probe.cancel();
            probe = null;
        }
    }

    /** For how long it has been silent, once the box's own request has gone unanswered too. */
    @Nullable
    Duration suspectFor() {
        return probeUnanswered ? silentFor() : null;
    }

    private Duration silentFor() {
        return Spans.max(Duration.ZERO, traffic.now().since(silentSince).minus(excuse.soFar()));
    }

    private boolean isStarved(RunUsage before) {
        RunUsage now = run.usage();
        return now.cpu().minus(before.cpu()).compareTo(Spans.times(timeout, ENOUGH_CPU)) < 0
                && now.waitedForCore()
                                .minus(before.waitedForCore())
                                .compareTo(silentFor().dividedBy(2))
                        > 0;
    }

    private void lookLater() {
        nextLook = traffic.after(timeout.dividedBy(LOOKS_PER_TIMEOUT), this::look);
    }

    private void look() {
        nextLook = null;
        if (latest == null) {
            return;
        }
        Duration silent = silentFor();
        if (!latest.isAllowed() || mayBeReplying.getAsBoolean()) {
            clear();
            return;
        } else if (probe != null) {
            probeUnanswered = true;
        } else if (unanswered >= LEAST_UNANSWERED && silent.compareTo(Spans.times(timeout, 0.5)) >= 0) {
            probe = run.probe("/", latest, status -> {
                if (status > 0 && status != BAD_GATEWAY) {
                    clear();
                }
            });
        }
        atFirstLook = atFirstLook == null ? run.usage() : atFirstLook;
        if (givenUp && suspectFor() != null && silent.compareTo(timeout) >= 0 && !isStarved(atFirstLook)) {
            hung.run();
        } else {
            lookLater();
        }
    }
}
