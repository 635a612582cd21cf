package lamplighter.simulator.store;

import static lamplighter.simulator.kernel.Timeline.SECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import lamplighter.simulator.kernel.CpuCost;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;

/**
 * What a client's connections cost its process. A call that finds none idle pays for a handshake. The shipped client also rations
 * handshakes, so under a burst this is the dearer of the two.
 */
final class Connections {
    private static final long IDLE_LIMIT = 5 * SECOND;
    private static final int EARLY_CALLS = 200;

    private final World world;
    private final VirtualProcess process;
    private final Deque<Long> idleSince = new ArrayDeque<>();
    private int calls;

    Connections(World world, VirtualProcess process) {
        this.world = world;
        this.process = process;
    }

    void take() {
        process.spend(++calls <= EARLY_CALLS ? CpuCost.EARLY_CALL : CpuCost.CALL, 1);
        Long since = idleSince.pollLast();
        if (since == null || since + IDLE_LIMIT < world.now()) {
            idleSince.clear();
            process.spend(CpuCost.HANDSHAKE, 1);
        }
    }

    void giveBack() {
        idleSince.addLast(world.now());
    }
}
