package lamplighter.protocol.agent.slots;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.operator.fleet.Init;
import lamplighter.protocol.FarPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import org.junit.jupiter.api.Test;

class SteadyHintsTest {
    private final TestWorld world = new TestWorld(1);
    private final TestCluster cluster =
            new TestCluster(world, context -> FarPath.from(context, Duration.ofMillis(200)));

    @Test
    void anOwnerCommitsThoughHintsComeFasterThanItsReadsEnd() {
        world.await(Init.run(cluster.context, 1));
        cluster.add("shop.test", null);
        cluster.startBoxes("a");
        AppTenure shop = cluster.serving("shop.test");
        keepHinting((Holding) shop.tenure());

        assertThat(cluster.commit(shop, "an order")).isEqualTo(AppTenure.Commit.SAVED);
    }

    private void keepHinting(Holding holding) {
        holding.look();
        cluster.context.after(Duration.ofMillis(100), () -> keepHinting(holding));
    }
}
