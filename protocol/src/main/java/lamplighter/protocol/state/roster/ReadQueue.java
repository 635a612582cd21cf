package lamplighter.protocol.state.roster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** Keeps to one read at a time, and runs each task after a read that began no earlier than the task was given. */
final class ReadQueue {

    private static final int MOST_HOPEFUL = 64;

    private final Context context;
    private final Runnable read;
    private @Nullable LocalTick readingSince;
    private List<Runnable> afterThis = new ArrayList<>();
    private List<Runnable> afterNext = new ArrayList<>();

    /** @param read starts a read in place of any under way, and ends in {@link #finished} */
    ReadQueue(Context context, Runnable read) {
        this.context = context;
        this.read = read;
    }

    Duration unanswered() {
        return readingSince == null ? Duration.ZERO : context.now().since(readingSince);
    }

    void readUnlessReading() {
        if (readingSince == null) {
            begin();
        }
    }

    void afterFreshRead(Runnable task) {
        afterNext.add(task);
        readUnlessReading();
    }

    /** The read under way will do, if it brings what is hoped for. Such tasks are dropped when too many wait. */
    void afterFreshReadOr(BooleanSupplier arrived, Runnable task) {
        if (readingSince == null) {
            afterFreshRead(task);
        } else if (afterThis.size() < MOST_HOPEFUL) {
            afterThis.add(() -> {
                if (arrived.getAsBoolean()) {
                    task.run();
                } else {
                    afterNext.add(task);
                }
            });
        }
    }

    /** Does not wait for the read under way, which after an outage may be far into its back-off. */
    void afterReadBegunNow(Runnable task) {
        afterNext.add(task);
        begin();
    }

    void finished() {

        readingSince = null;
        List<Runnable> tasks = afterThis;
        afterThis = new ArrayList<>();
        tasks.forEach(Runnable::run);
        if (!afterNext.isEmpty()) {
            readUnlessReading();
        }
    }

    private void begin() {
        readingSince = context.now();
        afterThis.addAll(afterNext);
        afterNext = new ArrayList<>();
        read.run();
    }
}
