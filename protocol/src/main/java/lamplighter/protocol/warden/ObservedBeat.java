package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.BeatAge;
import lamplighter.protocol.roster.Owner;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;
import org.jspecify.annotations.Nullable;

/** What a warden knows of one name's beat: the version that it last saw listed, and the body that it last read. */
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
    /** Null while the key is absent. */
    @Nullable
    BeatAge silence;

    int signal = ABSENT;
    LocalTick signalSince;

    /** When a new version with the same signal was last seen, which shows life whatever the stamps say. */
    LocalTick renewedAt = LocalTick.LONG_AGO;
    /** When the call that brought the newest information began. */
    LocalTick asOf = LocalTick.LONG_AGO;

    @Nullable
    Read read;
    /** Whether a read or a write of the key is under way. */
    boolean busy;

    /** The member that the key was found not to hold, and since when it surely has not. */
    @Nullable
    Owner displaced;

    LocalTick displacedSince = LocalTick.LONG_AGO;

    /** Watches of other versions. An evicted beat goes on with that of the version which it barred. */
    private final Map<ETag, BeatAge> others = new HashMap<>();

    private @Nullable ETag barred;

    /** The last watch that ended: its version was replaced or has vanished, or it is from before this shift. */
    private @Nullable BeatAge former;

    ObservedBeat(String box, @Nullable BeatAge recalled, LocalTick now) {
        this.box = box;
        former = recalled;
        signalSince = now;
    }

    void saw(ETag tag, StoreTime stamped, StoreTime storeNow, int newSignal, LocalTick now) {
        if (silence != null && silence.tag().equals(tag)) {
            silence = silence.at(storeNow);
        } else {
            if (newSignal != BoxState.EVICTED.signal()) {
                others.clear();
            } else if (silence != null) {
                others.merge(silence.tag(), silence, BeatAge::continuing);
            }
            endWatch();
            barred = null;
            renewedAt = newSignal == signal ? now : LocalTick.LONG_AGO;
            BeatAge first = BeatAge.first(tag, stamped, storeNow, now);
            silence = former == null ? first : first.after(former, now);
        }
        signals(newSignal, now);
    }

    /** Takes over an earlier watch, this node's or another's, if it was of the beat that still stands. */
    void recall(BeatAge earlier) {
        if (silence != null
                && (silence.tag().equals(earlier.tag()) || earlier.tag().equals(barred))) {
            silence = silence.continuing(earlier);
        } else if (signal == BoxState.EVICTED.signal()) {
            others.put(earlier.tag(), earlier);
        }
    }

    /** The version just seen is an eviction, written over this one. */
    void bars(BeatAge lastBeat, LocalTick now) {
        barred = lastBeat.tag();
        silence = requireNonNull(silence).barring(lastBeat, now);
        BeatAge watched = others.get(barred);
        if (watched != null) {
            recall(watched);
        }
    }

    void sawNothing(LocalTick now) {
        endWatch();
        signals(ABSENT, now);
    }

    /** The body last read, of whichever version. */
    @Nullable
    Beat beat() {
        return read == null ? null : read.beat();
    }

    /** Since when the body last read seems to have stood, by the stamps. */
    LocalTick readSeemsSince(LocalTick now) {
        return silence != null && isRead()
                ? silence.seemsSince(now)
                : requireNonNull(read).seemsSince();
    }

    /** Whether the last read was of the version last seen. */
    boolean isRead() {
        return read != null && Objects.equals(read.tag(), silence == null ? null : silence.tag());
    }

    private void endWatch() {
        if (silence != null) {
            former = silence;
            silence = null;
        }
    }

    private void signals(int newSignal, LocalTick now) {
        if (signal != newSignal) {
            signal = newSignal;
            signalSince = now;
            displaced = null;
        }
    }
}
