package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;

/**
 * Says how many more starts and fetches the machine's cores can take. Each core gets one start that wants it, so the most
 * wanted app is ready as soon as it can be. More are let in while cores idle.
 *
 * <p>Orphans have places of their own, so they wait for no other start, and keep none from beginning. Weights then share the CPU.
 *
 * <p>A start or a fetch counts for less as it drags on, so one that never ends delays the others only briefly (rule 14).
 */
final class Cores {
    /** Starts that now wait for a network may all want a core next. */
    private static final int MOST_STARTS_PER_CORE = 6;

    /** A start is seen to have stopped computing only after a while. With a second one, the core does not idle meanwhile. */
    private static final int ORPHANS_PER_CORE = 2;

    private static final int FETCHES_PER_BUSY_CORE = 2;

    /** From one source. They share one network and one disk, however many cores there are. */
    private static final int MOST_FETCHES = 8;

    /** A core that was idle for this share of the time can take more. */
    private static final double IDLE_ENOUGH = 0.3;

    private static final Duration START_COUNTS_FULLY = Duration.ofSeconds(2);
    private static final Duration FETCH_COUNTS_FULLY = Duration.ofSeconds(10);

    private record Fetch(String source, LocalTick began) {}

    private final Machine machine;
    private final int mostStarts;
    private final Scheduler clock;
    private final Set<Start> starts = new LinkedHashSet<>();
    private final List<Fetch> fetches = new ArrayList<>();
    private double idle;
    private LocalTick idleReadAt = LocalTick.LONG_AGO;

    Cores(Machine machine, int mostStarts, Scheduler clock) {
        this.machine = machine;
        this.mostStarts = mostStarts;
        this.clock = clock;
    }

    void add(Start start) {
        starts.add(start);
    }

    void remove(Start start) {
        starts.remove(start);
    }

    /** Returns what ends it. */
    Runnable addFetch(String source) {
        var fetch = new Fetch(source, clock.now());
        fetches.add(fetch);
        return () -> fetches.remove(fetch);
    }

    int placesForWanted(int wanted) {
        return places(Urgency.WANTED, wanted, _ -> 1);
    }

    /**
     * Orphans become able to start one by one, as their images and volumes come. So a start takes the more of a newcomer's places, the
     * more it is worth beside that one. The busiest orphan then waits for no quiet ones, and they begin beside it only while it pauses,
     * or while the neighbours take most of the core anyway.
     */
    int placesForOrphan(double worth, int wanted) {
        return places(
                Urgency.ORPHAN,
                wanted,
                start -> Math.min(
                        start.isOutweighed() ? 1 : ORPHANS_PER_CORE, Math.sqrt(start.worth.getAsDouble() / worth)));
    }

    private int places(Urgency urgency, int wanted, ToDoubleFunction<Start> share) {
        double counted = 0;
        double busy = 0;
        for (Start start : starts) {
            double weight =
                    start.isHeld() || start.urgency != urgency ? 0 : fading(start.ownTime(), START_COUNTS_FULLY);
            counted += weight;
            busy += weight == 0 ? 0 : weight * start.wantedCores() * share.applyAsDouble(start);
        }
        long places = Math.round(count() * (urgency == Urgency.ORPHAN ? ORPHANS_PER_CORE : 1) - busy);
        if (places < wanted) {
            places = Math.max(places, idlePlaces());
        }
        double most = Math.min(placesInAll(), MOST_STARTS_PER_CORE * count() - counted);
        return (int) Math.max(0, Math.min((double) places, most));
    }

    boolean startsAnOrphan() {
        return starts.stream().anyMatch(start -> start.urgency == Urgency.ORPHAN);
    }

    /** However much the machine has free. */
    int placesInAll() {
        return mostStarts - starts.size();
    }

    /**
     * Only fetches from the same source count, since those from another may hang, and then use nothing.
     *
     * @param others its fetches that are no part of a start
     */
    boolean mayFetch(String source, int others) {
        double fetching = others
                + fetching(fetches.stream().filter(fetch -> fetch.source().equals(source)));
        return fetching < MOST_FETCHES && (fetching < FETCHES_PER_BUSY_CORE * count() || hasIdle());
    }

    double fetching() {
        return fetching(fetches.stream());
    }

    private double fetching(Stream<Fetch> among) {
        LocalTick now = clock.now();
        return among.mapToDouble(fetch -> fading(now.since(fetch.began()), FETCH_COUNTS_FULLY))
                .sum();
    }

    boolean hasIdle() {
        return idlePlaces() > 0;
    }

    /** The share of its time for which a start is taken to wait for a core, where nothing measures that. */
    double crowding() {
        long running = starts.stream().filter(start -> !start.isHeld()).count();
        return running <= count() || idle() >= IDLE_ENOUGH ? 0 : 1 - count() / running;
    }

    private double count() {
        return Math.max(1, machine.cores());
    }

    /** The newest starts have yet to show in the idle time. */
    private long idlePlaces() {
        double cores = idle();
        LocalTick shown = idleReadAt.minus(Machine.LAG);
        return (long) (cores + 1 - IDLE_ENOUGH)
                - starts.stream()
                        .filter(start -> shown.isBefore(start.changedAt()))
                        .count();
    }

    private double idle() {
        LocalTick now = clock.now();
        if (!now.isBefore(idleReadAt.plus(Start.SAMPLE_GAP.dividedBy(4)))) {
            idle = machine.idleCores();
            idleReadAt = now;
        }
        return idle;
    }

    private static double fading(Duration age, Duration fullyFor) {
        return age.compareTo(fullyFor) <= 0 ? 1 : Spans.seconds(fullyFor) / Spans.seconds(age);
    }
}
