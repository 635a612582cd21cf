package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.beat.Routed;
import org.jspecify.annotations.Nullable;

/**
 * One app's part of a {@link Tenure}, from its first request until it leaves the slot, is deleted or is forgotten. An app
 * that comes back gets another, so nothing that an earlier run kept hold of can commit. Any thread may use it.
 */
public interface AppTenure {
    enum Commit {
        SAVED,
        /** The app is no longer this box's, and the commit will never land. */
        FENCED,
        /** Not known to be saved. It may still land, but never after a later commit. */
        UNKNOWN
    }

    /** What a read of the app's state gives. */
    sealed interface State {
        /**
         * @param bytes null before the app's first commit
         * @param fallback as in {@link NextRun}
         */
        record Known(
                byte @Nullable [] bytes,
                Definition definition,
                @Nullable Definition fallback,
                @Nullable AppVolume volume,
                List<Definition> served)
                implements State {
            public Known(
                    byte @Nullable [] bytes,
                    Definition definition,
                    @Nullable Definition fallback,
                    @Nullable AppVolume volume) {
                this(bytes, definition, fallback, volume, new NextRun(definition, fallback).served());
            }

            public Known(byte @Nullable [] bytes, Definition definition, @Nullable Definition fallback) {
                this(bytes, definition, fallback, null);
            }

            public Known(byte @Nullable [] bytes) {
                this(bytes, Definition.NONE);
            }

            public Known(byte @Nullable [] bytes, Definition definition) {
                this(bytes, definition, null);
            }

            public NextRun nextRun() {
                return new NextRun(definition, fallback, served);
            }
        }

        /** The bucket has lost it, or lacks its definition. The app must not run until an operator has dealt with that. */
        record Lost() implements State {}

        /** It lies in a page that this box has no copy of, and the bucket does not answer. */
        record Unavailable() implements State {}

        /** It must not run for now, as when it may have brought boxes down. */
        record HeldBack(String why) implements State {}
    }

    AppRef app();

    Tenure tenure();

    /** It rises in place when the app takes a hostname. No earlier run of the app has had a higher one. */
    long generation();

    /** Whether the cluster is a restored copy. The app must then reach nothing, since it has the id and secrets of a real one. */
    default boolean isRehearsal() {
        return false;
    }

    /** As of the latest read of its state or change of its definition. Every start reads first, so none begins while this is true. */
    default boolean isSuspended() {
        return false;
    }

    /** The version whose run is a deploy's job that has outlasted the start timeout, or null. An upgrade in place carries it over. */
    default @Nullable Definition workingTrial() {
        return null;
    }

    /** Any thread may call. */
    default void setWorkingTrial(@Nullable Definition version) {}

    /** What the latest of its routes said, for a run of that version. */
    default @Nullable Routed routed(long version) {
        return null;
    }

    /** Whether it admits requests: its tenure is open, and no {@link Apps#evict} has begun. */
    boolean isOpen();

    /** Whether the app has been deleted, or has stopped and left. Any thread may ask. */
    default boolean hasEnded() {
        return false;
    }

    /**
     * Reads the state as last known to be saved. The callback runs at once if the binding has it and the app has no definition, and otherwise on the
     * protocol thread, within about 20 s.
     */
    void readState(Consumer<State> reply);

    /** The same, before a start. Only this one may be put off, or give {@link State.HeldBack}.
     *
     * @param isOnTrial whether the start is a deploy's, which the stored version's constraint does not hold up. Any thread may ask it.
     */
    default void readToStart(BooleanSupplier isOnTrial, Consumer<State> reply) {
        readState(reply);
    }

    /**
     * Ask when nothing else keeps its run from being launched. A suspect's turn is stored first, and until then the answer is false.
     * So an app that only waits for its image, or for room, is not blamed for a death.
     */
    default boolean takeTurn() {
        return true;
    }

    /** Whether {@link #takeTurn} has been asked, and would still refuse. */
    default boolean awaitsTurn() {
        return false;
    }

    /** Whether {@link #readToStart} has been waiting for the bucket for that long. While it is put off, it waits for no bucket. */
    default boolean isStuckReading(Duration span) {
        return false;
    }

    /**
     * Replaces the state, of at most {@link SavedState#MAX_BYTES}. Commits that wait together share one write, in which each
     * app's latest wins. The callback runs on the protocol thread, within about 20 s.
     */
    void commit(byte[] state, Consumer<Commit> outcome);

