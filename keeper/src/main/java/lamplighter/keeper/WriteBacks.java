package lamplighter.keeper;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.keeper.fuse.Mappings;
import lamplighter.keeper.packets.PacketGate;
import lamplighter.protocol.kernel.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Brings the stores of a volume's mappings into its tree, for output and saves that must not overtake them (rule 25). One write-back is under
 * way at a time, and all who come meanwhile share the next. They are numbered for the gates, through all the volume's runs: output that is in hand
 * needs the write-back that the {@link Counters} then show as the next.
 *
 * <p>The kernel sends pages one after another, so a write-back of a running app can bring a later store without an earlier one. The tree shows
 * one moment only after a write-back in which nothing came, or for which the run was frozen. Every cut waits for one of those.
 */
final class WriteBacks implements PacketGate.Stores {
    /** For lazy files, and for stores that no output follows. The kernel would keep them for half a minute. */
    private static final Duration UNASKED_AFTER = Duration.ofSeconds(5);

    /** An app that only answers requests has come to rest by the second. */
    private static final int BUSY_BEFORE_A_FREEZE = 2;

    /** @param isForOutput false for a save, which is better for having the stores but does not need them */
    private record Waiter(boolean isForOutput, Runnable task) {}

    private final Counters counters;
    private final Scheduler scheduler;
    private final List<Waiter> present = new ArrayList<>();
    private final List<Waiter> next = new ArrayList<>();
    private @Nullable Mappings mappings;
    private @Nullable Runnable cut;

    /** The {@link Mappings#activity} at which the tree last showed one moment, or -1. */
    private long momentAt = -1;

    private int busyInARow;
    private long begun;
    private long ended;
    private boolean holdsOutput;
    private boolean isUnderWay;
    private boolean isPlanned;

    WriteBacks(Counters counters, Scheduler scheduler) {
        this.counters = counters;
        this.scheduler = scheduler;
    }

    void mounted(Mappings its) {
        mappings = its;
        momentAt = -1;
        changed();
    }

    /** Stores that a mapping still held are lost. Output that may have followed them then waits in vain, and saves go ahead. */
    void unmounted() {
        mappings = null;
        isUnderWay = false;
        letSavesGo();
        scheduler.execute(this::offerCut);
        List<Waiter> left = take(present);
        left.addAll(take(next));
        if (!holdsOutput) {
            left.forEach(waiter -> waiter.task().run());
        }
    }

    @Override
    public boolean holdOutput() {
        return holdsOutput;
    }

    /** Call it before the app hears the answer to any call. */
    void changed() {
        if (mappings == null) {
            return;
        }
        if (mappings.holdOutput() != holdsOutput) {
            holdsOutput = !holdsOutput;
            if (!holdsOutput) {
                end(++begun);
            }
            publish();
        }
        if (!isPlanned && mappings.exist()) {
            isPlanned = true;
            scheduler.after(
                    UNASKED_AFTER,
                    () -> beforeSave(() -> {
                        isPlanned = false;
                        changed();
                    }));
        }
    }

    @Override
    public void beforeOutput(Runnable task) {
        if (mappings != null || !holdsOutput) {
            await(new Waiter(true, task));
        }
    }

    /** Runs the task once every store so far is in the tree, or cannot be had. */
    void beforeSave(Runnable task) {
        await(new Waiter(false, task));
    }

    /** Runs the task once the tree is as a SIGKILL could have left it. One may wait at a time. */
    void beforeCut(Runnable task) {
        cut = task;
        offerCut();
        begin();
    }

    boolean holdsCut() {
        return cut != null;
    }

    private void offerCut() {
        Runnable task = cut;
        if (task != null && (mappings == null || !mappings.exist() || mappings.activity() == momentAt)) {
            cut = null;
            task.run();
        }
    }

    /** For when only a save can make room for the pages. */
    void letSavesGo() {
        for (List<Waiter> waiters : List.of(present, next)) {
            waiters.stream()
                    .filter(waiter -> !waiter.isForOutput())
                    .forEach(waiter -> scheduler.execute(waiter.task()));
            waiters.removeIf(waiter -> !waiter.isForOutput());
        }
    }

    private void await(Waiter waiter) {
        if (mappings == null || !mappings.exist()) {
            waiter.task().run();
        } else {
            next.add(waiter);
            begin();
        }
    }

    private void begin() {
        Mappings its = mappings;
        if (isUnderWay || (next.isEmpty() && cut == null) || its == null) {
            return;
        }
        isUnderWay = true;
        present.addAll(take(next));
        long number = ++begun;
        publish();
        if (its.exist()) {
            boolean freezes = cut != null && busyInARow >= BUSY_BEFORE_A_FREEZE;
            long before = its.activity();
            its.writeBack(freezes, () -> {
                boolean wasQuiet = its.activity() == before;
                busyInARow = wasQuiet ? 0 : Math.min(busyInARow + 1, BUSY_BEFORE_A_FREEZE);
                momentAt = wasQuiet || freezes ? its.activity() : momentAt;
                finish(number);
            });
        } else {
            finish(number);
        }
    }

    private void finish(long number) {
        isUnderWay = false;
        end(number);
        take(present).forEach(waiter -> waiter.task().run());
        offerCut();
        // Behind the cut of a save that has just been asked for, which should not fall among the next pages.
        scheduler.execute(this::begin);
    }

    private void end(long number) {
        ended = Math.max(ended, number);
        counters.setWrittenBack(ended);
    }

    private void publish() {
        counters.setNextWriteBack(holdsOutput ? begun + 1 : 0);
    }

    private static List<Waiter> take(List<Waiter> waiters) {
        var all = new ArrayList<>(waiters);
        waiters.clear();
        return all;
    }
}
