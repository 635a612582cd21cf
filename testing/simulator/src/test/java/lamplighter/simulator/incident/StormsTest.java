package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Uplink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Troubles that add up. The deadline checkers watch throughout, at their usual limits. */
class StormsTest extends Incident {
    private static final int QUARTER_FLEET = 150;

    /** At these seeds one stand-in has listed the beats long before, so a dead box's last is new to it, and is stamped in the future. */
    @ParameterizedTest
    @ValueSource(longs = {46, 53})
    void aStandInHandsOnTheWatchOfABeatThatIsNewToIt(long draw) {
        seed = draw;
        wardensThatDieInTurnPutNoSealOff(0, -600);
    }

    /** Each writer of the roster dies some time after its first write, so that it has renewed the mark and done no more. */
    @ParameterizedTest
    @CsvSource({"0, 0", "2.9, 0", "0, -600", "2.9, 600", "7, -8"})
    void wardensThatDieInTurnPutNoSealOff(double secondsToLive, double clockStep) {
        killWritersInTurn(30, secondsToLive, clockStep);
    }

    /** There, boxes leave late seals to a warden that lives. */
    @ParameterizedTest
    @CsvSource({"0, 0", "2.9, 0", "0, -600", "2.9, 600", "7, -8"})
    void norInALargerFleet(double secondsToLive, double clockStep) {
        killWritersInTurn(48, secondsToLive, clockStep);
    }

    private void killWritersInTurn(int boxes, double secondsToLive, double clockStep) {
        open(boxes, 0, boxes, lease(20));
        runFor(30);
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        dead.powerOff();
        wardens().forEach(Machine::powerOff);
        fleet.store().table().stepClock(seconds(clockStep));
        onEachWrite(RosterHead.KEY, writer -> {
            if (!life.isSealed()) {
                fleet.world().timeline().after(seconds(secondsToLive), writer::powerOff);
            }
        });

        runUntil(() -> !isMember(life));

        assertThat(secondsSince(life.lastBeatAt())).isLessThan(38);
        assertThat(fleet.boxes().stream().filter(box -> !box.isPowered())).hasSizeGreaterThan(4);
        runFor(60);
    }

    @Test
    void heirsThatDieInTurnDoNotEachCostALease() {
        open(12, 0, 1, lease(20));

        killHeirsInTurn(8);
    }

    /** There, each heir is sealed before its standby looks silent. */
    @Test
    void norOnTheUsualLeaseInABrownOut() {
        openInABrownOut(Settings.DEFAULT);

        killHeirsInTurn(8);
    }

    @Test
    void norOnALongOne() {
        // It depends on whether a standby looks silent before its heir is sealed.
        for (int draw = 0; draw < 20; draw++, seed++) {
            openInABrownOut(lease(20));

            killHeirsInTurn(8);
        }
    }

    /** The wardens live, and renew the mark, so other boxes step in only because the seal is late. */
    @Test
    void norIfTheWardensCannotSealTheOwner() {
        for (int draw = 0; draw < 20; draw++, seed++) {
            openInABrownOut(lease(20));
            String seal = "put " + Beat.key(owner().name());
            wardens().forEach(warden -> warden.uplink().delayRequests(seal, FOR_GOOD, FOR_GOOD));

            killHeirsInTurn(3);
        }
    }

    private void openInABrownOut(Settings settings) {
        open(12, 0, 1, settings);
        runFor(30);
        worstBrownOut();
        runFor(10);
    }

    private void killHeirsInTurn(int heirs) {
        BoxMachine dead = owner();
        IncarnationHistory life = lifeOf(dead);
        var heirsKilled = new AtomicInteger();
        for (BoxMachine box : allBut(dead)) {
            box.process().trap(point -> point.startsWith("put apps/") && heirsKilled.get() < heirs, () -> {
                heirsKilled.incrementAndGet();
                box.powerOff();
            });
        }
        dead.powerOff();

        runUntilShopLeaves(dead);

        assertThat(heirsKilled).hasValue(heirs);
        assertThat(secondsSince(life.lastBeatAt())).isLessThan(60);
    }

    @ParameterizedTest
    @CsvSource({"30, 25", "30, 10", "150, 100", "150, 40"})
    void anOutageThatEndsInATightThrottleSealsNoLiveBox(int boxes, int requestsASecond) {
        open(boxes, 0, boxes, Settings.DEFAULT);
        long claims = count(Event.CLAIMED);
        fleet.store().goAway(seconds(40), true);
        fleet.store().throttle(requestsASecond, seconds(160));

        runFor(190);

        assertThat(count(Event.SEALED)).isZero();
        assertThat(count(Event.CLAIMED)).isEqualTo(claims);
    }

