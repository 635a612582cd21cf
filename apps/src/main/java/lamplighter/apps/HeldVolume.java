package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.beat.VolumeUse;
import org.jspecify.annotations.Nullable;

/**
 * The volume of one {@link App}. It is opened before the app's first run under this tenure, and stays open through its sleeps. A run has
 * ended only once its last save has, so that comes before a sleep, a release and the next run.
 *
 * <p>The app's record has the volume's id before the volume is made, its first mark before the app runs, its last mark before the
 * app leaves, and one now and then in between. So a head that the bucket has lost is never taken for a new volume.
 */
final class HeldVolume implements LoadedVolume.Holder {
    /** An object that is missing may be found so only by a run, so each try may cost a start. */
    private static final Duration LOSS_STANDS_FOR = Duration.ofSeconds(10);

    private static final Duration LATE_WRITES_WITHIN = Duration.ofMillis(20);
    private static final Duration MEASURE_EVERY = Duration.ofSeconds(5);

    /** Each costs a write of the binding. It bounds what a head can lose unseen when no beat or edge tells the heir. */
    private static final Duration RECORD_EVERY = Duration.ofMinutes(10);

    /** How an opening went. */
    sealed interface Opening {
        record Open(LoadedVolume volume) implements Opening {}

        /** The bucket has lost a part of it. */
        record Lost(String why) implements Opening {}

        /** The cluster's bucket is away, or the app is leaving. */
        record Unavailable() implements Opening {}

        /** Another box may do better. */
        record Failed(String why) implements Opening {}
    }

    private record Loss(String why, LocalTick foundAt) {}

    final Checkpoint checkpoint = new Checkpoint(this);

    private final BoxVolumes volumes;
    private final AppTenure tenure;
    private final Scheduler traffic;
    private final Consumer<String> ended;
    private final Runnable markWatcher = this::compareMarks;
    private @Nullable LoadedVolume loaded;
    private @Nullable Loss loss;

    /** No later than when it was loaded. */
    private LocalTick loadedAt = LocalTick.LONG_AGO;

    /** The latest mark that the app's record has, or will have with the slot's next write. */
    private long recorded;

    private LocalTick recordedAt = LocalTick.LONG_AGO;
    private boolean owesMark;
    private boolean looksSoon;
    private boolean awaitsVerdict;
    private boolean isInUse;
    private boolean isReleased;

    /** Whether its latest run has been asked to stop, and may be writing what it has kept in memory. */
    private boolean isStopping;

    /** Why that run's writes are lost, if they are. */
    private @Nullable String lostAtStop;

    private int steps;

    /** What waits while the volume is being replaced, and otherwise null. */
    private @Nullable List<Runnable> afterReplacement;

    private LocalTick measuredAt = LocalTick.LONG_AGO;
    private OptionalLong reportedBytes = OptionalLong.empty();

    /** @param ended is told why, if an open volume ends unasked */
    HeldVolume(BoxVolumes volumes, AppTenure tenure, Scheduler traffic, Consumer<String> ended) {
        this.volumes = volumes;
        this.tenure = tenure;
        this.traffic = traffic;
        this.ended = ended;
    }

    /**
     * Answers within a time limit, and from within if it is open already. An opening that is still under way then goes on.
     *
     * @param stored what the app's record says, as just read
     */
    void open(@Nullable AppVolume stored, Consumer<Opening> reply) {
        if (afterReplacement != null) {
            afterReplacement.add(() -> open(stored, reply));
            return;
        }
        volumes.restsNoMore(this);
        if (loaded != null && !isCurrent(loaded, stored)) {
            close();
        }
        watchMarks();
        if (loaded != null && loaded.isOpen() && recorded > 0) {
            reply.accept(new Opening.Open(loaded));
        } else if (loss != null && traffic.now().isBefore(loss.foundAt().plus(LOSS_STANDS_FOR))) {
            reply.accept(new Opening.Lost(loss.why()));
        } else if (isReleased || !tenure.isOpen() || volumes.isRidingOut()) {
            reply.accept(new Opening.Unavailable());
        } else {
            steps++;
            volumes.expect();
            Consumer<Opening> last = opening -> {
                steps--;
                reply.accept(opening);
            };
            if (stored == null) {
                store(tenure::makeVolume, made -> load(made, last), last);
            } else {
                load(stored, last);
            }
        }
    }

