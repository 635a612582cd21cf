package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.StoreQuirk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edges with {@code --data} are lost or restart while boxes ride. */
class EdgeRestartTest extends Incident {
    private static final int HOSTNAMES = 36;

    private BoxMachine openRiding(int edges) {
        var settings = WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true);
        var usual = FleetSpec.of(6, edges, HOSTNAMES, 6, settings, EnumSet.allOf(StoreQuirk.class));
        // An app that commits unasked as the outage begins would stay awake through it.
        build(new FleetSpec(usual.pools(), edges, HOSTNAMES, 6, settings, usual.quirks(), usual.maxRps(), 1, false));
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(30);
        everythingIsServed();
        firstGeneration = shop().generation();
        return owner();
    }

    private void restart(EdgeMachine edge, Runnable end) {
        end.run();
        runFor(1);
        edge.start();
        runFor(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void edgesThatRestartInTurnStopNoBox(boolean reboot) {
        openRiding(3);
        long lapses = count(Event.LAPSED);
        fleet.store().goAway(seconds(100), true);

        for (int turn = 0; turn < 15; turn++) {
            EdgeMachine edge = fleet.edges().get(turn % 3);
            restart(edge, reboot ? edge::powerOff : edge::kill);
            assertThat(edge.isReady()).isTrue();
            assertThat(get()).isInstanceOf(Answer.Served.class);
        }
        runFor(60);

        assertThat(count(Event.LAPSED)).isEqualTo(lapses);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void aRideGoesOnAfterEveryEdgeIsKilledAtOnce(int edges) {
        openRiding(edges);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);

        fleet.edges().forEach(Machine::kill);
        runFor(5);
        fleet.edges().forEach(Machine::start);
        runFor(3);

        assertThat(serves(owner())).isTrue();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aPoolThatIsLostWithTheBucketStopsNoOtherBoxAndNeedsNoOperator(int edges) {
        openRiding(edges);
        long lapses = count(Event.LAPSED);
        String lost = pool(1).getFirst().pool();
        fleet.store().goAway(seconds(90), true);
        pool(1).forEach(Machine::powerOff);
        fleet.edges().stream().filter(edge -> edge.pool().equals(lost)).forEach(Machine::powerOff);

        runFor(105);

        assertThat(count(Event.LAPSED)).isEqualTo(lapses);
        assertThat(history.roster().members()).hasSize(4);
        assertThat(history.roster().unconfirmed()).isEmpty();
    }

    @Test
    void aBoxThatGaveASeatToAnEdgeThatNeverHeardOfItNeedsNoOperator() {
        BoxMachine box = openRiding(4);
        EdgeMachine beside = fleet.edges().get(1);
        box.uplink().cut(FOR_GOOD);
        beside.uplink().cut(FOR_GOOD);
        List.of(0, 3).forEach(ofOnePool -> fleet.edges().get(ofOnePool).cutPathTo(box, FOR_GOOD));
        runFor(1);
        box.powerOff();
        beside.powerOff();
        runFor(45);

        assertThat(history.roster().unconfirmed()).isEmpty();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aRideOutOutlastsOneEdgeOfThreeThatHasNoDisk() {
        open(6, 3, 1, WITNESSED.withRideOut(true));
        runFor(10);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);
        assertThat(serves(owner())).isTrue();
        fleet.edges().getLast().kill();
        fleet.edges().getLast().start();
        runFor(30);

        assertThat(serves(owner())).isTrue();
    }

    @Test
    void statusSaysWhenTheEdgesAreTooFewOrBadlyPlaced() {
        openRiding(4);
        assertThat(status().edgeAdvice()).isEmpty();

        fleet.edges().get(1).kill();
        runFor(15);
        assertThat(status().edgeAdvice()).singleElement().asString().startsWith("all witnesses are in cloud-b and dc");

        fleet.edges().get(2).kill();
        runFor(15);
        assertThat(status().edgeAdvice())
                .singleElement()
                .asString()
                .startsWith("too few witnesses: only edge-0 and edge-3");

        open(3, 3, 1, WITNESSED.withRideOut(true));
        assertThat(status().edgeAdvice())
                .singleElement()
                .asString()
                .startsWith("without --data, edge-0, edge-1, edge-2");
    }

    @Test
    void witnessesThatItsBeatNeverNamedProveThatABoxHasDied() {
        BoxMachine box = openRiding(3);
        fleet.store().goAway(seconds(60), true);
        runFor(30);
        fleet.edges().forEach(edge -> restart(edge, edge::powerOff));

        box.powerOff();

        everythingIsServed();
    }

    /** Two witnesses withdraw, and an heir serves. One then comes back without the bucket, beside the third, which never heard of it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEdgeThatRestartsDoesNotReviveABoxFromWhichItWithdrew(boolean withAnOldDisk) {
        BoxMachine box = openRiding(3);
        EdgeMachine loyal = fleet.edges().getLast();
        Runnable end = withAnOldDisk ? edge().snapshot() : edge()::kill;
        box.uplink().cut(FOR_GOOD);
        fleet.edges().forEach(edge -> edge.uplink().cut(FOR_GOOD));
        allBut(box).forEach(other -> other.cutPathTo(loyal, FOR_GOOD));
        runFor(8);
        fleet.edges().subList(0, 2).forEach(edge -> edge.cutPathTo(box, edge == edge() ? seconds(40) : FOR_GOOD));
        edge().loseConnectionsWith(box);
        runUntilShopLeaves(box);
        runFor(40);

        restart(edge(), end);
        runFor(20);

        assertThat(serves(box)).isFalse();
        assertThat(serves(owner())).isTrue();
        assertThat(count(Event.DIED)).as("the box never heard of its seal").isZero();
    }

    @Test
    void sleepingAppsWakeWithPagedStateOnABoxThatNeverRanThem() {
        BoxMachine first = openRiding(3);
        fleet.setLargestState(SavedState.MAX_BYTES);
        IntStream.range(0, HOSTNAMES).forEach(app -> await(send(SimulatedFleet.hostname(app), true)));
        runFor(60);
        first.powerOff();
        runFor(60);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(60);
        restart(edge(), edge()::kill);

        for (int round = 0; round < 2; round++) {
            assertThat(allBut(first))
                    .allMatch(box -> box.agent().apps().running().isEmpty());
            for (int app = 0; app < HOSTNAMES; app++) {
                assertThat(await(send(SimulatedFleet.hostname(app), false))).isInstanceOf(Answer.Served.class);
            }
            runFor(60);
        }
    }

    @Test
    void aBoxBelievesAnEdgeOfAnotherRosterThatItWasDroppedOnlyIfItCannotReadItsOwn() {
        openRiding(3);
        Roster roster = history.roster();
        var dropped = new ToBox.Dropped(roster.floor() + 1);

        roster.members().forEach(box -> edge().tell(box, dropped));
        runFor(10);
        assertThat(count(Event.DIED)).isZero();

        fleet.store().goAway(FOR_GOOD, true);
        edge().tell(roster.members().getFirst(), dropped);
        runFor(10);
        assertThat(count(Event.DIED)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -600})
    void anEdgeThatWasOffThroughARestoreRemembersTheNewerBucket(int clockStep) {
        build(FleetSpec.of(2, 1, 2, 2, Settings.DEFAULT, EnumSet.noneOf(StoreQuirk.class)));
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(20);
        var snapshot = fleet.store().table().backup();
        fleet.operator().recover(_ -> {});
        everythingIsServed();
        assertThat(post()).isInstanceOf(Answer.Served.class);
        long generation = shop().generation();
        edge().powerOff();
        fleet.boxes().forEach(BoxMachine::powerOff);

        fleet.store().table().restore(snapshot);
        fleet.store().table().stepClock(seconds(clockStep));
        edge().start();
        runFor(2);
        BoxMachine fresh = fleet.addBox(fleet.boxes().getFirst().pool(), 1);

        assertThat(fleet.runUntil(() -> serves(fresh), seconds(70))).isFalse();
        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.DAMAGED));
        fleet.operator().recover(_ -> {});
        everythingIsServed();
        assertThat(shop().generation()).isGreaterThan(generation);
    }

    @Test
    void anEdgeWithAnOldDiskGivesNoLookupAnOlderGeneration() {
        openRiding(3);
        String giver = SimulatedFleet.hostname(1);
        for (int i = 0; i < 3; i++) {
            complete(fleet.operator().moveApp(giver, null));
        }
        runFor(10);
        Runnable putBack = edge().snapshot();
        long first = ((Decision.Forward) edge().lookUp(SHOP)).generation();
        complete(fleet.operator().add(List.of(new Assignment(giver, SHOP)), true));
        runUntil(() -> edge().lookUp(SHOP) instanceof Decision.Forward route && route.generation() > first);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(0.1);

        restart(edge(), putBack);

        assertThat(edge().lookUp(SHOP)).isEqualTo(new Decision.Hold(Refusal.STALE_CATALOG));
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aSeatThatWentToASpareGoesBackToTheEdgeThatAddsAPool() {
        openRiding(4);
        String shared = fleet.edges().getLast().pool();
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);
        EdgeMachine alone = fleet.edges().get(1);
        alone.kill();
        runFor(5);
        alone.start();
        runFor(20);

        fleet.edges().stream().filter(edge -> edge.pool().equals(shared)).forEach(Machine::powerOff);
        runFor(20);

        assertThat(fleet.boxes()).allMatch(this::serves);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "rebooted", "cut off"})
    void anEdgeThatWasAwayAsAnOutageBeganGetsItsSeatBack(String how) {
        openRiding(3);
        EdgeMachine away = fleet.edges().getLast();
        switch (how) {
            case "killed" -> away.kill();
            case "rebooted" -> away.powerOff();
            default -> away.isolate(seconds(40));
        }
        runFor(30);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(10);
        if (!away.process().isAlive()) {
            away.start();
        }
        runFor(25);

        restart(edge(), edge()::powerOff);
        runFor(20);

        assertThat(fleet.boxes()).allMatch(this::serves);
    }

    @Test
    void aVacantSeatDoesNotKeepDarkABoxThatIsLostWithOneWitness() {
        BoxMachine box = openRiding(3);
        fleet.edges().getLast().powerOff();
        runFor(30);
        assertThat(lifeOf(box).lastBeat().witnesses().edges()).contains(WitnessTerm.VACANT);

        box.powerOff();
        fleet.edges().get(1).powerOff();
        runFor(45);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    /** A silent edge's links outlast it. It may also wake for just long enough to be offered its seat. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSilentEdgeKeepsNoVacantSeat(boolean wakesForAMoment) {
        BoxMachine box = openRiding(3);
        EdgeMachine silent = fleet.edges().getLast();
        if (wakesForAMoment) {
            silent.pause(Duration.ofSeconds(9));
            runFor(9.01);
        }
        silent.pause(Duration.ofHours(1));
        runFor(40);

        box.powerOff();
        fleet.edges().get(1).powerOff();
        runFor(45);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aFleetThatHasShrunkToTwoEdgesGivesUpTheThirdSeat() {
        BoxMachine box = openRiding(3);
        fleet.edges().getLast().powerOff();
        runFor(30);
        box.agent().upgrade();
        runFor(30);
        assertThat(lifeOf(box).lastBeat().witnesses().edges()).hasSize(3).contains(WitnessTerm.VACANT);

        runFor(3600);

        assertThat(lifeOf(box).lastBeat().witnesses().edges()).hasSize(2).doesNotContain(WitnessTerm.VACANT);
    }

    @Test
    void aWitnessThatRebootsJustAfterAnotherCrashedGetsItsSeatBack() {
        build(6, 3, 12, WITNESSED.withRideOut(true), Set.of());
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(40);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);
        List<EdgeMachine> edges = fleet.edges();
        edges.get(0).kill();
        runFor(0.8);
        edges.get(1).powerOff();
        edges.get(1).start();
        runFor(5);
        edges.get(0).start();
        runFor(30);
        assertThat(fleet.boxes()).allMatch(this::serves);
        edges.get(2).kill();
        runFor(30);

        assertThat(fleet.boxes()).allMatch(this::serves);
    }
}
