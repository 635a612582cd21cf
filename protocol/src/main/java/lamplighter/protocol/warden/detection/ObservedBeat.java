package lamplighter.protocol.warden.detection;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Moves;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.LoadNews;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;
import org.jspecify.annotations.Nullable;

/** What an agent knows of one name's beat: the version that it last saw, and the body that it last read. */
final class ObservedBeat {
    /**
     * One read of the key.
     *
     * @param beat null if the key was missing or corrupt
     * @param tag null if it was missing
     * @param epoch the roster's when the read began; it says nothing of members admitted later (rule 8)
     * @param seemsSince when that version was written, if its stamp is to be believed
     */
    record Read(@Nullable Beat beat, @Nullable ETag tag, long epoch, LocalTick at, LocalTick seemsSince) {}

    /** The signal of a key that is not there. */
    static final int ABSENT = -1;

    final String box;
    final long score;

    /** Null while the key is absent. */
    @Nullable
    BeatAge age;

    /** The member's number under which a progress mark last named it. */
    int namedAs;

    int signal = ABSENT;
    LocalTick signalSince;

    /** What its size last said of its load. */
    int news = LoadNews.IDLE;

    /** Whether that has changed since the last read. */
    boolean loadChanged;

    /** Whether the last listing lacked the version that is being watched. It may have ended early, so only a read can tell. */
    boolean unlisted;

    /** When a new version with the same signal was last seen, which shows life whatever the stamps say. */
    LocalTick renewedAt = LocalTick.LONG_AGO;

    /** When the call that brought the newest information began. */
    LocalTick asOf = LocalTick.LONG_AGO;

    /** When the version was last seen to stand. */
    LocalTick seenAt = LocalTick.LONG_AGO;

    @Nullable
    Read read;

    /** The time for which the key has held another incarnation than its member's. Its tag is that member's incarnation. */
    @Nullable
    BeatAge displacement;

    /**
     * The time of a mark that found the box beating, if the version's stamp is long before that and the store's clock may
     * have stepped back in between. Only the body can tell such a beat from one that was put back.
     */
    @Nullable
    StoreTime beatingAt;

    /** The same, if only the lead of {@code Date} over the stamps makes it look old. It is then not doubted. */
    @Nullable
    StoreTime sentAbout;

    /** When it is to be stopped, if it rides on. See {@link RideEnds}. */
    LocalTick rideEnds = LocalTick.LONG_AGO;

    /** When each edge last said that the box has stopped asking it for vouches. */
    private final Map<String, LocalTick> silentTo = new HashMap<>(0);

    /** When an edge last said that the box has stopped answering. */
    LocalTick unansweringAt = LocalTick.LONG_AGO;

    /** Until then there is nothing to decide about it, unless it {@linkplain #changed changes}. See {@link BeatTable#due}. */
    LocalTick restsUntil = LocalTick.LONG_AGO;

    /** {@link BeatTable#nextDue}, once that has been worked out since it was last seen. */
    @Nullable
    LocalTick nextDue;

    /** When the call that last showed a version began. A node that was paused handles its answer much later. */
    private LocalTick askedAt = LocalTick.LONG_AGO;

    /** When the last call began that showed the version before this one. */
    private LocalTick writtenAfter = LocalTick.LONG_AGO;

    /** The last watch that ended, because its version was replaced or has vanished. */
    private @Nullable BeatAge former;

    /** The last read that showed a seal. */
    private @Nullable Read lastSeal;

    /** The watch that the progress marks hand on. */
    private @Nullable BeatAge handedOn;

    private @Nullable StoreTime handedOnBeatingAt;

    ObservedBeat(String box, LocalTick now) {
        this.box = box;
        score = Takeover.scoreOf(box);
        signalSince = now;
    }

    void changed() {
        restsUntil = LocalTick.LONG_AGO;
        nextDue = null;
    }

    /** Whether it is a sound version of the member's beat, which nobody doubts and which has no news for the roster. */
    boolean isOrdinary(Member member, LocalTick now) {
        Beat beat = beat();
        silentTo.values().removeIf(at -> at.plus(Timings.LONGEST_LEASE).isBefore(now));
        return age != null
                && signal == member.state().signal()
                && !unlisted
                && beatingAt == null
                && sentAbout == null
                && displacement == null
                && silentTo.isEmpty()
                && !isUnanswering()
                && (read == null
                        || (beat != null
                                && beat.incarnation().equals(member.incarnation())
                                && !beat.isSealed()
                                && (beat.signal() != signal || beat.state() == member.state())));
    }

