package lamplighter.simulator.incident;

import static lamplighter.simulator.store.VirtualStore.FIRST_BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BackupFolder;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.ObjectTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's listings end early, and claim to be whole. */
class ListingEndsEarlyTest extends Incident {
    private static final String SECOND = "s3://second";
    private static final int HOSTNAMES = 24;

    private ObjectTable source;
    private ObjectTable target;

    private void start() {
        build(FleetSpec.of(4, 1, HOSTNAMES, 6, Settings.DEFAULT, Set.of()));
        fleet.allowMoves();
        fleet.open();
        fleet.setLargestState(SavedState.MAX_BYTES);
        source = fleet.store().table();
        target = fleet.store().whereabouts().add(SECOND, Set.of());
        runFor(20);
        for (int i = 0; i < 3 * HOSTNAMES; i++) {
            assertThat(await(send(SimulatedFleet.hostname(i % HOSTNAMES), true)))
                    .isInstanceOf(Answer.Served.class);
        }
        assertThat(source.keysUnder(StatePage.PREFIX)).isNotEmpty();
    }

    private static List<Assignment> manyNames() {
        return IntStream.range(0, 2000)
                .mapToObj(i -> new Assignment("n" + i + ".example", null))
                .toList();
    }

    private void nothingIsLost() {
        everythingIsServed();
        assertThat(history.appsWithLostState()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0.5, 1", "0.9, 1", "1, 0.3", "0.5, 0.5"})
    void aMoveLeavesNothingBehind(double ofTheSource, double ofTheTarget) {
        start();
        complete(fleet.operator().add(manyNames(), false));
        source.endListingsEarly(ofTheSource, FOR_GOOD);
        target.endListingsEarly(ofTheTarget, seconds(120));

        complete(fleet.operator().moveCluster(FIRST_BUCKET, SECOND));

        fleet.store().shut(FIRST_BUCKET, FOR_GOOD);
        assertThat(count(Event.SEALED) + count(Event.DAMAGE_FOUND)).isZero();
        nothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5})
    void onlyADeadBoxIsCalledSilentAndItIsSealedOnTime(double share) {
        start();
        source.endListingsEarly(share, FOR_GOOD);
        runFor(30);
        RosterHead head = Json.decode(source.peek(RosterHead.KEY).body(), RosterHead.class)
                .orElseThrow();
        assertThat(head.progress().silent()).isEmpty();
        BoxMachine dead =
                fleet.boxes().stream().max(Comparator.comparing(Machine::name)).orElseThrow();
        IncarnationHistory life = lifeOf(dead);

        dead.powerOff();

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
        assertThat(count(Event.SEALED)).isEqualTo(1);
        nothingIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoverFindsEveryBoxAndSlot(boolean withoutTheRoster) {
        start();
        if (withoutTheRoster) {
            fleet.boxes().forEach(Machine::powerOff);
            source.lose(RosterHead.KEY);
        }
        source.endListingsEarly(0, FOR_GOOD);
        fleet.operator().noteDamage();

        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());

        source.endListingsEarly(1, FOR_GOOD);
        if (withoutTheRoster) {
            fleet.boxes().forEach(Machine::start);
        }
        nothingIsLost();
    }

    @Test
    void aNewBoxJoinsThoughNoListingShowsIt() {
        start();
        source.endListingsEarly(0.5, FOR_GOOD);

        BoxMachine fresh = fleet.addBox(edge().pool(), 1);

        runUntil(() -> history.roster().named(fresh.name()) != null);
    }

    @Test
    void aBackupIsWholeAndRestores() {
        start();
        source.endListingsEarly(0, FOR_GOOD);
        var folder = new BackupFolder();
        Command backup = fleet.operator().backUp(folder);
        complete(backup);

        fleet.operator().restore(folder, _ -> {});
        runUntil(() -> !fleet.operator().isRecovering());

        source.endListingsEarly(1, FOR_GOOD);
        nothingIsLost();
    }
}
