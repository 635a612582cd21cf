package lamplighter.protocol.warden;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Usage;
import org.junit.jupiter.api.Test;

class HotAppTest {
    /** A test cluster's box that has a load never finds a quiet moment. */
    @Test
    void balancingCutsNoRequestOfAnAppThatSharesItsSlot() {
        assertThat(IntStream.rangeClosed(1, 8)
                        .map(HotAppTest::slotsAfterBalancing)
                        .max())
                .as("each try uses the same empty slot")
                .hasValue(2);
    }

    private static int slotsAfterBalancing(int seed) {
        var cluster = new TestCluster(seed, 1);
        cluster.startBoxes("a");
        cluster.add(TestCluster.numbered("a", 2));
        List<String> hostnames = List.of("a0.example", "a1.example");
        List<AppLoad> apps = hostnames.stream()
                .map(hostname -> cluster.serving(hostname).app())
                .map(app -> new AppLoad(
                        app.name(), app.id(), 0, 60, 1, 0, new Resources(200, 0), 0, false, null, null, null))
                .toList();
        var limits = new Cost(1000, 1000, 0, 0);
        cluster.loads.put("a", apps);
        cluster.usages.put("a", Usage.of(apps, limits, 0));
        cluster.usages.put("b", Usage.of(List.of(), limits, 0));

        cluster.launchBox("test", "b");
        cluster.world.runFor(Duration.ofMinutes(10));

        assertThat(hostnames)
                .allMatch(hostname -> cluster.routed(hostname).app().slot() == 0);
        return cluster.status().roster().slots();
    }
}
