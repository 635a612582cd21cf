package lamplighter.runner.volumes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lamplighter.keeper.Counters;
import lamplighter.keeper.FromKeeper;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.kernel.Format;
import org.jspecify.annotations.Nullable;

/**
 * The agent's way to the keeper, through the guard. Each handle gets exactly one {@link FromKeeper.Ended}, also when the keeper or the
 * guard dies. All calls but {@link #counters} are on one thread, and no listener is called from within.
 */
public final class KeeperLink {
    /** In the box's folder. */
    public static final String CACHE = "volume-cache";

    /** It is in memory, so a stalled disk holds up no reply. */
    private static final File COUNTERS = new File("/run/lamplighter-counters");

    private final File cache;
    private final Runnable startKeeper;
    private final Consumer<ToKeeper> guard;
    private final Executor thread;
    private final String prefix;
    private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
    private Consumer<FromKeeper> onProgress = _ -> {};
    private @Nullable Consumer<ToKeeper> successor;
    private volatile int format = Format.OLDEST;
    private long restingBytes = Long.MAX_VALUE;
    private int lastHandle;
    private boolean isExpected;
    private boolean isLost;

    /** As an agent passes it to its successor. It is a stored format. */
    public record Saved(int lastHandle, Map<Integer, SavedVolume> volumes) {}

    /** @param unmountedAt how many changes its last run left, if they have yet to be saved; else -1 */
    record SavedVolume(String counters, boolean isMade, long unmountedAt, long mark) {}

    private static final class Entry {
        final String file;
        volatile Counters counters = Counters.FAILED;

        @Nullable
        Consumer<FromKeeper> listener;

        boolean isMade;
        boolean isMounted;

        boolean isOpening;
        boolean isClosing;
        final Set<String> snapshotsOwed = new HashSet<>();
        long unmountedAt = -1;
        long awaited = -1;
        long mark;

        Entry(String file) {
            this.file = file;
        }

        void map() {
            isMade = true;
            try {
                counters = Counters.map(Path.of(file));
            } catch (IOException _) {
                // The volume has ended, and word of that is on its way. If not, its gates at least stay shut.
            }
        }
    }

    /** @param data the box's folder, which tells it from other boxes on the machine */
    public KeeperLink(Runnable startKeeper, Consumer<ToKeeper> guard, Executor thread, String data) {
        cache = new File(data, CACHE);
        this.startKeeper = startKeeper;
        this.guard = guard;
        this.thread = thread;
        prefix = UUID.nameUUIDFromBytes(data.getBytes(UTF_8)) + ".";
    }

    /** In the box's first agent: deletes the counters that a crash has left. */
    public void boxStarts() {
        for (File left : requireNonNullElse(COUNTERS.listFiles((_, name) -> name.startsWith(prefix)), new File[0])) {
            var _ = left.delete();
        }
    }

    /** Only a keeper erases what is cached of deleted apps, so a box that has cached anything starts one. Any thread may call. */
    public void tendCache() {
        if (requireNonNullElse(cache.listFiles(File::isDirectory), new File[0]).length > 0) {
            thread.execute(this::expect);
        }
    }

    /** The cluster's format, for later loads. Any thread may call. */
    public void setFormat(int ofCluster) {
        format = ofCluster;
    }

    /** The keeper's memory for the volumes of sleeping apps. It has no bound until the keeper has stated one. */
    public long restingBytes() {
        return restingBytes;
    }

    /** Has the keeper started, so that no failover waits for that. It then runs for as long as the box does. */
    public void expect() {
        if (!isExpected) {
            isExpected = true;
            startKeeper.run();
        }
    }

    /**
     * Returns the volume's handle.
     *
     * @param bucket null for the cluster's own
     */
    public int load(String volume, @Nullable String bucket, long floor, Consumer<FromKeeper> listener) {
        int handle = ++lastHandle;
        var entry = new Entry(new File(COUNTERS, prefix + UUID.randomUUID()).getPath());
        entry.listener = listener;
        entries.put(handle, entry);
        if (isLost) {
            thread.execute(() -> fail(handle, "the box has lost its guard"));
        } else {
            send(new ToKeeper.Load(handle, volume, bucket, floor, entry.file, format));
        }
        return handle;
    }

    /** Any order but those about the lease and about mounts, which are the guard's. */
    public void send(ToKeeper order) {
        Entry entry = order instanceof ToKeeper.ForVolume forVolume ? entries.get(forVolume.handle()) : null;
        if (entry != null) {
            switch (order) {
                case ToKeeper.Save save -> entry.awaited = Math.max(entry.awaited, save.changes());
                case ToKeeper.Edit edit -> entry.snapshotsOwed.add(edit.edit().snapshot());
                case ToKeeper.Open _ -> entry.isOpening = true;
                case ToKeeper.Close _ -> entry.isClosing = true;
                default -> {}
            }
        }
        if (successor != null) {
            successor.accept(order);
        } else {
            expect();
            guard.accept(order);
        }
    }

