package lamplighter.protocol.warden.detection;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Moves;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.RevisionClock;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * Every beat that an agent has observed, and how late each is. It lasts for the agent's life, on duty and off, so that no
 * version is ever watched for a lease twice.
 *
 * <p>A review costs what has changed, and not the fleet's size (rule 27). After one, an ordinary beat rests until its successor is due.
 * Rest can only put a verdict off, since each is made from the whole evidence.
 */
public final class BeatTable {
    /** A warden starts its {@link WorkingTime} once a beat is this late. */
    private static final Duration LATE = Timings.BEAT_SLACK.dividedBy(2);

    private static final Duration SILENT = Timings.BEAT_SLACK.multipliedBy(2);

    /** A move measures its clocks' difference in whole seconds, and rounds it up. */
    private static final Duration LEAD_ERROR = StoreTime.WOBBLE.plus(StoreTime.GRAIN);

    private final Context context;
    private final String ownBox;
    private final LocalTick started;
    private final DateLead dateLead = new DateLead();
    private final Moves moves;
    private final RosterFollower follower;
    private final Map<String, ObservedBeat> beats = new LinkedHashMap<>();
    private final Map<String, Member> members = new HashMap<>();

    private final Comebacks comebacks = new Comebacks();
    private long indexedEpoch;
    private LocalTick markSeenAt = LocalTick.LONG_AGO;
    private Duration usualLease = Timings.LONGEST_LEASE;
    private long restEpoch;
    private int listed;
    private int onTime;

    private boolean wantsWrites;
    private int movesSeen;

    public BeatTable(Context context, RosterFollower follower, String ownBox) {
        this.ownBox = ownBox;
        this.context = context;
        this.follower = follower;
        started = context.now();
        moves = context.bucketHealth().moves();
    }

    /** Takes up the last read of the roster, with the watches in its progress mark. */
    public void rosterRead() {
        followMoves();
        ProgressMark.Seen seen = follower.mark();
        if (seen.at().equals(markSeenAt)) {
            return;
        }
        markSeenAt = seen.at();
        for (ProgressMark.Silent silent : seen.mark().silent()) {
            Member member = follower.roster().member(silent.member());
            if (member != null && silent.watch() != null) {
                of(member.box()).namedAs = member.number();
                of(member.box()).takeUp(betweenWardens(BeatAge.handedOn(silent.watch(), seen)), silent.beatingAt());
            }
        }
        beats.values().removeIf(observed -> observed.age == null && !isOfAMember(observed));
    }

    /** In a move, two wardens may have been shown one version by different clocks. Its later stamp would pass for that of a copy. */
    BeatAge betweenWardens(BeatAge watch) {
        return moves.isUnderWay() ? watch.withWritten(null) : watch;
    }

    /** Without this, a move's change of clock would make the last beat of a dead box look as if it had been put back. */
    private void followMoves() {
        while (movesSeen < moves.begun().size()) {
            Moves.Clock clock = moves.begun().get(movesSeen++);
            all().forEach(observed -> observed.shift(clock));
        }
    }

    /** Every box asks this of those that the mark named, and only wardens can afford to index the whole fleet. */
    private boolean isOfAMember(ObservedBeat observed) {
        return (members.isEmpty() ? follower.roster().member(observed.namedAs) : member(observed.box)) != null;
    }

    /** For a box that goes off duty. Its watches stay good, but the bodies that it read grow stale. */
    public void forgetBodies() {
        wantsWrites = false;
        members.clear();
        indexedEpoch = 0;
        beats.values().forEach(observed -> {
            observed.changed();
            observed.read = null;
            observed.renewedAt = LocalTick.LONG_AGO;
        });
    }

    /** Whether the member has missed a beat that it had the chance to write, and so may be the next to be sealed. */
    public boolean isOverdue(Member member) {
        return isOverdue(of(member.box()));
    }

    /** Whether it is later than a live box's beat usually is, though not yet overdue. */
    boolean isLate(Member member) {
        return missed(of(member.box())).compareTo(LATE) >= 0;
    }

