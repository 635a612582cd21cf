package lamplighter.protocol.warden;

import java.time.Duration;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Roster;

/**
 * How long a warden leaves reads and seals to those of higher rank. When many boxes die the leader's work is late because there is much of
 * it, and a backup that repeated it would make it later (rule 27). So a backup waits longer while it sees standbys named, or members leave.
 */
final class Deference {
    /** A leader that has work writes such an epoch more often than this. */
    private static final Duration AT_WORK_FOR = Duration.ofSeconds(1);

    /** The work for fewer boxes is cheap to repeat, and the writer of an epoch may have died since. */
    private static final int MANY = 10;

    private final Context context;
    private Roster known;
    private LocalTick workedAt = LocalTick.LONG_AGO;

    Deference(Context context, Roster roster) {
        this.context = context;
        known = roster;
    }

    /** A slow bucket's deadlines have no room for the longer wait. Backups get few calls there in any case. */
    Duration of(int rank, Roster roster) {
        if (roster.epoch() != known.epoch()
                && (!known.departures().equals(roster.departures())
                        || roster.standbysSince(known).findAny().isPresent())
                && (hasManySilent(known) || hasManySilent(roster))) {
            workedAt = context.now();
        }
        known = roster;
        boolean leaderIsAtWork = rank > 0
                && !context.elapsed(workedAt, AT_WORK_FOR)
                && !context.bucketHealth().isSlow();
        return roster.timings().takeoverDelay(rank).plus(leaderIsAtWork ? Timings.MARK_PERIOD : Duration.ZERO);
    }

    private static boolean hasManySilent(Roster roster) {
        return roster.standbysSince(Roster.EMPTY)
                        .map(roster::heirNumber)
                        .distinct()
                        .count()
                >= MANY;
    }
}
