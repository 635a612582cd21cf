package lamplighter.simulator.incident;

import static lamplighter.simulator.store.VirtualStore.FIRST_BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Operator;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.RequestFault;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Whereabouts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster moves to another bucket while it serves. */
class ClusterMoveTest extends Incident {
    private static final String SECOND = "s3://second";
    private static final String THIRD = "s3://third";
    private static final Set<StoreQuirk> OPAQUE = EnumSet.of(StoreQuirk.OPAQUE_TAGS);

    private final List<Answer> unserved = new ArrayList<>();
    private double longestWait;
    private long claims;

    private void start(int boxes, int hostnames, int slots, Settings settings) {
        build(FleetSpec.of(boxes, settings.witness() ? 3 : 2, hostnames, slots, settings, Set.of()));
        fleet.allowMoves();
        fleet.open();
        runFor(boxes > 10 ? 45 : 20);
        claims = count(Event.CLAIMED);
    }

    private void start() {
        start(3, 12, 3, Settings.DEFAULT);
        fleet.setLargestState(SavedState.MAX_BYTES);
        cluster().add(SECOND, OPAQUE).stepClock(seconds(-600));
        cluster().add(THIRD, Set.of()).stepClock(seconds(3600));
    }

    private void load(double rps, double writeShare) {
        new Traffic(fleet, fleet.spec().hostnames(), rps, 1, writeShare, (request, answer) -> {
            longestWait = Math.max(longestWait, secondsSince(request.sentAt()));
            if (!(answer instanceof Answer.Served)) {
                unserved.add(answer);
            }
        });
        runFor(3);
    }

    private Whereabouts cluster() {
        return fleet.store().whereabouts();
    }

    private Command move(String to) {
        return fleet.operator().moveCluster(cluster().address(), to);
    }

    private void isRefused(Command command, String words) {
        runUntil(command::isOver);
        assertThat(command.wasRefusedWith(words)).as("refused with '%s'", words).isTrue();
    }

