package lamplighter.protocol.agent.lease;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.Sequences;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a box's name is free: it has no beat, or a sealed one (rule 5). A silent holder is sealed by a warden, which
 * may be this same agent, unless it is a {@link Predecessor} whose age the box knows.
 */
public final class NameClaim {
    /**
     * The version that the first beat replaces, and what it inherits from it.
     *
     * @param since the epoch that admitted the last incarnation, or today's if none did
     * @param sequences those of the last incarnation, whose beat no warden may have read
     * @param saves what that beat told of volumes, which no heir may have read
     * @param lost the writes that this name's incarnations have given up in the last hour
     */
    public record Vacancy(
            @Nullable ETag tag,
            List<String> follows,
            @Nullable String cause,
            int strikes,
            long since,
            @Nullable Sequences sequences,
            @Nullable String cutOff,
            Beat.@Nullable Replaced replaced,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Saves> saves,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<VolumeUse.Loss> lost) {}

    private static final int FOLLOWS_KEPT = 32;

    private final Context context;
    private final String box;
    private final List<String> ownPast;
    private final @Nullable String cutOff;
    private final List<VolumeUse.Loss> ownLosses;
    private final RosterFollower follower;
    private final Predecessor predecessor;
    private final Consumer<Vacancy> vacant;
    private @Nullable LocalTick waitingSince;

    /**
     * @param ownPast incarnations that this agent has run and stopped, newest first
     * @param cutOff the last of them that was sealed only for want of the bucket
     * @param ownLosses the writes that they gave up
     */
    public NameClaim(
            Context context,
            String box,
            List<String> ownPast,
            @Nullable String cutOff,
            List<VolumeUse.Loss> ownLosses,
            RosterFollower follower,
            Logbook logbook,
            Consumer<Vacancy> vacant) {
        this.context = context;
        this.box = box;
        this.ownPast = ownPast;
        this.cutOff = cutOff;
        this.ownLosses = ownLosses;
        this.follower = follower;
        predecessor = new Predecessor(context, follower, logbook);
        this.vacant = vacant;
    }

    /** Those that the roster does not know to have stopped. Their agent may be the only one that can say so. */
    public static Stream<String> awaited(List<String> incarnations, Roster roster) {
        return Stream.concat(
                        roster.members().stream().map(Member::incarnation),
                        roster.unconfirmed().stream().map(Departure::incarnation))
                .filter(incarnations::contains);
    }

    public void look() {
        RetriedReads.object(context, Beat.key(box), this::found);
    }

    private void found(GetResult.@Nullable Found found) {
        Beat beat = found == null ? null : Beat.decode(box, found.body()).orElse(null);
        if (found == null || beat == null) {
            // If that was a member's beat, the roster keeps the member until its longest lease is over.
            vacate(found == null ? null : found.tag(), List.of(), null, 0, 0, null, null, List.of(), List.of());
        } else {
            judge(beat, found);
        }
    }

    private void judge(Beat beat, GetResult.Found stored) {
        boolean deleteIsLost = waitingSince != null && context.elapsed(waitingSince, Timings.LONGEST_LEASE);
        boolean free = beat.state() == BoxState.SEALED || (beat.state() == BoxState.COLLECTED && deleteIsLost);
        // Only the seal says that its box may still be serving, so it must stay until the roster says so too.
        boolean stopped = beat.witnesses() == null || ownPast.contains(beat.incarnation());
        LocalTick leaseEnds = predecessor.leaseEnds(beat, stored);
        boolean leaseRuns = leaseEnds != null && context.now().isBefore(leaseEnds);
        if (free && (stopped || hasLeftTheRoster(beat))) {
            var follows = new ArrayList<>(stopped ? List.of(beat.incarnation()) : List.of());
            if (beat.admitted() == 0) { // Otherwise its own predecessors have left the roster already.
                follows.addAll(beat.follows());
            }
            vacate(
                    stored.tag(),
                    follows,
                    beat.cause(),
                    strikesAfter(beat),
                    beat.admitted(),
                    beat.sequences(),
                    beat.asReplaced(),
                    beat.saves(),
                    lossesAfter(beat, stored));
        } else if (!beat.isSealed() && ownPast.contains(beat.incarnation())) {
            OwnSeal.seal(
                    context,
                    box,
                    beat.incarnation(),
                    "it had stopped, and its agent started anew",
                    false,
                    ownLosses,
                    this::look);
        } else if (leaseEnds != null && !leaseRuns && Predecessor.stampsAgree(beat, stored)) {
            predecessor.seal(beat, stored.tag(), this::found);
        } else {
            if (waitingSince == null) {
                waitingSince = context.now();
                context.report(
                        Event.NAME_TAKEN,
                        beat.isSealed()
                                ? "waiting: the old beat of %s is being collected".formatted(box)
                                : "waiting: the name %s is held by incarnation %s at %s, which is alive or not yet sealed"
                                        .formatted(
                                                box,
                                                beat.incarnation(),
                                                beat.profile().address()));
            }
            LocalTick next = context.now().plus(Timings.BEAT_SLACK);
            context.at(leaseEnds != null && leaseRuns ? next.orEarlier(leaseEnds) : next, this::look);
        }
    }

    private boolean hasLeftTheRoster(Beat beat) {
        Member member = follower.roster().named(box);
        return follower.roster().epoch() >= beat.admitted()
                && (member == null || !member.incarnation().equals(beat.incarnation()));
    }

    private List<VolumeUse.Loss> lossesAfter(Beat sealed, GetResult.Found stored) {
        return VolumeUse.Loss.join(sealed.load().lostWrites(), ownLosses).stream()
                .map(loss -> loss.passedOn(stored.modified()))
                .filter(loss ->
                        stored.now().since(requireNonNull(loss.sealed())).compareTo(VolumeUse.Loss.TOLD_FOR) < 0)
                .toList();
    }

    private static int strikesAfter(Beat sealed) {
        return sealed.verdict() != null && sealed.verdict().crashed() ? sealed.strikes() + 1 : 0;
    }

    private void vacate(
            @Nullable ETag tag,
            List<String> sealed,
            @Nullable String cause,
            int strikes,
            long admitted,
            @Nullable Sequences sequences,
            Beat.@Nullable Replaced replaced,
            List<Saves> saves,
            List<VolumeUse.Loss> lost) {
        vacant.accept(new Vacancy(
                tag,
                Stream.of(
                                sealed.stream().limit(FOLLOWS_KEPT),
                                ownPast.stream().limit(1),
                                awaited(ownPast, follower.roster()))
                        .flatMap(ids -> ids)
                        .distinct()
                        .toList(),
                cause,
                strikes,
                admitted == 0 ? follower.roster().epoch() : admitted,
                sequences,
                cutOff,
                replaced,
                saves,
                lost));
    }
}
