package lamplighter.apps;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.Route;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one run was given, and that ended before it had finished them: their clients left, or the box cut them. To close a
 * socket stops no handler, and the run may not even have read it. So a hostname cannot leave until each of its requests
 *
 * <ul>
 *   <li>is known to be finished, or
 *   <li>has had the drain timeout, and has been read, as {@linkplain AppRun#unreadBytes the kernel says}. The run must also have answered it or a later
 *       one, since a web server of its own may have queued it for a worker.
 * </ul>
 */
final class UnfinishedRequests {
    /** If more than this have had time to settle, those of each route are kept as one. */
    private static final int MOST = 1000;

    /** It takes two looks to learn that a run has closed a WebSocket. */
    private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(3);

    /** Beyond this, the oldest are kept as one that is for every route. */
    private static final int MOST_AT_ONCE = 32_000;

    private static final Duration FIRST_PROBE_GAP = Duration.ofMillis(500);
    private static final Duration COUNT_EVERY = Duration.ofMillis(250);

    private final AppRun run;
    private final Scheduler clock;
    private final Duration drain;
    private final BooleanSupplier isHeldUp;
    private final Runnable answered;
    private final SequencedSet<Entry> entries = new LinkedHashSet<>();

    /** A full listen queue drops a probe, so more follow, at gaps that double. */
    private final List<Timer> probes = new ArrayList<>(0);

    private LocalTick probedSince = LocalTick.LONG_AGO;
    private LocalTick livedAt = LocalTick.LONG_AGO;
    private LocalTick readUpTo = LocalTick.LONG_AGO;

    /** In all. A run that is held up finishes nothing, so that time counts against no request. */
    private Duration heldUp = Duration.ZERO;

    private LocalTick lookedAt;
    private boolean wasHeldUp;

    private final class Entry {
        /** Null for any. */
        final @Nullable Route route;

        final LocalTick handedAt;
        final LocalTick endedAt;
        final boolean hadReply;

        /** One that never finishes, and so gets no time to. */
        final boolean isStream;

        final LongSupplier unreadBytes;
        final Duration heldUpBefore = heldUp;
        long unread = Long.MAX_VALUE;
        LocalTick countedAt = LocalTick.LONG_AGO;
        LocalTick stuckSince = LocalTick.LONG_AGO;

        Entry(
                @Nullable Route route,
                LocalTick handedAt,
                LocalTick endedAt,
                boolean hadReply,
                boolean isStream,
                LongSupplier unreadBytes) {
            this.route = route;
            this.handedAt = handedAt;
            this.endedAt = endedAt;
            this.hadReply = hadReply;
            this.isStream = isStream;
            this.unreadBytes = unreadBytes;
        }

        /** For any number of requests, of which only the last one's end is known. */
        Entry(@Nullable Route route, LocalTick endedAt) {
            this(route, endedAt, endedAt, false, false, run.unreadBytes(null));
        }

        boolean isPassed() {
            return hadReply || endedAt.isBefore(readUpTo);
        }

        /** A worker that is busy may hold its connection, while others answer. */
        boolean isLeftBehind() {
            if (!isPassed()) {
                return false;
            }
            if (unread > 0 && countedAt.plus(COUNT_EVERY).isBefore(clock.now())) {
                long before = unread;
                unread = unreadBytes.getAsLong();
                countedAt = clock.now();
                stuckSince = unread == before && !wasHeldUp ? stuckSince : countedAt;
            }
            return unread > 0;
        }

        LocalTick countsFrom() {
            return endedAt.plus(heldUp.minus(heldUpBefore));
        }

        /** From its end, but never for longer than a wait which began then would have let it stay open. */
        boolean hasHadItsTime(LocalTick waitBegan) {
            LocalTick from = countsFrom().orEarlier(waitBegan.orLater(handedAt));
            return isStream || (!wasHeldUp && from.plus(drain).isBefore(clock.now()));
        }
    }

    /** @param answered runs when the run shows life that no client sees */
    UnfinishedRequests(AppRun run, Scheduler clock, Duration drain, BooleanSupplier isHeldUp, Runnable answered) {
        this.run = run;
        this.clock = clock;
        this.drain = drain;
        this.isHeldUp = isHeldUp;
        this.answered = answered;
        lookedAt = clock.now();
    }

    /** For each request that the run had, as it ends. */
    void ended(AppRequest request) {
        if (request.hasReachedApp() && !request.isFinished()) {
            look(isHeldUp.getAsBoolean());
            var entry = new Entry(
                    request.route(),
                    request.since(),
                    clock.now(),
                    request.hasReply(),
                    request.isReopenedByClient(),
                    request.mayStillBeRelayed() ? new OnceCut(request) : run.unreadBytes(request));
            add(entry);
            request.whenFinished(() -> {
                entries.remove(entry);
                answered.run();
            });
        }
        if (request.hasReply() || request.isFinished()) {
            readUpTo = readUpTo.orLater(request.since());
        }
    }

    /** A count that began any sooner would stop watching a connection that is empty for now. */
    private final class OnceCut implements LongSupplier {
        private final AppRequest request;
        private @Nullable LongSupplier count;

        OnceCut(AppRequest request) {
            this.request = request;
        }

        @Override
        public long getAsLong() {
            if (count == null && !request.mayStillBeRelayed()) {
                count = run.unreadBytes(request);
            }
            return count == null ? 1 : count.getAsLong();
        }
    }

    /** An earlier agent does not say which requests were left unfinished, only when the last one ended. */
    void inherit(LocalTick lastEnded) {
        add(new Entry(null, lastEnded));
    }

    private void add(Entry entry) {
        entries.add(entry);
        if (entries.size() > MOST_AT_ONCE) {
            Entry last = entries.getFirst();
            while (entries.size() > MOST_AT_ONCE / 2) {
                last = entries.removeFirst();
            }
            entries.addFirst(new Entry(null, last.endedAt));
        }
    }

    /**
     * These are the first, and stay in the order of their ends. Those that the run has read lose nothing by it. The others would wait
     * for all of its connections, and so are merged only if they alone are too many.
     */
    private void mergeByRoute(List<Entry> oldest) {
        record Kind(@Nullable Route route, boolean isRead) {}

        Set<Entry> read = oldest.stream()
                .filter(entry -> entry.isPassed() && !entry.isLeftBehind())
                .collect(toSet());
        boolean areOthersMany = oldest.size() - read.size() > MOST;
        var merged = new LinkedHashMap<Object, Entry>();
        for (Entry entry : oldest) {
            entries.remove(entry);
            var kind = new Kind(entry.route, read.contains(entry));
            if (!kind.isRead() && (!areOthersMany || entry.unreadBytes instanceof OnceCut)) {
                merged.put(entry, entry);
            } else if (merged.putIfAbsent(kind, entry) != null) {
                LocalTick end = entry.endedAt;
                merged.putLast(
                        kind,
                        kind.isRead()
                                ? new Entry(kind.route(), end, end, true, false, () -> 0)
                                : new Entry(kind.route(), end));
            }
        }
        merged.sequencedValues().reversed().forEach(entries::addFirst);
    }

    void forgetSettled() {
        look(isHeldUp.getAsBoolean());
        entries.removeIf(entry -> entry.isPassed() && entry.hasHadItsTime(clock.now()) && !entry.isLeftBehind());
        LocalTick lately = clock.now().minus(TIME_TO_SETTLE);
        List<Entry> oldest =
                entries.stream().filter(entry -> entry.endedAt.isBefore(lately)).toList();
        if (oldest.size() > MOST) {
            mergeByRoute(oldest);
        }
    }

    void noteLapse(boolean isLapsed) {
        look(isLapsed || isHeldUp.getAsBoolean());
    }

    /** The time between two looks counts only if the run was held up at neither. */
    private void look(boolean isHeldUpNow) {
        LocalTick now = clock.now();
        if (wasHeldUp || isHeldUpNow) {
            heldUp = heldUp.plus(now.since(lookedAt));
            cancelProbes();
        }
        lookedAt = now;
        wasHeldUp = isHeldUpNow;
    }

    /** Whether the run may still be at work on one of these routes, or have yet to read its request. It is probed if only that is in doubt. */
    boolean include(Predicate<Route> routes, LocalTick waitBegan) {
        look(isHeldUp.getAsBoolean());
        if (!on(routes).allMatch(entry -> entry.hasHadItsTime(waitBegan))) {
            return true;
        }
        if (!on(routes).allMatch(Entry::isPassed)) {
            probeIfDue();
            return true;
        }
        return on(routes).anyMatch(Entry::isLeftBehind);
    }

    /** Whether the run answers later requests, but has read nothing more of one on these routes for that long. */
    boolean isOneLeftBehind(Predicate<Route> routes, Duration span) {
        return on(routes)
                .anyMatch(entry ->
                        entry.isLeftBehind() && entry.stuckSince.plus(span).isBefore(clock.now()));
    }

    private Stream<Entry> on(Predicate<Route> routes) {
        return entries.stream().filter(entry -> entry.route == null || routes.test(entry.route));
    }

    void noteLife() {
        if (!probes.isEmpty()) {
            livedAt = clock.now();
        }
    }

    /** For how long the run has left the box's probes unanswered, and sent its clients nothing. */
    Duration silentFor() {
        return probes.isEmpty() ? Duration.ZERO : clock.now().since(probedSince.orLater(livedAt));
    }

    void cancelProbes() {
        probes.forEach(Timer::cancel);
        probes.clear();
    }

    private void probeIfDue() {
        LocalTick now = clock.now();
        if (probes.isEmpty()) {
            probedSince = now;
        } else if (now.isBefore(probedSince.plus(FIRST_PROBE_GAP.multipliedBy(1L << probes.size())))) {
            return;
        }
        // It bears no hostname of the app's. A connection that is closed with no answer was taken in its turn too.
        probes.add(run.probe("/", null, _ -> {
            readUpTo = readUpTo.orLater(now);
            cancelProbes();
            answered.run();
        }));
    }
}
