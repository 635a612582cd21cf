package lamplighter.protocol.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Context;
import lamplighter.protocol.Desk;
import lamplighter.protocol.catalog.CatalogFollower;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 10 for a name that passes between a wildcard and its exact entry. */
class WildcardsTest {
    private static final String SHOP = "shop.example.com";
    private static final String WILDCARD = "*.example.com";

    private final Desk desk = new Desk(1, 8);
    private final Bench bench = desk.bench;

    @BeforeEach
    void twoAppsOfWhichOneHasOftenMoved() {
        desk.add("old.test", "old");
        desk.add("young.test", "young");
        desk.startBoxes("a");
        for (int i = 0; i < 5; i++) {
            desk.remove("old.test");
            desk.add("old.test", "old");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.com", "*.co.uk", "*.xn--p1ai", "*.anything.ck"})
    void noWildcardCoversEverybodysDomains(String wildcard) {
        assertThatThrownBy(() -> desk.add(wildcard, "greedy")).hasMessageContaining("public suffix");
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.shop.co.uk", "*.github.io", "*.localhost", "*.internal", "*.a_b.com"})
    void aWildcardMayCoverWhatOneOwnerHas(String wildcard) {
        assertThat(desk.add(wildcard, null).added()).isOne();
    }

    @Test
    void anUnderscoreDoesNotStumbleIntoAWildcardsApp() {
        desk.add("*.blog.example", null);

        assertThatThrownBy(() -> desk.add("_.blog.example", null)).hasMessageContaining("--app");
        assertThat(desk.add("_.blog.example", "other").added()).isOne();
    }

    @Test
    void anExactNameIsTakenFromTheWildcard() {
        desk.add(WILDCARD, "old");

        passesTo("young", () -> assertThat(desk.add(SHOP, "young")).isEqualTo(new HostChanges.Added(1, 0, 0)));
    }

    @Test
    void anExactNameIsAddedUnderARemovedWildcard() {
        desk.add(WILDCARD, "old");

        passesTo("young", () -> {
            desk.remove(WILDCARD);
            desk.add(SHOP, "young");
        });
    }

    @Test
    void aRemovedNameFallsToTheWildcard() {
        desk.add(SHOP, "old");
        desk.add(WILDCARD, "young");

        passesTo("young", () -> assertThat(desk.remove(SHOP)).isOne());
    }

    @Test
    void theNameOfADeletedAppFallsToTheWildcard() {
        desk.add(SHOP, "old");
        desk.add(WILDCARD, "young");

        passesTo(
                "young",
                () -> assertThat(bench.await(desk.changes.deleteApp("old"))).isEqualTo(2));
    }

    @Test
    void aWildcardIsAddedOverARemovedName() {
        desk.add(SHOP, "old");

        passesTo("young", () -> {
            desk.remove(SHOP);
            desk.add(Desk.numbered("filler", 3000));
            desk.add(WILDCARD, "young");
        });
    }

    @Test
    void aNameIsRemovedWhileItsWildcardMoves() {
        desk.add(SHOP, "old");
        desk.add(WILDCARD, "first");

        passesTo("young", () -> {
            interrupt(hosts -> hosts.add(List.of(new Assignment(WILDCARD, "young")), true, Progress.NONE));
            desk.remove(SHOP);
        });
    }

    @Test
    void anEdgeFinishesAnInterruptedAddition() {
        desk.add(WILDCARD, "old");

        passesTo("young", () -> {
            interrupt(hosts -> hosts.add(List.of(new Assignment(SHOP, "young")), false, Progress.NONE));
            takeCare();
        });
    }

    @Test
    void anInterruptedRemovalLeavesTheNameWithTheWildcardsAppUntilItIsRepeated() {
        desk.add(SHOP, "old");
        desk.add(WILDCARD, "young");

        passesTo("young", () -> {
            interrupt(hosts -> hosts.remove(List.of(SHOP), Progress.NONE));
            takeCare();
        });

        assertThat(desk.remove(SHOP)).isOne();
        assertThat(desk.explain(SHOP).rows().getFirst().hostname()).isEqualTo(WILDCARD);
    }

    @Test
    void aStreamOfRemovalsDoesNotStarveANewWildcard() {
        List<Assignment> names = Desk.numbered("a", 400);
        desk.add(names);
        desk.remove("a0.example");
        var rival = new HostChanges(bench.context("rival"));
        var added = desk.changes.add(List.of(new Assignment("*.example", "young")), false, Progress.NONE);

        for (int i = 1; !added.isDone(); i++) {
            assertThat(i).as("the addition ends").isLessThan(names.size());
            var _ = rival.remove(List.of(names.get(i).hostname()), Progress.NONE);
            bench.runFor(Duration.ofMillis(100));
        }

        assertThat(bench.await(added).added()).isOne();
    }

    @Test
    void anAppThatANameIsArrivingAtIsNotMistakenForOneThatKeepsState() {
        desk.add(WILDCARD, "old");

        var added = desk.add(List.of(new Assignment(SHOP, "shop.test"), new Assignment("shop.test", null)));

        assertThat(added).isEqualTo(new HostChanges.Added(2, 0, 0));
    }

    @Test
    void aNameThatStaysWithTheWildcardsAppDisturbsNothing() {
        desk.add(WILDCARD, "old");
        long generation = desk.serving(SHOP).generation();

        desk.add(SHOP, "old");
        desk.remove(SHOP);

        assertThat(desk.serving(SHOP).generation()).isEqualTo(generation);
    }

    /** Once the change returns, no stale edge reaches the old app, and the new one answers only at a higher generation. */
    private void passesTo(String app, Runnable change) {
        long generation = desk.serving(SHOP).generation();
        Row before = desk.explain(SHOP).rows().getFirst();
        long staleVersion = desk.head().version();

        change.run();

        Row after = desk.explain(SHOP).rows().getFirst();
        assertThat(after.app()).isEqualTo(app);
        assertThat(after.floor()).isGreaterThanOrEqualTo(generation);
        assertThat(desk.admitting(before, staleVersion)).isEmpty();
        bench.runFor(Duration.ofSeconds(3));
        assertThat(desk.serving(SHOP).generation()).isGreaterThan(generation);
    }

    private void interrupt(Function<HostChanges, CompletableFuture<?>> command) {
        Bench.Machine operator = bench.machine("interrupted");
        long version = desk.head().version();
        var _ = command.apply(new HostChanges(operator.context()));
        bench.runUntil(() -> desk.head().version() > version);
        operator.kill();
    }

    private void takeCare() {
        Context edge = bench.context("edge");
        var follower = new CatalogFollower(edge, () -> {});
        follower.start();
        new CatalogMaintenance(edge, follower, new HostChanges(edge)).start();
        bench.runFor(Duration.ofSeconds(20));
    }
}
