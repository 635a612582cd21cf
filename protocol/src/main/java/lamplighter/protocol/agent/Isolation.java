package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.cluster.Timings;

/**
 * Tells a box that is cut off from one in an outage of the bucket, during a lapse. In an outage its edges go on calling, and any of them
 * would bring word of a seal. A box that has lost them too must expect that heirs have its apps, and nobody can tell it so.
 */
final class Isolation {
    private static final Duration LOOK_GAP = Duration.ofSeconds(5);

    /** Longer than an edge's restart. Looks are counted, so that a pause of this process is not taken for silence. */
    private static final int SILENT_LOOKS = 6;

    /** Edges that were gone so long before the lapse were not lost with the bucket, and their silence says nothing. */
    private static final Duration LONG_BEFORE = Timings.LONGEST_LEASE.multipliedBy(2);

    private final Context context;
    private final Supplier<LocalTick> edgeHeardAt;
    private final Runnable cutOff;
    private Timer nextLook = Timer.NONE;

    /** @param cutOff runs at most once in a lapse */
    Isolation(Context context, Supplier<LocalTick> edgeHeardAt, Runnable cutOff) {
        this.context = context;
        this.edgeHeardAt = edgeHeardAt;
        this.cutOff = cutOff;
    }

    void lapsed() {
        nextLook.cancel();
        look(context.now().minus(LONG_BEFORE), edgeHeardAt.get(), 0);
    }

    void resumed() {
        nextLook.cancel();
    }

    private void look(LocalTick recently, LocalTick heardBefore, int silentLooks) {
        nextLook = context.after(LOOK_GAP, () -> {
            LocalTick heard = edgeHeardAt.get();
            int silent = heard.equals(heardBefore) && recently.isBefore(heard) ? silentLooks + 1 : 0;
            if (silent == SILENT_LOOKS) {
                cutOff.run();
            } else {
                look(recently, heard, silent);
            }
        });
    }
}