    /** Whether it has missed two, by the lease that its beat states, or its witnesses miss it. */
    public boolean isSuspect(Member member) {
        ObservedBeat observed = of(member.box());
        return observed.isMissedByWitnesses(context.now())
                || (observed.isRead()
                        && isOverdue(observed)
                        && missed(observed).compareTo(periodOf(observed).plus(LATE)) >= 0);
    }

    /** Whether it is a suspect, or would be one if it beat at the usual period. */
    public boolean isSilent(Member member) {
        ObservedBeat observed = of(member.box());
        return isSuspect(member)
                || (observed.isRead() && isOverdue(observed) && missed(observed).compareTo(SILENT) >= 0);
    }

    public boolean isMissedByWitnesses(Member member) {
        return of(member.box()).isMissedByWitnesses(context.now());
    }

    /** Whether this box, and so probably the others, states over half of the longest lease. */
    public boolean isLeaseLong() {
        return usualLease.compareTo(Timings.LONGEST_LEASE.dividedBy(2)) > 0;
    }

    /** Whether its last beat is older than this agent. They may have lost power together, and it may be on its way back. */
    public boolean fellSilentBeforeWeStarted(Member member) {
        ObservedBeat observed = of(member.box());
        return observed.age != null && observed.seemsSince(context.now()).isBefore(started);
    }

    public void reportedSilent(String box, String edge) {
        if (member(box) != null) {
            of(box).reportedSilent(edge, context.now());
        }
    }

    public void reportedUnanswering(String box) {
        if (member(box) != null) {
            of(box).unansweringAt = context.now();
            of(box).changed();
        }
    }

    /** Whether the beat last read or written under its name is its seal. */
    public boolean showsSealOf(Departure gone) {
        Beat beat = lastRead(gone.box());
        return beat != null && beat.incarnation().equals(gone.incarnation()) && beat.isSealed();
    }

    /** Has it read, though no listing shows it. */
    public void lookForOwnBeat() {
        of(ownBox).unlisted = true;
        of(ownBox).changed();
    }

    /** Whether a box is waiting to be admitted. */
    public boolean hasJoiners() {
        return all().stream().anyMatch(observed -> observed.signal == Beat.JOINING && member(observed.box) == null);
    }

    /**
     * The term on which a box may be riding if its last beat is lost.
     *
     * @param older a version that it wrote earlier, if one is known
     */
    @Nullable
    WitnessTerm lostTerm(@Nullable Member member, @Nullable Beat older) {
        WitnessTerm named = older == null ? null : older.witnesses();
        Roster roster = follower.roster();
        Duration ride = Spans.max(
                named == null ? Duration.ZERO : named.ride(),
                member == null ? roster.settings().ride() : roster.longestRideOf(member));
        return ride.isZero() ? null : WitnessTerm.unknown(ride);
    }

    /** The beats that have changed since the last review, are late, or are out of the ordinary. A new epoch changes all. */
    List<ObservedBeat> due() {
        if (restEpoch != follower.roster().epoch()) {
            restEpoch = follower.roster().epoch();
            all().forEach(ObservedBeat::changed);
        }
        LocalTick now = context.now();
        var due = new ArrayList<ObservedBeat>();
        for (ObservedBeat observed : all()) {
            if (observed.restsUntil.isBefore(now)) {
                due.add(observed);
            }
        }
        return due;
    }

    /** The members whose beats are {@linkplain #due due}. No other is late, suspect or unanswering. */
    public List<Member> dueMembers() {
        return due().stream()
                .map(observed -> member(observed.box))
                .filter(Objects::nonNull)
                .toList();
    }

    /** After each review. */
    public void reviewed() {
        LocalTick now = context.now();
        for (ObservedBeat observed : due()) {
            Member member = member(observed.box);
            if (member != null && observed.isOrdinary(member, now)) {
                observed.restsUntil = nextDue(observed);
            }
        }
    }

    /** Whether it was last seen before its successor was due, so that nothing need be worked out to know that it is on time. */
    private static boolean wasSeenAtRest(ObservedBeat observed) {
        return observed.seenAt.isBefore(observed.restsUntil);
    }

    Collection<ObservedBeat> all() {
        return beats.values();
    }

