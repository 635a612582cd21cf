package lamplighter.protocol.warden;

import java.util.Objects;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.Silence;
import lamplighter.protocol.roster.Owner;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;
import org.jspecify.annotations.Nullable;

/** What a warden knows of one name's beat: the version that it last saw listed, and the body that it last read. */
final class Sighting {
    /**
     * One read of the key.
     *
     * @param beat null if the key was missing or corrupt
     * @param tag null if it was missing
     * @param epoch the roster's when the read began; it says nothing of members admitted later (rule 8)
     */
    record Read(@Nullable Beat beat, @Nullable ETag tag, long epoch, LocalTick at) {}

    /** The signal of a key that is not there. */
    static final int ABSENT = -1;

    final String box;
    /** Null while the key is absent. */
    @Nullable
    Silence silence;

    int signal = ABSENT;
    LocalTick signalSince;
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

    Sighting(String box, LocalTick now) {
        this.box = box;
        signalSince = now;
    }

    void saw(ETag tag, StoreTime stamped, StoreTime storeNow, int newSignal, LocalTick now) {
        silence = silence != null && silence.tag().equals(tag)
                ? silence.at(storeNow)
                : Silence.first(tag, stamped, storeNow, now);
        signals(newSignal, now);
    }

    /** Someone saw this version earlier than we did. */
    void wasSeen(ETag tag, LocalTick then) {
        if (silence != null && silence.tag().equals(tag)) {
            silence = silence.watchedSince(then);
        }
    }

    void sawNothing(LocalTick now) {
        silence = null;
        signals(ABSENT, now);
    }

    /** The body last read, of whichever version. */
    @Nullable
    Beat beat() {
        return read == null ? null : read.beat();
    }

    /** Whether the last read was of the version last seen. */
    boolean isRead() {
        return read != null && Objects.equals(read.tag(), silence == null ? null : silence.tag());
    }

    private void signals(int newSignal, LocalTick now) {
        if (signal != newSignal) {
            signal = newSignal;
            signalSince = now;
            displaced = null;
        }
    }
}
