package lamplighter.protocol.cluster;

/**
 * What {@code cluster set} changes. It travels in the roster.
 *
 * @param leaseMillis the lease, or 0 to follow the fleet's size and the budget
 * @param budget the requests a second that the bucket takes before it throttles
 */
public record Settings(long leaseMillis, int budget, boolean rebalance, boolean witness) {
    public static final Settings DEFAULT = new Settings(0, 3000, true, false);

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
