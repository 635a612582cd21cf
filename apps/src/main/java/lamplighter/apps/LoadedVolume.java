package lamplighter.apps;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Waits;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.volume.tree.Quota;
import org.jspecify.annotations.Nullable;

/**
 * One loading of a volume, and the gate for the output of the runs that mount it (rule 25). Whoever has output in hand takes {@link
 * #nextWriteBack} and then {@link #written}, and lets the output go only once both are saved.
 *
 * <pre>
 * LOADING -> LOADED -> OPENING -> OPEN      LOADING -> OPENING      any -> ENDED
 * </pre>
 *
 * One save is asked for at a time, in its turn among the box's requests, and all who come meanwhile share the next.
 */
public final class LoadedVolume {
    /** As long as a commit may take. */
    static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

    private static final Duration STUCK_AFTER = Duration.ofSeconds(10);

    /** The keeper is in no hurry with changes that nothing waits for. */
    private static final Duration STUCK_UNASKED_AFTER = Duration.ofSeconds(30);

    private enum State {
        LOADING,
        LOADED,
        OPENING,
        OPEN,
        ENDED
    }

    record End(Keeper.Cause cause, String reason) {}

    /**
     * As an agent passes it to its successor, while it is open. It is a stored format.
     *
     * @param found null from 0.7.0, like {@code lineage}
     */
    public record Saved(
            int handle,
            AppVolume volume,
            boolean isMounted,
            long lastChanges,
            @Nullable Long found,
            @Nullable Lineage lineage) {}

    /**
     * For a run of a version that has never served.
     *
     * @param foldersToCheck those that a link of its image must not lose or hide
     * @param checkpoint the snapshot after which its writes are provisional
     */
    public record Terms(
            @Nullable List<String> foldersToCheck, @Nullable String checkpoint) {}

    /** Whoever it is open for. */
    interface Holder {
        /** Calls back once a save may be sent. Of those that wait, the one that was saved longest ago goes first. */
        void awaitTurn(LocalTick lastSaved, Runnable turn);

        void wasThrottled(LocalTick askedAt);

        /** It has ended, or more of it is saved. Those who waited for that have been told. */
        void changed();

        /** Whether another agent has taken over. */
        boolean isRetired();
    }

    private final class Wait {
        /** Given how many changes are saved. */
        final LongPredicate isOver;

        final Consumer<Boolean> outcome;
        Timer deadline = Timer.NONE;

        /** Whether its time counts from the bucket's last answer. */
        boolean isForOpening;

        Wait(LongPredicate isOver, Consumer<Boolean> outcome) {
            this.isOver = isOver;
            this.outcome = outcome;
        }

        void end(boolean succeeded) {
            if (cancel()) {
                outcome.accept(succeeded);
            }
        }

        boolean cancel() {
            deadline.cancel();
            return waits.remove(this);
        }
    }

    /** Output that may follow stores into a mapping. How many changes it needs is known only once those have been written back. */
    private final class AfterStores {
        final long writeBack;
        final Wait wait;
        long changes = Long.MAX_VALUE;

        AfterStores(long writeBack, Consumer<Boolean> outcome) {
            this.writeBack = writeBack;
            wait = limited(begin(saved -> saved >= changes, outcome));
        }
    }

    private final Scheduler traffic;
    private final Keeper.Volume kept;
    private final Set<Wait> waits = new LinkedHashSet<>();
    private final Deque<AfterStores> afterStores = new ArrayDeque<>();
    private final Set<String> snapshotsOwed = new HashSet<>();
    private AppVolume volume;
    private State state = State.LOADING;
    private @Nullable Holder holder;
    private @Nullable End end;
    private long openedAt;
    private long found;
    private Lineage lineage = Lineage.NONE;
    private boolean isMounted;
    private Terms nextMount = new Terms(null, null);
    private boolean isProvisional;

    /** What the last save of the latest run must cover. */
    private long lastChanges;

    private long wanted;
    private long asked;

    /** The most that anything but a packet has wanted. */
    private long wantedHere;

    private boolean isAskedForPackets;
    private long askedWriteBack;
    private boolean awaitsTurn;
    private LocalTick askedAt = LocalTick.LONG_AGO;

    /** Since when changes have been known to be unsaved, and no save has landed. */
    private @Nullable LocalTick unsavedSince;

    private long memoryBytes;
    private OptionalLong bytes = OptionalLong.empty();
    private int files;
    private long measurements;
    private long uncountedSaves;

    /** The most changes that it has been seen to have. A keeper of 0.7.0 wipes its count when the volume fails. */
    private long seenChanges;