    @Nullable
    Beat lastRead(String box) {
        ObservedBeat observed = beats.get(box);
        return observed == null ? null : observed.beat();
    }

    ObservedBeat of(String box) {
        return beats.computeIfAbsent(box, _ -> new ObservedBeat(box, context.now()));
    }

    @Nullable
    Member member(String box) {
        if (follower.roster().epoch() != indexedEpoch) {
            indexedEpoch = follower.roster().epoch();
            members.clear();
            follower.roster().members().forEach(member -> members.put(member.box(), member));
        }
        return members.get(box);
    }

    /** How many beats were unsealed at the last listing. */
    int listed() {
        return listed;
    }

    /** How many of those were on time. */
    int onTime() {
        return onTime;
    }

    /** Whether its stamp shows that the box is alive. Unlike being overdue, it takes only one listing to tell. */
    boolean isOnTime(ObservedBeat observed) {
        return observed.age != null
                && !Beat.signalsSeal(observed.signal)
                && (wasSeenAtRest(observed)
                        || observed.seenAt.isBefore(nextDue(observed).plus(Timings.BEAT_SLACK)));
    }

    boolean isBeating(ObservedBeat observed) {
        return observed.age != null && !isOverdue(observed);
    }

    /** The lease that its beat states. Until that is read: what it stated lately, or what this box would state. */
    Duration leaseOf(ObservedBeat observed) {
        ObservedBeat.Read read = observed.read;
        Beat beat = observed.beat();
        if (read == null || beat == null) {
            return usualLease;
        } else if (observed.isRead()) {
            return beat.lease();
        }
        boolean lately = beat.signal() == observed.signal && !context.elapsed(read.at(), Timings.LONGEST_LEASE);
        return lately ? Spans.max(usualLease, beat.lease()) : usualLease;
    }

    /** When a live box would have replaced the version last seen. */
    LocalTick nextDue(ObservedBeat observed) {
        if (observed.nextDue == null) {
            observed.nextDue = observed.seemsSince(context.now()).plus(periodOf(observed));
        }
        return observed.nextDue;
    }

    /**
     * For how much {@link WorkingTime} it has been seen to miss that beat. A box that cannot read the roster says that it is
     * unwell, and beats no more until it can, so for it those reads must have worked too.
     */
    Duration missed(ObservedBeat observed) {
        if (observed.age == null || wasSeenAtRest(observed)) {
            return Duration.ZERO;
        }
        BucketHealth health = context.bucketHealth();
        LocalTick due = nextDue(observed);
        // One slow listing must not make the whole fleet look late.
        LocalTick seen = observed.seenAt.orEarlier(observed.asOf.plus(LATE));
        Duration missed = health.writes().between(due, seen);
        return observed.signal == BoxState.UNWELL.signal()
                ? Spans.min(missed, health.rosterReads().between(due, seen))
                : missed;
    }

    /**
     * The same since a box last came back that had fallen silent with it. A store that starts cold answers a warden's open connections long
     * before it has accepted everyone's new ones.
     */
    Duration lull(ObservedBeat observed) {
        LocalTick now = context.now();
        LocalTick lapsed = observed.age == null ? now : observed.seemsSince(now).plus(leaseOf(observed));
        return context.bucketHealth().writes().between(comebacks.lastOfThoseSilentBy(lapsed), observed.seenAt);
    }

    /** Whether a beat is late, so that this node must keep writing for its working time to run. */
    public boolean wantsWrites() {
        return wantsWrites;
    }

