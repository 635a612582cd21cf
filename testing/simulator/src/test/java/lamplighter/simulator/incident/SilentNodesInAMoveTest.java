package lamplighter.simulator.incident;

import static lamplighter.simulator.store.VirtualStore.FIRST_BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.FleetSpec;
import org.junit.jupiter.api.Test;

/** A node that misses a move needs the old bucket to find the new one, so the operator must hear of it. */
class SilentNodesInAMoveTest extends Incident {
    @Test
    void theRunThatEndsAnInterruptedMoveNamesThem() {
        build(FleetSpec.of(3, 2, 6, 2, Settings.DEFAULT, Set.of()));
        fleet.allowMoves();
        fleet.open();
        runFor(20);
        fleet.store().whereabouts().add("s3://second", Set.of());
        var edge = fleet.edges().getFirst();
        edge.kill();
        Command first = fleet.operator().moveCluster(FIRST_BUCKET, "s3://second");
        first.process().trap(point -> point.startsWith("put apps/"), first::kill);
        runUntil(first::isOver);
        assertThat(first.succeeded()).isFalse();

        List<String> named = new ArrayList<>();
        complete(fleet.operator().moveCluster(FIRST_BUCKET, "s3://second", result -> named.addAll(result.silent())));

        assertThat(named).containsExactly("edge " + edge.name());
    }
}