    void reportedSilent(String edge, LocalTick now) {
        changed();
        silentTo.values().removeIf(at -> at.plus(Timings.LONGEST_LEASE).isBefore(now));
        silentTo.put(edge, now);
    }

    /** Whether an edge has found it silent, and no beat is known to have come since. */
    boolean isUnanswering() {
        return writtenAfter.isBefore(unansweringAt);
    }

    /** Whether enough of its witnesses to have it sealed have lately found it silent. */
    boolean isMissedByWitnesses(LocalTick now) {
        Beat beat = silentTo.isEmpty() || !isRead() ? null : beat();
        WitnessTerm term = beat == null ? null : beat.witnesses();
        return term != null
                && !term.onlyToRide()
                && term.edges().stream()
                                .map(edge -> silentTo.getOrDefault(edge, LocalTick.LONG_AGO))
                                .filter(at -> now.isBefore(at.plus(term.lease()).plus(Timings.BEAT_SLACK)))
                                .count()
                        >= term.toSeal();
    }

    /** @param clocksDiffer see {@link BeatAge#after} */
    void saw(ETag tag, StoreTime stamped, StoreTime storeNow, int newSignal, Duration clocksDiffer, LocalTick now) {
        if (age != null && age.tag().equals(tag)) {
            boolean copy = age.isOriginalOf(tag, stamped);
            if (copy) {
                changed();
            }
            age = copy ? age.at(storeNow).copied(stamped, now) : age.at(storeNow);
            age = age.written() == null ? age.withWritten(stamped) : age;
        } else {
            changed();
            boolean copy = former != null && former.isOriginalOf(tag, stamped);
            former = age == null ? former : age;
            writtenAfter = askedAt;
            BeatAge first = BeatAge.first(tag, stamped, storeNow, now);
            // After a step back of the store's clock, it may be the last beat of a box that died since the last look.
            boolean isUndated = !first.stamped().equals(stamped)
                    && askedAt.plus(Timings.MARK_LATE).isBefore(now);
            renewedAt = newSignal == signal && !isUndated ? now : LocalTick.LONG_AGO;
            // A version last seen a whole lease ago is spent, and the store's clock may have stepped since.
            boolean recent = now.isBefore(askedAt.plus(Timings.LONGEST_LEASE));
            age = joined(former != null && recent ? first.after(former, clocksDiffer, now) : first, handedOn);
            age = copy ? age.wentBack(now) : age;
            // An eviction goes on with the watch of the beat that it bars, and repeats its body.
            beatingAt = newSignal == BoxState.EVICTED.signal() ? beatingAt : null;
            sentAbout = newSignal == BoxState.EVICTED.signal() ? sentAbout : null;
        }
        unlisted = false;
        seenAt = now;
        nextDue = null;
        askedAt = asOf;
        signals(newSignal, now);
        takeUpDoubt();
    }

    /** From now on, stamps are by the clock of another store. */
    void shift(Moves.Clock clock) {
        changed();
        UnaryOperator<@Nullable BeatAge> shift = watch -> watch == null ? null : watch.shifted(clock);
        age = shift.apply(age);
        former = shift.apply(former);
        handedOn = shift.apply(handedOn);
        displacement = shift.apply(displacement);
    }

    void sawNothing(LocalTick now) {
        changed();
        former = age == null ? former : age;
        age = null;
        unlisted = false;
        signals(ABSENT, now);
    }

    void takeUp(BeatAge watch, @Nullable StoreTime doubt) {
        changed();
        handedOn = joined(watch, handedOn);
        handedOnBeatingAt = doubt;
        age = age == null ? null : joined(age, handedOn);
        takeUpDoubt();
    }

    static boolean isLongBefore(StoreTime sent, StoreTime mark) {
        return mark.since(sent).compareTo(Timings.LONGEST_LEASE.dividedBy(2)) > 0;
    }

    void doubt(StoreTime mark) {
        changed();
        beatingAt = mark;
        age = requireNonNull(age).doubted();
    }

    /** Before any verdict. A doubted version counts as put back, unless its body says that it is as new as the mark. */
    void settleDoubt(LocalTick now) {
        StoreTime mark = beatingAt != null ? beatingAt : sentAbout;
        Beat beat = mark != null && isRead() ? beat() : null;
        if (beat != null
                && age != null
                && age.order() != ProgressMark.Order.WENT_BACK
                && (beat.sentAfter() == null || isLongBefore(beat.sentAfter(), requireNonNull(mark)))) {
            age = age.wentBack(now);
        }
    }

