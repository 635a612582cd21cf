package lamplighter.runner.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import lamplighter.e2e.containers.TestImages;
import lamplighter.runner.linux.Nftables;
import org.junit.jupiter.api.Test;

/** Boxes of one machine that clear up after a dead one each hold its subnet for a moment. */
class TakingSubnetsIT {
    private static final Subnet SUBNET = new Subnet(7);
    private static final int BOXES = 6;

    @Test
    void aHolderThatLetsGoAtTheWrongMomentFailsNoOtherBox() throws Exception {
        TestImages.assumeContainersCanRun();
        try (var threads = Executors.newFixedThreadPool(BOXES)) {
            var boxes = new ArrayList<Future<Integer>>();
            for (int box = 0; box < BOXES; box++) {
                boxes.add(threads.submit(this::takeOften));
            }
            int taken = 0;
            for (Future<Integer> box : boxes) {
                taken += box.get();
            }

            assertThat(taken).isPositive();
        }
    }

    private int takeOften() throws IOException {
        int taken = 0;
        try (var nftables = new Nftables()) {
            for (int i = 0; i < 100; i++) {
                if (Leftovers.take(SUBNET, nftables)) {
                    taken++;
                    nftables.run("delete table netdev " + SUBNET.name());
                }
            }
        }
        return taken;
    }
}
