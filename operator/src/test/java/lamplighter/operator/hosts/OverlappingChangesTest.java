package lamplighter.operator.hosts;

import static lamplighter.operator.hosts.Interruptions.interrupt;
import static lamplighter.operator.hosts.Interruptions.takeCare;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.CutPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.HostRow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One change meets another that is half done. */
class OverlappingChangesTest {
    private static final String SHOP = "shop.test";
    private static final String UNDER = "api.w.test";

    private final TestCluster cluster = new TestCluster(1, 16);
    private final TestWorld world = cluster.world;

    @BeforeEach
    void aFewApps() {
        cluster.add(SHOP, null);
        cluster.add("green.test", "green");
        cluster.add(UNDER, "api");
        cluster.add("*.w.test", "site");
        cluster.startBoxes("a");
    }

    static IntStream headStarts() {
        return IntStream.range(0, 30).map(step -> 40 * step);
    }

    @Test
    void aHostnameThatIsAddedWhileItMovesGetsItsAppsSlot() {
        interrupt(cluster, hosts -> hosts.add(List.of(new Assignment(SHOP, "green")), true, Progress.NONE));

        cluster.add(SHOP, null);

        assertThat(cluster.serving(SHOP)).isEqualTo(cluster.serving("green.test"));
    }

    @Test
    void aDefaultAppThatHasOtherHostnamesIsNotGivenAway() {
        cluster.add("renamed.test", SHOP);
        cluster.remove(SHOP);

        assertThatThrownBy(() -> cluster.add(SHOP, null)).hasMessageContaining("has other hostnames");
    }

    @Test
    void norIsOneThatAHostnameIsMovingTo() {
        interrupt(cluster, hosts -> hosts.add(List.of(new Assignment(SHOP, "next.test")), true, Progress.NONE));

        assertThatThrownBy(() -> cluster.add("next.test", null)).hasMessageContaining("--app");
    }

    @Test
    void replaceMovesNoHostnameThatIsGivenNoApp() {
        var added = world.await(cluster.changes.add(List.of(new Assignment(UNDER, null)), true, Progress.NONE));

        assertThat(added).isEqualTo(new HostChanges.Added(0, 0, 1));
        assertThat(assignments()).contains(new Assignment(UNDER, "api"));
    }

    @Test
    void anImportsFirstCommitDecidesForAllOfIt() {
        var file = List.of(new Assignment("acme.w.test", "acme"), new Assignment("acme.test", "acme"));
        interrupt(cluster, hosts -> hosts.add(file, false, Progress.NONE));

        assertThatThrownBy(() -> cluster.add("acme.test", "other")).hasMessageContaining("belongs to app acme");
        assertThat(assignments()).containsAll(file);
    }

    @Test
    void anImportThatIsRefusedChangesNothing() {
        cluster.add("www.blog.test", "blog.test");
        long version = cluster.head().version();
        var file = List.of(new Assignment("www.blog.test", "landing"), new Assignment("blog.test", null));

        assertThatThrownBy(() -> world.await(cluster.changes.add(file, true, Progress.NONE)))
                .hasMessageContaining("--app");
        assertThat(cluster.head().version()).isEqualTo(version);
    }

    @ParameterizedTest
    @MethodSource("headStarts")
    void twoAppsOfOneCustomerAreDeletedTogether(int headStart) {
        var first = cluster.changes.deleteApp("api");
        world.runFor(Duration.ofMillis(headStart));
        world.await(CompletableFuture.allOf(first, cluster.changes.deleteApp("site")));

        assertThat(assignments()).extracting(Assignment::app).containsOnly(SHOP, "green");
    }

    @Test
    void aRemovalThatOutlivesItsWildcardRevivesNoApp() {
        interrupt(cluster, hosts -> hosts.remove(List.of(UNDER), Progress.NONE));
        assertThat(assignments()).extracting(Assignment::hostname).doesNotContain(UNDER);
        world.await(cluster.changes.deleteApp("site"));

        takeCare(cluster);

        assertThat(assignments()).extracting(Assignment::app).containsOnly(SHOP, "green");
    }

