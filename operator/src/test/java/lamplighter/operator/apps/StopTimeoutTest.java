package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.FormatRaise;
import lamplighter.protocol.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StopTimeoutTest {
    private final TestCluster cluster = TestCluster.ofFormat3(1, 8);
    private final AppDefinitions definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);

    @BeforeEach
    void aFleetWithOneApp() {
        cluster.add("shop.example", "shop");
        cluster.startBoxes("a", "b");
    }

    /** An older box would kill the app at its own timeout. */
    @Test
    void itIsRefusedUntilEveryBoxKnowsIt() {
        assertThatThrownBy(this::set).hasMessageContaining("stop-timeout needs format 4");
        assertThatThrownBy(() -> cluster.world.await(definitions.create("new", Map.of("stop-timeout", "1m"))))
                .hasMessageContaining("stop-timeout needs format 4");
        assertThat(cluster.catalog().app("new")).isNull();
    }

    @Test
    void aMoveWaitsForItBeyondTheUsualLimit() {
        cluster.world.await(FormatRaise.run(cluster.context));
        set();
        cluster.stopTakes = Duration.ofMinutes(3);

        CompletableFuture<?> moved = AppMove.run(cluster.context, "shop", null, Duration.ofMinutes(10), Progress.NONE);
        cluster.world.runFor(Duration.ofMinutes(2));
        assertThat(moved).isNotDone();
        cluster.world.runFor(Duration.ofMinutes(2));

        assertThat(moved).isCompleted();
    }

    private void set() {
        cluster.world.await(definitions.set("shop", Map.of("stop-timeout", "1m")));
    }
}
