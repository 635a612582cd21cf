package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.ListResult;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.calls.RetriedReads;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.BeatAge;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;
import org.jspecify.annotations.Nullable;

/** Lists the beats, and reads or rewrites single ones, keeping a {@link ObservedBeat} of each name. */
final class BeatScanner {
    private static final int MOST_CALLS = 96;

    private final Context context;
    private final RosterFollower follower;
    private final Recollection recollection;
    private final Runnable learnt;
    private final Map<String, ObservedBeat> observedBeats = new LinkedHashMap<>();
    private final Map<String, Member> members = new HashMap<>();
    private final Stragglers stragglers = new Stragglers();
    private long indexedEpoch;
    private StoreTime storeNow = new StoreTime(0);

    /** When each call under way began, oldest first. */
    private final SequencedMap<String, LocalTick> calls = new LinkedHashMap<>();

    /** @param learnt runs after each page, read and write */
    BeatScanner(Context context, RosterFollower follower, Recollection recollection, Runnable learnt) {
        this.context = context;
        this.follower = follower;
        this.recollection = recollection;
        this.learnt = learnt;
    }

    Collection<ObservedBeat> observedBeats() {
        return observedBeats.values();
    }

    ObservedBeat of(String box) {
        return observedBeats.computeIfAbsent(box, _ -> new ObservedBeat(box, recollection.of(box), context.now()));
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

    Stragglers stragglers() {
        return stragglers;
    }

    /** The store's clock in its latest reply. */
    StoreTime storeNow() {
        return storeNow;
    }

    /**
     * Whether the member's beat, when last seen, was later than a live box's should be. The time since then does not
     * count, or one slow listing would make the whole fleet look late.
     */
    boolean isOverdue(Member member, Timings timings) {
        ObservedBeat observed = of(member.box());
        BeatAge silence = observed.silence;
        boolean throttling = context.bucketHealth().throttling(context.now());
        Duration due = Timings.beatPeriod(timings.lease(context.bucketHealth().latency(), throttling), throttling)
                .plusSeconds(1);
        // The stamp speaks for a warden that has only just begun to watch.
        return silence != null
                && (!observed.asOf.isBefore(silence.since().plus(due))
                        || silence.age().compareTo(due.plusSeconds(2)) > 0);
    }

    /** Whether a read or a write of a beat has gone unanswered for so long. */
    boolean isStalledFor(Duration span) {
        return !calls.isEmpty() && context.elapsed(calls.firstEntry().getValue(), span);
    }

    void sweep(Runnable done) {
        LocalTick began = context.now();
        RetriedReads.list(context, Beat.PREFIX, page -> {
            LocalTick now = context.now();
            storeNow = page.now();
            stragglers.listed(now);
            for (ListResult.Entry entry : page.entries()) {
                ObservedBeat observed = of(entry.key().substring(Beat.PREFIX.length()));
                if (!began.isBefore(observed.asOf)) {
                    observed.asOf = began;
                    see(observed, entry.tag(), entry.modified(), Beat.signalOfSize(entry.size()), now);
                }
            }
            if (page.continuation() == null) {
                noteAbsences(began, now);
                done.run();
            }
            learnt.run();
        });
    }

    void read(ObservedBeat observed) {
        if (!begin(observed)) {
            return;
        }
        long epoch = follower.roster().epoch();
        RetriedReads.object(context, Beat.key(observed.box), found -> {
            record(observed, found, epoch);
            end(observed);
        });
    }

    /** Writes over the version last read, and on no other (rule 2). */
    void rewrite(ObservedBeat observed, Beat next, Runnable landed) {
        if (!begin(observed)) {
            return;
        }
        long epoch = follower.roster().epoch();
        ConditionalWrite.start(
                context, next.replacing(requireNonNull(observed.read).tag()), outcome -> {
                    switch (outcome) {
                        case ConditionalWrite.Landed(ETag tag, StoreTime at) -> {
                            observed.asOf = context.now();
                            observed.saw(tag, at, at, next.signal(), context.now());
                            observed.read = new ObservedBeat.Read(next, tag, epoch, context.now(), context.now());
                            landed.run();
                        }
                        case ConditionalWrite.Lost lost -> {
                            context.report(
                                    Event.SEAL_LOST,
                                    "the beat of " + observed.box + " changed before it could be "
                                            + next.state().text());
                            record(observed, lost.current(), epoch);
                        }
                    }
                    end(observed);
                });
    }

    private void see(ObservedBeat observed, ETag tag, StoreTime stamped, int signal, LocalTick now) {
        BeatAge before = observed.silence;
        if (before != null
                && !before.tag().equals(tag)
                && !Beat.signalsSeal(signal)
                && context.elapsed(before.seemsSince(now), Logbook.WORTH_NOTING)) {
            stragglers.arrived(now);
        }
        observed.saw(tag, stamped, storeNow, signal, now);
    }

    private void record(ObservedBeat observed, GetResult.@Nullable Found found, long epoch) {
        LocalTick now = context.now();
        observed.asOf = now;
        if (found == null) {
            observed.sawNothing(now);
            observed.read = new ObservedBeat.Read(null, null, epoch, now, now);
        } else {
            storeNow = found.now();
            see(observed, found.tag(), found.modified(), Beat.signalOfSize(found.body().length), now);
            Beat beat = Beat.decode(found.body())
                    .filter(read -> read.profile().box().equals(observed.box))
                    .orElse(null);
            observed.read = new ObservedBeat.Read(
                    beat,
                    found.tag(),
                    epoch,
                    now,
                    requireNonNull(observed.silence).seemsSince(now));
            if (beat != null) {
                Beat.Version barred = beat.barred();
                observed.recall(dated(beat, found.tag(), found.modified(), now));
                if (barred != null) {
                    observed.bars(dated(beat, new ETag(barred.tag()), barred.stamped(), now), now);
                }
            }
        }
    }

    /** Whether the beat was surely sent more than its lease ago, however lately it was stored. */
    boolean wasSentLongAgo(Beat beat) {
        return context.elapsed(follower.revisionClock().sentBy(beat.sent(), storeNow, context.now()), beat.lease());
    }

    private BeatAge dated(Beat beat, ETag tag, StoreTime stamped, LocalTick now) {
        return BeatAge.first(tag, stamped, storeNow, now)
                .watchedSince(follower.revisionClock().writtenBy(beat.sent(), stamped, storeNow, now));
    }

    private void noteAbsences(LocalTick sweepBegan, LocalTick now) {
        follower.roster().members().forEach(member -> of(member.box()));
        observedBeats.values().removeIf(observed -> {
            if (!observed.asOf.isBefore(sweepBegan) || observed.busy) {
                return false;
            }
            observed.sawNothing(now);
            return member(observed.box) == null;
        });
    }

    private boolean begin(ObservedBeat observed) {
        if (observed.busy || calls.size() >= MOST_CALLS) {
            return false;
        }
        observed.busy = true;
        calls.put(observed.box, context.now());
        return true;
    }

    private void end(ObservedBeat observed) {
        observed.busy = false;
        calls.remove(observed.box);
        learnt.run();
    }
}