    /** An operator may have given the app another volume, or have rewritten its head. */
    private static boolean isCurrent(LoadedVolume volume, @Nullable AppVolume stored) {
        return stored != null
                && stored.id().equals(volume.volume().id())
                && (!volume.isOpen() || stored.mark() <= volume.volume().mark());
    }

    private void load(AppVolume stored, Consumer<Opening> reply) {
        LocalTick began = traffic.now();
        BooleanSupplier hasBeaten = volumes.watchBeats();
        LoadedVolume ahead = loaded == null ? volumes.takeExpected(tenure.app(), stored, tenure.generation()) : loaded;
        LoadedVolume volume = ahead == null ? volumes.load(stored) : ahead;
        if (loaded == null) {
            loadedAt = ahead == null ? began : LocalTick.LONG_AGO;
        }
        loaded = volume;
        recorded = stored.mark();
        recordedAt = began;
        volume.passTo(this);
        volume.open(tenure.generation(), volumes.marks.floorOf(stored));
        volume.awaitOpen(wasOpened -> {
            watchMarks();
            boolean isOpen = wasOpened && volume.isOpen();
            LoadedVolume.End end = volume.end();
            if (isOpen && recorded == 0) {
                storeFirstMark(volume, reply);
            } else if (isOpen) {
                volumes.opened(tenure.app(), traffic.now().since(began));
                reply.accept(new Opening.Open(volume));
            } else if (end == null && hasBeaten.getAsBoolean()) {
                reply.accept(new Opening.Failed("its volume cannot be opened: the bucket does not answer for it"));
            } else if (end == null || end.cause() == Keeper.Cause.CLOSED) {
                reply.accept(new Opening.Unavailable());
            } else if (end.cause() == Keeper.Cause.STATE_LOST) {
                reply.accept(new Opening.Lost(end.reason()));
            } else if (ahead != null) { // It may have been loaded long ago, or have had an early run.
                traffic.execute(() -> open(stored, reply));
            } else {
                reply.accept(new Opening.Failed("its volume cannot be opened: " + end.reason()));
            }
        });
    }

    private void watchMarks() {
        if (loaded != null && loaded.isOpen()) {
            volumes.marks.opened(loaded.volume(), tenure.generation(), loaded.found(), markWatcher);
        }
    }

    /** Only while the tenure is open, since a box that has lost the app may hear of its next owner's saves. */
    private void compareMarks() {
        LoadedVolume volume = loaded;
        String why = volume == null ? null : volumes.marks.lossOf(volume.volume(), tenure.generation());
        if (volume != null && why != null && tenure.isOpen() && !isRetired()) {
            volume.endAsForked(why);
        }
    }

    /** A volume whose mark is refused may lie in a bucket that the cluster is leaving, so the next try makes it afresh. */
    private void storeFirstMark(LoadedVolume volume, Consumer<Opening> reply) {
        store(
                then -> tenure.volumeBegun(volume.volume(), loadedAt, then),
                marked -> open(marked, volume, reply),
                refusal -> {
                    if (volume.equals(loaded) && recorded == 0) {
                        close();
                    }
                    reply.accept(refusal);
                });
    }

    /** Once the first mark is stored. */
    private void open(AppVolume marked, LoadedVolume volume, Consumer<Opening> reply) {
        recorded = volume.equals(loaded) ? marked.mark() : recorded;
        open(marked, reply);
    }

