package lamplighter.apps;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Definition;

/**
 * Keeps a box's awake apps within its memory and its places, so that the kernel need kill none. Memory is reserved for each
 * start, and some is always left free. Apps give way by going to sleep between two requests, as {@link Displacement} says.
 */
final class Room {

    /** This share of the memory is left free, within bounds. */
    private static final int SLACK_PARTS = 20;

    private static final long LEAST_SLACK = 32L << 20;
    private static final long MOST_SLACK = 1L << 30;

    /** For an app of which nothing is known, until others have been measured. */
    private static final long FIRST_GUESS = 64L << 20;

    /** An app that ignores its stop signal takes ten times as long to go, and a visitor should not wait so long for a guess. */
    private static final Duration LIMIT_AWAITED_FOR = Duration.ofSeconds(1);

    private static final Duration LOOK_GAP = Duration.ofMillis(500);
    private static final Duration LOOK_GAP_WHEN_TIGHT = Duration.ofMillis(100);

    /** Finding that no port is free takes a call for each, so it is not asked at every turn. */
    static final Duration FULL_FOR = Duration.ofMillis(200);

    /** What came of an app's turn. */
    enum Verdict {
        STARTED,
        /** Others are stopping for it. */
        SOON,
        /** It is a suspect, and takes nothing meanwhile. */
        AWAITS_TURN,
        NO_ROOM
    }

    private final Machine machine;
    private final Scheduler traffic;
    private final Displacement displacement;
    private final Set<App> awake = new LinkedHashSet<>();

    /** For each start, until the machine shows what it took. */
    private final Map<App, Long> reservations = new HashMap<>();

    /** With what each is expected to take, until it is adopted or gone. They give way before any app does, and no app gives way to them. */
    private final Map<EarlyRun, Long> early = new LinkedHashMap<>();

    /** By runs that have only just gone, so that the machine may not show it yet. */
    private long justFreed;

    private LocalTick noPlaceUntil = LocalTick.LONG_AGO;
    private LocalTick limitAwaitedUntil = LocalTick.LONG_AGO;
    private long typicalBytes = FIRST_GUESS;
    private boolean looking;

    Room(Machine machine, Scheduler traffic) {
        this.machine = machine;
        this.traffic = traffic;
        displacement = new Displacement(machine, this::sizeOf, traffic);
    }

    /** Serves apps in their order. What is being freed for one is not given to the next. */
    final class Round {
        private long free = Long.MAX_VALUE / 2;
        private long coming;
        private long placesComing;

        Round() {
            if (isBounded()) {
                free = machine.freeMemoryBytes() - slack() - reserved();
                coming = coming();
            }
            placesComing = -1;
        }

        Verdict admit(App app, Definition version) {
            if (app.demand.neededBytes() == 0 && idleAppsMakeWayForItsLimit()) {
                return Verdict.SOON;
            }
            Verdict verdict = admit(app, version, needOf(app));
            // A margin is only a guess. Each try without it either works or raises the least.
            boolean lacksOnlyMargin = app.demand.leastBytes() < free && free < app.demand.neededBytes();
            return verdict == Verdict.NO_ROOM && lacksOnlyMargin ? admit(app, version, free) : verdict;
        }

        /**
         * A start of unknown size may take all that its limit allows, and sooner than anybody could give way. Most take far less, so
         * no app in use gives way to that limit, and nobody is refused for it.
         */
        private boolean idleAppsMakeWayForItsLimit() {
            long limit = machine.usualLimitBytes();
            if (limit == 0 || !isBounded()) {
                return false;
            }
            long lacking = limit - free;
            long freed = lacking > coming ? displacement.free(awake, lacking - coming, 0) : 0;
            coming += freed;
            limitAwaitedUntil = freed > 0 ? traffic.now().plus(LIMIT_AWAITED_FOR) : limitAwaitedUntil;
            return lacking > 0 && coming > 0 && traffic.now().isBefore(limitAwaitedUntil);
        }