    private void takeUpDoubt() {
        if (handedOnBeatingAt != null
                && handedOn != null
                && age != null
                && (age.tag().equals(handedOn.tag()) || signal == BoxState.EVICTED.signal())) {
            doubt(handedOnBeatingAt);
        }
    }

    /** The body proves that this version was written by then. */
    void dated(BeatAge proof) {
        age = joined(requireNonNull(age), proof);
    }

    /** The version just read is an eviction, written over this one. It goes on with that one's watch. */
    void bars(BeatAge lastBeat, LocalTick now) {
        age = requireNonNull(age).barring(lastBeat, now);
        for (BeatAge watch : new BeatAge[] {former, handedOn}) {
            if (watch != null && watch.tag().equals(lastBeat.tag())) {
                age = age.continuing(
                        watch.isOriginalOf(lastBeat.tag(), lastBeat.written()) ? lastBeat.wentBack(now) : watch);
            }
        }
    }

    /** Starts or goes on with the watch of a member that the key, as last read, does not hold. */
    BeatAge displaces(Member member, StoreTime storeNow) {
        var since = new BeatAge(
                new ETag(member.incarnation()),
                storeNow,
                storeNow,
                requireNonNull(read).at());
        displacement = joined(joined(since, displacement), handedOn);
        return displacement;
    }

    void holds(Member member) {
        displacement = null;
        handedOn = handedOn != null && handedOn.tag().value().equals(member.incarnation()) ? null : handedOn;
    }

    void keep(Read latest) {
        read = latest;
        lastSeal = latest.beat() != null && latest.beat().isSealed() ? latest : lastSeal;
    }

    /** The member's seal, if that was the last version to be seen before the key was lost or corrupted. */
    @Nullable
    Beat lostSealOf(Member member) {
        Beat seal = lastSeal != null && former != null && former.tag().equals(lastSeal.tag()) ? lastSeal.beat() : null;
        return seal != null && seal.incarnation().equals(member.incarnation()) ? seal : null;
    }

    /** The body last read, of whichever version. */
    @Nullable
    Beat beat() {
        return read == null ? null : read.beat();
    }

    /**
     * Since when the version last seen seems to have stood. A balancer may write {@code Date} by a clock that runs ahead of the
     * stamps, so what this node saw for itself comes first.
     */
    LocalTick seemsSince(LocalTick now) {
        BeatAge watch = requireNonNull(age);
        return watch.seemsSince(now).orLater(writtenAfter).orEarlier(watch.since());
    }

    /** The time since the last look that showed the version before this one. */
    Duration longestAge(LocalTick now) {
        return now.since(writtenAfter);
    }

    /** Since when the body last read seems to have stood, by the stamps. */
    LocalTick readSeemsSince(LocalTick now) {
        return age != null && isRead() ? seemsSince(now) : requireNonNull(read).seemsSince();
    }

    /** Whether the last read was of the version last seen. */
    boolean isRead() {
        return read != null && Objects.equals(read.tag(), age == null ? null : age.tag());
    }

    void sawNews(int latest) {
        loadChanged |= latest != news;
        news = latest;
    }

    boolean isIdle() {
        return news == LoadNews.IDLE;
    }

    boolean hasNewLoad() {
        return age != null && !isIdle() && (loadChanged || read == null);
    }

    /** Whether its signal is at odds with the roster, and its body has yet to be read. */
    boolean hasNews(@Nullable Member member, LocalTick now) {
        boolean asExpected = member == null
                ? Beat.signalsSeal(signal) || signal == ABSENT
                : signal == member.state().signal();
        if (read == null || asExpected) {
            return !asExpected;
        }
        Beat beat = read.beat();
        if (member != null
                && read.epoch() < member.admitted()
                && (beat == null || !beat.incarnation().equals(member.incarnation()))) {
            return true;
        }
        boolean sameSignal = beat != null && beat.signal() == signal;
        return !isRead() && (!sameSignal || read.at().plus(Timings.MARK_PERIOD).isBefore(now));
    }

    private static BeatAge joined(BeatAge watch, @Nullable BeatAge other) {
        if (other != null && other.isOriginalOf(watch.tag(), watch.written())) {
            return watch.wentBack(watch.since());
        }
        return other != null && other.tag().equals(watch.tag()) ? watch.continuing(other) : watch;
    }

    private void signals(int newSignal, LocalTick now) {
        if (signal != newSignal) {
            changed();
            signal = newSignal;
            signalSince = now;
        }
    }
}
