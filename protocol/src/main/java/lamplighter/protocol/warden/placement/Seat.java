package lamplighter.protocol.warden.placement;

import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Measure;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.roster.Member;

/**
 * One box as placement sees it: what it has, what it uses, and what it would use if the fleet were even. Load is due to a box
 * in proportion to its size times its weight.
 */
final class Seat {
    /**
     * How far over its due a box may be: by a factor, or by a share of its size, so that no app is restarted to even out a trifle.
     * The rest say the most of each limit in any case.
     */
    record Bound(double factor, double trifle, double ofMemory, double ofCpu, double ofRequests) {
        double most(Measure measure) {
            return switch (measure) {
                case MEMORY -> ofMemory;
                case CPU -> ofCpu;
                case REQUESTS -> ofRequests;
                case APPS -> Double.MAX_VALUE; // Idle apps sleep to free their places.
            };
        }
    }

    /** Moves stop here. */
    static final Bound TARGET = new Bound(1.07, 0.025, 0.96, 0.85, 0.75);

    /** Moves begin here. The gap between the two lets placement come to rest. */
    static final Bound LIMIT = new Bound(1.15, 0.05, 1, 0.92, 0.90);

    private static final long GUESSED_START_MILLIS = 1000;
    private static final Measure[] MEASURES = Measure.values();

    final Member member;
    final long seed;
    final Cost limits;
    final boolean full;
    final boolean proven;
    final boolean doubted;

    /** Apps that are still to start on it, by the moves made so far, and the CPU that they need for that. */
    private int arriving;

    private long arrivingMillis;

    private Cost due = Cost.NONE;
    private Cost use = Cost.NONE;

    /** The part of its use that it would free by putting idle apps to sleep. */
    private Cost idle = Cost.NONE;

    Seat(Member member, Loads loads) {
        this.member = member;
        seed = Rendezvous.seed(member);
        limits = loads.limitsOf(member);
        full = loads.isFull(member);
        Beat.Load load = loads.of(member);
        proven = load.starts().proven();
        doubted = loads.doubts(member);
        // Places are shared out among apps, so refusals begin before all are taken. No move ends those of one app
        // alone.
        int open = load.usage().total().requests();
        int ofOneApp = load.apps().stream().mapToInt(AppLoad::open).max().orElse(0);
        if (load.usage().refused() > 0 && open - ofOneApp > limits.requests() / 5) {
            use = new Cost(0, 0, Math.max(0, limits.requests() - open), 0);
        }
    }

    /** Sets what is due to each of those, once they have been given that much more. */
    static void shareOut(List<Seat> seats, Cost coming) {
        Cost total = seats.stream().map(seat -> seat.use).reduce(coming, Cost::plus);
        double memory =
                seats.stream().mapToDouble(seat -> seat.size(Measure.MEMORY)).sum();
        double cpu = seats.stream().mapToDouble(seat -> seat.size(Measure.CPU)).sum();
        for (Seat seat : seats) {
            seat.due = new Cost(
                    memory == 0 ? 0 : Math.round(total.mebibytes() * seat.size(Measure.MEMORY) / memory),
                    cpu == 0 ? 0 : Math.round(total.milliCores() * seat.size(Measure.CPU) / cpu),
                    0,
                    0);
        }
    }

    void holds(SlotLoad slot) {
        add(slot.cost());
        idle = slot.isIdle() ? idle.plus(slot.cost()) : idle;
    }

    void add(Cost cost) {
        use = use.plus(cost);
    }

    void remove(Cost cost) {
        use = use.minus(cost);
    }

    /** Of those apps' starts. Where it has not been measured, they count alike. */
    static long startMillis(Cost cost) {
        return cost.startMillis() > 0 ? cost.startMillis() : cost.apps() * GUESSED_START_MILLIS;
    }

    void expect(Cost cost) {
        arriving += cost.apps();
        arrivingMillis += startMillis(cost);
    }

    long arrivingMillis() {
        return arrivingMillis;
    }

    /** By how much the last of its starts would end later than that, with these too. Not at all while it has a core for each, and is not busy. */
    long lateWith(Cost cost, long fairMillis) {
        return limits.milliCores() == 0 || (arriving < cores() && !isBusy())
                ? 0
                : Math.max(0, cpu().startsEndWith(cost) - fairMillis);
    }

    CpuPlan cpu() {
        return new CpuPlan(limits.milliCores(), use.milliCores(), arrivingMillis);
    }

    /** Whether its apps leave so little that even a lone start would take twice its time. */
    boolean isBusy() {
        return cores() - use.milliCores() / 1000.0 < 0.5;
    }

    int cores() {
        return (int) Math.max(1, limits.milliCores() / 1000);
    }

    /** Whether it can run that much more, and stay within that share of its limits. */
    boolean hasRoom(Cost cost, double share) {
        return !full && fits(cost, share);
    }

    boolean fits(Cost cost, double share) {
        for (Measure measure : MEASURES) {
            long limit = measure.of(limits);
            double room = measure == Measure.APPS ? limit : share * limit;
            if (limit > 0 && measure.of(cost) > 0 && measure.of(use) - measure.of(idle) + measure.of(cost) > room) {
                return false;
            }
        }
        return true;
    }

    /** By what share of its size it would be over the bound with that much more, in the worst measure that this adds to. */
    double excessWith(Cost cost, Bound bound) {
        double excess = -1;
        for (Measure measure : MEASURES) {
            if (measure.of(cost) > 0) {
                excess = Math.max(excess, excess(measure, measure.of(use) + measure.of(cost), bound));
            }
        }
        return excess;
    }

    double excess(Measure measure, Bound bound) {
        return excess(measure, measure.of(use), bound);
    }

    /** Negative if that amount is within the bound. */
    double excess(Measure measure, long amount, Bound bound) {
        double limit = measure.of(limits);
        if (limit == 0) {
            return -1;
        }
        double even = measure.of(due) / limit;
        double fair = measure.isBalanced() ? Math.max(bound.factor * even, even + bound.trifle) : Double.MAX_VALUE;
        return amount / limit - Math.min(fair, bound.most(measure));
    }

    double shareUsed(Measure measure) {
        return (double) measure.of(use) / Math.max(1, measure.of(limits));
    }

    /** Whether it is running out of that, however the others fare. */
    boolean isShortOf(Measure measure, Bound bound) {
        return measure.of(use) - measure.of(idle) > bound.most(measure) * measure.of(limits);
    }

    /** Whether its apps take under half of the memory that is due to it. */
    boolean isBare() {
        return 2 * use.mebibytes() < due.mebibytes();
    }

    /** Whether it is well under its due of memory and CPU, where that is more than a trifle. */
    boolean isHungry() {
        return Stream.of(Measure.MEMORY, Measure.CPU)
                .allMatch(measure ->
                        measure.of(use) <= Math.max(LIMIT.trifle * measure.of(limits), measure.of(due) / TARGET.factor)
                                || measure.of(limits) == 0);
    }

    private double size(Measure measure) {
        return measure.of(limits) * member.profile().weight();
    }
}
