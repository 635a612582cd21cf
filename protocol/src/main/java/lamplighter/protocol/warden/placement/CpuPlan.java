package lamplighter.protocol.warden.placement;

import lamplighter.protocol.state.beat.Cost;

/**
 * What an heir's cores would have to do. Owners and wardens judge by the same two figures, so the box that keeps an orphan's image is the
 * one that gets it. See journal/heirs-by-traffic.md.
 *
 * @param milliCores that the box has, or 0 if that is not known
 * @param serving the millicores that its apps' requests take
 * @param startMillis the CPU of the starts that it has yet to make
 */
record CpuPlan(long milliCores, long serving, long startMillis) {
    /** The share of its cores that a box is counted on to give starts, however busy. More would be taken from its visitors. */
    private static final double LEAST_FOR_STARTS = 0.05;

    /** Of a box's cores. Loads wander by about this much. */
    private static final double STEP = 0.1;

    CpuPlan plus(Cost cost) {
        return new CpuPlan(milliCores, serving + cost.milliCores(), startMillis + Seat.startMillis(cost));
    }

    CpuPlan minus(Cost cost) {
        return new CpuPlan(milliCores, serving - cost.milliCores(), startMillis - Seat.startMillis(cost));
    }

    /** How many tenths of the box's cores those apps would need beyond its target. It is 0 for quiet apps, however full the box is. */
    int overloadBy(Cost cost) {
        double over =
                Math.min((double) cost.milliCores(), serving + cost.milliCores() - Seat.TARGET.ofCpu() * milliCores);
        return milliCores == 0 ? 0 : Math.clamp(Math.round(over / milliCores / STEP), 0, 15);
    }

    /** In how many milliseconds the last of its starts would have had its CPU, with these too. */
    long startsEndWith(Cost cost) {
        return Math.round((startMillis + Seat.startMillis(cost)) / freeCores());
    }

    /** What its apps leave for starts. The keeper, the guard and the kernel take the rest, which no app is charged for. */
    double freeCores() {
        double cores = milliCores == 0 ? 1 : milliCores / 1000.0;
        return Math.max(LEAST_FOR_STARTS * cores, Seat.TARGET.ofCpu() * cores - serving / 1000.0);
    }
}
