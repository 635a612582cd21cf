package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Init;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.Test;

class HostChangesTest {
    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;

    @Test
    void appsFillTheSlotsInTurnAndKeepTheirs() {
        cluster.add(TestCluster.numbered("a", 6));
        cluster.add("www.example", "a1.example");
        world.await(cluster.changes.raiseSlotLimit(8));
        cluster.add("late.example", null);

        assertThat(cluster.rows()).extracting(Row::slot).containsExactly(0, 1, 2, 3, 0, 1, 6, 1);
        assertThat(world.keys(Binding.PREFIX)).hasSize(7);
    }

    @Test
    void oneConflictRefusesTheWholeRequestButNotItsBatch() {
        cluster.add("shop.example", "shop");
        var first = cluster.changes.add(TestCluster.numbered("first", 1), false, Progress.NONE);
        var refused = cluster.changes.add(
                List.of(new Assignment("new.example", null), new Assignment("shop.example", "thief")),
                false,
                Progress.NONE);
        var beside = cluster.changes.add(TestCluster.numbered("beside", 1), false, Progress.NONE);
        world.await(CompletableFuture.allOf(first, beside));

        assertThatThrownBy(() -> world.await(refused)).hasMessageContaining("use --replace");
        assertThat(cluster.rows())
                .extracting(HostRow::name)
                .containsExactly("beside0.example", "first0.example", "shop.example");
    }

    @Test
    void aMovedHostnameLeavesItsOldAppFirstAndStartsAboveItsGeneration() {
        cluster.add("shop.example", "old");
        cluster.add("other.example", "new");
        cluster.startBoxes("a", "b");
        for (int i = 0; i < 3; i++) {
            cluster.remove("shop.example");
            cluster.add("shop.example", "old");
        }
        long generation = cluster.serving("shop.example").generation();
        assertThat(generation).isGreaterThan(cluster.serving("other.example").generation());
        TestCluster.Routed stale = cluster.routed("shop.example");

        assertThat(cluster.replace("shop.example", "new")).isEqualTo(new HostChanges.Added(0, 1, 0));

        assertThat(cluster.admitting(stale)).isEmpty();

        world.runFor(Duration.ofSeconds(3));
        assertThat(cluster.serving("shop.example").generation()).isGreaterThan(generation);
    }

    @Test
    void aNewCustomerNeverInheritsState() {
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
        cluster.commit("shop.example", "orders");
        cluster.remove("shop.example");

        assertThatThrownBy(() -> cluster.add("shop.example", null)).hasMessageContaining("keeps its state");
        cluster.add("shop.example", "shop.example");
        assertThat(cluster.state("shop.example")).isEqualTo("orders");

        assertThat(world.await(cluster.changes.deleteApp("shop.example"))).isEqualTo(1);
        cluster.add("shop.example", null);
        assertThat(cluster.state("shop.example")).isNull();
    }

    @Test
    void deletingAnAppKeepsTheStateOfItsNeighbourInTheSlot() {
        cluster.add(TestCluster.numbered("a", 5));
        cluster.startBoxes("a");
        cluster.commit("a0.example", "gone");
        cluster.commit("a4.example", "kept");

        world.await(cluster.changes.deleteApp("a0.example"));

        assertThat(cluster.state("a4.example")).isEqualTo("kept");
        assertThat(cluster.explain("a4.example").binding().state().recent()).hasSize(1);
    }

    @Test
    void deletedAppsDoNotPileUpInTheirSlot() {
        var narrow = new TestCluster(1, 1);
        narrow.add(TestCluster.numbered("a", 301));
        narrow.startBoxes("a");

        for (int i = 0; i < 300; i++) {
            narrow.world.await(narrow.changes.deleteApp("a" + i + ".example"));
        }

        assertThat(narrow.explain("a300.example").binding().fences().apps()).hasSizeLessThanOrEqualTo(16);
    }