    /** Waits for a write of the app's record, which answers with the volume that the record then names. */
    private void store(
            Consumer<Consumer<@Nullable AppVolume>> write, Consumer<AppVolume> then, Consumer<Opening> reply) {
        write.accept(stored -> traffic.execute(() -> {
            if (stored == null || isReleased) {
                reply.accept(new Opening.Unavailable());
            } else {
                then.accept(stored);
            }
        }));
    }

    /** Whether a run of that version could mount its folders now. */
    boolean isReadyFor(Definition version) {
        return version.folders().isEmpty()
                || (loaded != null && loaded.isOpen() && recorded > 0 && afterReplacement == null);
    }

    /** What a run of that version mounts. */
    @Nullable
    LoadedVolume forRunOf(Definition version) {
        return version.folders().isEmpty() ? null : loaded;
    }

    void runLaunched(Definition version) {
        volumes.restsNoMore(this);
        isInUse = forRunOf(version) != null;
        isStopping = false;
        lostAtStop = null;
        rest();
    }

    void runStops() {
        isStopping = isInUse;
    }

    /**
     * After the last save has failed. If the run was asked to stop, whoever asked hears of the loss before the stop is over.
     *
     * @param then is told why the writes of such a run are lost
     */
    void onceLossIsTold(Consumer<Optional<String>> then) {
        String why = lostAtStop;
        if (why == null) {
            then.accept(Optional.empty());
        } else {
            steps++;
            volumes.lost.onceTold(() -> isReleased, () -> {
                steps--;
                then.accept(Optional.of(VolumeUse.Loss.text(tenure.app().name(), why)));
            });
        }
    }

    /** The app is asleep, or its run has no folders. */
    void rest() {
        if (loaded != null && !isInUse) {
            volumes.rests(this);
        }
    }

    /**
     * A version that brings a folder has become ready. The app gets no visitor until the bucket has that, since an heir would run the old
     * version, and not find what this one had confirmed there.
     */
    void awaitVerdict(Runnable stored) {
        awaitsVerdict = true;
        tenure.awaitVerdict(() -> traffic.execute(() -> {
            awaitsVerdict = false;
            stored.run();
        }));
    }

    boolean awaitsVerdict() {
        return awaitsVerdict;
    }

    /**
     * Its run has answered its last request. Some programs write just after they answer, and no gate can wait for that. A save that
     * follows at once narrows what a crash can take, and the next reply would have needed it anyway.
     */
    void fellIdle(BooleanSupplier isBusy) {
        if (isInUse && !looksSoon) {
            looksSoon = true;
            traffic.after(LATE_WRITES_WITHIN, () -> {
                looksSoon = false;
                if (isInUse && loaded != null && !isBusy.getAsBoolean()) {
                    loaded.saveWritten();
                }
            });
        }
    }

    /** About once a second. */
    void tend(Definition version) {
        watchMarks();
        if (isStuck() && tenure.hasEnded()) {
            close(); // Nobody could read its writes, and its deletion would wait for them.
        }
        if (loaded != null && loaded.isOpen()) {
            loaded.lookForChanges();
            if (loaded.bytes().isPresent()) {
                tenure.volumeIsNearlyFull(loaded.isNearlyFull(version.volumeBytes()));
            }
            volumes.survey.add(VolumeUse.of(
                    tenure.app().name(),
                    loaded.bytes().orElse(0),
                    loaded.isNearlyFull(version.volumeBytes()),
                    isStuck()));
            reportUse(loaded);
            if (!traffic.now().isBefore(recordedAt.plus(RECORD_EVERY)) && loaded.hasChanged()) {
                record(loaded);
            }
        }
        if (isInUse && loaded != null && !traffic.now().isBefore(measuredAt.plus(MEASURE_EVERY))) {
            measuredAt = traffic.now();
            loaded.measure();
        }
    }

