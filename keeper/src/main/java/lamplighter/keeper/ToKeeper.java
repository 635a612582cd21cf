package lamplighter.keeper;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import lamplighter.keeper.fuse.Ids;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import org.jspecify.annotations.Nullable;

/** Orders to the keeper. The {@linkplain lamplighter.keeper package} says how they go together. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface ToKeeper {
    /** One for a handle that has ended is ignored. */
    sealed interface ForVolume extends ToKeeper {
        int handle();
    }

    /** @param untilNanos a reading of {@link lamplighter.node.BootClock} */
    record Lease(long untilNanos) implements ToKeeper {}

    /**
     * @param bucket its URL, or null for the cluster's own. Either way it is at the cluster's endpoint.
     * @param floor the latest mark recorded, or 0 if the volume may not exist yet
     * @param counters a file to make for its {@link Counters}, best on a tmpfs. It is there by the first answer, and is deleted at the end.
     * @param format the cluster's, if the agent says. It decides what the index may store.
     */
    record Load(
            int handle,
            String volume,
            @Nullable String bucket,
            long floor,
            String counters,
            @Nullable Integer format) implements ToKeeper {}

    /**
     * @param floor as in {@link Load}, but read after the claim
     * @param incarnation for the head's lineage. Null before bucket format 5.
     */
    record Open(
            int handle,
            long generation,
            long floor,
            @Nullable String incarnation) implements ForVolume {}

    /**
     * @param namespace a file that stands for the mount namespace, such as {@code /proc/PID/ns/mnt}
     * @param network the same for the network namespace whose packets are to wait for saves, if there is one
     * @param path an existing folder in that namespace
     * @param user who owns a new folder that the image lacks
     * @param lazy globs for files that hold no output until they are synced
     * @param checkpoint a snapshot that has just been taken. No change after it counts as saved until a {@link Save} asks for it, and
     *     until then the next opening returns to that snapshot.
     * @param cgroup the folder of one that has all the run's processes, and that only the keeper freezes
     */
    record Mount(
            int handle,
            String namespace,
            @Nullable String network,
            String path,
            Ids ids,
            List<Folder> folders,
            Owner user,
            Quota quota,
            List<String> lazy,
            @Nullable String checkpoint,
            @Nullable String cgroup)
            implements ForVolume {
        public Mount(
                int handle,
                String namespace,
                @Nullable String network,
                String path,
                Ids ids,
                List<Folder> folders,
                Owner user,
                Quota quota,
                List<String> lazy) {
            this(handle, namespace, network, path, ids, folders, user, quota, lazy, null, null);
        }
    }

    /**
     * @param path as the container sees it
     * @param source what the image has there, if it is a folder: a path on the box, where its owners have the run's ids. It is copied
     *     only the first time that the volume has this folder.
     */
    record Folder(String path, @Nullable String source) {}

    /**
     * @param changes a value of one of the {@link Counters}. {@link Long#MAX_VALUE} means all so far, lazy ones too.
     * @param onlyPackets true if no other output is held, so that the keeper alone knows whether the run waits
     */
    record Save(int handle, long changes, @Nullable Boolean onlyPackets) implements ForVolume {
        public Save(int handle, long changes) {
            this(handle, changes, null);
        }
    }

    /** A hold must begin before the {@link Open}. */
    record Hold(int handle, boolean isHeld) implements ForVolume {}

    /** One that replaces the volume closes it first, and is answered by its end. */
    record Edit(int handle, VolumeEdit edit) implements ForVolume {}

    /** @param onlyReads true to keep the mount, and fail the reads that wait for the bucket, now or later. Its run has been killed. */
    record Unmount(int handle, @Nullable Boolean onlyReads) implements ForVolume {
        public Unmount(int handle) {
            this(handle, null);
        }
    }

    record Close(int handle) implements ForVolume {}

    record Abandon(int handle) implements ForVolume {}

    record Ask(int handle) implements ForVolume {}

    /** Only {@code bench/keeper.py} sends it, to time cold wakes in one keeper. It spares a volume that is loaded. */
    record Erase(String volume) implements ToKeeper {}

    /** The cluster's bucket for later loads. */
    record Moved(String bucket, @Nullable String endpoint) implements ToKeeper {}

    record Ping() implements ToKeeper {}
}
