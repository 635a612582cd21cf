package lamplighter.apps;

import lamplighter.protocol.kernel.time.Waits;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/** What keeps a box's volumes, and mounts them for its runs. All calls, both ways, are on the traffic thread. */
public interface Keeper {
    /** Reads the volume and fetches what is hot. That disturbs no owner. The listener is never called from within. */
    Volume load(AppVolume stored, Listener listener);

    /** One that an earlier agent loaded. */
    Volume inherit(int handle, boolean isMounted, Listener listener);

    /** A volume will probably be loaded soon. */
    default void expect() {}

    /** The cluster's format, which decides what volumes may store. Any thread may call. */
    default void setFormat(int format) {}

    /** Its memory for all the volumes that no run uses. Beyond that they take from those of apps that are awake. */
    default long restingBytes() {
        return Long.MAX_VALUE;
    }

    /** One loading of a volume. Once it has ended, orders do nothing. */
    interface Volume {
        int handle();

        /**
         * Shuts out every earlier owner.
         *
         * @param incarnation for the head's lineage. Null before bucket format 5.
         */
        void open(long generation, long floor, @Nullable String incarnation);

        /** It first writes mapped stores back, and is answered by {@link Listener#saved} even if there is nothing to save. */
        void save(long changes);

        /** The same while only packets are held. The run may not be waiting for those, and the keeper judges that. */
        default void saveForPackets(long changes) {
            save(changes);
        }

        /** While it is held, it may be opened, but nothing is saved and no edit is made. A hold must begin before the opening. */
        void setHeld(boolean isHeld);

        /** Answered by {@link Listener#edited}, or by the end if it replaces the volume. No run may have it then. */
        void edit(VolumeEdit edit);

        /** Answered by {@link Listener#measured}. */
        void measure();

        /** Saves what is left, and ends it. */
        void close();

        /** Ends it with no save. */
        void abandon();

        /** The last change that output waits for, even one that the app has only just made. It is out of reach once the volume has failed. */
        long written();

        /** The app's last change, lazy or not. It outlasts the volume and its keeper. */
        default long changed() {
            return written();
        }

        /** The last change that is in the bucket. It is negative until the volume is opened, and not held. */
        long saved();

        /** That of the save which {@link #saved} last showed, or a later one. It may be 0 if the listener has been told. */
        default long mark() {
            return 0;
        }

        /** The write-back of mapped stores that output in hand must wait for, or 0. Those stores count as {@link #written} only after it. */
        default long nextWriteBack() {
            return 0;
        }

        /** The last write-back that has ended. */
        default long writtenBack() {
            return 0;
        }

        /** As of this instant. */
        default Waits waits() {
            return Waits.NONE;
        }
    }

    interface Listener {
        /** The bucket has answered one more of the calls that load and open it. */
        void movedOn();

        void loaded();

        void opened(long mark, Lineage lineage);

        void mounted();

        /** A last save, of that many changes, has begun. */
        void unmounted(long changes);

        void saved(long mark);

        /** Packets of its run wait for that many changes. */
        void wanted(long changes);

        /** The bucket has refused one of its puts for want of capacity. The keeper sends that again by itself. */
        void throttled();

        void edited(String snapshot);

        /**
         * @param bytes what counts against its quota
         * @param memoryBytes what its tree of files takes in the keeper
         */
        void measured(long bytes, long memoryBytes);

        /** Comes with {@link #measured}. */
        void counted(int files);

        /** The last word. */
        void ended(Cause cause, String reason);
    }

    enum Cause {
        /** As ordered. */
        CLOSED,
        /** Somebody else has opened it, or it had changed under a run that began before the opening. */
        OVERTAKEN,
        /** The head or an object is missing, corrupt or too old. */
        STATE_LOST,
        /** The keeper has died, or the box is short of something. */
        FAILED
    }
}