    /** If the mark says that the box was beating long after this version was stamped, the version has been put back. */
    private void compareWithTheMark(ObservedBeat observed, StoreTime stamped, Duration ownLead, StoreTime storeNow) {
        RosterHead head = requireNonNull(follower.head());
        ProgressMark mark = head.progress();
        Member member = member(observed.box);
        LocalTick now = context.now();
        if (mark == null
                || member == null
                || !ObservedBeat.isLongBefore(stamped, mark.at().minus(ownLead))
                || !mark.clears(member)) {
            return;
        } else if (moves.isUnderWay() && mark.at().since(storeNow).compareTo(StoreTime.WOBBLE) > 0) {
            return; // The mark is by the other store's clock.
        }
        RevisionClock clock = follower.revisionClock();
        boolean isSteady = clock.isSteadySince(mark.at(), head.revision() - 1, storeNow, now);
        if (isSteady
                && !moves.isUnderWay()
                && !ObservedBeat.isLongBefore(stamped, mark.at().minus(follower.dateLead()))) {
            observed.sentAbout = mark.at(); // The stamps find it young. The body must say the same by Date.
        } else if (isSteady) {
            observed.age = requireNonNull(observed.age).wentBack(now);
        } else if (storeNow.since(mark.at()).isNegative()
                || clock.isSteadySince(mark.at(), head.revision(), storeNow, now)) {
            observed.doubt(mark.at()); // Or the store's clock has stepped back since the mark.
        }
    }

    void saw(ObservedBeat observed, ETag tag, StoreTime stamped, long size, StoreTime storeNow) {
        followMoves();
        LocalTick now = context.now();
        BeatAge before = observed.age;
        int signal = Beat.signalOfSize(size);
        if (before != null
                && !before.tag().equals(tag)
                && signal == observed.signal
                && observed.seemsSince(now).plus(leaseOf(observed)).isBefore(observed.seenAt)) {
            comebacks.add(observed.seemsSince(now), now);
        }
        observed.saw(tag, stamped, storeNow, signal, moves.isUnderWay() ? LEAD_ERROR : Duration.ZERO, now);
        observed.sawNews(Beat.newsOfSize(size));
        if (before == null || !before.tag().equals(tag)) {
            Duration longestAge = observed.longestAge(now);
            if (before != null && observed.box.equals(ownBox)) {
                dateLead.measured(stamped, storeNow, longestAge, now);
            }
            // The mark goes by Date. Only a version that was just seen to follow another gets the benefit of that.
            boolean isNew = before != null
                    && requireNonNull(observed.age).order() == ProgressMark.Order.FORWARD
                    && longestAge.compareTo(Timings.LONGEST_LEASE.dividedBy(2)) < 0;
            compareWithTheMark(observed, stamped, isNew ? dateLead.at(now) : Duration.ZERO, storeNow);
        }
    }

    /** After the entries of each page. */
    void pageListed() {
        BucketHealth health = context.bucketHealth();
        usualLease = follower.roster()
                .timings()
                .lease(health.latency(), health.toReconnect(), health.throttling(context.now()));
    }

    /** @param began when a listing began that has now ended. Of what it did not show, and nothing since, members are to be read. */
    void listedAll(LocalTick began) {
        follower.roster().members().forEach(member -> of(member.box()));
        beats.values().removeIf(observed -> {
            if (!observed.asOf.isBefore(began)) {
                return false;
            }
            observed.unlisted |= observed.age != null;
            observed.changed();
            return member(observed.box) == null && !(observed.unlisted && observed.box.equals(ownBox));
        });
        listed = (int) all().stream()
                .filter(observed -> !Beat.signalsSeal(observed.signal))
                .count();
        onTime = (int) all().stream().filter(this::isOnTime).count();
        Duration enough = follower.roster().timings().grace().plus(Timings.LONGEST_TAKEOVER_DELAY);
        wantsWrites = due().stream()
                .anyMatch(observed -> observed.age != null
                        && !Beat.signalsSeal(observed.signal)
                        && nextDue(observed).plus(LATE).isBefore(observed.seenAt)
                        && Spans.min(missed(observed), lull(observed)).compareTo(enough) < 0);
    }

    private boolean isOverdue(ObservedBeat observed) {
        return !wasSeenAtRest(observed)
                && (Beat.signalsSeal(observed.signal)
                        || observed.isMissedByWitnesses(context.now())
                        || SealRule.isOverdue(missed(observed), lull(observed), Duration.ZERO));
    }

    /** A box states more than the usual lease when it is throttled, and then also beats less often for it. */
    private Duration periodOf(ObservedBeat observed) {
        Duration lease = leaseOf(observed);
        boolean throttled = context.bucketHealth().throttling(context.now())
                || lease.compareTo(follower.roster().timings().lease()) > 0;
        return follower.roster().timings().beatPeriod(lease, throttled);
    }
}