    /** A volume that rests has nothing to report. */
    private void reportUse(LoadedVolume volume) {
        long saves = volume.takeSaves();
        if (isInUse || saves > 0 || !volume.bytes().equals(reportedBytes)) {
            reportedBytes = volume.bytes();
            volumes.survey.used(tenure.app(), reportedBytes, saves);
        }
    }

    /**
     * Its run is gone. Answers true once all that the run wrote is in the bucket, however long that takes, and from within if it had no
     * folders. Answers false only if the volume has ended first.
     */
    void awaitLastSave(Consumer<Boolean> isSaved) {
        LoadedVolume volume = loaded;
        boolean wasInUse = isInUse;
        isInUse = false;
        if (!wasInUse || volume == null) {
            isSaved.accept(!wasInUse);
            return;
        }
        if (volume.isProvisional()) {
            isStopping = false;
            takeBack(volume, () -> isSaved.accept(true));
            return;
        }
        steps++;
        owesMark = true;
        volume.measure();
        volume.awaitSettled(isSettled -> {
            steps--;
            recordMark();
            if (isSettled) {
                isStopping = false;
            } else {
                changed(); // Those who wait hear of the end before the holder does.
            }
            isSaved.accept(isSettled);
        });
    }

    /** Its next opening does that. One follows at once, so that no export or backup has the writes of a version that failed. */
    private void takeBack(LoadedVolume volume, Runnable done) {
        steps++;
        volume.closeThen(() -> traffic.execute(() -> {
            steps--;
            open(volume.volume(), _ -> done.run());
        }));
    }

    private void recordMark() {
        if (owesMark && loaded != null && (loaded.isSettled() || !loaded.isOpen())) {
            owesMark = false;
            LoadedVolume.End end = loaded.end();
            // A loss may have shown only by a mark that this box was told of, and the next box must see it too.
            if (loaded.hasChanged() || (end != null && end.cause() == Keeper.Cause.STATE_LOST)) {
                record(loaded);
            }
        }
    }

    private void record(LoadedVolume volume) {
        if (recorded > 0 && volume.volume().mark() > recorded) {
            recorded = volume.volume().mark();
            recordedAt = traffic.now();
            tenure.volumeSaved(volume.volume(), _ -> {});
        }
    }

    /** The app is leaving this box, or is forgotten. What is unsaved was never confirmed. */
    void release() {
        isReleased = true;
        close();
    }

    /** In a retired agent it does nothing, since the next may have given the volume to a run. */
    void close() {
        if (loaded != null && !isRetired()) {
            loaded.close();
        }
    }

    /**
     * Has the keeper make an operator's edit. It is done only once the edit is made, or that volume is open no more, since the operator may
     * then make the edit itself (rule 31). So a snapshot takes as long as its save does. An edit that replaces the volume must come between
     * two runs, and the volume is closed afterwards whatever came of it.
     */
    void edit(String id, VolumeEdit edit, Runnable done) {
        LoadedVolume volume = loaded;
        if (afterReplacement != null) {
            afterReplacement.addFirst(() -> edit(id, edit, done));
        } else if (volume == null || !volume.volume().id().equals(id)) {
            done.run();
        } else if (!edit.replaces()) {
            snapshot(volume, edit, isTaken -> {
                if (isTaken || volume.end() != null) {
                    done.run();
                } else {
                    edit(id, edit, done); // The keeper takes no snapshot twice.
                }
            });
        } else {
            var waiting = new ArrayList<Runnable>();
            afterReplacement = waiting;
            steps++;
            volume.edit(
                    edit,
                    _ -> traffic.execute(() -> {
                        volume.close();
                        steps--;
                        afterReplacement = null;
                        done.run();
                        waiting.forEach(Runnable::run);
                    }));
        }
    }

    void snapshot(LoadedVolume volume, VolumeEdit edit, Consumer<Boolean> isTaken) {
        steps++;
        volume.edit(edit, taken -> {
            steps--;
            isTaken.accept(taken);
        });
    }

