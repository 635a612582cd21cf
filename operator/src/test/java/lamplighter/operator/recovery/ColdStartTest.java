package lamplighter.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.cluster.Cluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Boxes with no memory start on a bucket that is not as the last fleet left it. */
class ColdStartTest {
    private static final String SHOP = "shop.example";

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @BeforeEach
    void aFleetWithState() {
        cluster.add(SHOP, null);
        cluster.startBoxes("a");
        cluster.commit(SHOP, "orders");
    }

    @Test
    void aCopyIsNotServedUntilItIsRecovered() {
        cluster.shutDown("a");
        world.keys("").forEach(key -> world.store(key, world.body(key)));

        cluster.launchBox("test", "fresh");
        world.runFor(Duration.ofMinutes(2));

        assertThat(cluster.tenuresOf("fresh")).isEmpty();
        assertThatThrownBy(cluster::status).hasMessageContainingAll("is a copy", "lamplighter recover");
        assertThatThrownBy(() -> world.await(new HostChanges(cluster.context).deleteApp(SHOP)))
                .hasMessageContaining("lamplighter recover");
        assertThatThrownBy(cluster::recover)
                .as("a box that started on the copy vouches for nothing")
                .hasMessageContaining("--none-cut-off");
        world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        assertThat(cluster.state(SHOP)).isEqualTo("orders");
    }

    @Test
    void aRunningFleetTakesUpANewStamp() {
        world.runFor(Duration.ofSeconds(5));
        world.store(Cluster.KEY, world.body(Cluster.KEY));
        world.runFor(Duration.ofMinutes(1));
        cluster.shutDown("a");

        cluster.startBoxes("fresh");

        assertThat(cluster.state(SHOP)).isEqualTo("orders");
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 0, 600})
    void aSoundFleetStartsHoweverTheStoresClockHasStepped(int seconds) {
        long generation = cluster.serving(SHOP).generation();
        cluster.powerOff("a");
        world.setClockStep(Duration.ofSeconds(seconds));

        cluster.launchBox("test", "b");
        world.runFor(Duration.ofMinutes(1));

        assertThat(cluster.state(SHOP)).isEqualTo("orders");
        assertThat(cluster.serving(SHOP).generation()).isGreaterThan(generation);
    }

    @Test
    void generationsRiseThoughAnOldDiskGoesUnnoticed() {
        Runnable oldDisk = world.backUp();
        for (int i = 0; i < 3; i++) {
            cluster.startBoxes("b");
            cluster.shutDown("a");
            cluster.startBoxes("a");
            cluster.shutDown("b");
        }
        long forgotten = cluster.serving(SHOP).generation();
        cluster.shutDown("a");
        oldDisk.run();

        cluster.startBoxes("fresh");

        assertThat(cluster.serving(SHOP).generation()).isGreaterThan(forgotten);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K8-unnoticed-restore.md", withExceptions = Gap.class)
    void anOldDiskThatNoNodeRemembersIsNotServed() {
        Runnable oldDisk = world.backUp();
        cluster.commit(SHOP, "more orders");
        cluster.shutDown("a");
        oldDisk.run();

        cluster.launchBox("test", "fresh");
        world.runFor(Duration.ofMinutes(2));

        if (!cluster.tenuresOf("fresh").isEmpty() && "orders".equals(cluster.state(SHOP))) {
            throw new Gap();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/U4-generations-fall-with-the-clock.md", withExceptions = Gap.class)
    void generationsRiseThoughTheClockGoesBackWithTheDisk() {
        Runnable oldDisk = world.backUp();
        world.runFor(Duration.ofMinutes(5));
        cluster.recover();
        long forgotten = cluster.serving(SHOP).generation();
        cluster.shutDown("a");
        oldDisk.run();
        world.setClockStep(Duration.ofMinutes(-10));

        world.await(Recovery.run(world.context("operator"), RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        cluster.startBoxes("fresh");

        if (cluster.serving(SHOP).generation() <= forgotten) {
            throw new Gap();
        }
    }

    @Test
    void theyDoIfTheOperatorNamesTheHighest() {
        Runnable oldDisk = world.backUp();
        world.runFor(Duration.ofMinutes(5));
        cluster.recover();
        long forgotten = cluster.serving(SHOP).generation();
        cluster.shutDown("a");
        oldDisk.run();
        world.setClockStep(Duration.ofMinutes(-10));

        world.await(Recovery.run(world.context("operator"), RiderPolicy.NONE_CUT_OFF, forgotten, Progress.NONE));
        cluster.startBoxes("fresh");

        assertThat(cluster.serving(SHOP).generation()).isGreaterThan(forgotten);
        assertThat(cluster.state(SHOP)).isEqualTo("orders");
    }

    @Test
    void andThoughARecoveredBucketIsEmptiedAndTakenForANewOne() {
        cluster.recover();
        long forgotten = cluster.serving(SHOP).generation();
        cluster.shutDown("a");
        world.keys("").forEach(world::erase);

        world.await(Init.run(cluster.context, 4));
        world.await(new HostChanges(cluster.context).add(List.of(new Assignment(SHOP, null)), false, Progress.NONE));
        cluster.startBoxes("fresh");

        assertThat(cluster.serving(SHOP).generation()).isGreaterThan(forgotten);
    }

    @Test
    void aBoxThatJoinsARunningFleetRaisesNothing() {
        long before = cluster.status().roster().generations();

        cluster.startBoxes("b");

        assertThat(cluster.status().roster().generations()).isEqualTo(before);
    }
}
