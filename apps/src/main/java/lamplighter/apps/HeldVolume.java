package lamplighter.apps;

import java.time.Duration;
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
 * <p>It has one {@link VolumePhase}, which only {@link #step} changes. The app's record has the volume's id before the volume is made, and
 * then a {@link RecordedMark}.
 */
final class HeldVolume implements LoadedVolume.Holder {
    /** An object that is missing may be found so only by a run, so each try may cost a start. */
    private static final Duration LOSS_STANDS_FOR = Duration.ofSeconds(10);

    private static final Duration LATE_WRITES_WITHIN = Duration.ofMillis(20);
    private static final Duration MEASURE_EVERY = Duration.ofSeconds(5);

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
    private final RecordedMark recorded;
    private VolumePhase phase = new VolumePhase.Resting();
    private @Nullable LoadedVolume loaded;
    private @Nullable Loss loss;

    /** When the keeper was asked to load it, or an earlier time if that is not known. */
    private LocalTick loadedAt = LocalTick.LONG_AGO;

    /** The openings, snapshots, records of folders and reports of a loss that are under way. They may overlap each other, and any phase. */
    private int errands;

    private boolean looksSoon;
    private boolean awaitsVerdict;
    private boolean isReleased;

    /** Why the writes of its latest run are lost, if that run was asked to stop. */
    private @Nullable String lostAtStop;

    private LocalTick measuredAt = LocalTick.LONG_AGO;
    private OptionalLong reportedBytes = OptionalLong.empty();

    /** @param ended is told why, if an open volume ends unasked */
    HeldVolume(BoxVolumes volumes, AppTenure tenure, Scheduler traffic, Consumer<String> ended) {
        this.volumes = volumes;
        this.tenure = tenure;
        this.traffic = traffic;
        this.ended = ended;
        recorded = new RecordedMark(tenure, traffic);
    }

    /** Makes every transition. An illegal one throws, since it could give a run a version that is being replaced, or another run's writes. */
    private void step(VolumePhase next) {
        if (!phase.leadsTo(next)) {
            throw new IllegalStateException("the volume of app %s, at generation %d, cannot go from %s to %s"
                    .formatted(tenure.app(), tenure.generation(), phase, next));
        }
        phase = next;
    }

    /**
     * Answers within a time limit, and from within if it is open already. An opening that is still under way then goes on.
     *
     * @param stored what the app's record says, as just read
     */
    void open(@Nullable AppVolume stored, Consumer<Opening> reply) {
        if (phase instanceof VolumePhase.Replacing(List<Runnable> waiting)) {
            waiting.add(() -> open(stored, reply));
            return;
        }
        volumes.restsNoMore(this);
        if (loaded != null && !isCurrent(loaded, stored)) {
            close();
        }
        watchMarks();
        if (loaded != null && loaded.isOpen() && recorded.hasFirst()) {
            reply.accept(new Opening.Open(loaded));
        } else if (loss != null && traffic.now().isBefore(loss.foundAt().plus(LOSS_STANDS_FOR))) {
            reply.accept(new Opening.Lost(loss.why()));
        } else if (isReleased || !tenure.isOpen() || volumes.isRidingOut()) {
            reply.accept(new Opening.Unavailable());
        } else {
            errands++;
            volumes.expect();
            Consumer<Opening> last = opening -> {
                errands--;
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
        recorded.wasRead(stored);
        volume.passTo(this);
        volumes.open(volume, tenure.generation(), stored);
        volume.awaitOpen(wasOpened -> {
            watchMarks();
            boolean isOpen = wasOpened && volume.isOpen();
            LoadedVolume.End end = volume.end();
            if (isOpen && !recorded.hasFirst()) {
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
            volumes.marks.opened(loaded.volume(), tenure.generation(), loaded.found(), loaded.lineage(), markWatcher);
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
                    if (volume.equals(loaded) && !recorded.hasFirst()) {
                        close();
                    }
                    reply.accept(refusal);
                });
    }

    /** Once the first mark is stored. */
    private void open(AppVolume marked, LoadedVolume volume, Consumer<Opening> reply) {
        if (volume.equals(loaded)) {
            recorded.wasRead(marked);
        }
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
                || (loaded != null
                        && loaded.isOpen()
                        && recorded.hasFirst()
                        && !(phase instanceof VolumePhase.Replacing));
    }

    /** What a run of that version mounts. */
    @Nullable
    LoadedVolume forRunOf(Definition version) {
        return version.folders().isEmpty() ? null : loaded;
    }

    void runLaunched(Definition version) {
        volumes.restsNoMore(this);
        if (forRunOf(version) != null) {
            step(new VolumePhase.InUse());
            recorded.setQuota(version.volumeBytes());
        }
        lostAtStop = null;
        rest();
    }

    void runStops() {
        if (phase instanceof VolumePhase.InUse) {
            step(new VolumePhase.Stopping());
        }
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
            errands++;
            volumes.lost.onceTold(() -> isReleased, () -> {
                errands--;
                then.accept(Optional.of(VolumeUse.Loss.text(tenure.app().name(), why)));
            });
        }
    }

    /** The app is asleep, or its run has no folders. */
    void rest() {
        if (loaded != null && !phase.hasRun()) {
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
        if (phase.hasRun() && !looksSoon) {
            looksSoon = true;
            traffic.after(LATE_WRITES_WITHIN, () -> {
                looksSoon = false;
                if (phase.hasRun() && loaded != null && !isBusy.getAsBoolean()) {
                    loaded.saveWritten();
                }
            });
        }
    }

    /** About once a second. */
    void tend(Definition version) {
        recorded.setQuota(version.volumeBytes());
        watchMarks();
        if (isStuck() && tenure.hasEnded()) {
            close(); // Nobody could read its writes, and its deletion would wait for them.
        }
        if (loaded != null && loaded.isOpen()) {
            loaded.lookForChanges();
            recorded.tellFullness(loaded);
            volumes.survey.add(VolumeUse.of(
                    tenure.app().name(),
                    loaded.bytes().orElse(0),
                    loaded.isNearlyFull(version.volumeBytes()),
                    isStuck()));
            reportUse(loaded);
            recorded.tend(loaded);
        }
        if (phase.hasRun() && loaded != null && !traffic.now().isBefore(measuredAt.plus(MEASURE_EVERY))) {
            measuredAt = traffic.now();
            loaded.measure();
        }
    }

    /** A volume that rests has nothing to report. */
    private void reportUse(LoadedVolume volume) {
        long saves = volume.takeSaves();
        if (phase.hasRun() || saves > 0 || !volume.bytes().equals(reportedBytes)) {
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
        if (!phase.hasRun()) {
            isSaved.accept(true);
            return;
        }
        step(new VolumePhase.Saving(phase.isInAStop() && volume != null && !volume.isProvisional()));
        Consumer<Boolean> over = outcome -> {
            step(new VolumePhase.Resting());
            isSaved.accept(outcome);
        };
        if (volume == null) {
            over.accept(false);
        } else if (volume.isProvisional()) {
            takeBack(volume, () -> over.accept(true));
        } else {
            // The write that records the last save may be the slot's last for long, so it must know whether the volume
            // is full.
            volume.measureThen(() -> {
                recorded.expectLast();
                volume.awaitSettled(isSettled -> {
                    if (isSettled) {
                        recorded.review(volume);
                    } else {
                        changed(); // Those who wait hear of the end before the holder does.
                    }
                    over.accept(isSettled);
                });
            });
        }
    }

    /** Its next opening does that. One follows at once, so that the head soon ceases to have the writes of a version that failed. */
    private void takeBack(LoadedVolume volume, Runnable done) {
        volume.closeThen(() -> traffic.execute(() -> open(volume.volume(), _ -> done.run())));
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
        if (phase instanceof VolumePhase.Replacing(List<Runnable> waiting)) {
            waiting.addFirst(() -> edit(id, edit, done));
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
            var replacing = new VolumePhase.Replacing();
            step(replacing);
            volume.edit(
                    edit,
                    _ -> traffic.execute(() -> {
                        volume.close();
                        step(new VolumePhase.Resting());
                        done.run();
                        replacing.waiting().forEach(Runnable::run);
                    }));
        }
    }

    void snapshot(LoadedVolume volume, VolumeEdit edit, Consumer<Boolean> isTaken) {
        errands++;
        volume.edit(edit, taken -> {
            errands--;
            isTaken.accept(taken);
        });
    }

    /** An operator may have repaired it. */
    void forgetLoss() {
        loss = null;
    }

    @Override
    public void awaitTurn(LocalTick lastSaved, Runnable turn) {
        LoadedVolume volume = loaded;
        Definition withNewFolders = volume == null ? null : checkpoint.takeFoldersOwedBy(volume);
        if (volume != null && withNewFolders != null) {
            keepFolders(withNewFolders, volume, () -> awaitTurn(lastSaved, turn));
        } else if (isRetired() || !sharesTheBucket()) {
            // A retired agent asks only for the replies that it still carries. Another bucket has a budget of its own.
            turn.run();
        } else {
            tenure.awaitTurnToSave(lastSaved, () -> traffic.execute(turn));
        }
    }

    /** Before the save that makes a run's writes stay, or an heir could run a version that lacks their folder (rule 30). */
    private void keepFolders(Definition version, LoadedVolume volume, Runnable save) {
        errands++;
        tenure.keepFolders(
                version,
                isStored -> traffic.execute(() -> {
                    errands--;
                    if (isStored) {
                        save.run();
                    } else if (volume.equals(loaded)) {
                        close();
                    }
                }));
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
        if (isRetired() || loaded == null) {
            return;
        }
        reportUse(loaded);
        recorded.review(loaded);
        LoadedVolume.End end = loaded.end();
        if (end == null) {
            return;
        }
        boolean cutsAStop = phase.isInAStop() && !loaded.isProvisional() && !loaded.isSettled();
        if ((cutsAStop || loaded.lacksChanges()) && !tenure.hasEnded()) {
            String why = end.cause() == Keeper.Cause.CLOSED ? "its box had to stop it at once" : end.reason();
            volumes.lost.note(tenure.app(), why);
            lostAtStop = phase.isInAStop() ? why : null;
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
        if (phase.hasRun()) {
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
        return isAtRest(false) && !phase.hasRun() && (loaded == null || !loaded.isOpen() || loaded.isSettled());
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

    /** False during an opening or a last save, and while writes are provisional, unless they are a long job's. */
    boolean isAtRest(boolean hasLongJob) {
        return errands == 0
                && switch (phase) {
                    case VolumePhase.Resting _ -> loaded == null || !loaded.isProvisional();
                    case VolumePhase.InUse _, VolumePhase.Stopping _ ->
                        loaded != null && (hasLongJob || !loaded.isProvisional());
                    case VolumePhase.Saving _, VolumePhase.Replacing _ -> false;
                };
    }

    LoadedVolume.@Nullable Saved save() {
        return loaded != null && loaded.isOpen() && recorded.hasFirst() ? loaded.save() : null;
    }

    /** Does nothing the second time. */
    void restore(LoadedVolume.@Nullable Saved saved) {
        if (saved == null || loaded != null) {
            return;
        }
        loaded = volumes.inherit(saved);
        recorded.wasInherited();
        loaded.passTo(this);
        watchMarks();
        rest();
    }
}