    /** An operator may have repaired it. */
    void forgetLoss() {
        loss = null;
    }

    @Override
    public void awaitTurn(LocalTick lastSaved, Runnable turn) {
        // A retired agent asks only for the replies that it still carries. Another bucket has a budget of its own.
        if (isRetired() || !sharesTheBucket()) {
            turn.run();
        } else {
            tenure.awaitTurnToSave(lastSaved, () -> traffic.execute(turn));
        }
    }

    @Override
    public void wasThrottled(LocalTick askedAt) {
        if (!isRetired() && sharesTheBucket()) {
            tenure.saveWasThrottled(askedAt);
        }
    }

    private boolean sharesTheBucket() {
        return loaded != null && loaded.volume().bucket() == null;
    }

    @Override
    public boolean isRetired() {
        return volumes.isRetired();
    }

    @Override
    public void changed() {
        if (isRetired()) {
            return;
        }
        if (loaded != null) {
            reportUse(loaded);
        }
        LoadedVolume.End end = loaded == null ? null : loaded.end();
        owesMark |= end != null;
        recordMark();
        if (end == null || loaded == null) {
            return;
        }
        boolean cutsAStop = isStopping && !loaded.isProvisional() && !loaded.isSettled();
        if ((cutsAStop || loaded.lacksChanges()) && !tenure.hasEnded()) {
            String why = end.cause() == Keeper.Cause.CLOSED ? "its box had to stop it at once" : end.reason();
            volumes.lost.note(tenure.app(), why);
            lostAtStop = isStopping ? why : null;
        }
        volumes.marks.closed(loaded.volume(), markWatcher);
        loaded = null;
        volumes.restsNoMore(this);
        if (end.cause() == Keeper.Cause.STATE_LOST) {
            loss = new Loss(end.reason(), traffic.now());
        }
        if (end.cause() != Keeper.Cause.CLOSED) {
            volumes.ended(tenure.app(), end.reason());
        }
        if (isInUse) {
            ended.accept(end.reason());
        }
    }

    // Questions.

    /** For the beat. Null until something has been written. */
    @Nullable
    VolumeMark mark() {
        return loaded != null && loaded.isOpen() && loaded.hasChanged() ? VolumeMark.of(loaded.volume()) : null;
    }

    boolean isLoaded() {
        return loaded != null;
    }

    /** Whether closing it would lose nothing, and hold up nobody. */
    boolean isIdle() {
        return isAtRest() && !isInUse && (loaded == null || !loaded.isOpen() || loaded.isSettled());
    }

    long memoryBytes() {
        return loaded == null ? 0 : loaded.memoryBytes();
    }

    /** Whether a write would hold up all the app's replies for the rest of an outage, which the box is riding out. */
    boolean mustNotChange() {
        return loaded != null && volumes.isRidingOut();
    }

    @Nullable
    String trouble() {
        return loaded != null && loaded.isStuck()
                ? "its volume has not been saved for " + loaded.stuckFor().toSeconds() + " s"
                : null;
    }

    boolean isStuck() {
        return loaded != null && loaded.isStuck();
    }

    // An upgrade in place.

    /** False during an opening or a last save, and while writes are provisional. */
    boolean isAtRest() {
        return steps == 0 && (loaded == null ? !isInUse : !loaded.isProvisional());
    }

    LoadedVolume.@Nullable Saved save() {
        return loaded != null && loaded.isOpen() && recorded > 0 ? loaded.save() : null;
    }

    /** Does nothing the second time. */
    void restore(LoadedVolume.@Nullable Saved saved) {
        if (saved == null || loaded != null) {
            return;
        }
        loaded = volumes.inherit(saved);
        recordedAt = LocalTick.LONG_AGO; // The last agent's next record may have been due.
        recorded = 1; // The record has at least the first mark, and a later one is never lowered.
        loaded.passTo(this);
        watchMarks();
        rest();
    }
}
