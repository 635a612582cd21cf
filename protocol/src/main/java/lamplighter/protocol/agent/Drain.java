package lamplighter.protocol.agent;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.Holdings;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.placement.Fitness;
import lamplighter.protocol.warden.placement.ShutdownQueue;

/** Empties an incarnation whose agent was asked to stop: it waits for its turn, and then hands every slot over. */
final class Drain {
    /** It waits this long for the roster to name other heirs, and as long for a lapse to end, unless a volume would lose by that. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);

    /** It waits this long for its turn, and its agent allows for that. */
    private static final Duration LONGEST_QUEUE = Duration.ofMinutes(2);

    private static final Duration TICK = Duration.ofMillis(20);

    private final Context context;
    private final RosterFollower follower;
    private final Incarnation incarnation;
    private final Consumer<String> over;
    private final LocalTick began;
    private long judgedEpoch;
    private boolean othersFirst;
    private boolean heirsExist;

    /** @param over is given the cause for the seal, unless the incarnation ends first */
    Drain(RosterFollower follower, Incarnation incarnation, Consumer<String> over) {
        this.context = incarnation.context();
        this.follower = follower;
        this.incarnation = incarnation;
        this.over = over;
        began = context.now();
        Optional.ofNullable(incarnation.holdings()).ifPresent(Holdings::askedToStop);
    }

    void proceed() {
        Holdings holdings = incarnation.holdings();
        if (incarnation.hasLapsedFor(LONGEST_WAIT) && (holdings == null || !holdings.useVolumes())) {
            over.accept("it was asked to stop while the bucket was away");
        } else if (mayEmpty() && empty()) {
            over.accept(Departure.SHUT_DOWN);
        } else {
            context.after(TICK, this::proceed);
        }
    }

    private boolean mayEmpty() {
        Member member = incarnation.member();
        if (member == null) {
            return true;
        } else if (isQueued(member)) {
            return context.elapsed(began, LONGEST_QUEUE);
        }
        return member.state() == BoxState.DRAINING || context.elapsed(began, LONGEST_WAIT);
    }

    /** Hands everything over, and says whether that is done. */
    private boolean empty() {
        Holdings holdings = incarnation.holdings();
        if (holdings != null) {
            holdings.empty();
        }
        return holdings == null || holdings.isEmpty();
    }

    /**
     * Whether it holds slots, and other boxes that are shutting down may be ahead of it. The warden ends the wait by
     * naming other heirs. Where there are none to name, the box judges the bucket for itself.
     */
    private boolean isQueued(Member member) {
        if (requireNonNull(incarnation.holdings()).isEmpty()) {
            return false;
        }
        Roster roster = follower.roster();
        if (judgedEpoch != roster.epoch()) {
            judgedEpoch = roster.epoch();

            heirsExist = !Fitness.of(roster, _ -> false).lastResort().isEmpty();
            othersFirst =
                    ShutdownQueue.mustWait(roster, member) || (heirsExist && ShutdownQueue.awaitsHeirs(roster, member));
        }
        return othersFirst && (heirsExist || context.bucketHealth().strained(context.now()));
    }
}
