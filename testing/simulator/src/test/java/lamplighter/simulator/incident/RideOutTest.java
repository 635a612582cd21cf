package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.simulator.check.History;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.junit.jupiter.api.Test;

/** {@code ride-out=on}. */
class RideOutTest extends Incident {
    private static final Settings RIDING =
            WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true);

    private BoxMachine openRiding() {
        open(6, 3, 1, RIDING);
        runFor(10);
        return owner();
    }

    private void cutTheBucket(Duration period) {
        Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .forEach(machine -> machine.uplink().cut(period));
    }

    /** The box and every edge lose the bucket and the other boxes, and keep each other. */
    private void splitOff(BoxMachine box, Duration period) {
        box.uplink().cut(period);
        fleet.edges().forEach(edge -> edge.uplink().cut(period));
        allBut(box).forEach(other -> other.isolate(period));
    }

    @Test
    void anOutageOfAnHourDelaysNoReadAndMovesNothing() {
        openRiding();
        long generation = shop().generation();
        long lapses = count(Event.LAPSED);
        long stateChanges = count(Event.STATE_CHANGED);

        cutTheBucket(Duration.ofHours(1));
        for (int i = 0; i < 370; i++) {
            var read = send(false);
            runFor(0.7); // A sleeping app takes up to half a second to wake.
            assertThat(read.getNow(null)).isInstanceOf(Answer.Served.class);
            runFor(9.3);
        }
        assertThat(count(Event.LAPSED)).isEqualTo(lapses);
        assertThat(count(Event.STATE_CHANGED)).as("no box calls itself unwell").isEqualTo(stateChanges);
        assertThat(shop().generation()).isEqualTo(generation);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aCommitIsNotConfirmedWhileTheBoxRides() {
        openRiding();
        var stored = new ArrayList<Long>();
        history.tell(new History() {
            @Override
            public void bindingWritten(Uplink writer, Binding before, Binding after) {
                stored.addAll(history.states().countsIn(after).values());
            }
        });

        cutTheBucket(seconds(60));
        runFor(30);
        long before = fleet.nextCount();
        assertThat(post()).isNotInstanceOf(Answer.Served.class);
        long after = fleet.nextCount();
        runFor(60);

        assertThat(after - before).as("the app tried to commit").isGreaterThan(1);
        assertThat(stored).noneMatch(count -> count > before && count < after);
    }

    @Test
    void aCommitOnceTheOutageIsKnownDoesNotKeepTheNextRunFromStarting() {
        long saved = commitAndExitInAnOutageOf(seconds(120));
        runFor(30);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(120);
        assertThat(shopsCount()).as("it does not land behind the new run").isEqualTo(saved);
    }

    @Test
    void thatCommitLandsAfterAShortOutage() {
        long saved = commitAndExitInAnOutageOf(seconds(12));
        runFor(10);

        assertThat(shopsCount()).isGreaterThan(saved);
    }

    /** The app is asleep as the outage begins, since it may commit by itself. Returns the count that was saved then. */
    private long commitAndExitInAnOutageOf(Duration length) {
        BoxMachine box = openRiding();
        post();
        runUntil(() -> box.agent().apps().awake().isEmpty());
        runFor(2);
        long saved = shopsCount();
        cutTheBucket(length);
        runFor(8);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        commitAndExit(box);
        return saved;
    }

    @Test
    void aCommitJustAfterAStallWaitsForTheRosterRead() {
        BoxMachine box = openRiding();
        long resumed = count(Event.RESUMED);

        box.uplink().delayReplies("get roster", seconds(1), seconds(2));
        box.pause(seconds(0.77)); // Its lease lapses, and no witness withdraws.
        runUntil(() -> count(Event.RESUMED) > resumed);
        runFor(0.1);

        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(owner()).isEqualTo(box);
    }

    @Test
    void aBoxThatStallsInTheOutageRidesOnAfterwards() {
        BoxMachine box = openRiding();
        cutTheBucket(seconds(200));
        runFor(30);

        box.pause(seconds(5));
        runFor(7);
        assertThat(serves(box)).isTrue();
    }

    @Test
    void anEdgeThatGetsTheBucketBackFirstGoesOnVouching() {
        BoxMachine box = openRiding();
        fleet.boxes().forEach(each -> each.uplink().cut(seconds(100)));
        runFor(90);
        assertThat(get()).isInstanceOf(Answer.Served.class);

        runFor(40);
        assertThat(owner()).isEqualTo(box);
    }

    @Test
    void twoWitnessesThatRestartWithoutTheirDisksEndTheRide() {
        BoxMachine box = openRiding();
        cutTheBucket(seconds(60));
        runFor(30);

        fleet.edges().subList(0, 2).forEach(Machine::kill);
        fleet.edges().forEach(Machine::start);
        runFor(2);
        assertThat(serves(box)).isFalse();

        runFor(40);
        everythingIsServed();
        assertThat(owner()).isEqualTo(box);
    }

    @Test
    void aBoxThatAloneLosesTheBucketIsStoppedByItsWitnessesAndReplaced() {
        BoxMachine box = openRiding();
        var life = lifeOf(box);

        box.uplink().cut(FOR_GOOD);
        runUntil(life::isSealed);
        assertThat(life.isUnconfirmed()).isFalse();
        assertThat(secondsSince(life.lastBeatAt())).isBetween(20.0, 25.0);
        everythingIsServed();
    }

    @Test
    void aBoxThatIsCutOffWithItsWitnessesIsReboundOnTimeButItsHeirWaits() {
        BoxMachine box = openRiding();

        splitOff(box, seconds(90));
        runUntilShopLeaves(box);
        runFor(20);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(serves(box)).isTrue();
        assertThat(serves(owner())).isFalse();

        runUntil(() -> history.roster().unconfirmed().isEmpty());
        everythingIsServed();
    }

    @Test
    void aRiderThatLearnsOfItsSealReportsNoOverrunSinceItsHeirWaited() {
        BoxMachine box = openRiding();
        splitOff(box, seconds(60));
        fleet.edges().forEach(edge -> edge.uplink().cut(seconds(200)));
        runUntilShopLeaves(box);

        runUntil(() -> count(Event.DIED) > 0);

        assertThat(count(Event.LEASE_OVERRUN)).isZero();
    }

    @Test
    void anAgentThatNeedsManyTriesToRejoinStillSaysThatItsOldLifeHasStopped() {
        BoxMachine box = openRiding();
        splitOff(box, seconds(200));
        runFor(190);
        assertThat(history.roster().unconfirmed()).hasSize(1);
        fleet.edges().forEach(Machine::kill);
        fleet.edges().forEach(Machine::start);
        box.uplink().delayRequests("put ", FOR_GOOD, seconds(140));
        runFor(140);

        assertThat(runUntil(() -> history.roster().unconfirmed().isEmpty())).isLessThan(30);
        everythingIsServed();
    }

    @Test
    void aHostnameIsNotGivenToAnotherAppWhileACutOffBoxMayStillServeIt() {
        BoxMachine box = openRiding();

        splitOff(box, seconds(100));
        runUntilShopLeaves(box);

        var replace = fleet.operator().add(List.of(new Assignment(SHOP, "another-app")), true);
        runFor(30);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(history.catalog().row(SHOP).status()).isEqualTo(HostRow.Status.ARRIVING);
        assertThat(replace.isOver()).isFalse();

        complete(replace);
        everythingIsServed();
        assertThat(history.catalog().row(SHOP).app()).isEqualTo("another-app");
    }

    @Test
    void norIsItsRemovalOrARepeatOfThatReportedAsDone() {
        BoxMachine box = openRiding();
        splitOff(box, seconds(100));
        runUntilShopLeaves(box);

        var removal = fleet.operator().remove(List.of(SHOP));
        runFor(10);
        var repeat = fleet.operator().remove(List.of(SHOP));
        runFor(20);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(removal.isOver()).isFalse();
        assertThat(repeat.isOver()).isFalse();

        complete(removal);
        complete(repeat);
        assertThat(get()).isNotInstanceOf(Answer.Served.class);
    }

    @Test
    void norIsOneThatComesBeforeTheBoxIsSealed() {
        BoxMachine box = openRiding();
        splitOff(box, seconds(70));

        var removal = fleet.operator().remove(List.of(SHOP));
        runFor(60);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(removal.isOver()).isFalse();

        complete(removal);
        assertThat(get()).isNotInstanceOf(Answer.Served.class);
    }

    @Test
    void norIsOneWhoseSiteStillWritesAndHearsNoReply() {
        BoxMachine box = openRiding();
        runUntilItHasBeaten(box);
        long lastBeat = lifeOf(box).lastBeatAt();
        box.uplink().delayReplies("", LOST, seconds(70));
        fleet.edges().forEach(edge -> edge.uplink().cut(seconds(70)));
        allBut(box).forEach(other -> other.isolate(seconds(70)));

        var removal = fleet.operator().remove(List.of(SHOP));
        runFor(60);

        assertThat(lifeOf(box).lastBeatAt()).isGreaterThan(lastBeat);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(removal.isOver()).isFalse();
    }

    @Test
    void aRemovalDoesNotWaitForAMemberThatItsGuardHasSealed() {
        BoxMachine box = openRiding();
        allBut(box).forEach(Machine::powerOff);
        box.kill();
        runFor(5);

        var removal = fleet.operator().remove(List.of(SHOP));

        assertThat(runUntil(removal::isOver)).isLessThan(5);
        assertThat(removal.succeeded()).isTrue();
    }

    @Test
    void onceARemovalIsDoneNoOutageBringsItsHostnameBack() {
        BoxMachine box = openRiding();
        long generation = shop().generation();
        var removal = fleet.operator().remove(List.of(SHOP));

        assertThat(runUntil(removal::isOver))
                .as("the owner's answer, and no lease")
                .isLessThan(8);
        splitOff(box, seconds(60));

        assertThat(removal.succeeded()).isTrue();
        assertThat(history.binding(0).generation()).isEqualTo(generation);
        runFor(30);
        assertThat(get()).isNotInstanceOf(Answer.Served.class);
    }

    @Test
    void aSlotWaitsForEveryUnconfirmedOwnerThatItHasHad() {
        BoxMachine first = openRiding();
        first.powerOff();
        fleet.edges().forEach(Machine::powerOff);
        runUntilShopLeaves(first);
        fleet.edges().forEach(Machine::start);
        runFor(30);
        BoxMachine second = owner();
        splitOff(second, seconds(100));
        runUntilShopLeaves(second);

        complete(fleet.operator().confirmDown(history.roster(), first.name()));
        runFor(15);
        assertThat(shop().awaits()).hasSize(2);
        assertThat(serves(owner())).isFalse();
    }

    /** While any box is sound, the command waits and gives no order. */
    @Test
    void aDeployThatWaitsForAnEarlierOwnerHoldsUpNoUpgrade() {
        BoxMachine first = openRiding();
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.SET, SHOP, Map.of("image", Release.GOOD.image("first")))));
        first.powerOff();
        fleet.edges().forEach(Machine::powerOff);
        runUntilShopLeaves(first);
        fleet.edges().forEach(Machine::start);
        allBut(first).forEach(box -> box.setHealthy(false));
        runFor(30);
        var deploy = fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("image", Release.GOOD.image("shop"))));
        runFor(5);
        assertThat(shop().orders()).hasAtLeastOneElementOfType(Order.Deploy.class);

        owner().agent().upgrade();
        runFor(15);
        assertThat(owner().agent().upgrades()).isOne();
        assertThat(serves(owner())).isFalse();

        complete(fleet.operator().confirmDown(history.roster(), first.name()));
        complete(deploy);
    }

    @Test
    void aDrainWaitsForTheHostnamesOfTheBoxsEarlierLife() {
        BoxMachine box = openRiding();
        box.powerOff();
        fleet.edges().forEach(Machine::powerOff);
        runUntilShopLeaves(box);
        fleet.edges().forEach(Machine::start);
        box.start();
        runFor(30);

        var drain = fleet.operator().drain(box.name());
        runFor(40);
        assertThat(drain.isOver()).isFalse();

        complete(fleet.operator().confirmDown(history.roster(), box.name()));
        complete(drain);
    }

    @Test
    void aBoxThatDiesWithItsWitnessesNeedsTheOperatorsWordHoweverOftenItsSlotMoves() {
        BoxMachine box = openRiding();

        box.powerOff();
        fleet.edges().forEach(Machine::powerOff);
        runUntilShopLeaves(box);
        fleet.edges().forEach(Machine::start);
        box.start();
        runFor(30);
        BoxMachine firstHeir = owner();
        complete(fleet.operator().drain(firstHeir.name()));
        runFor(30);
        assertThat(history.roster().unconfirmed()).extracting(Departure::box).containsExactly(box.name());
        assertThat(get()).isNotInstanceOf(Answer.Served.class);

        complete(fleet.operator().confirmDown(history.roster(), box.name()));
        everythingIsServed();
    }

    @Test
    void anHeirServesAboveWhatARaiseGaveTheRider() {
        open(6, 3, 6, Settings.DEFAULT.withWitness(true).withRideOut(true).withRebalance(false));
        String other = SimulatedFleet.hostname(1);
        for (int move = 0; move < 3; move++) {
            String box = history.owner(history.catalog().row(other).slot())
                    .lastBeat()
                    .profile()
                    .box();
            complete(fleet.operator().drain(box));
            complete(fleet.operator().undrain(box));
        }
        BoxMachine rider = owner();
        Binding ridden = shop();
        rider.powerOff();
        fleet.edges().subList(1, 3).forEach(EdgeMachine::powerOff);
        runUntilShopLeaves(rider);
        complete(fleet.operator().remove(List.of(other)));
        complete(fleet.operator().add(List.of(new Assignment(other, SHOP)), true));
        long ridersMost = shopsApp().generation(ridden.generation(), ridden.claims());
        assertThat(shop().generation()).isLessThanOrEqualTo(ridersMost);

        complete(fleet.operator().confirmDown(history.roster(), rider.name()));
        runUntil(() -> shop().owner() != null && owner().agent().wouldServe(shop().slot(), shop().generation()));

        assertThat(shop().generation()).isGreaterThan(ridersMost);
    }

    @Test
    void aWardensHungWriteDoesNotHoldItsCommitsUntilTheNextBeatIsDue() {
        open(1, 3, 1, WITNESSED.withRideOut(true));
        post();
        owner().uplink().delayRequests("put roster", LOST, FOR_GOOD);
        runFor(10);
        for (int round = 0; round < 5; round++) {
            runUntilItHasBeaten(owner());
            runFor(2.5);

            assertThat(runUntil(send(true)::isDone)).isLessThan(1.2);
        }
    }
}
