package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store comes back with an old disk. One node that has seen a later bucket is enough to halt the fleet, even if it has restarted. */
class OldDiskTest extends Incident {
    @BeforeEach
    void openWithEdgesThatKeepData() {
        build(3, 1, 2, Settings.DEFAULT, Set.of());
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(20);
        everythingIsServed();
        edge().uplink().forbidRoster(FOR_GOOD);
    }

    /** Seed 93108172. The recovery of an emptied bucket gives the cluster a new id, and the store's old disk has the old one. */
    @ParameterizedTest
    @ValueSource(strings = {"a running edge", "a restarted edge", "restarted boxes"})
    void aDiskFromBeforeARecoveryHaltsTheFleetThoughItHasAnotherId(String witness) {
        Map<String, StoredObject> oldDisk = fleet.store().table().backup();
        fleet.store().table().restore(Map.of());
        runFor(5);
        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
        complete(fleet.operator().add(List.of(new Assignment("new.example", "new.example")), false));
        runFor(20);
        fleet.boxes().forEach(BoxMachine::powerOff);
        if (!witness.equals("a running edge")) {
            edge().powerOff();
        }

        fleet.store().table().restore(oldDisk);
        if (!witness.equals("restarted boxes")) {
            fleet.boxes().forEach(BoxMachine::wipe);
        }
        if (witness.equals("a restarted edge")) {
            edge().start();
        }
        fleet.boxes().forEach(BoxMachine::start);
        runFor(20);
        if (witness.equals("restarted boxes")) {
            edge().start();
        }

        itIsHaltedUntilRecovered();
    }

    @Test
    void anEdgeThatIsKilledBeforeItsReportLandsWritesItAfterItsRestart() {
        edge().uplink().delayRequests("put edges", FOR_GOOD, seconds(20));
        Map<String, StoredObject> oldDisk = fleet.store().table().backup();
        runFor(10);
        fleet.boxes().forEach(BoxMachine::powerOff);
        fleet.store().table().restore(oldDisk);
        runUntil(() -> count(Event.DAMAGE_FOUND) > 0);
        runFor(3);
        edge().powerOff();
        runFor(20);
        fleet.boxes().forEach(BoxMachine::wipe);

        edge().start();
        fleet.boxes().forEach(BoxMachine::start);
        runFor(20);

        itIsHaltedUntilRecovered();
    }

    private void itIsHaltedUntilRecovered() {
        RosterHead head = Json.decode(fleet.store().table().peek(RosterHead.KEY).body(), RosterHead.class)
                .orElseThrow();
        assertThat(head.steps())
                .as("the roster is halted")
                .anyMatch(step -> step.change().halt() != null);
        assertThat(fleet.boxes()).noneMatch(this::serves);

        fleet.operator().recover(_ -> {});
        everythingIsServed();
    }
}