    private void nobodyNoticed() {
        runFor(6);
        assertThat(unserved).isEmpty();
        assertThat(longestWait).isBetween(0.001, 5.0);
        assertThat(count(Event.CLAIMED)).as("claims").isEqualTo(claims);
        assertThat(count(Event.DIED) + count(Event.LAPSED) + count(Event.FENCED) + count(Event.DAMAGE_FOUND))
                .isZero();
        assertThat(history.appsWithLostState()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, -600", "true, 600", "true, -86400"})
    void theFleetServesOnAndNeedsTheSourceNoMore(boolean otherTags, int clockLead) {
        start(6, 40, 8, Settings.DEFAULT);
        fleet.setLargestState(SavedState.MAX_BYTES);
        cluster().add(SECOND, otherTags ? OPAQUE : Set.of()).stepClock(seconds(clockLead));
        load(60, 0.5);

        complete(move(SECOND));
        fleet.store().shut(FIRST_BUCKET, FOR_GOOD);
        runFor(90);

        nobodyNoticed();
        BoxMachine dead = owner();
        dead.powerOff();
        assertThat(runUntilShopLeaves(dead)).isLessThan(12);
        everythingIsServed();
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 600})
    void atTheReferenceSizeNoRequestWaitsFiveSecondsThoughOneThrottleCoversBothBuckets(int clockLead) {
        start(600, 8192, 8192, Settings.DEFAULT.withRebalance(false));
        cluster().add(SECOND, OPAQUE).stepClock(seconds(clockLead));
        load(200, 1);
        aLargeMoveGoesUnnoticed();
    }

    @Test
    @Wide
    void norWithAllItsHostnamesAndTraffic() {
        start(600, 40_000, 8192, Settings.DEFAULT.withRebalance(false));
        runFor(45);
        cluster().add(SECOND, OPAQUE).stepClock(seconds(-600));
        load(1000, 0.2);
        aLargeMoveGoesUnnoticed();
    }

    private void aLargeMoveGoesUnnoticed() {
        long began = fleet.world().now();

        Command mover = move(SECOND);
        fleet.runUntil(mover::isOver, seconds(600));

        assertThat(mover.succeeded()).isTrue();
        System.out.printf("moved in %.0f s; the longest request took %.1f s%n", secondsSince(began), longestWait);
        nobodyNoticed();
    }

    @Test
    void aSlotThatCommitsFlatOutDoesNotKeepTheMoverOut() {
        start(3, 30, 1, Settings.DEFAULT);
        cluster().add(SECOND, OPAQUE);
        load(100, 1);
        Command mover = move(SECOND);
        mover.uplink().slow(seconds(0.3), FOR_GOOD);

        complete(mover);

        nobodyNoticed();
    }

    @Test
    void aMoveMayBeInterruptedAtAnyCall() {
        int calls = 0;
        for (boolean interrupted = true; interrupted; calls++) {
            start(3, 6, 2, Settings.DEFAULT);
            fleet.setLargestState(SavedState.MAX_BYTES);
            cluster().add(SECOND, calls % 2 == 0 ? OPAQUE : Set.of()).stepClock(seconds(calls % 3 == 0 ? 600 : -600));
            load(2, 0.7);
            Command mover = move(SECOND);
            int[] left = {calls};
            mover.process().trap(point -> !point.equals(VirtualProcess.CLOCK) && left[0]-- == 0, mover::kill);
            runUntil(mover::isOver);
            interrupted = left[0] < 0;
            runFor(10);

            complete(fleet.operator().moveCluster(FIRST_BUCKET, SECOND));
            fleet.store().shut(FIRST_BUCKET, FOR_GOOD);

            nobodyNoticed();
            everythingIsServed();
        }
        assertThat(calls).isGreaterThan(80);
    }

    @Test
    void aFleetThatIsLeftHalfMovedStillFailsOverAndTakesChanges() {
        start();
        Command mover = move(SECOND);
        mover.process().trap(point -> point.startsWith("put apps/"), mover::kill);
        runUntil(mover::isOver);

        BoxMachine dead = owner();
        dead.powerOff();
        BoxMachine fresh = fleet.addBox(dead.pool(), 1);
        complete(fleet.operator().add(List.of(new Assignment("new.example", null)), false));

        assertThat(runUntilShopLeaves(dead)).isLessThan(20);
        runUntil(() -> fresh.agent().box().unfit() == null);
        everythingIsServed();
        assertThat(cluster().isMoving()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"put state/", "put apps/"})
    void aBoxThatSleepsThroughTheMoveWithItsClockStoppedConfirmsNothing(String point) {
        start();
        BoxMachine sleeper = owner();
        load(20, 1);
        sleeper.process().trap(at -> at.startsWith(point), () -> sleeper.suspend(seconds(100)));
        Command mover = move(SECOND);

        runFor(110);

        assertThat(mover.succeeded()).isTrue();
        assertThat(count(Event.SEALED)).isEqualTo(1);
        runUntil(() -> history.roster().members().size() == 3);
        everythingIsServed();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hosts add", "apps delete", "apps move", "cluster set", "drain"})
    void aCommandMayBeHeldUpThroughTheMoveAtAnyWrite(String name) {
        int writes = 0;
        for (boolean held = true; held; writes++) {
            start(3, 4, 8, Settings.DEFAULT);
            cluster().add(SECOND, OPAQUE).stepClock(seconds(-600));
            post();
            Operator operator = fleet.operator();
            Command command = switch (name) {
                case "hosts add" -> operator.add(List.of(new Assignment("new.example", null)), false);
                case "apps delete" -> operator.deleteApp(SHOP);
                case "apps move" ->
                    operator.moveApp(SHOP, allBut(owner()).getFirst().name());
                case "cluster set" -> operator.set("retry-reads=on", old -> old.withRetryReads(true));
                default -> operator.drain(owner().name());
            };
            int[] left = {writes};
            command.process().trap(point -> point.startsWith("put ") && left[0]-- == 0, () -> {
                command.pause(seconds(20));
                move(SECOND);
            });

            complete(command);

            held = left[0] < 0;
            assertThat(cluster().address()).isEqualTo(held ? SECOND : FIRST_BUCKET);
            everythingIsServed();
        }
        assertThat(writes).isGreaterThan(1);
    }

    @Test
    void falseMissesOfTheClusterObjectAsNodesArriveHaltNobody() {
        start();
        Command mover = move(SECOND);
        runUntil(() -> cluster().address().equals(SECOND));
        fleet.store().suffer(RequestFault.FALSE_404, 0.7, seconds(30));

        runUntil(mover::isOver);
        runFor(40);

        assertThat(count(Event.DAMAGE_FOUND)).isZero();
        everythingIsServed();
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 600})
    void aMoveDoesNotPutOffASealThatIsDue(int clockLead) {
        start(6, 12, 6, lease(20));
        cluster().add(SECOND, Set.of()).stepClock(seconds(clockLead));
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        Command mover = move(SECOND);
        mover.process().trap(point -> point.equals("put cluster"), () -> {
            dead.powerOff();
            mover.pause(seconds(15));
        });

        runUntil(() -> !isMember(life));

        assertThat(cluster().isMoving()).isTrue();
        assertThat(secondsSince(life.lastBeatAt())).isLessThan(25);
        complete(mover);
    }

    @Test
    void norDoesItForAWardenThatSleptThroughTheDeathAndTheMove() {
        assertThat(secondsToSealAfterSleep(0)).isLessThan(15);
    }

    @Test
    void evenIfTheTargetsClockIsAhead() {
        assertThat(secondsToSealAfterSleep(56)).isLessThan(15);
    }

    private double secondsToSealAfterSleep(int clockLead) {
        start(2, 2, 2, lease(2));
        cluster().add(SECOND, Set.of()).stepClock(seconds(clockLead));
        BoxMachine sleeper = wardens().getFirst();
        BoxMachine dead = allBut(sleeper).getFirst();
        IncarnationHistory life = lifeOf(dead);
        sleeper.suspend(seconds(70));
        runFor(8);
        dead.powerOff();
        runFor(10);
        Command mover = move(SECOND);
        runUntil(() -> count(Event.BUCKET_MOVING) > 0);
        mover.kill();
        runUntil(() -> !sleeper.isPaused());
        assertThat(isMember(life)).isTrue();
        return runUntil(() -> !isMember(life));
    }

    @Test
    void aBeatThatTheMoverCopiedIsSealedOnTimeWhenTheBoxesReturn() {
        start(6, 12, 6, Settings.DEFAULT);
        cluster().add(SECOND, Set.of());
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        dead.powerOff();
        runFor(2);
        allBut(dead).forEach(box -> box.uplink().cut(seconds(100)));
        Command mover = move(SECOND);
        runFor(100);
        assertThat(mover.succeeded()).isTrue();

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
        assertThat(count(Event.DIED)).isZero();
        everythingIsServed();
    }

    @Test
    void aDeathInAMoveIsKnownOnTimeOnceTheSourceShowsTheBeatAgain() {
        start(6, 12, 6, Settings.DEFAULT);
        cluster().add(SECOND, Set.of());
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        fleet.store().hide("beats/" + dead.name(), seconds(70));
        dead.powerOff();
        Command mover = move(SECOND);
        runFor(70);
        assertThat(cluster().isMoving()).isTrue();

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
        complete(mover);
        everythingIsServed();
    }

    @Test
    void aDeathAsAMoveBeginsIsKnownOnTimeAfterAnOutage() {
        start(6, 12, 6, Settings.DEFAULT);
        cluster().add(SECOND, Set.of()).stepClock(seconds(600));
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        Command mover = move(SECOND);
        runUntil(cluster()::isMoving);
        mover.pause(seconds(10));
        runFor(2);
        dead.powerOff();
        runFor(2);
        allBut(dead).forEach(box -> box.uplink().cut(seconds(35)));

        runFor(35);

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
    }

    @Test
    void falseMissesLeaveNothingBehind() {
        start(3, 60, 60, Settings.DEFAULT);
        cluster().add(SECOND, OPAQUE);
        load(10, 0.5);
        fleet.store().suffer(RequestFault.FALSE_404, 0.08, FOR_GOOD);

        complete(move(SECOND));

        assertThat(count(Event.DAMAGE_FOUND) + count(Event.SLOT_DAMAGED)).isZero();
        everythingIsServed();
    }

    @Test
    void aCommandThatSleepsThroughTheMoveTakesItsPagesAlong() {
        start(3, 12, 3, Settings.DEFAULT);
        cluster().add(SECOND, Set.of());
        List<Assignment> names = IntStream.range(0, 2000)
                .mapToObj(i -> new Assignment("n" + i + ".example", null))
                .toList();
        Command importer = fleet.operator().add(names, false);
        importer.process().trap(at -> at.startsWith("put catalog/pages/"), () -> {
            importer.pause(seconds(25));
            move(SECOND);
        });

        complete(importer);

        assertThat(count(Whereabouts.Seen.CREATED_IN_A_BUCKET_THAT_WAS_LEFT)).isPositive();
        fleet.store().shut(FIRST_BUCKET, FOR_GOOD);
        runFor(5);
        assertThat(await(send("n1999.example", true))).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theAppsOfABoxThatRidesThroughTheMoveRunNowhereElseMeanwhile() {
        start(6, 12, 6, WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true));
        cluster().add(SECOND, OPAQUE).stepClock(seconds(86_400));
        load(20, 0);
        BoxMachine rider = owner();
        rider.uplink().cut(seconds(200));
        for (EdgeMachine edge : fleet.edges()) {
            edge.uplink().cut(seconds(200));
            allBut(rider).forEach(box -> {
                box.cutPathTo(edge, seconds(200));
                edge.cutPathTo(box, seconds(200));
            });
        }

        complete(move(SECOND));
        runFor(60);

        assertThat(serves(rider)).isTrue();
        assertThat(history.roster().unconfirmed()).extracting(Departure::box).contains(rider.name());
        runFor(150);
        everythingIsServed();
    }

    @Test
    void aTargetThatOneNodeCannotOpenIsRefusedUntilItCan() {
        start();
        load(10, 0.5);
        for (Machine node : List.of(owner(), edge())) {
            node.uplink().setAccess(SECOND, false);

            isRefused(move(SECOND), node.name() + " says: 403");

            assertThat(count(Whereabouts.Seen.MOVE_BEGUN)).isZero();
            assertThat(cluster().table(SECOND).keysUnder("")).isEmpty();
            node.uplink().setAccess(SECOND, true);
        }
        complete(move(SECOND));
        nobodyNoticed();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 1, 2, 2.5, 3, 3.5, 4, 6})
    void ofTwoMoversOneWins(double apart) {
        start();
        load(10, 0.5);
        Command first = move(SECOND);
        runFor(apart);
        Command second = fleet.operator().moveCluster(FIRST_BUCKET, THIRD);

        runUntil(() -> first.isOver() && second.isOver());

        assertThat(first.succeeded()).isNotEqualTo(second.succeeded());
        assertThat(cluster().address()).isEqualTo(first.succeeded() ? SECOND : THIRD);
        nobodyNoticed();
    }