        private Verdict admit(App app, Definition version, long need) {
            // One that is only restarting may be as tight as it was. Alone, it may have whatever there is.
            long lacking = awake.isEmpty() && early.isEmpty() && app.demand.neededBytes() <= machine.memoryBytes()
                    ? 0
                    : need - free - (app.isReturning() ? slack() / 2 : 0);
            LocalTick now = traffic.now();
            if (lacking <= 0 && noPlaceUntil.isBefore(now)) {
                if (!app.tenure.takeTurn()) {
                    return Verdict.AWAITS_TURN;
                } else if (app.launch(version)) {
                    free -= need;
                    awake.add(app);
                    if (isBounded()) {
                        reservations.put(app, need);
                    }
                    lookLater();
                    return Verdict.STARTED;
                }
                noPlaceUntil = now.plus(FULL_FOR);
            }
            if (placesComing < 0) {
                placesComing = awake.stream().filter(App::isEnding).count();
            }
            boolean lacksPlace = !noPlaceUntil.isBefore(now);
            coming += discardEarly(lacking - coming, lacksPlace);
            lacksPlace &= early.isEmpty();
            if (!makeWay(app, lacking - coming, lacksPlace && placesComing == 0)) {
                return Verdict.NO_ROOM;
            }
            free -= need;
            placesComing -= lacksPlace ? 1 : 0;
            return Verdict.SOON;
        }

        private boolean makeWay(App app, long bytes, boolean place) {
            if (bytes <= 0 && !place) {
                return true;
            }
            List<App> leaving = displacement.makeWay(app, awake, bytes);
            coming += leaving.stream().mapToLong(Room.this::sizeOf).sum();
            placesComing += leaving.size();
            return !leaving.isEmpty();
        }
    }

    /** Launches it, if it fits in what is free. */
    boolean admit(EarlyRun run) {
        long need = run.neededBytes() > 0 ? run.neededBytes() : typicalBytes;
        if (need > new Round().free || !noPlaceUntil.isBefore(traffic.now()) || !run.launch()) {
            return false;
        }
        early.put(run, need);
        lookLater();
        return true;
    }

    /** It is its app's now. */
    void forget(EarlyRun run) {
        early.remove(run);
        noPlaceUntil = LocalTick.LONG_AGO;
    }

    void gone(EarlyRun run) {
        showAsComing(sizeOf(run));
        forget(run);
    }

    /** Those that are worth least go first. Returns how many bytes that frees. */
    private long discardEarly(long bytes, boolean place) {
        long freed = 0;
        for (EarlyRun run : early.keySet().stream()
                .sorted(Comparator.comparingDouble(EarlyRun::worth))
                .toList()) {
            if (run.isSealed()
                    && (freed < bytes || (place && early.keySet().stream().allMatch(EarlyRun::isSealed)))) {
                freed += sizeOf(run);
                run.discard("the box is short of room");
            }
        }
        return freed;
    }

    private long sizeOf(EarlyRun run) {
        return Math.max(run.heldBytes(), early.getOrDefault(run, 0L));
    }

    private long untakenByEarly() {
        return early.keySet().stream()
                .mapToLong(run -> sizeOf(run) - run.heldBytes())
                .sum();
    }

    Collection<App> awake() {
        return Collections.unmodifiableSet(awake);
    }

    void ready(App app) {
        displacement.ready(app);
        if (isBounded()) {
            traffic.after(
                    Machine.LAG,
                    () -> reservations.computeIfPresent(app, (_, bytes) -> app.isStarting() ? bytes : null));
        }
    }

    void inherit(App app) {
        if (app.isStarting() && isBounded()) {
            reservations.put(app, needOf(app));
        }
        awake.add(app);
        lookLater();
    }

    void gone(App app) {
        showAsComing(sizeOf(app));
        reservations.remove(app);
        awake.remove(app);
        noPlaceUntil = LocalTick.LONG_AGO;
    }

    private void showAsComing(long freed) {
        if (isBounded()) {
            justFreed += freed;
            traffic.after(Machine.LAG, () -> justFreed -= freed);
        }
    }

