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
import lamplighter.protocol.calls.Pursuit;
import lamplighter.protocol.calls.Reading;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.Silence;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;
import org.jspecify.annotations.Nullable;

/** Lists the beats, and reads or rewrites single ones, keeping a {@link Sighting} of each name. */
final class Watch {
    private static final int MOST_CALLS = 96;

    private final Context context;
    private final RosterFollower follower;
    private final Recollection recollection;
    private final Runnable learnt;
    private final Map<String, Sighting> sightings = new LinkedHashMap<>();
    private final Map<String, Member> members = new HashMap<>();
    private final Stragglers stragglers = new Stragglers();
    private long indexedEpoch;
    private StoreTime storeNow = new StoreTime(0);

    /** When each call under way began, oldest first. */
    private final SequencedMap<String, LocalTick> calls = new LinkedHashMap<>();

    /** @param learnt runs after each page, read and write */
    Watch(Context context, RosterFollower follower, Recollection recollection, Runnable learnt) {
        this.context = context;
        this.follower = follower;
        this.recollection = recollection;
        this.learnt = learnt;
    }

    Collection<Sighting> sightings() {
        return sightings.values();
    }

    Sighting of(String box) {
        return sightings.computeIfAbsent(box, _ -> new Sighting(box, recollection.of(box), context.now()));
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
        Sighting sighting = of(member.box());
        Silence silence = sighting.silence;
        boolean throttling = context.climate().throttling(context.now());
        Duration due = Timings.beatPeriod(timings.lease(context.climate().latency(), throttling), throttling)
                .plusSeconds(1);
        // The stamp speaks for a warden that has only just begun to watch.
        return silence != null
                && (!sighting.asOf.isBefore(silence.since().plus(due))
                        || silence.age().compareTo(due.plusSeconds(2)) > 0);
    }

    /** Whether a read or a write of a beat has gone unanswered for so long. */
    boolean isStalledFor(Duration span) {
        return !calls.isEmpty() && context.elapsed(calls.firstEntry().getValue(), span);
    }

    void sweep(Runnable done) {
        LocalTick began = context.now();
        Reading.list(context, Beat.PREFIX, page -> {
            LocalTick now = context.now();
            storeNow = page.now();
            stragglers.listed(now);
            for (ListResult.Entry entry : page.entries()) {
                Sighting sighting = of(entry.key().substring(Beat.PREFIX.length()));
                if (!began.isBefore(sighting.asOf)) {
                    sighting.asOf = began;
                    see(sighting, entry.tag(), entry.modified(), Beat.signalOfSize(entry.size()), now);
                }
            }
            if (page.continuation() == null) {
                noteAbsences(began, now);
                done.run();
            }
            learnt.run();
        });
    }

    void read(Sighting sighting) {
        if (!begin(sighting)) {
            return;
        }
        long epoch = follower.roster().epoch();
        Reading.object(context, Beat.key(sighting.box), found -> {
            record(sighting, found, epoch);
            end(sighting);
        });
    }

    /** Writes over the version last read, and on no other (rule 2). */
    void rewrite(Sighting sighting, Beat next, Runnable landed) {
        if (!begin(sighting)) {
            return;
        }
        long epoch = follower.roster().epoch();
        Pursuit.start(context, next.replacing(requireNonNull(sighting.read).tag()), outcome -> {
            switch (outcome) {
                case Pursuit.Landed(ETag tag, StoreTime at) -> {
                    sighting.asOf = context.now();
                    sighting.saw(tag, at, at, next.signal(), context.now());
                    sighting.read = new Sighting.Read(next, tag, epoch, context.now(), context.now());
                    landed.run();
                }
                case Pursuit.Lost lost -> {
                    context.report(
                            Event.SEAL_LOST,
                            "the beat of " + sighting.box + " changed before it could be "
                                    + next.state().text());
                    record(sighting, lost.current(), epoch);
                }
            }
            end(sighting);
        });
    }

    private void see(Sighting sighting, ETag tag, StoreTime stamped, int signal, LocalTick now) {
        Silence before = sighting.silence;
        if (before != null
                && !before.tag().equals(tag)
                && !Beat.signalsSeal(signal)
                && context.elapsed(before.seemsSince(now), Logbook.WORTH_NOTING)) {
            stragglers.arrived(now);
        }
        sighting.saw(tag, stamped, storeNow, signal, now);
    }

    private void record(Sighting sighting, GetResult.@Nullable Found found, long epoch) {
        LocalTick now = context.now();
        sighting.asOf = now;
        if (found == null) {
            sighting.sawNothing(now);
            sighting.read = new Sighting.Read(null, null, epoch, now, now);
        } else {
            storeNow = found.now();
            see(sighting, found.tag(), found.modified(), Beat.signalOfSize(found.body().length), now);
            Beat beat = Beat.decode(found.body())
                    .filter(read -> read.profile().box().equals(sighting.box))
                    .orElse(null);
            sighting.read = new Sighting.Read(
                    beat,
                    found.tag(),
                    epoch,
                    now,
                    requireNonNull(sighting.silence).seemsSince(now));
            if (beat != null) {
                Beat.Version barred = beat.barred();
                sighting.recall(dated(beat, found.tag(), found.modified(), now));
                if (barred != null) {
                    sighting.bars(dated(beat, new ETag(barred.tag()), barred.stamped(), now), now);
                }
            }
        }
    }

    /** Whether the beat was surely sent more than its lease ago, however lately it was stored. */
    boolean wasSentLongAgo(Beat beat) {
        return context.elapsed(follower.landmarks().sentBy(beat.sent(), storeNow, context.now()), beat.lease());
    }

    private Silence dated(Beat beat, ETag tag, StoreTime stamped, LocalTick now) {
        return Silence.first(tag, stamped, storeNow, now)
                .watchedSince(follower.landmarks().writtenBy(beat.sent(), stamped, storeNow, now));
    }

    private void noteAbsences(LocalTick sweepBegan, LocalTick now) {
        follower.roster().members().forEach(member -> of(member.box()));
        sightings.values().removeIf(sighting -> {
            if (!sighting.asOf.isBefore(sweepBegan) || sighting.busy) {
                return false;
            }
            sighting.sawNothing(now);
            return member(sighting.box) == null;
        });
    }

    private boolean begin(Sighting sighting) {
        if (sighting.busy || calls.size() >= MOST_CALLS) {
            return false;
        }
        sighting.busy = true;
        calls.put(sighting.box, context.now());
        return true;
    }

    private void end(Sighting sighting) {
        sighting.busy = false;
        calls.remove(sighting.box);
        learnt.run();
    }
}
