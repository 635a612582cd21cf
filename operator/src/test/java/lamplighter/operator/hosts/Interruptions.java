package lamplighter.operator.hosts;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.catalog.CatalogFollower;

/** Kills a command at its first commit, and lets an edge see to what it left. */
final class Interruptions {
    private Interruptions() {}

    static void interrupt(TestCluster cluster, Function<HostChanges, CompletableFuture<?>> command) {
        TestWorld.Machine operator = cluster.world.machine("interrupted");
        long version = cluster.head().version();
        var _ = command.apply(new HostChanges(operator.context()));
        cluster.world.runUntil(() -> cluster.head().version() > version);
        operator.kill();
    }

    static void takeCare(TestCluster cluster) {
        beginCare(cluster);
        cluster.world.runFor(Duration.ofSeconds(20));
    }

    static void beginCare(TestCluster cluster) {
        var edge = cluster.world.context("edge");
        var follower = new CatalogFollower(edge, () -> {});
        follower.start();
        new CatalogMaintenance(edge, follower, new HostChanges(edge)).start();
    }
}
