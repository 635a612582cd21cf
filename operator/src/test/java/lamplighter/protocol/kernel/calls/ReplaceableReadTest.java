package lamplighter.protocol.kernel.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Objects;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.Test;

/** The store lists an object that it has deleted, as SeaweedFS does one from before versioning. */
class ReplaceableReadTest {
    private final TestCluster cluster = new TestCluster(1, 16);
    private final TestWorld world = cluster.world;
    private final HeldCalls path = new HeldCalls(world.context("edge"));

    @Test
    void aNodeThatAskedForSuchAPageGoesOnWithItsSuccessor() {
        cluster.add(TestCluster.numbered("old", 3000));
        var follower = new CatalogFollower(path.context(), () -> {});

        deleteWhileItIsRead(
                cluster.head().pages().getFirst().key(),
                follower::start,
                () -> cluster.add(TestCluster.numbered("new", 3000)));

        assertThat(follower.damage()).isNull();
        assertThat(follower.lookup("new0.example")).isNotNull();
    }

    @Test
    void andSoForASnapshotOfTheRoster() {
        RosterHead.Snapshot first = nextSnapshot();
        var follower = new RosterFollower(path.context(), () -> {});

        deleteWhileItIsRead(first.key(), () -> follower.refresh(() -> {}), this::nextSnapshot);

        assertThat(follower.damage()).isNull();
        assertThat(follower.roster().epoch()).isGreaterThan(first.epoch());
    }

    private void deleteWhileItIsRead(String key, Runnable read, Runnable replace) {
        path.hold("get " + key);
        read.run();
        world.runUntil(path::holdsAny);
        replace.run();
        world.runFor(Duration.ofSeconds(2));
        world.store(key, new byte[1]);
        world.hideFromGets(key);
        path.release();
        world.runFor(Duration.ofSeconds(30));
    }

    private RosterHead.Snapshot nextSnapshot() {
        RosterHead.Snapshot before = snapshot();
        for (int boxes = 0; Objects.equals(snapshot(), before); boxes++) {
            assertThat(boxes).isLessThan(100);
            cluster.startBoxes(world.context("namer").uniqueId());
            world.runFor(Duration.ofSeconds(30));
        }
        return snapshot();
    }

    private RosterHead.Snapshot snapshot() {
        return Json.decode(world.body(RosterHead.KEY), RosterHead.class)
                .orElseThrow()
                .snapshot();
    }
}