    /** What apps could have in all, or 0 if there is no known end to it. */
    long bytesForApps() {
        if (!isBounded()) {
            return 0;
        }
        long held = awake.stream().mapToLong(app -> app.demand.heldBytes()).sum()
                + early.keySet().stream().mapToLong(EarlyRun::heldBytes).sum();
        return Math.max(1, Math.min(machine.memoryBytes(), held + machine.freeMemoryBytes()) - slack());
    }

    private void lookLater() {
        if (!looking && !(awake.isEmpty() && early.isEmpty()) && isBounded()) {
            looking = true;
            boolean tight = machine.freeMemoryBytes() < machine.memoryBytes() / 2;
            traffic.after(tight ? LOOK_GAP_WHEN_TIGHT : LOOK_GAP, this::look);
        }
    }

    /** Apps grow, also into what a start is owed. Idle ones sleep once the slack is touched, and others once half of it is gone. */
    private void look() {
        looking = false;
        long[] sizes = LongStream.concat(
                        LongStream.of(FIRST_GUESS),
                        awake.stream().filter(app -> !app.isStarting()).mapToLong(app -> app.demand.heldBytes()))
                .filter(bytes -> bytes > 0)
                .sorted()
                .toArray();
        typicalBytes =
                sizes[(sizes.length - 1) / 2]; // By a mean, one huge app would make every stranger evict the rest.
        long lacking = slack() + overrun() + owed() + untakenByEarly() - machine.freeMemoryBytes() - coming();
        lacking -= discardEarly(lacking, false);
        if (lacking > 0 && awake.size() > 1) {
            displacement.free(awake, lacking, lacking - slack() / 2);
        }
        interruptStartsThatCannotFit();
        lookLater();
    }

    /**
     * What is coming may take as long as an app's stop, and a start does not wait for it. One that has nowhere left to grow queues
     * again, since it has served nobody yet.
     */
    private void interruptStartsThatCannotFit() {
        long free = machine.freeMemoryBytes();
        if (free >= slack() || awake.stream().noneMatch(App::isEnding)) {
            return;
        }
        while (owed() > free) {
            App largest = owedTo().max(Comparator.comparingLong(this::untaken)).orElseThrow();
            largest.wants.setMadeWay(true);
            ((Phase.Awake) largest.phase()).run().kill("the box is short of room");
        }
    }

    /** A start that has far outgrown its reservation is taken to grow by half again. */
    private long overrun() {
        return reservations.entrySet().stream()
                .filter(start ->
                        start.getKey().isStarting() && start.getKey().demand.heldBytes() > 2 * start.getValue())
                .mapToLong(start -> start.getKey().demand.heldBytes() / 2)
                .sum();
    }

    private long reserved() {
        return overrun()
                + untakenByEarly()
                + reservations.keySet().stream().mapToLong(this::untaken).sum();
    }

    /** What starts of a known size have yet to take. A guess only keeps other starts out. */
    private long owed() {
        return owedTo().mapToLong(this::untaken).sum();
    }

    private Stream<App> owedTo() {
        return awake.stream().filter(app -> app.isStarting() && app.demand.neededBytes() > 0);
    }

    private long untaken(App app) {
        return Math.max(0, reservations.getOrDefault(app, 0L) - app.demand.heldBytes());
    }

    private long coming() {
        return justFreed
                + early.keySet().stream()
                        .filter(run -> !run.isSealed())
                        .mapToLong(this::sizeOf)
                        .sum()
                + awake.stream().filter(App::isEnding).mapToLong(this::sizeOf).sum();
    }

    private long needOf(App app) {
        return app.demand.neededBytes() > 0 ? app.demand.neededBytes() : typicalBytes;
    }

    private long sizeOf(App app) {
        return app.demand.heldBytes() > 0 ? app.demand.heldBytes() : needOf(app);
    }

    private boolean isBounded() {
        return machine.memoryBytes() != Long.MAX_VALUE;
    }

    private long slack() {
        return Math.clamp(machine.memoryBytes() / SLACK_PARTS, LEAST_SLACK, MOST_SLACK);
    }
}
