package lamplighter.protocol.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Context;
import lamplighter.protocol.Desk;
import lamplighter.protocol.catalog.CatalogFollower;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.status.Listing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hostname on its way from one app to another. */
class MovesTest {
    private static final String SHOP = "shop.example.com";
    private static final List<Assignment> MOVE = List.of(new Assignment(SHOP, "new"));

    private final Desk desk = new Desk(1, 4);
    private final Bench bench = desk.bench;
    private final Context edge = bench.context("edge");
    private final CatalogFollower follower = new CatalogFollower(edge, () -> {});

    @BeforeEach
    void aHostnameUnderAWildcard() {
        desk.add(SHOP, "old");
        desk.add("*.example.com", "wild");
        desk.startBoxes("a");
        follower.start();
        bench.runFor(Duration.ofSeconds(1));
    }

    @Test
    void itIsNeverUnknownAndNeverTheWildcards() {
        var _ = desk.changes.add(MOVE, true, Progress.NONE);

        bench.runUntil(() -> {
            follower.refreshNow();
            Row row = follower.lookup(SHOP);
            assertThat(row).extracting(Row::hostname).isEqualTo(SHOP);
            return row.app().equals("new");
        });
    }

    @Test
    void anEdgeFinishesAMoveThatWasInterrupted() {
        long before = desk.serving(SHOP).generation();
        interruptAMove();
        assertThat(bench.await(Listing.assignments(desk.context))).containsAll(MOVE);

        takeCare(follower);

        assertThat(follower.lookup(SHOP).app()).isEqualTo("new");
        assertThat(follower.moving()).isEmpty();
        assertThat(desk.serving(SHOP).generation()).isGreaterThan(before);
    }

    @Test
    void anEdgeThatStartsAfterTheRowHasLeftTheLogFinishesItToo() {
        interruptAMove();
        desk.add(Desk.numbered("filler", 3000));
        var late = new CatalogFollower(edge, () -> {});
        late.start();

        takeCare(late);

        assertThat(late.lookup(SHOP).app()).isEqualTo("new");
    }

    @Test
    void aRemovalEndsTheMoveForGood() {
        interruptAMove();
        List<Row> seen = follower.moving();

        assertThat(desk.remove(SHOP)).isOne();
        bench.await(desk.changes.finishMoves(seen));
        takeCare(follower);

        assertThat(follower.lookup(SHOP).app()).isEqualTo("wild");
    }

    @Test
    void meanwhileItBelongsToItsNewApp() {
        interruptAMove();

        assertThat(desk.explain(SHOP).standing().server()).isNull();
        assertThatThrownBy(() -> desk.add(SHOP, "thief")).hasMessageContaining("belongs to app new");
        desk.add(SHOP, null);
        assertThat(desk.explain(SHOP).rows().getFirst().app()).isEqualTo("new");
    }

    private void interruptAMove() {
        Bench.Machine operator = bench.machine("interrupted");
        long version = desk.head().version();
        var _ = new HostChanges(operator.context()).add(MOVE, true, Progress.NONE);
        bench.runUntil(() -> desk.head().version() > version);
        operator.kill();
        bench.runFor(Duration.ofSeconds(2));
        assertThat(follower.moving()).hasSize(1);
    }

    private void takeCare(CatalogFollower catalog) {
        new CatalogMaintenance(edge, catalog, new HostChanges(edge)).start();
        bench.runFor(Duration.ofSeconds(20));
    }
}
