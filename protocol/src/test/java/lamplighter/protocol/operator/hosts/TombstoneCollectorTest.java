package lamplighter.protocol.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Context;
import lamplighter.protocol.Desk;
import lamplighter.protocol.catalog.CatalogFollower;
import lamplighter.protocol.catalog.Page;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.hosts.HostChanges.Collected;
import lamplighter.protocol.ownership.Binding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TombstoneCollectorTest {
    private static final String SHOP = "shop.example";

    private Desk desk = new Desk(1, 4);

    @ParameterizedTest(name = "of {0} slots")
    @ValueSource(ints = {1, 4})
    void aForgottenHostnameComesBackHigherInAnOldSlotOrANewOne(int slots) {
        desk = new Desk(1, slots);
        long before = forgetAHostnameThatHasOftenMoved();

        desk.add(SHOP, null);
        assertThat(desk.serving(SHOP).generation()).isGreaterThan(before);
    }

    @Test
    void unusedSlotsGetNoObjectNotEvenInALaterRecovery() {
        desk = new Desk(1, 100);
        forgetAHostnameThatHasOftenMoved();
        assertThat(desk.bench.keys(Binding.PREFIX)).hasSize(1);

        desk.recover();

        assertThat(desk.bench.keys(Binding.PREFIX)).hasSize(1);
    }

    @Test
    void anEdgeThatMissedTheRemovalReachesNoApp() {
        desk.add(SHOP, null);
        desk.add("www." + SHOP, SHOP);
        desk.startBoxes("a");
        Row row = desk.rows().getFirst();
        long stale = desk.head().version();
        desk.remove(SHOP);
        assertThat(desk.admitting(row, stale)).isNotEmpty();

        collect();
        desk.settle();

        assertThat(desk.admitting(row, stale)).isEmpty();
    }

    @Test
    void anAppIsKeptUntilItIsDeletedWithStateOrWithout() {
        desk.add(Desk.numbered("a", 8));
        desk.add("alias.example", "a1.example");
        desk.startBoxes("a");
        desk.commit("a0.example", "orders");
        desk.commit("a1.example", "posts");
        desk.remove("a0.example", "a4.example", "alias.example");

        assertThat(collect()).isEqualTo(new Collected(1, 2));

        assertThatThrownBy(() -> desk.add("a4.example", null)).hasMessageContaining("keeps its state");
        assertThatThrownBy(() -> desk.add("a0.example", null)).hasMessageContaining("keeps its state");
        desk.add("a0.example", "a0.example");
        assertThat(desk.state("a0.example")).isEqualTo("orders");
        assertThat(desk.state("a1.example")).isEqualTo("posts");
    }

    @Test
    void aCollectionThatWasInterruptedIsTakenUpAndHandsNothingOverTwice() {
        desk = new Desk(1, 100);
        desk.add(Desk.numbered("a", 100));
        Stream.of(1, 2, 99).forEach(n -> desk.add("alias" + n + ".example", "a" + n + ".example"));
        desk.startBoxes("a");
        desk.remove("a1.example", "a99.example");
        Bench.Machine operator = desk.bench.machine("interrupted");
        var _ = new HostChanges(operator.context()).collect(1, Progress.NONE);
        desk.bench.runUntil(() -> generationOf(0) > 1000);
        operator.kill();
        long once = generationOf(0);
        desk.remove("a2.example");

        assertThat(collect()).as("the later removal is not fenced").isEqualTo(new Collected(2, 1));
        assertThat(generationOf(0)).isEqualTo(once);
    }

    @Test
    void withNothingToForgetNothingIsDisturbed() {
        desk.add(SHOP, null);
        desk.startBoxes("a");
        long before = generationOf(0);

        assertThat(collect()).isEqualTo(new Collected(0, 0));
        assertThat(generationOf(0)).isEqualTo(before);
    }

    @Test
    void anEdgeCollectsByItselfOnceThereAreMany() {
        desk.add(SHOP, null);
        desk.startBoxes("a");
        Context edge = desk.bench.context("edge");
        var follower = new CatalogFollower(edge, () -> {});
        follower.start();
        new CatalogMaintenance(edge, follower, new HostChanges(edge)).start();
        List<Assignment> churn = Desk.numbered("preview", 101_000).stream()
                .map(one -> new Assignment(one.hostname(), SHOP))
                .toList();
        desk.add(churn);
        desk.remove(churn.stream().map(Assignment::hostname).toArray(String[]::new));

        desk.bench.runFor(Duration.ofMinutes(10));

        assertThat(follower.tombstones()).isLessThan(5);
        assertThat(follower.rows()).extracting(Row::hostname).containsExactly(SHOP);
        assertThat(desk.head().pages().stream().flatMap(this::stored).count()).isLessThan(10);
    }

    private long forgetAHostnameThatHasOftenMoved() {
        desk.add(SHOP, null);
        desk.startBoxes("a");
        for (int i = 0; i < 3; i++) {
            desk.remove(SHOP);
            desk.add(SHOP, SHOP);
        }
        long generation = desk.serving(SHOP).generation();
        desk.bench.await(desk.changes.deleteApp(SHOP));
        assertThat(collect()).isEqualTo(new Collected(1, 0));
        return generation;
    }

    private Collected collect() {
        return desk.bench.await(desk.changes.collect(1, Progress.NONE));
    }

    private long generationOf(int slot) {
        return Binding.decode(slot, desk.bench.body(Binding.key(slot)))
                .orElseThrow()
                .generation();
    }

    private Stream<Row> stored(PageRef page) {
        return Page.decode(page, desk.bench.body(page.key())).rows();
    }
}
