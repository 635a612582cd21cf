package lamplighter.apps;

import java.util.ArrayList;
import java.util.List;

/**
 * Who has the use of a {@link HeldVolume}. One run has it at a time, and an operator replaces it only between two runs. Whether it is
 * loaded or open is a matter for its {@link LoadedVolume}, which may end in any phase.
 *
 * <pre>
 * Resting   -> InUse       a run that has folders is launched
 * InUse     -> Stopping    that run is asked to stop
 * InUse, Stopping -> Saving   nothing of the run can execute
 * Saving    -> Resting     its writes are saved, taken back or lost
 * Resting   -> Replacing   an operator restores or imports
 * Replacing -> Resting     the old version is open no more
 * </pre>
 */
sealed interface VolumePhase {
    record Resting() implements VolumePhase {}

    record InUse() implements VolumePhase {}

    /** Its run may be writing what it has kept in memory. */
    record Stopping() implements VolumePhase {}

    /** @param followsAStop whether somebody asked the run to stop, and must hear if its writes are lost */
    record Saving(boolean followsAStop) implements VolumePhase {}

    /** @param waiting the openings and edits that have been asked for meanwhile */
    record Replacing(List<Runnable> waiting) implements VolumePhase {
        Replacing() {
            this(new ArrayList<>(0));
        }
    }

    default boolean leadsTo(VolumePhase next) {
        return switch (this) {
            case Resting _ -> next instanceof InUse || next instanceof Replacing;
            case InUse _ -> next instanceof Stopping || next instanceof Saving;
            case Stopping _ -> next instanceof Saving;
            case Saving _, Replacing _ -> next instanceof Resting;
        };
    }

    default boolean hasRun() {
        return this instanceof InUse || this instanceof Stopping;
    }

    /** From when its run is asked to stop until the last save is over. */
    default boolean isInAStop() {
        return this instanceof Stopping || (this instanceof Saving(boolean followsAStop) && followsAStop);
    }
}