    @Test
    void itMovesOnAndBackToTheFirstBucketOnceThatIsEmpty() {
        start();
        load(10, 0.5);
        complete(move(SECOND));
        complete(move(THIRD));
        isRefused(move(FIRST_BUCKET), "is not empty");

        cluster().table(FIRST_BUCKET).empty();
        cluster().table(SECOND).empty();
        complete(move(FIRST_BUCKET));
        cluster().table(THIRD).empty();

        nobodyNoticed();
        restartEveryNode(FIRST_BUCKET);
        everythingIsServed();
    }

    @ParameterizedTest
    @ValueSource(strings = {FIRST_BUCKET, SECOND, THIRD})
    void nodesStartWithAnyAddressThatTheClusterHasHad(String address) {
        start();
        post();
        long generation = shop().generation();
        complete(move(SECOND));
        complete(move(THIRD));

        restartEveryNode(address);

        everythingIsServed();
        assertThat(shop().generation()).isGreaterThan(generation);
        assertThat(count(Event.DAMAGE_FOUND) + count(Event.BUCKET_UNUSABLE)).isZero();
    }

    @Test
    void theSourceServesNothingEvenOnceTheTargetIsEmptied() {
        start();
        complete(move(SECOND));
        complete(move(THIRD));
        cluster().table(SECOND).empty();
        BoxMachine lost = owner();

        lost.powerOff();
        lost.start();
        runFor(60);

        assertThat(lost.agent().box().unfit()).isNotNull();
        assertThat(history.roster().members()).hasSize(2);
        everythingIsServed();
    }

