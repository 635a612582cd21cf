package lamplighter.protocol.cluster;

import java.util.Optional;

/**
 * What {@code cluster set} changes. It travels in the roster.
 *
 * @param leaseMillis the lease, or 0 to follow the fleet's size and the budget
 * @param budget the requests a second that the bucket takes before it throttles
 */
public record Settings(long leaseMillis, int budget, boolean rebalance, boolean witness) {
    public static final Settings DEFAULT = new Settings(0, 3000, true, false);

    /** A lone survivor has about 25 s for its claims, at two requests each, within 88% of the budget. */
    private static final int SLOTS_PER_REQUEST = 11;

    public Settings {
        if (leaseMillis != 0
                && (leaseMillis < Timings.SHORTEST_LEASE.toMillis()
                        || leaseMillis > Timings.LONGEST_LEASE.toMillis())) {
            throw new IllegalArgumentException("the lease must be auto, or from %ds to %ds"
                    .formatted(Timings.SHORTEST_LEASE.toSeconds(), Timings.LONGEST_LEASE.toSeconds()));
        }
        if (budget < 100 || budget > 1_000_000) {
            throw new IllegalArgumentException("the budget must be from 100 to 1000000 requests a second");
        }
    }

    /** Why that many slots would break the 60 s promise under this budget, if they would. */
    public Optional<String> objectionTo(int slotLimit) {
        long most = (long) SLOTS_PER_REQUEST * budget;
        return slotLimit <= most
                ? Optional.empty()
                : Optional.of(
                        ("with more than %d apps in slots of their own, budget=%d may not rebind them all within 60 s;"
                                        + " slots=%d needs budget=%d")
                                .formatted(most, budget, slotLimit, Math.ceilDiv(slotLimit, SLOTS_PER_REQUEST)));
    }

    public Settings withLeaseMillis(long value) {
        return new Settings(value, budget, rebalance, witness);
    }

    public Settings withBudget(int value) {
        return new Settings(leaseMillis, value, rebalance, witness);
    }

    public Settings withRebalance(boolean value) {
        return new Settings(leaseMillis, budget, value, witness);
    }

    public Settings withWitness(boolean value) {
        return new Settings(leaseMillis, budget, rebalance, value);
    }
}
