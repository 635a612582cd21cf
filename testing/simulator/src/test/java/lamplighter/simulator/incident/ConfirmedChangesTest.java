package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.FleetSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator was told has happened stays so, whoever is cut off or stalled. */
class ConfirmedChangesTest extends Incident {
    private static final List<Assignment> NEW = List.of(new Assignment("new.example", SHOP));

    @Test
    void anEdgeThatIsCutOffGetsNoRequestThroughToARemovedHostname() {
        open(3, 1);
        post();
        edge().uplink().cut(seconds(60));

        complete(fleet.operator().remove(List.of(SHOP)));

        assertThat(post()).isInstanceOf(Answer.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppIsDoneWithTheRequestsOfVisitorsWhoHungUpBeforeTheirHostnameLeavesIt(boolean boxIsUpgraded) {
        open(3, 1);
        complete(fleet.operator().add(NEW, false));
        owner().agent().apps().loseVisitors(FOR_GOOD);
        for (int i = 0; i < 20; i++) {
            var _ = send("new.example", false);
        }
        runFor(1);
        if (boxIsUpgraded) {
            owner().agent().upgrade();
            runFor(1);
        }

        complete(fleet.operator().remove(List.of("new.example")));
        runFor(10);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aSlowEdgeServesAHostnameFromTheMomentThatItsAdditionIsConfirmed() {
        open(3, 1);
        edge().uplink().delayReplies("get catalog/", seconds(3), FOR_GOOD);

        complete(fleet.operator().add(NEW, false));

        assertThat(await(send("new.example", false))).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStalledAdditionRevivesNothing(boolean tombstoneExpires) {
        build(FleetSpec.of(1, 0, 1, 1, Settings.DEFAULT, Set.of()));
        fleet.open();
        Command stalled = fleet.operator().add(NEW, false);
        stalled.uplink().delayRequests("put catalog/", FOR_GOOD, seconds(1));
        runFor(1);
        stalled.suspend(Duration.ofHours(2));

        complete(fleet.operator().add(NEW, false));
        complete(fleet.operator().remove(List.of("new.example")));
        if (tombstoneExpires) {
            expireTombstones();
        }
        assertThat(stalled.isOver()).isFalse();
        fleet.runFor(Duration.ofHours(2));

        assertThat(stalled.isOver()).isTrue();
        assertThat(stalled.succeeded()).isFalse();
        assertThat(history.catalog().row("new.example")).isNull();
    }

    private void expireTombstones() {
        for (int version = 0; version < Row.TOMBSTONE_LIFE; version++) {
            complete(fleet.operator().raiseSlotLimit(2 + version));
        }
        complete(fleet.operator()
                .add(
                        IntStream.range(0, 3000)
                                .mapToObj(number -> new Assignment("more-" + number + ".example", SHOP))
                                .toList(),
                        false));
    }
}
