package lamplighter.protocol.agent;

import java.util.List;
import java.util.Map;
import lamplighter.protocol.agent.lease.BeatWriter;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.lease.NameClaim;
import lamplighter.protocol.agent.slots.Holding;
import lamplighter.protocol.agent.slots.SeenBinding;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.RevisionClock;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation {@linkplain Box#settle at rest}, as its agent passes it to one of another release on the same machine. It is a
 * stored format. What only tunes the box's behaviour is left out, and learnt again. What it has said of its own fitness is not.
 *
 * @param epoch the next agent must have read a roster at least this new
 * @param terms the last number that was given to a witness term or a request for vouches
 * @param condition null from 0.6.0, as are those after it
 * @param leftToOthers the slots that it does not claim until their keys pass a test
 * @param formerSlots those whose next claim it has yet to see, with the generations at which they left. Null from 0.7.0.
 */
public record SavedBox(
        String incarnation,
        Profile profile,
        long epoch,
        RevisionClock.Saved revisions,
        NameClaim.Vacancy vacancy,
        LocalTick born,
        BeatWriter.Saved beats,
        Lease.Saved lease,
        long terms,
        List<Holding.Saved> holdings,
        Map<Integer, SeenBinding> seen,
        @Nullable String complaint,
        Condition.@Nullable Saved condition,
        @Nullable Starts starts,
        @Nullable Long catalog,
        @Nullable LocalTick threeWitnessesAt,
        @Nullable List<Integer> leftToOthers,
        @Nullable Map<Integer, Long> formerSlots,
        @Nullable List<VolumeUse.Loss> lostWrites) {}
