package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth.Access;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ride ends at its bound, and not for a stall. */
class BoundedRideTest extends Incident {
    private BoxMachine openRiding(long shortLeaseMillis, int rideSeconds) {
        open(6, 3, 1, WITNESSED.withWitnessLeaseMillis(shortLeaseMillis).withRide(seconds(rideSeconds)));
        runFor(10);
        return owner();
    }

    @Test
    void aRideEndsAtItsBoundAndTheBoxResumesWithTheBucket() {
        BoxMachine box = openRiding(1000, 60);
        runUntilItHasBeaten(box);
        fleet.store().goAway(seconds(90), true);

        runUntil(() -> !serves(box));

        assertThat(secondsSince(lifeOf(box).lastBeatAt())).isBetween(58.0, 60.0);
        everythingIsServed();
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void aBoxThatDiesWithItsWitnessesIsReplacedWithoutAnOperator() {
        BoxMachine dead = openRiding(0, 35);
        dead.powerOff();
        fleet.edges().forEach(Machine::powerOff);
        runFor(5);
        fleet.edges().forEach(Machine::start);
        runFor(55);

        assertThat(owner()).isNotEqualTo(dead);
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void soIsOneBehindABalancerWhoseClockIsFast() {
        BoxMachine dead = openRiding(0, 35);
        fleet.store().table().setDateAhead(seconds(30));
        runFor(30);
        dead.powerOff();
        runFor(60);

        assertThat(owner()).isNotEqualTo(dead);
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anHeirWaitsOutTheRideThatACutOffBoxKnowsThoughItWasShortenedSince() {
        BoxMachine box = openRiding(1000, 90);
        splitOff(box);
        complete(fleet.operator().set("ride-out=30s", old -> old.withRide(seconds(30))));
        runUntilShopLeaves(box);
        runFor(50);
        assertThat(serves(box)).isTrue();
        assertThat(serves(owner())).isFalse();

        runUntil(() -> !serves(box));

        assertThat(serves(owner())).isFalse();
        assertThat(runUntil(() -> serves(owner()))).isLessThan(10);
    }

    @Test
    void soDoesARecovery() {
        BoxMachine box = openRiding(1000, 90);
        long floor = history.roster().floor();
        splitOff(box);
        fleet.operator().recover(_ -> {});
        runFor(80);
        assertThat(serves(box)).isTrue();

        runUntil(() -> history.roster().floor() > floor);

        assertThat(serves(box)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1000, 0, true", "1000, 0, false", "1000, 0.4, true", "3500, 0, false", "3500, 2.7, false"})
    void aBoxThatStallsAsAnOutageBeginsRidesOn(long shortLease, double outageAfter, boolean isTotal) {
        BoxMachine box = openRiding(shortLease, 600);
        box.pause(seconds(5));
        runFor(outageAfter);
        if (isTotal) {
            fleet.store().goAway(FOR_GOOD, true);
        } else {
            fleet.store().refuse(Access.WRITE, Failure.Kind.THROTTLED, 1, FOR_GOOD);
        }
        runFor(60);

        assertThat(count(Event.WITNESS_WITHDREW)).isZero();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void soDoesOneWhoseLinksStallBeforeItsNextBeat() {
        BoxMachine box = openRiding(1000, 600);
        runUntilItHasBeaten(box);
        fleet.store().goAway(FOR_GOOD, true);
        box.isolate(seconds(5));
        runFor(60);

        assertThat(count(Event.WITNESS_DROPPED)).isPositive();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void thePoolThatLosesTheBucketIsStoppedNoFasterThanItsSlotsCanBeClaimed() {
        settle(18, 3, 1200, WITNESSED.withRideOut(true).withBudget(100));
        runFor(30);
        List<BoxMachine> cut = pool(1);
        cut.forEach(box -> box.uplink().cut(FOR_GOOD));

        runUntil(() -> !cut.stream().allMatch(this::serves));
        double spread = runUntil(() -> cut.stream().noneMatch(this::serves));

        assertThat(spread).as("their leases end within 4.2 s").isBetween(6.0, 14.2);
        everythingIsServed();
    }

    private void splitOff(BoxMachine box) {
        box.uplink().cut(FOR_GOOD);
        fleet.edges().forEach(edge -> edge.uplink().cut(FOR_GOOD));
        allBut(box).forEach(other -> other.isolate(FOR_GOOD));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWaitForARiderOutlastsTheWardensProcesses(boolean inPlace) {
        BoxMachine dead = openRiding(0, 100);
        long diedAt = fleet.world().now();
        loseWithTwoWitnesses(dead);
        runFor(50);

        for (BoxMachine box : allBut(dead)) {
            if (inPlace) {
                box.agent().upgrade();
            } else {
                box.terminate(box::start);
            }
            runFor(6);
        }
        runUntil(() -> history.roster().unconfirmed().isEmpty());

        assertThat(secondsSince(diedAt)).isBetween(95.0, 115.0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewAppIsNotDealtIntoASlotThatWaitsForARider(boolean heirsRestart) {
        build(FleetSpec.of(3, 3, 13, 12, WITNESSED.withRideOut(true), Set.of()));
        fleet.open();
        runFor(40);
        loseWithTwoWitnesses(owner());
        runFor(90);
        for (BoxMachine heir : fleet.boxes()) {
            if (heirsRestart && heir.isPowered()) {
                heir.kill();
                heir.start();
                runFor(60);
            }
        }
        assertThat(history.roster().unconfirmed()).hasSize(1);
        List<String> names =
                IntStream.range(0, 12).mapToObj(i -> "new-" + i + ".example").toList();

        complete(fleet.operator()
                .add(names.stream().map(name -> new Assignment(name, null)).toList(), false));
        runFor(10);

        assertThat(names).allMatch(name -> await(send(name, false)) instanceof Answer.Served);
    }

    @Test
    void anAppIsNotMovedIntoASlotThatWaitsForARider() {
        build(FleetSpec.of(3, 3, 36, 12, WITNESSED.withRideOut(true), Set.of()));
        fleet.open();
        runFor(40);
        loseWithTwoWitnesses(owner());
        runFor(90);
        List<Integer> waiting = history.roster().mayAwaitRider().boxed().toList();
        List<String> healthy = IntStream.range(0, 36)
                .mapToObj(SimulatedFleet::hostname)
                .filter(name -> !waiting.contains(history.catalog().row(name).slot()))
                .toList();
        assertThat(healthy).hasSizeBetween(12, 30);

        for (String app : healthy) {
            String from =
                    history.roster().heir(history.catalog().row(app).slot()).box();
            BoxMachine to = fleet.boxes().stream()
                    .filter(box -> box.isPowered() && !box.name().equals(from))
                    .findFirst()
                    .orElseThrow();
            complete(fleet.operator().moveApp(app, to.name()));
            assertThat(await(send(app, false))).isInstanceOf(Answer.Served.class);
        }
    }

    private void loseWithTwoWitnesses(BoxMachine box) {
        box.powerOff();
        fleet.edges().subList(1, 3).forEach(Machine::powerOff);
    }
}
