package lamplighter.protocol.warden.detection;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import org.jspecify.annotations.Nullable;

/** The bucket calls of one period of warden duty: lists the beats into the table, and reads or rewrites single ones. */
public final class BeatScanner {
    /** For the first warden. The others get less by their rank, so that all of them together make a few times as many. */
    private static final int MOST_CALLS = 256;

    /** On a slow bucket it takes this many to fill what a brown-out leaves. */
    private static final int MOST_SLOW_CALLS = 512;

    /** Of that rate, for a warden that did not write the mark. It mostly repeats the work of the one that did. */
    private static final double BACKUPS_SHARE = 0.2;

    /** Of the budget: its margin, and what the dead have stopped asking for. */
    private static final double SHARE_BESIDE_HEIRS = 0.25;

    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final IntSupplier rank;
    private final BooleanSupplier wroteTheMark;
    private final Runnable learnt;
    private final CallPacer pacer;
    private final Set<String> busy = new HashSet<>();
    private StoreTime storeNow = new StoreTime(0);

    /** @param learnt runs after each page, read and write */
    public BeatScanner(
            Context context,
            RosterFollower follower,
            BeatTable table,
            IntSupplier rank,
            BooleanSupplier wroteTheMark,
            Runnable learnt) {
        this.context = context;
        this.follower = follower;
        this.table = table;
        this.rank = rank;
        this.wroteTheMark = wroteTheMark;
        this.learnt = learnt;
        pacer = new CallPacer(context, learnt);
    }

    /** The store's clock in its latest reply. */
    public StoreTime storeNow() {
        return storeNow;
    }

    public void list(Runnable done) {
        LocalTick began = context.now();
        RetriedReads.list(context, Beat.PREFIX, page -> {
            storeNow = page.now();
            for (ListResult.Entry entry : page.entries()) {
                ObservedBeat observed = table.of(entry.key().substring(Beat.PREFIX.length()));
                if (!began.isBefore(observed.asOf)) {
                    observed.asOf = began;
                    table.saw(observed, entry.tag(), entry.modified(), entry.size(), storeNow);
                }
            }
            table.pageListed();
            if (page.continuation() == null) {
                table.listedAll(began);
                done.run();
            }
            learnt.run();
        });
    }

    boolean isBusyWith(ObservedBeat observed) {
        return busy.contains(observed.box);
    }

    void read(ObservedBeat observed) {
        long epoch = follower.roster().epoch();
        if (begin(observed)) {
            RetriedReads.object(context, Beat.key(observed.box), found -> {
                record(observed, found, epoch);
                end(observed);
            });
        }
    }

    /** Writes over the version last read, and on no other (rule 2). */
    void rewrite(ObservedBeat observed, Beat next, Runnable landed) {
        if (!begin(observed)) {
            return;
        }
        long epoch = follower.roster().epoch();
        Write write = next.replacing(requireNonNull(observed.read).tag());
        ConditionalWrite.start(context, write, outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed(ETag tag, StoreTime at) -> {
                    record(observed, new GetResult.Found(write.body(), tag, at, at), epoch);
                    landed.run();
                }
                case ConditionalWrite.Lost lost -> {
                    context.report(
                            Event.SEAL_LOST,
                            "the beat of %s changed before it could be %s"
                                    .formatted(observed.box, next.state().text()));
                    record(observed, lost.current(), epoch);
                }
            }
            end(observed);
        });
    }

    private void record(ObservedBeat observed, GetResult.@Nullable Found found, long epoch) {
        LocalTick now = context.now();
        observed.asOf = now;
        observed.changed();
        if (found == null) {
            observed.sawNothing(now);
            observed.read = new ObservedBeat.Read(null, null, epoch, now, now);
            return;
        }
        storeNow = found.now();
        table.saw(observed, found.tag(), found.modified(), found.body().length, storeNow);
        observed.loadChanged = false;
        Beat beat = Beat.decode(observed.box, found.body()).orElse(null);
        observed.keep(new ObservedBeat.Read(
                beat, found.tag(), epoch, now, requireNonNull(observed.age).seemsSince(now)));
        if (beat != null) {
            observed.dated(dated(beat, found.tag(), found.modified(), now));
            Beat.Version barred = beat.barred();
            if (barred != null) {
                observed.bars(dated(beat, new ETag(barred.tag()), barred.stamped(), now), now);
            }
        }
    }

    private BeatAge dated(Beat beat, ETag tag, StoreTime stamped, LocalTick now) {
        return BeatAge.first(
                tag, stamped, storeNow, follower.revisionClock().writtenBy(beat.sent(), stamped, storeNow, now));
    }

    private boolean begin(ObservedBeat observed) {
        int sharers = rank.getAsInt() + 1;
        boolean slow = context.bucketHealth().isSlow();
        return busy.size() < Math.ceilDiv(slow ? MOST_SLOW_CALLS : MOST_CALLS, sharers)
                && !isBusyWith(observed)
                && pacer.takeTurn(slow ? slowRate(sharers) : promptRate())
                && busy.add(observed.box);
    }

    /** While there are standbys, the spare rate is theirs. */
    private double promptRate() {
        Roster roster = follower.roster();
        return roster.standbys() == null
                ? roster.timings().spareRate()
                : SHARE_BESIDE_HEIRS * roster.settings().budget();
    }

    private double slowRate(int sharers) {
        double all = follower.roster().timings().sealRate(table.onTime());
        return wroteTheMark.getAsBoolean() ? all : BACKUPS_SHARE * all / sharers;
    }

    private void end(ObservedBeat observed) {
        busy.remove(observed.box);
        learnt.run();
    }
}