    @Test
    void aCopyOfTheTargetIsStillNoticed() {
        start();
        complete(move(SECOND));
        fleet.boxes().forEach(Machine::powerOff);
        ObjectTable table = fleet.store().table();
        table.copyBack(Cluster.KEY, table.peek(Cluster.KEY));

        BoxMachine fresh = fleet.addBox(edge().pool(), 1);
        runFor(30);

        assertThat(fresh.agent().box().unfit()).contains("this bucket is a copy");
    }

    @ParameterizedTest
    @ValueSource(strings = {FIRST_BUCKET, SECOND})
    void aRestoreOfTheTargetUnderStoppedBoxesIsStillNoticed(String address) {
        start();
        complete(move(SECOND));
        Map<String, StoredObject> old = fleet.store().table().backup();
        post();
        runFor(10);
        nodes().forEach(Machine::powerOff);
        fleet.store().table().restore(old);

        restartEveryNode(address);

        assertThat(fleet.boxes())
                .allSatisfy(box -> assertThat(box.agent().box().unfit()).contains("went back"));
    }

    private Stream<Machine> nodes() {
        return Stream.concat(fleet.boxes().stream(), fleet.edges().stream());
    }

    private void restartEveryNode(String address) {
        nodes().forEach(node -> {
            node.powerOff();
            node.setBucket(address);
            node.start();
        });
        runFor(40);
    }
}