    private LoadedVolume(Scheduler traffic, AppVolume volume, Function<Keeper.Listener, Keeper.Volume> source) {
        this.traffic = traffic;
        this.volume = volume;
        kept = source.apply(new News());
    }

    static LoadedVolume load(Keeper keeper, AppVolume stored, Scheduler traffic) {
        return new LoadedVolume(traffic, stored, news -> keeper.load(stored, news));
    }

    static LoadedVolume inherit(Keeper keeper, Saved saved, Scheduler traffic) {
        var loaded = new LoadedVolume(
                traffic, saved.volume(), news -> keeper.inherit(saved.handle(), saved.isMounted(), news));
        loaded.state = State.OPEN;
        loaded.isMounted = saved.isMounted();
        loaded.lastChanges = saved.lastChanges();
        loaded.found = requireNonNullElse(saved.found(), saved.volume().mark());
        loaded.lineage = requireNonNullElse(saved.lineage(), Lineage.NONE);
        return loaded;
    }

    Saved save() {
        return new Saved(handle(), volume, isMounted, lastChanges, found, lineage);
    }

    /** What its keeper calls it. */
    public int handle() {
        return kept.handle();
    }

    /** With the latest mark that is known. */
    AppVolume volume() {
        return volume;
    }

    /** The mark that its head had before the opening. */
    long found() {
        return found;
    }

    Lineage lineage() {
        return lineage;
    }

    /** It covers every change that {@link #isSaved}, though the keeper's word of that save may be on its way. */
    VolumeMark mark() {
        return VolumeMark.of(volume.savedUpTo(kept.mark()));
    }

    void passTo(Holder next) {
        holder = next;
        askForSave();
    }

    /** Does nothing the second time. */
    void open(long generation, long floor, @Nullable String incarnation) {
        if (state.compareTo(State.OPENING) < 0) {
            state = State.OPENING;
            openedAt = generation;
            volume = volume.savedUpTo(floor);
            kept.open(generation, volume.mark(), incarnation);
        }
    }

    /** Once it has nothing left to save, its keeper may still tidy the bucket. */
    void close() {
        see(kept.changed());
        if (isOpen() && isSettled()) {
            kept.close();
        } else {
            kept.abandon();
        }
        ended(Keeper.Cause.CLOSED, "its box has closed it");
    }

    /** Until {@link #release}, nothing that is written to it is saved, even once it is open. It must be unopened. */
    void hold() {
        kept.setHeld(true);
    }

    void release() {
        kept.setHeld(false);
    }

    /** In place of a release. Whoever waits for its opening loads it again. */
    void discard() {
        kept.abandon();
        ended(Keeper.Cause.OVERTAKEN, "its early run was lost");
    }

    /** It was opened at an older head than another owner had saved. The heads since then must not pass for that one. */
    void endAsForked(String reason) {
        volume = volume.savedUpTo(AppVolume.FORKED);
        kept.abandon();
        ended(Keeper.Cause.STATE_LOST, reason);
    }

    void measure() {
        kept.measure();
    }

    /** Goes on once a new measurement has come, or the volume has ended. */
    void measureThen(Runnable then) {
        long before = measurements;
        measure();
        var _ = begin(_ -> measurements > before, _ -> then.run());
    }

    /** What its tree of files took when it was last measured. */
    public long memoryBytes() {
        return memoryBytes;
    }

    /** What its files held when it was last measured. */
    OptionalLong bytes() {
        return bytes;
    }

    /** Whether it had used nine tenths of its bytes or of its files when it was last measured. */
    boolean isNearlyFull(long quotaBytes) {
        return quotaBytes < roomAt();
    }

    /** The least quota with which it would not have been nearly full. */
    long roomAt() {
        return Math.max(10 * bytes.orElse(0) / 9 + 1, Quota.bytesFor(10L * files / 9 + 1));
    }

    /** How many heads it has had since this was last asked. */
    long takeSaves() {
        long saves = uncountedSaves;
        uncountedSaves = 0;
        return saves;
    }

    // The gate.

    /** The write-back of mapped stores that output in hand must wait for, or 0. */
    long nextWriteBack() {
        long next = kept.nextWriteBack();
        countStores(); // So that no earlier output comes to need more changes than this.
        return next;
    }

    long written() {
        return kept.written();
    }

    boolean isSaved(long changes) {
        return kept.saved() >= changes;
    }