    @Test
    void anOutageOfWritesAloneSealsNoLiveBox() {
        open(30, 0, 30, Settings.DEFAULT);
        fleet.boxes().forEach(box -> box.uplink().delayRequests("put ", FOR_GOOD, seconds(40)));

        runFor(60);

        assertThat(count(Event.SEALED)).isZero();
    }

    @Test
    void anOutageEndsInABrownOutWhileTheWholeFleetRestarts() {
        settleAQuarterFleet();
        outageIntoABrownOut(45);
        runFor(5);
        bystanders().subList(0, 3).forEach(Machine::powerOff);
        fleet.boxes().stream()
                .filter(Machine::isPowered)
                .forEach(box -> box.terminate(() -> fleet.world().timeline().after(seconds(2), box::start)));

        runFor(140);

        assertThat(history.roster().members()).hasSize(QUARTER_FLEET - 3);
    }

    @Test
    void anOutageEndsInABrownOutWhileAPoolIsCutOff() {
        settleAQuarterFleet();
        outageIntoABrownOut(45);
        String pool = wardens().getFirst().pool();
        fleet.boxes().stream()
                .filter(box -> box.pool().equals(pool))
                .forEach(box -> box.uplink().cut(FOR_GOOD));

        runFor(110);

        assertThat(count(Event.SEALED)).isEqualTo(QUARTER_FLEET / 3);
    }

    @Test
    void aSiteThatLosesOnlyTheBucketIsServedAgainAsSoonAsOneThatDies() {
        double afterDeath = secondsToRebindASite(Machine::powerOff);

        assertThat(secondsToRebindASite(machine -> machine.uplink().cut(FOR_GOOD)))
                .isLessThan(afterDeath + 1);
    }

    /** Strikes the first warden's site, with its edge, and waits until each live edge serves every hostname. */
    private double secondsToRebindASite(Consumer<Machine> strike) {
        open(30, 3, 120, Settings.DEFAULT);
        String pool = wardens().getFirst().pool();
        Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .filter(machine -> machine.pool().equals(pool))
                .forEach(strike);
        long began = fleet.world().now();
        runUntil(() -> IntStream.range(0, 120)
                .allMatch(slot -> !history.owner(slot).agent().machine().pool().equals(pool)));
        // The reply to a claim can be slow, and the owner can tell no edge before it.
        double untilServing = runUntil(() -> IntStream.range(0, 120)
                .allMatch(slot -> history.owner(slot)
                        .agent()
                        .wouldServe(slot, history.binding(slot).generation())));
        assertThat(untilServing).isLessThan(0.5);
        runFor(0.1);
        List<EdgeMachine> edges =
                fleet.edges().stream().filter(Machine::isPowered).toList();
        var served = new AtomicInteger();
        for (EdgeMachine edge : edges) {
            for (int number = 0; number < 120; number++) {
                edge.request(
                        SimulatedFleet.hostname(number),
                        false,
                        answer -> served.addAndGet(answer instanceof Answer.Served ? 1 : 0));
            }
        }
        runUntil(() -> served.get() == 120 * edges.size());
        return secondsSince(began);
    }

    private void settleAQuarterFleet() {
        Settings settings = Settings.DEFAULT.withBudget(Settings.DEFAULT.budget() / 4);
        build(QUARTER_FLEET, 0, CatalogHead.DEFAULT_SLOTS / 4, settings, Set.of());
        fleet.open();
        runFor(70);
    }

    private void outageIntoABrownOut(double seconds) {
        fleet.store().goAway(seconds(seconds), true);
        fleet.store().slow(seconds(0.5), FOR_GOOD);
        fleet.store().throttle(history.roster().settings().budget() / 3, FOR_GOOD);
    }

    private void onEachWrite(String wanted, Consumer<BoxMachine> act) {
        fleet.store().table().watch(new ObjectTable.Watcher() {
            @Override
            public void written(Uplink writer, String key, StoredObject before, StoredObject after) {
                fleet.boxes().stream()
                        .filter(box -> box.uplink() == writer && key.equals(wanted))
                        .forEach(act);
            }

            @Override
            public void damaged(String key, StoredObject after) {}
        });
    }
}