    @Test
    void aCommitOnAnEdgeReadsAllThatItNeedsAtOnce() {
        cluster.add(TestCluster.numbered("a", 30_000));
        var edge = world.context("edge");
        var follower = new CatalogFollower(world.context("follower"), () -> {});
        follower.start();
        var changes = new HostChanges(edge, new Orders(edge), follower::page);
        world.await(changes.add(List.of(new Assignment("first.example", null)), false, Progress.NONE));
        world.runFor(Duration.ofSeconds(5));
        world.takeCalls();
        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "no read is answered"));

        var addition = changes.add(List.of(new Assignment("second.example", null)), false, Progress.NONE);
        world.runFor(Duration.ofSeconds(1));

        assertThat(world.takeCalls())
                .filteredOn(call -> call.machine().equals("edge"))
                .extracting(TestWorld.Call::key)
                .contains(RosterHead.KEY, CatalogHead.KEY);
        world.failWith(null);
        assertThat(world.await(addition).added()).isOne();
        assertThat(world.takeCalls())
                .as("it has the pages")
                .noneMatch(call -> call.key().startsWith(PageRef.PREFIX));
    }

    @Test
    void noChangeHandsASlotOverOrHoldsUpABystander() {
        var narrow = new TestCluster(1, 1);
        narrow.add("bystander.test", null);
        narrow.add("*.w.test", "wild");
        narrow.startBoxes("a", "b");
        AppTenure bystander = narrow.serving("bystander.test");
        long generation = bystander.generation();
        TestCluster.Routed stale = narrow.routed("bystander.test");

        narrow.add("shop.w.test", "shop");
        narrow.replace("shop.w.test", "other");
        narrow.remove("shop.w.test");
        narrow.add("shop.w.test", "shop");
        narrow.world.await(narrow.changes.deleteApp("shop"));

        assertThat(narrow.admitting(stale)).containsExactly(bystander);
        assertThat(narrow.serving("bystander.test").generation()).isEqualTo(generation);
    }

    @Test
    void aRaiseOutlivesItsBoxEvenForAnEdgeThatMissedIt() {
        cluster.add("shop.example", "shop");
        cluster.add("www.example", "other");
        cluster.startBoxes("a");
        TestCluster.Routed stale = cluster.routed("shop.example");
        List.of("shop", "other", "shop").forEach(app -> cluster.replace("www.example", app));
        long raised = cluster.serving("shop.example").generation();

        cluster.powerOff("a");
        cluster.startBoxes("b");
        world.runUntil(() -> cluster.tenuresOf("b").size() == 2);

        assertThat(cluster.tenuresOf("b")
                        .getFirst()
                        .generationOf(stale.app(), Long.MAX_VALUE)
                        .orElseThrow())
                .isGreaterThan(raised);
    }

    @Test
    void deletionsThatOverlapShareTheirWrites() {
        cluster.add(TestCluster.numbered("a", 200));
        cluster.startBoxes("a");
        world.takeCalls();

        TestCluster.numbered("a", 200).stream()
                .map(one -> cluster.changes.deleteApp(one.hostname()))
                .toList()
                .forEach(world::await);

        assertThat(cluster.head().hostnames()).isZero();
        assertThat(world.takeCalls())
                .filteredOn(
                        call -> call.machine().equals("operator") && call.kind().equals("put"))
                .hasSizeLessThan(30);
    }

    @Test
    void newAppsDoNotEachWriteTheRoster() {
        var wide = new TestCluster(1, 8192);
        wide.add(TestCluster.numbered("a", 400));
        wide.world.takeCalls();

        TestCluster.numbered("b", 100).forEach(one -> wide.add(List.of(one)));

        assertThat(wide.world.takeCalls())
                .filteredOn(call -> call.kind().equals("put") && call.key().equals(RosterHead.KEY))
                .hasSize(1);
    }

    @Test
    void overlappingChangesShareCommits() {
        long before = cluster.head().version();
        var all = TestCluster.numbered("a", 200).stream()
                .map(one -> cluster.changes.add(List.of(one), false, Progress.NONE));

        world.await(CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new)));

        assertThat(cluster.head().hostnames()).isEqualTo(200);
        assertThat(cluster.head().version()).isEqualTo(before + 2);
    }

    @Test
    void aLargeImportIsNotStarvedByAStreamOfSmallChanges() {
        var churn = new HostChanges(world.context("api"));
        var large = cluster.changes.add(TestCluster.numbered("a", 3000), false, Progress.NONE);
        int small = 0;
        for (; !large.isDone(); small++) {
            assertThat(small).as("the import ends").isLessThan(1000);
            world.await(churn.add(List.of(new Assignment("s" + small + ".example", null)), false, Progress.NONE));
        }

        assertThat(cluster.rows()).hasSize(3000 + small);
    }

    @Test
    void aStreamOfSeparateCommandsDoesNotPileUp() {
        cluster.add(TestCluster.numbered("a", 4000));
        var commands = new ArrayList<CompletableFuture<?>>();

        for (int i = 0; i < 200; i++) {
            commands.add(new HostChanges(world.context("command"))
                    .add(TestCluster.numbered("c" + i + "-", 25), false, Progress.NONE));
            world.runFor(Duration.ofMillis(250));
            assertThat(commands.stream().filter(command -> !command.isDone()).count())
                    .as("commands under way")
                    .isLessThan(30);
        }

        commands.forEach(world::await);
        assertThat(cluster.rows()).hasSize(9000);
    }

    @Test
    void creatingSlotsStaysUnderTheBudget() {
        var wide = new TestCluster(1, CatalogHead.MAX_SLOTS);
        wide.world.await(ClusterSettings.set(wide.context, settings -> settings.withBudget(200)));
        wide.add(TestCluster.numbered("a", 2000));

        assertThat(wide.world.takeCalls().stream()
                        .collect(
                                Collectors.groupingBy(call -> call.at().nanos() / 1_000_000_000, Collectors.counting()))
                        .values())
                .allMatch(perSecond -> perSecond <= 200);
    }

    @Test
    void anOperatorGivesUpOnABucketThatStaysAwayAndWorksAgainAfterwards() {
        cluster.add("a.example", null);
        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "connection refused"));
        assertThatThrownBy(() -> cluster.add("b.example", null))
                .hasMessageContainingAll("has not answered", "connection refused");
        world.failWith(new Failure(Failure.Kind.REJECTED, "AccessDenied"));
        assertThatThrownBy(() -> cluster.add("b.example", null))
                .hasMessageContainingAll("cannot use the bucket", "AccessDenied");

        world.failWith(null);
        assertThat(cluster.add("b.example", null).added()).isEqualTo(1);
    }

    @Test
    void initNeverPapersOverDamage() {
        cluster.add("a.example", null);
        world.await(cluster.changes.tidied());
        world.erase(RosterHead.KEY);
        List<String> before = world.keys("");

        assertThatThrownBy(() -> world.await(Init.run(cluster.context, 4))).hasMessageContaining("lamplighter recover");
        assertThat(world.keys("")).isEqualTo(before).doesNotContain(RosterHead.KEY);
    }
}