    /**
     * This and the other waits answer false if the volume ends first, or after {@link #LONGEST_WAIT}. They never answer from within, and
     * those that are over together answer in order.
     */
    Timer awaitSaved(long writeBack, long changes, Consumer<Boolean> outcome) {
        if (writeBack == 0) {
            want(changes);
            return await(saved -> saved >= changes, outcome);
        }
        var output = new AfterStores(writeBack, outcome);
        afterStores.add(output);
        while (!waits.contains(afterStores.getFirst().wait)) {
            afterStores.removeFirst(); // It has given up.
        }
        if (writeBack <= kept.writtenBack() || !isMounted) {
            traffic.execute(this::review);
        } else if (writeBack > askedWriteBack) {
            askedWriteBack = writeBack;
            kept.save(0); // That makes no request of the bucket, so it needs no turn.
        }
        return () -> {
            var _ = output.wait.cancel();
        };
    }

    private void countStores() {
        while (!afterStores.isEmpty() && afterStores.getFirst().writeBack <= kept.writtenBack()) {
            long changes = written();
            afterStores.removeFirst().changes = changes;
            want(changes);
        }
    }

    /** Has what was written so far saved, though nothing waits for that. */
    void saveWritten() {
        want(written());
    }

    /** Before a run is started. */
    void setNextMount(Terms terms) {
        nextMount = terms;
    }

    public Terms nextMount() {
        return nextMount;
    }

    /** If the run has a checkpoint, the first save that is asked for makes its writes stay. */
    void runLaunched() {
        isProvisional |= nextMount.checkpoint() != null;
    }

    /** Whether nothing has left the latest run, so that the next opening takes its writes back. */
    boolean isProvisional() {
        return isProvisional;
    }

    /** Has provisional writes stay, though no output waits. */
    void confirm() {
        if (isProvisional) {
            saveWritten();
            isProvisional = false;
        }
    }

    /** Has its keeper save what is left and end it, however long that takes. Provisional writes are not confirmed by that. */
    void closeThen(Runnable ended) {
        kept.close();
        var _ = begin(_ -> false, _ -> ended.run());
    }

    long saved() {
        return kept.saved();
    }

    private void want(long changes) {
        wantedHere = Math.max(wantedHere, changes);
        if (isAskedForPackets && !isSaved(changes) && !isSaved(asked)) {
            isAskedForPackets = false;
            kept.save(asked); // That save has had its turn. The keeper learns that the run waits for it now.
        }
        wantSave(changes);
    }

    private void wantSave(long changes) {
        isProvisional &= isSaved(changes) || end != null;
        if (!isSaved(changes) && (unsavedSince == null || !isAwaited())) {
            unsavedSince = traffic.now();
        }
        see(changes);
        wanted = Math.max(wanted, changes);
        askForSave();
    }

    private void see(long changes) {
        seenChanges = changes == Long.MAX_VALUE ? seenChanges : Math.max(seenChanges, changes);
    }

    private boolean isAwaited() {
        return !isSaved(Math.max(wanted, lastChanges));
    }

    /** About once a second. */
    void lookForChanges() {
        see(written());
        if (unsavedSince == null && !isProvisional && !isSaved(written())) {
            unsavedSince = traffic.now();
        }
    }

    void awaitLoaded(Consumer<Boolean> outcome) {
        limited(begin(_ -> state != State.LOADING && state != State.ENDED, outcome)).isForOpening = true;
    }

    void awaitOpen(Consumer<Boolean> outcome) {
        limited(begin(_ -> isOpen(), outcome)).isForOpening = true;
    }

    /** One that replaces the volume is over only at the volume's end. */
    void edit(VolumeEdit edit, Consumer<Boolean> outcome) {
        snapshotsOwed.add(edit.snapshot());
        kept.edit(edit);
        var _ = await(_ -> !snapshotsOwed.contains(edit.snapshot()), outcome);
    }

    /** Its keeper makes the last save unasked. This wait has no time limit, so false means that the writes are lost (rule 28). */
    void awaitSettled(Consumer<Boolean> outcome) {
        var _ = begin(this::isSettledBy, outcome);
    }

    private Timer await(LongPredicate isOver, Consumer<Boolean> outcome) {
        Wait wait = limited(begin(isOver, outcome));
        return () -> {
            var _ = wait.cancel();
        };
    }

    private Wait limited(Wait wait) {
        wait.deadline.cancel();
        wait.deadline = traffic.after(LONGEST_WAIT, () -> wait.end(false));
        return wait;
    }

    private Wait begin(LongPredicate isOver, Consumer<Boolean> outcome) {
        if (isOver.test(kept.saved()) || end != null) {
            traffic.execute(this::review);
        }
        var wait = new Wait(isOver, outcome);
        waits.add(wait);
        return wait;
    }

