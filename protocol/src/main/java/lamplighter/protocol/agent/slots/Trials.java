package lamplighter.protocol.agent.slots;

import static java.util.stream.Collectors.partitioningBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Suspicion;
import org.jspecify.annotations.Nullable;

/**
 * Holds the {@linkplain Suspicion suspects} on this box apart in time. They start one at a time, and the binding names each before
 * it does. So if the box dies, its heir knows which app to hold back. An app that outlives its turn runs on freely.
 *
 * <p>No suspect waits beyond {@link #LONGEST_WAIT} after the claim. Where the turns would not fit in that, several share one, and a
 * death then only narrows them down.
 */
final class Trials {
    /** With a failover, that stays well within the deadline for an orphan. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    /** How long a start waits for the bucket to take its name. In an outage, serving comes first. */
    private static final Duration WRITTEN_WITHIN = Duration.ofSeconds(3);

    /** A turn counts from when the app is ready, or from this long after its start began. */
    private static final Duration SLOW_START = Duration.ofSeconds(10);

    private static final Duration TICK = Duration.ofMillis(100);

    private static final class Suspect {
        final HeldApp app;
        final LocalTick since;
        final List<Runnable> starts = new ArrayList<>();

        @Nullable
        LocalTick calledAt;

        @Nullable
        LocalTick runsFrom;

        boolean isReported;

        Suspect(HeldApp app, LocalTick since) {
            this.app = app;
            this.since = since;
        }

        Inquest inquest() {
            return app.tenure().inquest();
        }

        boolean mayHaveRun() {
            return inquest().mayHaveRunAtLastDeath(app.app().id(), since);
        }

        void start() {
            starts.forEach(Runnable::run);
            starts.clear();
        }
    }

    private final OwnershipContext ownership;
    private final Context context;
    private final Map<HeldApp, Suspect> waiting = new LinkedHashMap<>();
    private final Map<HeldApp, Suspect> onTrial = new LinkedHashMap<>();
    private boolean ticking;

    Trials(OwnershipContext ownership) {
        this.ownership = ownership;
        this.context = ownership.context();
    }

    boolean isOwedTurn(HeldApp app) {
        Suspect called = onTrial.get(app);
        return called != null
                ? called.runsFrom == null
                : app.tenure().inquest().isUntried(app.app().id());
    }

    /** Runs the task once the app may be launched, or has left. */
    void awaitTurn(HeldApp app, LocalTick wantedAt, Runnable start) {
        if (!isOwedTurn(app)) {
            start.run();
            return;
        }
        Suspect called = onTrial.get(app);
        (called != null ? called : waiting.computeIfAbsent(app, _ -> new Suspect(app, wantedAt))).starts.add(start);
        if (!ticking) {
            tick();
        }
    }

    void isReady(HeldApp app) {
        app.tenure().inquest().isReady(app.app());
        Suspect suspect = onTrial.get(app);
        if (suspect != null && suspect.runsFrom != null) {
            suspect.runsFrom = suspect.runsFrom.orEarlier(context.now());
            suspect.inquest().began(app.app().id());
        }
    }

    /** What the holding's binding is to say. */
    Suspicion.Trial in(Holding holding) {
        var names = new TreeMap<AppId, String>();
        onTrial.keySet().stream()
                .filter(app -> app.tenure().equals(holding))
                .forEach(app -> names.put(app.app().id(), app.app().name()));
        if (names.isEmpty()) {
            return Suspicion.Trial.BETWEEN;
        }
        Inquest inquest = holding.inquest();
        names.putAll(inquest.sharingTheTurnOf(names.keySet()));
        boolean decisive = names.size() == 1
                && onTrial.size() == 1
                && onTrial.values().stream()
                        .allMatch(
                                alone -> inquest.wouldBeToBlame(alone.app.app().id()));
        return new Suspicion.Trial(names, decisive, inquest.ageAtLastDeath(names.firstKey()));
    }

