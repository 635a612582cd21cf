package lamplighter.operator.hosts;

import static lamplighter.operator.hosts.Interruptions.interrupt;
import static lamplighter.operator.hosts.Interruptions.takeCare;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import lamplighter.operator.Progress;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.FormerLife;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 10 for a name that passes between a wildcard and its exact entry. */
class WildcardsTest {
    private static final String SHOP = "shop.example.com";
    private static final String WILDCARD = "*.example.com";

    private final TestCluster cluster = new TestCluster(1, 8);
    private final TestWorld world = cluster.world;

    @BeforeEach
    void twoAppsOfWhichOneHasOftenMoved() {
        cluster.add("old.test", "old");
        cluster.add("young.test", "young");
        cluster.startBoxes("a");
        for (int i = 0; i < 5; i++) {
            cluster.remove("old.test");
            cluster.add("old.test", "old");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.com", "*.co.uk", "*.xn--p1ai", "*.anything.ck"})
    void noWildcardCoversEverybodysDomains(String wildcard) {
        assertThatThrownBy(() -> cluster.add(wildcard, "greedy")).hasMessageContaining("public suffix");
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.shop.co.uk", "*.github.io", "*.localhost", "*.internal", "*.a_b.com"})
    void aWildcardMayCoverWhatOneOwnerHas(String wildcard) {
        assertThat(cluster.add(wildcard, null).added()).isOne();
    }

    @Test
    void butTheExportOfAConvertedCatalogThatHadOneCanBeImported() {
        var id = new FormerLife(0, FormerLife.Kind.UNDELETED, 0, false).id("old-cluster", "uk");

        assertThatThrownBy(() -> cluster.add(List.of(new Assignment("*.co.uk", "uk", AppId.random(cluster.context)))))
                .hasMessageContaining("public suffix");
        assertThat(cluster.add(List.of(new Assignment("*.co.uk", "uk", id))).added())
                .isOne();
        assertThatThrownBy(() -> cluster.add(List.of(new Assignment("*.com", "uk", id))))
                .hasMessageContaining("public suffix");
    }

    @Test
    void anUnderscoreDoesNotStumbleIntoAWildcardsApp() {
        cluster.add("*.blog.example", null);

        assertThatThrownBy(() -> cluster.add("_.blog.example", null)).hasMessageContaining("--app");
        assertThat(cluster.add("_.blog.example", "other").added()).isOne();
    }

    @Test
    void anExactNameIsTakenFromTheWildcard() {
        cluster.add(WILDCARD, "old");

        passesTo("young", () -> assertThat(cluster.add(SHOP, "young")).isEqualTo(new HostChanges.Added(1, 0, 0)));
    }

    @Test
    void anExactNameIsAddedUnderARemovedWildcard() {
        cluster.add(WILDCARD, "old");

        passesTo("young", () -> {
            cluster.remove(WILDCARD);
            cluster.add(SHOP, "young");
        });
    }

    @Test
    void aRemovedNameFallsToTheWildcard() {
        cluster.add(SHOP, "old");
        cluster.add(WILDCARD, "young");

        passesTo("young", () -> assertThat(cluster.remove(SHOP)).isOne());
    }

    @Test
    void theNameOfADeletedAppFallsToTheWildcard() {
        cluster.add(SHOP, "old");
        cluster.add(WILDCARD, "young");

        passesTo(
                "young",
                () -> assertThat(world.await(cluster.changes.deleteApp("old"))).isEqualTo(2));
    }

    @Test
    void aWildcardIsAddedOverARemovedName() {
        cluster.add(SHOP, "old");

        passesTo("young", () -> {
            cluster.remove(SHOP);
            cluster.add(TestCluster.numbered("filler", 3000));
            cluster.add(WILDCARD, "young");
        });
    }

    @Test
    void aNameIsRemovedWhileItsWildcardMoves() {
        cluster.add(SHOP, "old");
        cluster.add(WILDCARD, "first");

        passesTo("young", () -> {
            interrupt(cluster, hosts -> hosts.add(List.of(new Assignment(WILDCARD, "young")), true, Progress.NONE));
            cluster.remove(SHOP);
        });
    }

    @Test
    void anEdgeFinishesAnInterruptedAddition() {
        cluster.add(WILDCARD, "old");

        passesTo("young", () -> {
            interrupt(cluster, hosts -> hosts.add(List.of(new Assignment(SHOP, "young")), false, Progress.NONE));
            takeCare(cluster);
        });
    }

    @Test
    void anEdgeFinishesAnInterruptedRemoval() {
        cluster.add(SHOP, "old");
        cluster.add(WILDCARD, "young");

        passesTo("young", () -> {
            interrupt(cluster, hosts -> hosts.remove(List.of(SHOP), Progress.NONE));
            takeCare(cluster);
        });

        assertThat(cluster.explain(SHOP).hosts().getFirst().name()).isEqualTo(WILDCARD);
    }

    @Test
    void aStreamOfRemovalsDoesNotStarveANewWildcard() {
        List<Assignment> names = TestCluster.numbered("a", 400);
        cluster.add(names);
        cluster.remove("a0.example");
        var rival = new HostChanges(world.context("rival"));
        var added = cluster.changes.add(List.of(new Assignment("*.example", "young")), false, Progress.NONE);

        for (int i = 1; !added.isDone(); i++) {
            assertThat(i).as("the addition ends").isLessThan(names.size());
            var _ = rival.remove(List.of(names.get(i).hostname()), Progress.NONE);
            world.runFor(Duration.ofMillis(100));
        }

        assertThat(world.await(added).added()).isOne();
    }

    @Test
    void anAppThatANameIsArrivingAtIsNotMistakenForOneThatKeepsState() {
        cluster.add(WILDCARD, "old");

        var added = cluster.add(List.of(new Assignment(SHOP, "shop.test"), new Assignment("shop.test", null)));

        assertThat(added).isEqualTo(new HostChanges.Added(2, 0, 0));
    }

    @Test
    void aNameThatStaysWithTheWildcardsAppDisturbsNothing() {
        cluster.add(WILDCARD, "old");
        long generation = cluster.serving(SHOP).generation();

        cluster.add(SHOP, "old");
        cluster.remove(SHOP);

        assertThat(cluster.serving(SHOP).generation()).isEqualTo(generation);
    }

    /** Once the change returns, no stale edge reaches the old app, and the new one answers only at a higher generation. */
    private void passesTo(String app, Runnable change) {
        long generation = cluster.serving(SHOP).generation();
        TestCluster.Routed stale = cluster.routed(SHOP);

        change.run();

        assertThat(cluster.explain(SHOP).app().name()).isEqualTo(app);
        assertThat(cluster.admitting(stale)).isEmpty();
        world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.serving(SHOP).generation()).isGreaterThan(generation);
    }
}
