package lamplighter.protocol.warden.detection;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Turns what the warden has read into the roster's next members. Only the sealed leave (rule 8). */
public final class MembershipDiff {
    private static final Duration HEARD_WITHIN = Timings.LONGEST_POLL.plusSeconds(2);

    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final BeatScanner scanner;
    private final Withdrawals withdrawals;

    public MembershipDiff(
            Context context, RosterFollower follower, BeatTable table, BeatScanner scanner, Withdrawals withdrawals) {
        this.withdrawals = withdrawals;
        this.context = context;
        this.follower = follower;
        this.table = table;
        this.scanner = scanner;
    }

    public Change take(Roster roster) {
        var left = new ArrayList<Departure>();
        var joined = new ArrayList<Member>();
        var states = new TreeMap<Integer, BoxState>();
        for (ObservedBeat observed : table.due()) {
            ObservedBeat.Read read = observed.read;
            Beat beat = observed.beat();
            if (read == null || beat == null) {
                continue;
            }
            Member member = table.member(observed.box);
            String death = member == null ? null : causeOfDeath(observed, read, beat, member);
            if (member != null && death != null) {
                left.add(new Departure(
                        member.number(),
                        member.box(),
                        member.incarnation(),
                        roster.epoch() + 1,
                        scanner.storeNow(),
                        death,
                        hasCrashed(beat, member),
                        mayRideOn(beat, member),
                        beat.sequences(),
                        null));
            }
            if (beat.signal() != observed.signal) {
                continue;
            }
            if (member != null && death == null) {
                BoxState state = stateOf(observed, beat, member);
                if (beat.incarnation().equals(member.incarnation()) && state != member.state() && !isExcused(state)) {
                    states.put(member.number(), state);
                }
            } else if (beat.signal() == Beat.JOINING
                    && beat.knownFormats().newest() >= roster.format()
                    && !isStale(observed, beat, roster)) {
                // It was unsealed when read. It may have been admitted, sealed and dropped since, and must not return.
                if (roster.mayHaveLeftSince(read.epoch(), beat.incarnation())) {
                    readIfStale(observed, read, roster);
                } else {
                    joined.add(new Member(
                            roster.admissions() + joined.size() + 1,
                            beat.incarnation(),
                            roster.epoch() + 1,
                            beat.profile(),
                            beat.state(),
                            null,
                            0,
                            beat.cutOff()));
                }
            }
        }
        roster.unconfirmed().stream()
                .filter(this::hasStopped)
                .map(Departure::confirmed)
                .forEach(left::add);
        return Change.ofMembers(left, joined, states);
    }

    private @Nullable WitnessTerm mayRideOn(Beat beat, Member member) {
        if (beat.incarnation().equals(member.incarnation())) {
            return beat.witnesses() == null ? null : beat.witnesses().after(beat.lease());
        }
        return beat.follows().contains(member.incarnation()) ? null : table.lostTerm(member, null);
    }

    /** Its own agent says so by joining anew. */
    private boolean hasStopped(Departure gone) {
        Beat successor = table.lastRead(gone.box());
        return withdrawals.hasStopped(gone, requireNonNull(gone.mayRideOn()))
                || (successor != null && successor.follows().contains(gone.incarnation()));
    }

    /** A member whose beats still ask to join cannot read the roster, and so will not claim what it is given. */
    private BoxState stateOf(ObservedBeat observed, Beat beat, Member member) {
        if (beat.signal() != Beat.JOINING) {
            return beat.state();
        }
        // Its first beat shows nothing, and may be the last that this warden saw before an outage or a pause.
        BucketHealth health = context.bucketHealth();
        boolean deaf = beat.sequence() > 1
                && table.isOnTime(observed)
                && health.rosterReads()
                                .between(observed.signalSince, context.now())
                                .compareTo(HEARD_WITHIN)
                        >= 0
                && !health.throttling(context.now());
        return deaf ? BoxState.UNWELL : member.state();
    }

    /** A box that cannot read calls itself unwell. It is not to blame if this warden could not read either. */
    private boolean isExcused(BoxState state) {
        WorkingTime reads = context.bucketHealth().rosterReads();
        LocalTick since = context.now().minus(Timings.LONGEST_LEASE);
        return state == BoxState.UNWELL
                && since.isBefore(reads.failedAt())
                && reads.between(since, context.now()).compareTo(Timings.LONGEST_LEASE.dividedBy(2)) < 0;
    }

    /** A joiner that is silent already, or a stray beat from long ago or from before {@code recover}, would only be sealed again. */
    private boolean isStale(ObservedBeat observed, Beat beat, Roster roster) {
        return requireNonNull(observed.read).at().isBefore(observed.signalSince) // It was sealed, and this is another.
                || context.elapsed(observed.readSeemsSince(context.now()).orLater(observed.renewedAt), beat.lease())
                || context.elapsed(
                        follower.revisionClock().sentBy(beat.sent(), scanner.storeNow(), context.now()), beat.lease())
                || beat.sent().stream().anyMatch(sent -> sent.revision() <= roster.floor());
    }

    private void readIfStale(ObservedBeat observed, ObservedBeat.Read read, Roster roster) {
        if (read.epoch() < roster.epoch()) {
            scanner.read(observed);
        }
    }

    private @Nullable String causeOfDeath(ObservedBeat observed, ObservedBeat.Read read, Beat beat, Member member) {
        if (beat.incarnation().equals(member.incarnation())) {
            observed.holds(member);
            return beat.isSealed() ? beat.cause() : null;
        } else if (beat.follows().contains(member.incarnation())) {
            boolean saysWhy =
                    beat.vacated() != null && beat.follows().getFirst().equals(member.incarnation());
            return saysWhy ? beat.vacated() : "it stopped, and its box started anew";
        } else if (read.epoch() < member.admitted()) {
            return null; // The read is older than the member.
        }
        // Its beat was deleted under it, and a twin took the name without a seal. It cannot beat, but may still serve.
        BeatAge displacement = observed.displaces(member, scanner.storeNow());
        if (context.now().isBefore(displacement.watchEnds(Timings.LONGEST_LEASE))) {
            return null;
        } else if (!observed.isRead()) {
            scanner.read(observed); // The key may have been lost again, and the member have put its beat back.
            return null;
        }
        return "its beat was lost, and its lease ran out";
    }

    /** A successor has strikes only if the member crashed. */
    private static boolean hasCrashed(Beat beat, Member member) {
        return beat.incarnation().equals(member.incarnation())
                ? beat.verdict() != null && beat.verdict().crashed()
                : beat.strikes() > 0;
    }
}
