package lamplighter.runner.run;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.time.Scheduler;

/**
 * A way to start an app: as a command, through a driver, or in a container. It only starts a run and asks it to stop.
 * Freezing, killing and confirming are the kernel's work, so no promise rests on a kind being quick or right.
 *
 * <p>All calls come on the thread that starts and stops every run. Slow work belongs on another.
 */
public interface RunKind {
    /** A record that travels from the agent to its guard, as JSON. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
    interface Settings {
        /** In the guard. No enclosure can be opened before the box's first incarnation has begun. */
        RunKind create(Enclosures enclosures, Scheduler thread);

        /** In the box's first agent, before its first guard: forgets what was to last only until a restart. */
        default void boxStarts() throws IOException {}

        /** In an agent that is about to exit for that reason: clears what the guard has left. It blocks. */
        default void guardHasDied() throws IOException {}

        /** Those of a run whose app states none. */
        default Limits usualLimits() {
            return Limits.NONE;
        }

        /** Whether no run may go without its limits, so that the box must get hold of the controllers. */
        default boolean setsLimits() {
            return false;
        }

        /** Whether its processes have the right to leave their cgroup, as {@code su} does for a login session. */
        default boolean mayStray() {
            return false;
        }

        /** Whether {@link RunKind#prepare} does anything. */
        default boolean prepares() {
            return false;
        }

        /** Whether its runs obey a {@link Reach}. */
        default boolean canShutOff() {
            return false;
        }
    }

    /** Why it cannot run such an app at all. */
    default Optional<String> objectionTo(RunSpec spec) {
        return Optional.ofNullable(spec.image())
                .map(_ -> "its definition names an image, and this box has no --app-runtime");
    }

    /** Leads to {@link LiveRun#started} or {@link LiveRun#ended}, now or later. An exception ends the run. */
    void start(LiveRun live) throws IOException;

    /** Fetches what the app will need here, and then goes on, on the same thread; or else ends the run with the cause. */
    default void prepare(LiveRun live, Runnable then) {
        then.run();
    }

    /** Has the images with those digests outlast others, the first longest. It fetches nothing. */
    default void keepImages(List<String> digests) {}

    /** A run has begun to serve, so work ahead for the next one no longer slows it. */
    default void startIsOver() {}

    /** Enclosures can be opened from now on, and any from before have been killed. */
    default void incarnationBegan() {}

    /** The runs have been frozen, or thawed. */
    default void setFrozen(boolean isFrozen) {}

    /** Ends the connections to the outside of runs with an {@link OwnNetwork}, which are frozen. */
    default void endSessions() {}

    /** Every run is gone, and a seal may follow. */
    default void close() {}

    /** After {@link #close} and any seal, on any thread: the slow part of tidying up. */
    default void guardExits() {}

    /** Whether each run gets an {@link OwnNetwork}. */
    default boolean givesOwnNetworks() {
        return false;
    }

    /** Ends the run: cleanly once it has {@linkplain LiveRun#imageIs said} which build its image names now. It fetches nothing. */
    default void lookUpTag(LiveRun live) {
        live.ended(Ending.exited(0));
    }

    /** Ends the run: cleanly if a start would need no fetch. */
    default void lookForImage(LiveRun live) {
        live.ended(Ending.exited(0));
    }
}
