package lamplighter.apps;

import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.agent.slots.AppTenure;

/**
 * Where an {@link App} is in its life. It has at most one run, and reads its state only once the last run can change it no more.
 *
 * <pre>
 * Asleep   -> Saving     it is wanted, and a write of its last run may still land
 * Asleep   -> Reading    it is wanted
 * Saving   -> Reading    those writes are settled
 * Reading  -> Queued     its state is at hand, and it may run on this box
 * Queued   -> Starting   it has its image, a core and room; or it adopts an {@link EarlyRun}
 * Starting -> Working    its run is a scheduled {@link Job}, and has outlasted the start timeout
 * Starting, Working -> Serving   its run is ready
 * Starting, Working, Serving -> Stopping   its run is told to end, or has ended
 * Stopping -> Asleep     nothing of its run can execute
 * Saving, Reading, Queued -> Asleep   it is no longer wanted, or cannot start
 * </pre>
 *
 * An app that an earlier agent hands over begins in the phase that it had.
 */
sealed interface Phase {
    /** The phases in which the app has a run. */
    sealed interface Awake extends Phase {
        WatchedRun run();
    }

    record Asleep() implements Phase {}

    record Saving() implements Phase {}

    record Reading() implements Phase {}

    /** The app is in the {@link StartQueue} in this phase, and in no other. */
    record Queued(AppTenure.State.Known state) implements Phase {}

    record Starting(WatchedRun run) implements Awake {}

    /** Its run counts as no start any more, so it has its full share of the CPU and holds up no other. */
    record Working(WatchedRun run) implements Awake {}

    /** Its run has been ready. It may take no requests for a moment, as after it has refused a connection. */
    record Serving(WatchedRun run) implements Awake {}

    record Stopping(WatchedRun run, List<Runnable> whenGone) implements Awake {
        Stopping(WatchedRun run) {
            this(run, new ArrayList<>(0));
        }
    }

    /** What an upgrade in place calls each. */
    enum Name {
        ASLEEP,
        SAVING,
        READING,
        QUEUED,
        STARTING,
        WORKING,
        SERVING,
        STOPPING
    }

    default Name name() {
        return switch (this) {
            case Asleep _ -> Name.ASLEEP;
            case Saving _ -> Name.SAVING;
            case Reading _ -> Name.READING;
            case Queued _ -> Name.QUEUED;
            case Starting _ -> Name.STARTING;
            case Working _ -> Name.WORKING;
            case Serving _ -> Name.SERVING;
            case Stopping _ -> Name.STOPPING;
        };
    }

    default boolean leadsTo(Phase next) {
        return switch (this) {
            case Asleep _ -> next instanceof Saving || next instanceof Reading;
            case Saving _ -> next instanceof Reading || next instanceof Asleep;
            case Reading _ -> next instanceof Queued || next instanceof Asleep;
            case Queued _ -> next instanceof Starting || next instanceof Asleep;
            case Starting _ -> next instanceof Working || next instanceof Serving || next instanceof Stopping;
            case Working _ -> next instanceof Serving || next instanceof Stopping;
            case Serving _ -> next instanceof Stopping;
            case Stopping _ -> next instanceof Asleep;
        };
    }
}