    private void askForSave() {
        if (holder != null && isOpen() && !awaitsTurn && isSaved(asked) && !isSaved(wanted)) {
            awaitsTurn = true;
            holder.awaitTurn(askedAt, () -> {
                awaitsTurn = false;
                asked = wanted;
                askedAt = traffic.now();
                isAskedForPackets = isSaved(wantedHere) && !isSaved(asked);
                if (isAskedForPackets) {
                    kept.saveForPackets(asked);
                } else {
                    kept.save(asked);
                }
            });
        }
    }

    private void review() {
        countStores();
        // The mount has ended before those stores were written back.
        while (!isMounted && !afterStores.isEmpty()) {
            afterStores.removeFirst().wait.end(false);
        }
        askForSave();
        // The keeper's counters may rise meanwhile, and neither a later commit nor the run's end may overtake a commit.
        long saved = kept.saved();
        for (Wait wait : List.copyOf(waits)) {
            boolean succeeds = wait.isOver.test(saved);
            if (succeeds || end != null) {
                wait.end(succeeds);
            }
        }
        if (holder != null) {
            holder.changed();
        }
    }

    private void ended(Keeper.Cause cause, String reason) {
        if (end == null) {
            see(kept.changed());
            state = State.ENDED;
            end = new End(cause, reason);
            review();
        }
    }

    // Questions.

    boolean isOpen() {
        return state == State.OPEN;
    }

    /** Whether no opening has been asked for, and it has not ended. */
    boolean isUnopened() {
        return state.compareTo(State.OPENING) < 0;
    }

    /** Whether the next agent has it, and makes the commits that were waiting here. */
    boolean isPassedOn() {
        return holder != null && holder.isRetired();
    }

    boolean mayBeOpenedAt(long generation) {
        return end == null && (state.compareTo(State.OPENING) < 0 || openedAt == generation);
    }

    /** Whether no run has it mounted, and all that any wrote is in the bucket. */
    boolean isSettled() {
        return isSettledBy(kept.saved());
    }

    private boolean isSettledBy(long saved) {
        return !isMounted && saved >= Math.max(lastChanges, written());
    }

    /** Whether a run that could act has made changes that are not in the bucket, or had a mapping whose stores were never looked at. */
    boolean lacksChanges() {
        return !isProvisional
                && isSaved(0)
                && (!isSaved(Math.max(seenChanges, lastChanges)) || (isMounted && kept.nextWriteBack() > 0));
    }

    /** Whether anything was written since it was opened. */
    boolean hasChanged() {
        return kept.saved() > 0;
    }

    Waits waits() {
        return kept.waits();
    }

    /** Whether a save is overdue. */
    boolean isStuck() {
        return stuckFor().compareTo(isAwaited() ? STUCK_AFTER : STUCK_UNASKED_AFTER) >= 0;
    }

    /** For how long changes have waited with no save. */
    Duration stuckFor() {
        return unsavedSince == null || end != null
                ? Duration.ZERO
                : traffic.now().since(unsavedSince);
    }

    /** Null until it has ended. */
    @Nullable
    End end() {
        return end;
    }

    private final class News implements Keeper.Listener {
        @Override
        public void movedOn() {
            waits.stream().filter(wait -> wait.isForOpening).forEach(LoadedVolume.this::limited);
        }

        @Override
        public void loaded() {
            state = state == State.LOADING ? State.LOADED : state;
            review();
        }

        @Override
        public void opened(long mark, Lineage stored) {
            state = state == State.OPENING ? State.OPEN : state;
            found = mark - 1;
            lineage = stored;
            saved(mark);
            measure();
        }

        @Override
        public void mounted() {
            isMounted = true;
        }

        @Override
        public void unmounted(long changes) {
            isMounted = false;
            if (!isSaved(changes) && !isAwaited()) {
                unsavedSince = traffic.now();
            }
            lastChanges = changes;
            review();
        }

        @Override
        public void saved(long mark) {
            // The answer to a write-back is no sign that the bucket takes saves.
            if (mark > volume.mark() || isSaved(written())) {
                unsavedSince = isAwaited() ? traffic.now() : null;
            }
            uncountedSaves += mark > volume.mark() ? 1 : 0;
            volume = volume.savedUpTo(mark);
            review();
        }

        @Override
        public void wanted(long changes) {
            wantSave(changes);
        }

        @Override
        public void throttled() {
            if (holder != null) {
                holder.wasThrottled(askedAt);
            }
        }

        @Override
        public void edited(String snapshot) {
            snapshotsOwed.remove(snapshot);
            review();
        }

        @Override
        public void counted(int count) {
            files = count;
        }

        @Override
        public void measured(long held, long memory) {
            bytes = OptionalLong.of(held);
            memoryBytes = memory;
            measurements++;
            review();
        }

        @Override
        public void ended(Keeper.Cause cause, String reason) {
            LoadedVolume.this.ended(cause, reason);
        }
    }
}