    /** Whether one of its commits may yet change its state, even one that was answered as unknown. */
    boolean isSaving();

    /** A start waits for its commits. If the box is riding out an outage, those that were never sent are dropped. */
    default void giveUpUnsentCommits() {}

    /** Whether it has been saving for that long with no commit settled. */
    boolean isStuckSaving(Duration span);

    /** The boxes that sent the app away because it did not start there, since it last started anywhere. */
    List<String> failedOn();

    /**
     * The app does not start on this box. It moves to another, unless enough of them have been tried.
     *
     * @param took the time since that start began
     * @param lacksImage whether it failed because its image could not be fetched
     */
    void cannotStart(long version, Duration took, String why, boolean lacksImage);

    /** Its requests fail by its own fault, as they would on any box. Null says that it has had a fresh start. It is only reported. */
    default void noteFault(@Nullable String why) {}

    /**
     * For later owners to report. Say it about every second while the volume is open.
     *
     * @param roomAt the least quota with which it would not be, or empty if it is not
     */
    default void volumeIsNearlyFull(OptionalLong roomAt) {}

    /** The box has no room to start the app, which is wanted. Say it again every second while that lasts. */
    void foundNoRoom();

    /** The app has started on this box, in that version. */
    void started(long version);

    /** A run of that version has become ready, or has finished its job. So a rollback may return to it. */
    default void served(Definition definition) {}

    /** That version has failed to start, and its fallback has then started here. So the next runs are of the fallback, on any box. */
    default void failed(Definition definition, String cause) {}

    /**
     * Stores the digest of a version that lacked one. Answers, on any thread, with the version as it may be started: once the bucket has
     * a digest for it, and never if the app leaves first.
     */
    default void pin(Definition found, Consumer<Definition> stored) {
        stored.accept(found);
    }

    /**
     * Gives the app a volume, unless it has one. Answers, on any thread, with the one that the bucket names once it names any. It
     * answers null if the app leaves first.
     */
    default void makeVolume(Consumer<@Nullable AppVolume> stored) {
        stored.accept(null);
    }

    /** Stores that mark with the slot's next write, even its last. It answers as {@link #makeVolume} does, once the bucket has it. */
    default void volumeSaved(AppVolume saved, Consumer<@Nullable AppVolume> stored) {
        stored.accept(saved);
    }

    /**
     * As {@link #volumeSaved}, for a volume's first mark. It answers null if a move to another bucket may leave the volume behind.
     *
     * @param loadedAt no later than when the keeper chose the bucket for it
     */
    default void volumeBegun(AppVolume saved, LocalTick loadedAt, Consumer<@Nullable AppVolume> stored) {
        volumeSaved(saved, stored);
    }

    /** Calls back, on any thread, once a save of its volume may be sent. Saves share the turns of commits, and give way as they do. */
    default void awaitTurnToSave(LocalTick lastSaved, Runnable turn) {
        turn.run();
    }

    /** The bucket has throttled a save that had its turn at that time. Commits and saves then get fewer turns. */
    default void saveWasThrottled(LocalTick sent) {}

    /** Calls back, on any thread, once the bucket has the verdict that was just given on its deploy, or the app has left. */
    default void awaitVerdict(Runnable stored) {
        stored.run();
    }

    /**
     * Stores that whatever runs in place of that version has its folders too. Answers, on any thread, with true once the bucket has that, or
     * with false if the app leaves first. Only in bucket format 5.
     */
    default void keepFolders(Definition run, Consumer<Boolean> isStored) {
        isStored.accept(true);
    }

    /** As of the latest read of its state. Null until a time of its schedule has come. */
    default @Nullable JobResult lastJob() {
        return null;
    }

    /** A try of its scheduled job has begun or ended. That is stored as soon as it can be. */
    default void jobChanged(JobResult result) {}

    /** The app has no run, request or commit here. Call it on the thread that admits requests, and use this no more. */
    void forget();

    /** Any thread may say that a run of that version has shown the symptom. */
    default void showed(long version, Symptoms.Kind kind) {}

    /** Whether that version has written stray bytes, here or as far as the last read of its state says. */
    default boolean hasStrayed(long version) {
        return false;
    }
}
