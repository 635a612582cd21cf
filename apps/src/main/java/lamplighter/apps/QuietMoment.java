package lamplighter.apps;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.apps.AppRequest.Endpoint;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Finds a moment at which some apps can be stopped with no request cut, while they go on serving.
 *
 * <p>Quick requests flow for as long as any long one is in flight. Only a request like those long ones, by its
 * {@link Endpoint}, is held, or overlapping long polls would never leave a gap. Once no long request is left, all are held
 * for the instant that the quick ones need.
 * So is one that the end of the wait might cut. A held request has reached no app, so it can go to the next run or owner.
 *
 * <p>Nothing here is final, and nothing is cut: {@link #mayCut} only says what an urgent move does not wait for.
 */
final class QuietMoment {
    private static final Duration TICK = Duration.ofMillis(10);

    /** A request is long from this age, which is also the longest that quick requests are held at a time. */
    private static final Duration LONG = Duration.ofMillis(500);

    private static final int MOST_QUICK_ENDPOINTS = 1000;

    /** An endpoint whose requests end this many times sooner than the oldest has lasted is not yet in the way. */
    private static final int MUCH_SHORTER = 4;

    private final SlotApps slot;
    private final Predicate<AppRequest> concerns;
    private final boolean urgent;
    private final Duration drain;
    private final Scheduler scheduler;
    private final LocalTick began;
    private final LocalTick end;
    private final Map<Endpoint, Duration> longestOn = new HashMap<>();
    private final Set<Endpoint> seenToEnd = new HashSet<>();
    private final Set<Endpoint> seenQuick = new HashSet<>();
    private List<AppRequest> longOnes = List.of();
    private Duration oldest = Duration.ZERO;
    private Duration heldUp = Duration.ZERO;
    private boolean holdsAll;
    private Timer nextTick = Timer.NONE;

    /** @param concerns the requests of the apps that are to stop */
    QuietMoment(SlotApps slot, Predicate<AppRequest> concerns, boolean urgent, Duration drain, Scheduler scheduler) {
        this.slot = slot;
        this.concerns = concerns;
        this.urgent = urgent;
        this.drain = drain;
        this.scheduler = scheduler;
        began = scheduler.now();
        end = began.plus(drain.multipliedBy(2));
    }

    /** Answers false if the move is not urgent and would cut something. After true, every new request is held. */
    void await(Consumer<Boolean> quiet) {
        LocalTick now = scheduler.now();
        List<AppRequest> inFlight = slot.inFlight(concerns);
        List<AppRequest> awaited =
                inFlight.stream().filter(request -> !mayCut(request, now)).toList();
        boolean wouldCut = awaited.size() < inFlight.size()
                || inFlight.stream().anyMatch(request -> request.isLasting(now, drain));
        if (wouldCut && !urgent) {
            quiet.accept(false);
        } else if (awaited.isEmpty()) {
            holdsAll = true;
            quiet.accept(true);
        } else {
            noteLongRequests(awaited, now);
            // Until the first requests have had time to prove long, holding all might be in vain.
            holdsAll = longOnes.isEmpty() && began.plus(LONG).isBefore(now);
            nextTick = scheduler.after(TICK, () -> await(quiet));
            slot.reconsiderHeld();
        }
    }

    /** The apps could do no work for that long, so it does not count against their requests. */
    void extend(Duration span) {
        heldUp = heldUp.plus(span);
    }

    /** When it would have begun, had no app been held up since. */
    LocalTick countsFrom() {
        return began.plus(heldUp);
    }

    void cancel() {
        nextTick.cancel();
    }

    /** Whether a request that has that long left is sure of the drain timeout, or of far more than its kind is known to take. */
    static boolean hasTime(Duration left, Duration drain, @Nullable Duration known) {
        return left.compareTo(drain) >= 0
                || (known != null && known.multipliedBy(MUCH_SHORTER).compareTo(left) <= 0);
    }

    boolean holds(AppRequest request) {
        if (!concerns.test(request)) {
            return false;
        } else if (holdsAll) {
            return true;
        }
        Endpoint endpoint = request.endpoint();
        Duration longest = longestOn.get(endpoint);
        Duration known = longest == null && seenQuick.contains(endpoint) ? LONG : longest;
        boolean isInTheWay = longest != null
                && !(seenToEnd.contains(endpoint)
                        && longest.multipliedBy(MUCH_SHORTER).compareTo(oldest) < 0);
        return isInTheWay || !hasTime(end.leftAt(scheduler.now()), drain, known);
    }

    void noteEnded(AppRequest request) {
        if (request.hasReply()
                && scheduler.now().isBefore(request.since().plus(LONG))
                && seenQuick.size() < MOST_QUICK_ENDPOINTS) {
            seenQuick.add(request.endpoint());
        }
    }

    /** Each request gets the drain timeout from when the wait or the request began, and all of them twice that. An event stream gets it only from its own start. */
    boolean mayCut(AppRequest request, LocalTick now) {
        LocalTick deadline =
                began.orLater(request.since()).plus(drain).orEarlier(end).plus(heldUp);
        return (request.isReopenedByClient() && request.isLasting(now, drain)) || deadline.isBefore(now);
    }

    private void noteLongRequests(List<AppRequest> awaited, LocalTick now) {
        longOnes.stream().filter(AppRequest::hasEnded).forEach(request -> seenToEnd.add(request.endpoint()));
        longOnes = awaited.stream()
                .filter(request -> request.since().plus(LONG).isBefore(now))
                .toList();
        oldest = Duration.ZERO;
        for (AppRequest request : longOnes) {
            Duration age = now.since(request.since());
            longestOn.merge(request.endpoint(), age, Spans::max);
            oldest = Spans.max(oldest, age);
        }
    }
}
