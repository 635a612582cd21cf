package lamplighter.keeper.fuse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.keeper.loop.Loop;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.volume.tree.Progress;
import lamplighter.volume.tree.RegularFile;
import org.jspecify.annotations.Nullable;

/**
 * The files of one mount in which a mapping may hold stores that the keeper has not seen (journal/mapped-stores.md).
 *
 * <p>The kernel tells of neither a mapping nor a store. But a store needs an open for reading and writing, which is direct, and mapping a direct
 * file empties its cache. So no store comes before the kernel has read a page of that file into its cache, which {@link Opens} sees. The kernel
 * writes every page back before it releases the open.
 */
public final class Mappings {
    /** A write-back that lasts longer is held up by the bucket, and new stores then wait for it. */
    private static final Duration SLOW_WRITE_BACK = Duration.ofSeconds(1);

    private final Progress progress;
    private final DirtyPages dirtyPages;
    private final int root;
    private final Loop loop;
    private final Consumer<String> failed;
    private final Set<RegularFile> files = new HashSet<>();

    /** Those that output waits for. One stays here if it gets a lazy name, since it may have stores from before that. */
    private final Set<RegularFile> holding = new HashSet<>();

    private @Nullable Syncer syncer;
    private Timer slow = Timer.NONE;
    private Freezer freezer = new Freezer(null);
    private long arrivals;
    private boolean isSlow;
    private boolean isClosed;

    /** @param failed told if stores could not be had. Nothing may be confirmed after that. */
    Mappings(Progress progress, int root, Loop loop, Consumer<String> failed) {
        this.progress = progress;
        this.root = root;
        this.loop = loop;
        this.failed = failed;
        dirtyPages = new DirtyPages(root);
    }

    /** Before the first write-back. It has all the run's processes. */
    public void setCgroup(Path cgroup) {
        freezer = new Freezer(cgroup);
    }

    /** Whether a mapping may hold stores that are worth a save. */
    public boolean exist() {
        return !holding.isEmpty() || (!files.isEmpty() && files.stream().anyMatch(progress::isSavedSoon));
    }

    /** Whether one may hold stores that output must wait for. */
    public boolean holdOutput() {
        return !holding.isEmpty();
    }

    /** It rises with each of the app's changes, and whenever the kernel sends pages, even unchanged ones. */
    public long activity() {
        return progress.byTheApp() + arrivals;
    }

    /**
     * Only if they {@link #exist}, and one call at a time. It runs {@code done} once every store so far is in the tree, unless the mount ends first.
     *
     * @param freezes whether the run is to stand still meanwhile. No call is served between the thaw and {@code done}.
     */
    public void writeBack(boolean freezes, Runnable done) {
        List<RegularFile> due = files.stream()
                .filter(file -> holding.contains(file) || progress.isSavedSoon(file))
                .toList();
        try {
            syncer = syncer != null ? syncer : new Syncer(root, loop);
            freezer.set(freezes);
        } catch (IOException e) {
            failed.accept("mapped files cannot be written back: " + e.getMessage());
            return;
        }
        slow = loop.after(SLOW_WRITE_BACK, () -> {
            isSlow = true;
            dirtyPages.allowNone();
        });
        Map<Integer, String> failures = new HashMap<>();
        syncer.sync(due.stream().mapToInt(RegularFile::number).toArray(), failures, () -> {
            if (!isClosed && thaw()) {
                slow.cancel();
                if (isSlow) {
                    isSlow = false;
                    dirtyPages.allowUsual();
                }
                // A file that has been released meanwhile may be gone, and its stores are in.
                due.stream()
                        .filter(file -> files.contains(file) && failures.containsKey(file.number()))
                        .findFirst()
                        .ifPresentOrElse(
                                file -> failed.accept(
                                        "a mapped file cannot be written back: " + failures.get(file.number())),
                                done);
            }
        });
    }

    private boolean thaw() {
        try {
            freezer.set(false);
            return true;
        } catch (IOException e) {
            failed.accept("its run cannot be thawed: " + e.getMessage());
            return false;
        }
    }

    void pagesArrived() {
        arrivals++;
    }

    /** Whether a request from that thread is the keeper's own. */
    boolean isSyncer(int thread) {
        return syncer != null && syncer.thread() == thread;
    }

    void add(RegularFile file) {
        if (files.add(file) && progress.holdsOutput(file)) {
            holding.add(file);
        }
    }

    void remove(RegularFile file) {
        files.remove(file);
        holding.remove(file);
    }

    void namesChanged() {
        holding.removeIf(file -> file.links() == 0);
        files.stream().filter(progress::holdsOutput).forEach(holding::add);
    }

    void close() {
        isClosed = true;
        slow.cancel();
        var _ = thaw();
        if (syncer != null) {
            syncer.close();
        }
    }
}