    private void tick() {
        List<Holding> concerned =
                new ArrayList<>(onTrial.keySet().stream().map(HeldApp::tenure).toList());
        dismiss(waiting);
        dismiss(onTrial);
        if (onTrial.values().stream().allMatch(this::hasOutlivedTurn)) {
            onTrial.clear();
        }
        callNext();
        onTrial.keySet().forEach(app -> concerned.add(app.tenure()));
        List<Holding> unwritten = concerned.stream()
                .distinct()
                .filter(holding -> holding.inquest().hasNews())
                .toList();
        unwritten.forEach(Holding::proceed);
        for (Suspect suspect : onTrial.values()) {
            if (suspect.runsFrom == null
                    && suspect.calledAt != null
                    && (unwritten.isEmpty() || context.elapsed(suspect.calledAt, WRITTEN_WITHIN))) {
                suspect.runsFrom = context.now().plus(SLOW_START);
                // Its visitors may have given up, and a turn says nothing of an app that sleeps through it.
                ownership.apps().wake(suspect.app, Want.VISITOR, 0);
                suspect.start();
            }
        }
        ticking = !waiting.isEmpty() || !onTrial.isEmpty();
        if (ticking) {
            context.after(TICK, this::tick);
        }
    }

    private static void dismiss(Map<HeldApp, Suspect> suspects) {
        for (Suspect suspect : List.copyOf(suspects.values())) {
            if (!suspect.app.tenure().isOpen()
                    || !suspect.inquest().suspects(suspect.app.app().id())) {
                suspects.remove(suspect.app);
                suspect.start();
            }
        }
    }

    private boolean hasOutlivedTurn(Suspect suspect) {
        return suspect.runsFrom != null
                && context.elapsed(suspect.runsFrom, suspect.inquest().turn());
    }

    /** Those that have shared a turn in vain must be split, however long a turn is. */
    private static Duration longestWait(Suspect suspect) {
        boolean narrowed = !suspect.app.tenure().binding().suspicion().among().isEmpty();
        return narrowed ? Spans.max(LONGEST_WAIT, suspect.inquest().turn().plus(SLOW_START)) : LONGEST_WAIT;
    }

    /** An app that was not seen to run at the last death never waits. It shares the turn, or another would be blamed for its harm. */
    private void callNext() {
        boolean isFree = onTrial.isEmpty();
        Map<Boolean, List<Suspect>> bySeen = waiting.values().stream()
                .filter(suspect -> !suspect.inquest().awaitsBeat() || context.elapsed(suspect.since, WRITTEN_WITHIN))
                .collect(partitioningBy(Suspect::mayHaveRun));
        List<Suspect> seen = bySeen.getOrDefault(true, List.of());
        for (int place = 0; place < seen.size(); place++) {
            Suspect suspect = seen.get(place);
            LocalTick deadline = suspect.inquest().claimedAt.plus(longestWait(suspect));
            Duration left = deadline.leftAt(context.now());
            long turnsLeft = 1 + left.dividedBy(suspect.inquest().turn());
            if (left.isZero()
                    || (!isFree && decidesNothingBy(deadline))
                    || (isFree && place < Math.ceilDiv(seen.size(), turnsLeft))) {
                call(suspect);
            } else if (!suspect.isReported) {
                suspect.isReported = true;
                context.report(
                        Event.APP_AWAITS_TRIAL,
                        "app %s waits up to %d s for its turn: it and others ran on boxes that died in a row"
                                .formatted(suspect.app.app().name(), left.toSeconds()));
            }
        }
        bySeen.getOrDefault(false, List.of()).forEach(this::call);
    }

    /** Whether the turn that runs could show its harm only later. Whoever waits would share that turn in the end, and so waits for nothing. */
    private boolean decidesNothingBy(LocalTick deadline) {
        return onTrial.values().stream()
                .allMatch(suspect -> suspect.calledAt != null
                        && deadline.isBefore(suspect.calledAt.plus(Duration.ofSeconds(suspect.inquest()
                                .ageAtLastDeath(suspect.app.app().id())))));
    }

    private void call(Suspect suspect) {
        suspect.calledAt = context.now();
        suspect.inquest().tries(suspect.app.app().id());
        waiting.remove(suspect.app);
        onTrial.put(suspect.app, suspect);
    }
}
