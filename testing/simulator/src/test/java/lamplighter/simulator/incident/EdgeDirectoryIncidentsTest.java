package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import org.junit.jupiter.api.Test;

/** Edges share one object for their keys and their reports, and none may shut another out of it. */
class EdgeDirectoryIncidentsTest extends Incident {
    private EdgeDirectory.Listing listing() {
        return Json.decode(fleet.store().table().peek(EdgeDirectory.KEY).body(), EdgeDirectory.Listing.class)
                .orElseThrow();
    }

    private List<String> keys() {
        return listing().edges().stream().map(EdgeProfile::key).toList();
    }

    @Test
    void anEdgeThatStillRunsDoesNotDisplaceItsSuccessor() {
        open(3, 1);
        String old = keys().getFirst();
        fleet.addEdge(edge().name(), edge().pool());
        fleet.edges().getLast().kill();
        fleet.edges().getLast().start(); // A simulated key is the name and the number of the run.
        runUntil(() -> !keys().contains(old));
        String successor = keys().getFirst();

        assertThat(fleet.runUntil(() -> !keys().contains(successor), seconds(100)))
                .as("the successor's key was displaced")
                .isFalse();
        assertThat(keys()).containsExactlyInAnyOrder(old, successor);
    }

    @Test
    void aComplaintIsHeardThoughEightOtherEdgesHaveReports() {
        open(4, 9, 12, Settings.DEFAULT);
        BoxMachine owner = owner();
        allBut(owner).getFirst().cutPathTo(edge(), FOR_GOOD);
        runFor(40);
        EdgeMachine ninth = fleet.edges().stream()
                .filter(other -> !listing().reports().containsKey(other.name()))
                .findFirst()
                .orElseThrow();
        assertThat(owner()).isEqualTo(owner);

        owner.cutPathTo(ninth, FOR_GOOD);
        assertThat(runUntilShopLeaves(owner)).isLessThan(30);
    }
}