    /** They can be kept, and read on any thread. Before the handle's first news and after its end, this gives ones that let nothing pass. */
    public Counters counters(int handle) {
        Entry entry = entries.get(handle);
        return entry != null ? entry.counters : Counters.FAILED;
    }

    public void received(FromKeeper news) {
        if (news instanceof FromKeeper.Status status && status.restingBytes() != null) {
            restingBytes = status.restingBytes();
        }
        Entry entry = entries.get(news.handle());
        if (entry == null) {
            return;
        }
        if (!entry.isMade) {
            entry.map();
        }
        switch (news) {
            case FromKeeper.Opened opened -> {
                entry.mark = opened.mark();
                entry.isOpening = false;
            }
            case FromKeeper.Mounted _ -> entry.isMounted = true;
            case FromKeeper.Unmounted unmounted -> {
                entry.isMounted = false;
                entry.unmountedAt = unmounted.changes();
            }
            case FromKeeper.Edited edited -> entry.snapshotsOwed.remove(edited.snapshot());
            case FromKeeper.Saved saved -> {
                entry.mark = saved.mark();
                entry.unmountedAt = saved.changes() >= entry.unmountedAt ? -1 : entry.unmountedAt;
                entry.awaited = saved.changes() >= entry.awaited ? -1 : entry.awaited;
                onProgress.accept(news);
            }
            case FromKeeper.Ended _ -> {
                entries.remove(news.handle());
                var _ = new File(entry.file).delete();
                onProgress.accept(news);
            }
            default -> {}
        }
        if (entry.listener != null) {
            entry.listener.accept(news);
        }
    }

    /**
     * Whether the keeper's end would lose no write, and fail no order. A volume counts from its mount to its last save, since the guard
     * may tell of a run's end before the keeper tells of the unmounting.
     */
    public boolean isIdle() {
        return entries.values().stream()
                .noneMatch(entry -> entry.isMounted
                        || entry.unmountedAt >= 0
                        || entry.isOpening
                        || entry.isClosing
                        || !entry.snapshotsOwed.isEmpty());
    }

    /** Another guard has taken the place of one whose keeper {@link #isIdle}. Its volumes end at once, before any order can be given for them. */
    public void guardGivesWay() {
        if (isExpected) {
            startKeeper.run();
        }
        for (int handle : List.copyOf(entries.keySet())) {
            end(handle, FromKeeper.Cause.CLOSED, "its guard gave way to one of a new release");
        }
    }

    /**
     * The guard has gone or is going, and its keeper with it.
     *
     * @param isReplaced whether another has taken its place
     */
    public void guardEnds(boolean isReplaced, String why) {
        isLost = !isReplaced;
        List<Integer> handles = List.copyOf(entries.keySet());
        thread.execute(() -> handles.forEach(handle -> fail(handle, why)));
        if (isReplaced && isExpected) {
            startKeeper.run();
        }
    }

    private void fail(int handle, String why) {
        end(handle, FromKeeper.Cause.FAILED, why);
    }

    private void end(int handle, FromKeeper.Cause cause, String why) {
        Entry entry = entries.get(handle);
        if (entry != null) {
            received(new FromKeeper.Ended(handle, cause, why, entry.mark));
        }
    }

    public Saved save() {
        var volumes = new HashMap<Integer, SavedVolume>();
        entries.forEach((handle, entry) ->
                volumes.put(handle, new SavedVolume(entry.file, entry.isMade, entry.unmountedAt, entry.mark)));
        return new Saved(lastHandle, volumes);
    }

    /** A volume that has no {@linkplain #listen listener} by the thread's next task is closed. */
    public void restore(Saved saved) {
        lastHandle = saved.lastHandle();
        saved.volumes().forEach((handle, volume) -> {
            var entry = new Entry(volume.counters());
            entry.unmountedAt = volume.unmountedAt();
            entry.mark = volume.mark();
            if (volume.isMade()) {
                entry.map();
            }
            entries.put(handle, entry);
        });
        thread.execute(() -> entries.forEach((handle, entry) -> {
            if (entry.listener == null) {
                send(entry.mark > 0 ? new ToKeeper.Close(handle) : new ToKeeper.Abandon(handle));
            }
        }));
    }

    /** For a handle that was {@linkplain #restore restored}. */
    public void listen(int handle, boolean isMounted, Consumer<FromKeeper> listener) {
        Entry entry = requireNonNull(entries.get(handle));
        entry.isMounted = isMounted;
        entry.listener = listener;
    }

    /**
     * The guard is another agent's now, which passes on this one's orders, and its answers through {@link #received}. Call it again for
     * each later agent, since answers may be lost in between.
     */
    public void retire(Consumer<ToKeeper> orders) {
        successor = orders;
        entries.forEach((handle, entry) -> {
            if (entry.awaited >= 0 || entry.counters.writtenBack() > 0 || entry.counters.nextWriteBack() > 0) {
                orders.accept(new ToKeeper.Save(handle, Math.max(0, entry.awaited)));
            }
        });
    }

    /** The listener hears of each save and each end, for the retired agents. */
    public void whenProgress(Consumer<FromKeeper> listener) {
        onProgress = listener;
    }
}
