package lamplighter.protocol.agent;

import java.time.Duration;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.lease.NameClaim;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.KnownFormats;
import lamplighter.protocol.state.beat.LoadNews;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.RosterFollower;
import org.jspecify.annotations.Nullable;

/** What one incarnation says in each beat: who it is, how it fares, what it holds, and the lease that it states. */
final class BeatComposer {
    private final Context context;
    private final String incarnation;
    private final Profile profile;
    final NameClaim.Vacancy vacancy;
    private final RosterFollower follower;
    private final Lease lease;

    private final LoadNews news = new LoadNews();
    LocalTick born;

    BeatComposer(
            Context context,
            String incarnation,
            Profile profile,
            NameClaim.Vacancy vacancy,
            RosterFollower follower,
            Lease lease) {
        this.context = context;
        this.incarnation = incarnation;
        this.profile = profile;
        this.vacancy = vacancy;
        this.follower = follower;
        this.lease = lease;
        born = context.now();
    }

    /** @param self null until it is admitted */
    Beat compose(
            long sequence,
            @Nullable Owner self,
            BoxState state,
            int strikes,
            Beat.Load load,
            @Nullable WitnessTerm witnesses,
            Duration closingLead,
            KnownFormats formats) {
        LocalTick now = context.now();
        BucketHealth health = context.bucketHealth();
        // A box that holds nothing yet needs no quick failover, and thousands may be joining at once.
        Duration stated = self == null
                ? Timings.LONGEST_LEASE
                : follower.roster()
                        .timings()
                        .lease(health.latency(), health.toReconnect().plus(closingLead), health.throttling(now));
        return new Beat(
                incarnation,
                sequence,
                profile,
                state,
                lease.covering(stated).toMillis(),
                self == null ? 0 : self.admitted(),
                vacancy.follows(),
                self == null ? vacancy.cause() : null,
                self == null ? vacancy.cutOff() : null,
                now.isBefore(born.plus(Timings.LONGEST_LEASE)) ? vacancy.replaced() : null,
                strikes,
                now.since(born).toMillis(),
                news.number(now.isBefore(born.plus(VolumeUse.Loss.TOLD_FOR)) ? load.withLosses(vacancy.lost()) : load),
                witnesses,
                follower.revisionClock().offsets(now),
                follower.mark().reckon(now),
                formats,
                null);
    }
}
