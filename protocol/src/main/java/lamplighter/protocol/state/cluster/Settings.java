package lamplighter.protocol.state.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster set} changes. It travels in the roster.
 *
 * @param leaseMillis the lease, or 0 to follow the fleet's size and the budget
 * @param budget the requests a second that the bucket takes before it throttles
 * @param orphanWaitMillis how long edges hold a request that arrives for a known orphan
 * @param retryReads whether a GET or HEAD that a dead box left unanswered goes to the next owner
 * @param witnessLeaseMillis the least short lease, or 0 for the usual one
 * @param rideMillis the bound on a ride, or 0 for the longest
 * @param secretKey the public key that new secrets are sealed to
 * @param rehearsal whether the cluster is a restored copy whose apps may reach nothing. No command changes it.
 * @param volumeBucket where new volumes go, or null for the cluster's own bucket
 * @param volumeBuckets every bucket that has been the {@code volumeBucket}, and so may hold volumes
 * @param restoredFrom the ids of the clusters that this one descends from by restores, the latest last. No command but a restore changes it.
 */
public record Settings(
        long leaseMillis,
        int budget,
        boolean rebalance,
        // Fails over after the short lease, and not the long one. Off, because it trusts the edges. Turn it on
        // where they are yours, and in three pools. See journal/witnessed-leases.md.
        boolean witness,
        // Saves the requests of a failover's last few tenths of a second. Off, because users are promised that an
        // orphan's requests are refused. Turn it on where clients do not retry. See journal/holding-requests.md.
        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long orphanWaitMillis,
        // Saves the reads that were in flight at a death. Off, because the app may have acted on one. Turn it on
        // where no GET has side effects. See journal/holding-requests.md.
        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean retryReads,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long witnessLeaseMillis,
        // Serves reads through a long outage. Off, because a box that dies with most of its witnesses then stays dark
        // until its ride is over. Turn it on where edges run in three pools. See journal/riding-out.md.
        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean rideOut,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long rideMillis,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String secretKey,

        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean rehearsal,
        @Format4 @Nullable String volumeBucket,

        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> volumeBuckets,
        @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> restoredFrom) {
    public static final Settings DEFAULT =
            new Settings(0, 3000, true, false, 0, false, 0, false, 0, null, false, null, List.of(), List.of());

    /** Part of the bucket's format, so that it holds for every backup and copy, however old. */
    public static final Duration LONGEST_RIDE = Duration.ofHours(24);

    /** A pause of 3 s, the commonest event of a year, is then no death. */
    public static final Duration USUAL_WITNESS_LEASE = Duration.ofMillis(3500);

    public static final Duration LONGEST_WITNESS_LEASE = Duration.ofSeconds(10);
    private static final long SHORTEST_WITNESS_LEASE_MILLIS = 500;

    private static final int MOST_ANCESTORS = 8;
    static final int MOST_BUDGET = 1_000_000;

    public Settings {
        if (leaseMillis != 0
                && (leaseMillis < Timings.SHORTEST_LEASE.toMillis()
                        || leaseMillis > Timings.LONGEST_LEASE.toMillis())) {
            throw new IllegalArgumentException("the lease must be auto, or from %ds to %ds"
                    .formatted(Timings.SHORTEST_LEASE.toSeconds(), Timings.LONGEST_LEASE.toSeconds()));
        }
        if (budget < 100 || budget > MOST_BUDGET) {
            throw new IllegalArgumentException("the budget must be from 100 to 1000000 requests a second");
        }
        if (witnessLeaseMillis != 0
                && (witnessLeaseMillis < SHORTEST_WITNESS_LEASE_MILLIS
                        || witnessLeaseMillis > LONGEST_WITNESS_LEASE.toMillis())) {
            throw new IllegalArgumentException("witness-lease must be auto, or from 500ms to 10s");
        }
        if (rideMillis != 0
                && (rideMillis < Timings.SHORTEST_LEASE.toMillis() || rideMillis > LONGEST_RIDE.toMillis())) {
            throw new IllegalArgumentException("ride-out must be on, off, or from 2s to 24h");
        }
        if (orphanWaitMillis < 0 || orphanWaitMillis > Deadlines.REBOUND.toMillis()) {
            throw new IllegalArgumentException("orphan-wait must be from 0s to 60s");
        }
    }

    public Duration witnessLease() {
        return witnessLeaseMillis == 0 ? USUAL_WITNESS_LEASE : Duration.ofMillis(witnessLeaseMillis);
    }

    public Settings withWitnessLeaseMillis(long value) {
        return with(next -> next.witnessLeaseMillis = value);
    }

    public Settings withSecretKey(@Nullable String value) {
        return with(next -> next.secretKey = value);
    }

    public Settings withVolumeBucket(@Nullable String value) {
        return with(next -> next.volumeBucket = value)
                .withVolumesIn(Stream.ofNullable(value).toList());
    }

    /** Adds to the buckets that may hold volumes. */
    public Settings withVolumesIn(List<String> buckets) {
        return with(next -> next.volumeBuckets = Stream.concat(volumeBuckets.stream(), buckets.stream())
                .distinct()
                .toList());
    }

    public Settings withoutVolumeBuckets() {
        return with(next -> {
            next.volumeBucket = null;
            next.volumeBuckets = List.of();
        });
    }

    /** Beyond a few, the oldest are forgotten. */
    public Settings withAncestor(String cluster) {
        List<String> all = Stream.concat(restoredFrom.stream(), Stream.of(cluster))
                .distinct()
                .toList();
        return with(next -> next.restoredFrom = all.subList(Math.max(0, all.size() - MOST_ANCESTORS), all.size()));
    }

    public Settings withRehearsal(boolean value) {
        return with(next -> next.rehearsal = value);
    }

    /** For how long after its last beat a box may serve on its witnesses' word. Zero if ride-out is off. */
    public Duration ride() {
        return !rideOut ? Duration.ZERO : rideMillis == 0 ? LONGEST_RIDE : Duration.ofMillis(rideMillis);
    }

    public Settings withRideOut(boolean value) {
        return withRide(value ? LONGEST_RIDE : Duration.ZERO);
    }

    public Settings withRide(Duration value) {
        long millis = value.equals(LONGEST_RIDE) ? 0 : value.toMillis();
        return with(next -> {
            next.rideOut = !value.isZero();
            next.rideMillis = millis;
        });
    }

    public Settings withLeaseMillis(long value) {
        return with(next -> next.leaseMillis = value);
    }

    public Settings withBudget(int value) {
        return with(next -> next.budget = value);
    }

    public Settings withRebalance(boolean value) {
        return with(next -> next.rebalance = value);
    }

    /** Riding out needs witnesses, and goes off with them. */
    public Settings withWitness(boolean value) {
        return with(next -> {
            next.witness = value;
            next.rideOut = rideOut && value;
        });
    }

    public Settings withOrphanWaitMillis(long value) {
        return with(next -> next.orphanWaitMillis = value);
    }

    public Settings withRetryReads(boolean value) {
        return with(next -> next.retryReads = value);
    }

    private Settings with(Consumer<Builder> edit) {
        var builder = new Builder();
        edit.accept(builder);
        return builder.build();
    }

    /** Starts as a copy of this record. */
    private final class Builder {
        private long leaseMillis = leaseMillis();
        private int budget = budget();
        private boolean rebalance = rebalance();
        private boolean witness = witness();
        private long orphanWaitMillis = orphanWaitMillis();
        private boolean retryReads = retryReads();
        private long witnessLeaseMillis = witnessLeaseMillis();
        private boolean rideOut = rideOut();
        private long rideMillis = rideMillis();
        private @Nullable String secretKey = secretKey();
        private boolean rehearsal = rehearsal();
        private @Nullable String volumeBucket = volumeBucket();
        private List<String> volumeBuckets = volumeBuckets();
        private List<String> restoredFrom = restoredFrom();

        Settings build() {
            return new Settings(
                    leaseMillis,
                    budget,
                    rebalance,
                    witness,
                    orphanWaitMillis,
                    retryReads,
                    witnessLeaseMillis,
                    rideOut,
                    rideMillis,
                    secretKey,
                    rehearsal,
                    volumeBucket,
                    volumeBuckets,
                    restoredFrom);
        }
    }
}
