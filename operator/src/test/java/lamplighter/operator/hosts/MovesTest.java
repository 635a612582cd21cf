package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import lamplighter.operator.Progress;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hostname on its way from one app to another. */
class MovesTest {
    private static final String SHOP = "shop.example.com";
    private static final List<Assignment> MOVE = List.of(new Assignment(SHOP, "new"));

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;
    private final Context edge = world.context("edge");
    private final CatalogFollower follower = new CatalogFollower(edge, () -> {});

    @BeforeEach
    void aHostnameUnderAWildcard() {
        cluster.add(SHOP, "old");
        cluster.add("*.example.com", "wild");
        cluster.startBoxes("a");
        follower.start();
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void itIsNeverUnknownAndNeverTheWildcards() {
        var _ = cluster.changes.add(MOVE, true, Progress.NONE);

        world.runUntil(() -> {
            follower.refreshNow();
            Mapping mapping = follower.lookup(SHOP);
            assertThat(mapping).extracting(Mapping::hostname).isEqualTo(SHOP);
            return !mapping.isMoving() && mapping.app().name().equals("new");
        });
    }

    @Test
    void anEdgeFinishesAMoveThatWasInterrupted() {
        long before = cluster.serving(SHOP).generation();
        interruptAMove();
        assertThat(world.await(Listing.assignments(cluster.context)))
                .anyMatch(one -> one.hostname().equals(SHOP) && "new".equals(one.app()));
        assertThat(cluster.status().hostnames()).isEqualTo(cluster.rows().size() + 1);

        takeCare(follower);

        assertThat(follower.lookup(SHOP).app().name()).isEqualTo("new");
        assertThat(follower.unsettled()).isEmpty();
        assertThat(cluster.serving(SHOP).generation()).isGreaterThan(before);
    }

    @Test
    void anEdgeThatStartsAfterTheRowHasLeftTheLogFinishesItToo() {
        interruptAMove();
        cluster.add(TestCluster.numbered("filler", 3000));
        var late = new CatalogFollower(edge, () -> {});
        late.start();

        takeCare(late);

        assertThat(late.lookup(SHOP).app().name()).isEqualTo("new");
    }

    @Test
    void aRemovalEndsTheMoveForGood() {
        interruptAMove();
        List<Row> seen = follower.unsettled();

        assertThat(cluster.remove(SHOP)).isOne();
        world.await(cluster.changes.settle(seen));
        takeCare(follower);

        assertThat(follower.lookup(SHOP).app().name()).isEqualTo("wild");
    }

    @Test
    void meanwhileItBelongsToItsNewApp() {
        interruptAMove();

        assertThat(cluster.explain(SHOP).slotStatus().server()).isNull();
        assertThatThrownBy(() -> cluster.add(SHOP, "thief")).hasMessageContaining("belongs to app new");
        cluster.add(SHOP, null);
        assertThat(cluster.explain(SHOP).hosts().getFirst().app()).isEqualTo("new");
    }

    private void interruptAMove() {
        TestWorld.Machine operator = world.machine("interrupted");
        long version = cluster.head().version();
        var _ = new HostChanges(operator.context()).add(MOVE, true, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > version);
        operator.kill();
        world.runFor(Duration.ofSeconds(2));
        assertThat(follower.unsettled()).hasSize(1);
    }

    private void takeCare(CatalogFollower catalog) {
        new CatalogMaintenance(edge, catalog, new HostChanges(edge)).start();
        world.runFor(Duration.ofSeconds(20));
    }
}
