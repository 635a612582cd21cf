package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import org.junit.jupiter.api.Test;

/** Edges hold the requests of rows that are unsettled, so no change may unsettle many, or keep the thread that settles them busy. */
class BoundedHoldsTest {
    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;

    @Test
    void aLargeAppBeneathAWildcardIsDeletedInParts() {
        cluster.add(hostnames("large", 30_000));
        cluster.add("*.test", "wild");
        cluster.startBoxes("a");

        var deletion = cluster.changes.deleteApp("large");
        while (!deletion.isDone()) {
            byte[] head = world.body(CatalogHead.KEY);
            world.runUntil(() -> deletion.isDone() || !Arrays.equals(world.body(CatalogHead.KEY), head));
            assertThat(cluster.catalog().unsettled().stream()
                            .filter(HostRow.class::isInstance)
                            .count())
                    .isLessThanOrEqualTo(20_000);
        }

        assertThat(world.await(deletion)).isEqualTo(30_000);
        assertThat(cluster.rows()).extracting(HostRow::name).containsExactly("*.test");
        assertThat(cluster.catalog().app("large")).isNull();
    }

    @Test
    void aTransferHoldsAThousandHostnamesAtMost() {
        var crowded = new TestCluster(1, 1);
        IntStream.range(0, 16).forEach(app -> crowded.add(hostnames("app" + app, 300)));
        crowded.world.await(crowded.changes.raiseSlotLimit(2));

        assertThat(crowded.world.await(crowded.changes.transfer(
                        new Transfer(0, 1, 8, 8), new HashMap<>(), Set.of(), CompletableFuture::completedFuture)))
                .contains(3);
    }

    @Test
    void anAppIsNotHeldForAnotherThatMovesWithIt() {
        cluster.add(TestCluster.numbered("a", 4));
        cluster.startBoxes("a");
        AppRow slow = cluster.routed("a0.example").app();
        AppRow quick = cluster.routed("a1.example").app();
        Interruptions.interrupt(cluster, changes -> TestCluster.moveApp(changes, slow, 2));
        Interruptions.interrupt(cluster, changes -> TestCluster.moveApp(changes, quick, 3));
        var path = new HeldCalls(world.context("edge"));
        path.hold("put " + Binding.key(slow.slot()));

        var _ = new HostChanges(path.context()).settle(cluster.catalog().unsettled());
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.catalog().unsettled()).extracting(row -> row.name()).containsExactly(slow.name());
    }

    @Test
    void anEdgeFinishesAChangeAsSoonAsAnOutageIsOver() {
        cluster.add("shop.test", "blue");
        cluster.startBoxes("a");
        Interruptions.interrupt(
                cluster, changes -> changes.add(List.of(new Assignment("shop.test", "green")), true, Progress.NONE));
        Interruptions.beginCare(cluster);
        world.runFor(Duration.ofSeconds(2));
        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "500 InternalError"));
        world.runFor(Duration.ofSeconds(18));
        world.failWith(null);

        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.catalog().unsettled()).isEmpty();
    }

    /** Virtual time charges nothing for work, so this goes by what is allocated. */
    @Test
    void aSignUpWithAnIdDoesNotWalkTheCatalog() {
        cluster.add(TestCluster.numbered("a", 50_000));
        Catalog all = cluster.catalog();
        var edge = new HostChanges(cluster.context, new Orders(cluster.context), all::loaded);
        signUp(edge, "first.test", AppId.random(cluster.context));

        long forAWalk = allocatedBy(
                () -> assertThat(all.rows().filter(row -> row.isGone())).isEmpty());
        long forASignUp = allocatedBy(() -> signUp(edge, "second.test", AppId.random(cluster.context)));

        assertThat(forASignUp).isLessThan(forAWalk / 4);
        for (String app : List.of("a7.example", "second.test")) {
            assertThatThrownBy(() -> signUp(
                            edge, "third.test", cluster.catalog().app(app).id()))
                    .hasMessageContaining("is that of app " + app);
        }
    }

    private void signUp(HostChanges edge, String hostname, AppId id) {
        world.await(edge.add(List.of(new Assignment(hostname, hostname, id)), false, Progress.NONE));
    }

    private static long allocatedBy(Runnable work) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static List<Assignment> hostnames(String app, int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> new Assignment(app + "-" + n + ".test", app))
                .toList();
    }
}