    @ParameterizedTest
    @MethodSource("headStarts")
    void aDeletionThatIsRepeatedMeanwhileSucceedsTwice(int headStart) {
        var first = cluster.changes.deleteApp("api");
        world.runFor(Duration.ofMillis(headStart));
        world.await(CompletableFuture.allOf(first, cluster.changes.deleteApp("api")));

        assertThat(assignments()).extracting(Assignment::hostname).doesNotContain(UNDER);
    }

    @Test
    void aStalledRemovalLeavesAHostnameThatIsComingBackToItsApp() {
        var path = new CutPath(world, 0, false, true);
        var stalled = new HostChanges(path.context()).remove(List.of(SHOP), Progress.NONE);
        world.runUntil(path::isCut);
        cluster.remove(SHOP);
        interrupt(cluster, hosts -> hosts.add(List.of(new Assignment(SHOP, SHOP)), false, Progress.NONE));

        path.mend();
        world.await(stalled);

        assertThat(assignments()).contains(new Assignment(SHOP, SHOP));
    }

    @Test
    void theMarkKeepsADeletedAppsLastGeneration() {
        long generation = cluster.serving(SHOP).generation();
        world.await(cluster.changes.deleteApp(SHOP));
        assertThat(cluster.head().mark()).isEqualTo(generation);
    }

    @Test
    void aDeletionEndsAMoveIntoItsApp() {
        interrupt(cluster, hosts -> hosts.add(List.of(new Assignment(SHOP, "green")), true, Progress.NONE));

        assertThat(world.await(cluster.changes.deleteApp("green"))).isEqualTo(2);
        takeCare(cluster);

        assertThat(assignments()).extracting(Assignment::app).containsOnly("api", "site");
    }

    @Test
    void aDeletionAndANewHostnameHappenOneAfterTheOther() {
        int kept = 0;
        int purged = 0;
        for (int call = 0; ; call++) {
            var fleet = new TestCluster(1, 4);
            fleet.add(SHOP, null);
            fleet.startBoxes("a");
            fleet.commit(SHOP, "old");
            var path = new CutPath(fleet.world, call, false, true);
            var deletion = new HostChanges(path.context()).deleteApp(SHOP);
            fleet.world.runUntil(() -> path.isCut() || deletion.isDone());
            if (!path.isCut()) {
                break;
            }
            fleet.add("www.test", SHOP);
            String seen = fleet.state("www.test");
            fleet.commit("www.test", "new");
            path.mend();
            fleet.world.await(deletion);
            fleet.world.runFor(Duration.ofSeconds(5));

            // The hostname either joined the app before its deletion, and went with it, or has a new app.
            assertThat(fleet.rows()).as("call %d", call).hasSize(seen == null ? 1 : 0);
            if (seen == null) {
                assertThat(fleet.state("www.test")).as("call %d", call).isEqualTo("new");
            }
            kept += seen == null ? 0 : 1;
            purged += seen == null ? 1 : 0;
        }
        assertThat(List.of(kept, purged)).doesNotContain(0);
    }

    @Test
    void aChangeThatItsSenderGaveUpBeforeItsFirstReadIsDropped() {
        HostChanges abandoned = cluster.changes.whileAwaited(() -> false);
        List<Assignment> before = assignments();

        for (CompletableFuture<?> change : List.of(
                abandoned.deleteApp(SHOP),
                abandoned.remove(List.of(UNDER), Progress.NONE),
                abandoned.add(List.of(new Assignment("new.test", null)), false, Progress.NONE))) {
            assertThatThrownBy(() -> world.await(change)).hasMessageContaining("given it up");
        }
        assertThat(assignments()).isEqualTo(before);
    }

    @Test
    void aMoveThatCannotEndHoldsUpNoOther() {
        interrupt(
                cluster,
                hosts -> hosts.add(
                        List.of(new Assignment(SHOP, "one"), new Assignment(UNDER, "two")), true, Progress.NONE));
        world.erase(Binding.key(0));
        world.hideFromGets(Binding.key(0)); // Or its owner puts it back, and the move can end.

        takeCare(cluster);

        assertThat(cluster.rows()).extracting(HostRow::app).contains("two").doesNotContain("one");
    }

    private List<Assignment> assignments() {
        return world.await(Listing.assignments(cluster.context)).stream()
                .map(one -> new Assignment(one.hostname(), one.app()))
                .toList();
    }
}
