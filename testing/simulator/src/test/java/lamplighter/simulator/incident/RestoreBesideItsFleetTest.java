package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.apps.RunTenure;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BackupFolder;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.VirtualStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is restored into another bucket, at times one whose move was abandoned and which was then emptied. No checker watches, since they know of one cluster only. */
class RestoreBesideItsFleetTest extends Incident {
    private static final String TARGET = "s3://second";

    private final BackupFolder backup = new BackupFolder();
    private ObjectTable target;

    private void backUpAFleet() {
        fleet = new SimulatedFleet(new World(seed, trace), FleetSpec.of(1, 2, 1, 1, Settings.DEFAULT, Set.of()));
        endUsualFaults();
        fleet.allowMoves();
        fleet.open();
        target = fleet.store().whereabouts().add(TARGET, Set.of());
        runFor(20);
        complete(fleet.operator().backUp(backup));
    }

    private void abandonAMove() {
        backUpAFleet();
        Command mover = fleet.operator().moveCluster(VirtualStore.FIRST_BUCKET, TARGET);
        mover.process().trap("put cluster"::equals, mover::kill);
        runUntil(mover::isOver);
        runFor(10);
        assertThat(count(Command.Exit.COMMAND_INTERRUPTED)).isOne();
        assertThat(target.backup()).isNotEmpty();
        target.empty();
    }

    /** The proposal is withdrawn after ten minutes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 700})
    void aRestoreThereIsRefusedAndTheMoveCanBeRepeated(int later) {
        abandonAMove();
        runFor(later);

        assertThat(restoreInto(TARGET).wasRefusedWith("Repeat 'lamplighter cluster move"))
                .isTrue();

        assertThat(target.backup()).isEmpty();
        complete(fleet.operator().moveCluster(VirtualStore.FIRST_BUCKET, TARGET));
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aLostDiskNeedsNoWordWhileItsBoxesRun() {
        backUpAFleet();
        fleet.store().table().empty();

        complete(fleet.operator().restoreOnce(backup, RiderPolicy.NONE_CUT_OFF));
    }

    @Test
    void butDoesOnceTheyAreOff() {
        backUpAFleet();
        fleet.boxes().forEach(Machine::powerOff);
        runFor(5);
        fleet.store().table().empty();

        Command refused = fleet.operator().restoreOnce(backup, RiderPolicy.NONE_CUT_OFF);
        runUntil(refused::isOver);

        assertThat(refused.wasRefusedWith("--source-is-gone")).isTrue();
        complete(fleet.operator().restoreOnce(backup, RiderPolicy.NONE_CUT_OFF, Purpose.SOURCE_IS_GONE));
    }

    @Test
    void itIsAllowedOnceTheBoxesAreOff() {
        abandonAMove();
        fleet.boxes().forEach(Machine::powerOff);
        runFor(25);

        assertThat(restoreInto(TARGET).succeeded()).isTrue();
    }

    @Test
    void boxesThatComeBackToTheSourceAfterwardsServeNothing() {
        backUpAFleet();
        List<BoxMachine> boxes = List.copyOf(fleet.boxes());
        boxes.forEach(Machine::powerOff);
        runFor(25);
        assertThat(restoreInto(TARGET).succeeded()).isTrue();

        boxes.forEach(Machine::start);

        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://third", VirtualStore.FIRST_BUCKET})
    void aSecondRestoreFindsTheFleetThatTheFirstMade(String next) {
        backUpAFleet();
        fleet.store().whereabouts().add("s3://third", Set.of());
        fleet.boxes().forEach(Machine::powerOff);
        runFor(25);
        assertThat(restoreInto(TARGET).succeeded()).isTrue();
        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();

        assertThat(restoreInto(next).wasRefusedWith("still runs in " + TARGET)).isTrue();

        fleet.boxes().forEach(Machine::powerOff);
        runFor(25);
        assertThat(restoreInto(next).succeeded()).isTrue();
    }

    @Test
    void aRestoreFindsAFleetThatHasMovedSinceTheBackup() {
        backUpAFleet();
        fleet.store().whereabouts().add("s3://third", Set.of());
        complete(fleet.operator().moveCluster(VirtualStore.FIRST_BUCKET, TARGET));

        assertThat(restoreInto("s3://third").wasRefusedWith("still runs in " + TARGET))
                .isTrue();
    }

    @Test
    void aRestoreThatIsRefusedForRidesLeavesTheSourceFreeToComeBack() {
        backUpAFleet();
        fleet.boxes().forEach(Machine::powerOff);
        runFor(120);
        Command restore = fleet.operator().restoreOnce(backup, RiderPolicy.USUAL);
        restore.setBucket(TARGET);
        runUntil(restore::isOver);
        assertThat(restore.wasRefusedWith("--none-cut-off")).isTrue();

        fleet.boxes().forEach(Machine::start);
        runFor(60);

        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aFleetThatHasLostItsClusterObjectIsNoEmptyBucket() {
        backUpAFleet();
        fleet.boxes().forEach(Machine::powerOff);
        runFor(25);
        assertThat(restoreInto(TARGET).succeeded()).isTrue();
        var objects = new TreeMap<>(target.backup());
        objects.remove("cluster");
        target.restore(objects);

        assertThat(restoreInto(TARGET, Purpose.REHEARSAL).wasRefusedWith("empty bucket"))
                .isTrue();
    }

    @Test
    void aRehearsalElsewhereIsAllowed() {
        abandonAMove();
        fleet.store().whereabouts().add("s3://third", Set.of());

        assertThat(restoreInto("s3://third", Purpose.REHEARSAL).succeeded()).isTrue();
    }

    @Test
    void aSourceThatIsGoneNeedsTheOperatorsWord() {
        abandonAMove();
        fleet.store().shut(VirtualStore.FIRST_BUCKET, FOR_GOOD);

        assertThat(restoreInto(TARGET).wasRefusedWith("--source-is-gone")).isTrue();
        assertThat(target.backup()).isEmpty();
        assertThat(restoreInto(TARGET, Purpose.SOURCE_IS_GONE).succeeded()).isTrue();
    }

    @Test
    void thatWordIsNotTakenWhileTheSourceIsSeenToRun() {
        backUpAFleet();

        assertThat(restoreInto(TARGET, Purpose.SOURCE_IS_GONE).wasRefusedWith("still runs"))
                .isTrue();
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theFleetsOwnBucketNeverBecomesARehearsal() {
        backUpAFleet();

        assertThat(restoreInto(VirtualStore.FIRST_BUCKET, Purpose.REHEARSAL).wasRefusedWith("empty bucket"))
                .isTrue();
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @EnumSource(Purpose.class)
    void aRehearsalTakesOnlyAnotherRehearsal(Purpose second) {
        backUpAFleet();
        assertThat(restoreInto(TARGET, Purpose.REHEARSAL).succeeded()).isTrue();

        assertThat(restoreInto(TARGET, second).succeeded()).isEqualTo(second == Purpose.REHEARSAL);
        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();
    }

    @Test
    void nodesThatStartThereMakeNoSecondFleet() {
        abandonAMove();
        restoreInto(TARGET);

        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();
    }

    @Test
    void norIfTheSourceWasAwayDuringTheRestore() {
        abandonAMove();
        fleet.store().shut(VirtualStore.FIRST_BUCKET, seconds(40));
        restoreInto(TARGET);

        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();
    }

    @ParameterizedTest
    @EnumSource(Purpose.class)
    void aRehearsalRunsNoSecondCopy(Purpose stated) {
        backUpAFleet();

        assertThat(restoreInto(TARGET, stated).succeeded()).isEqualTo(stated == Purpose.REHEARSAL);

        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();
    }

    private Command restoreInto(String bucket) {
        return restoreInto(bucket, Purpose.UNSTATED);
    }

    private Command restoreInto(String bucket, Purpose purpose) {
        Command restore = fleet.operator().restoreOnce(backup, RiderPolicy.NONE_CUT_OFF, purpose);
        restore.setBucket(bucket);
        runUntil(restore::isOver);
        return restore;
    }

    private int runsThatCommitOnceNodesStartInTheTarget() {
        EdgeMachine newEdge = fleet.edges().getLast();
        for (Machine node :
                List.of(newEdge, fleet.addBox(fleet.boxes().getFirst().pool(), 1))) {
            node.powerOff();
            node.setBucket(TARGET);
            node.start();
        }
        runFor(60);
        var savers = new HashSet<RunTenure>();
        fleet.watch(new Observer() {
            @Override
            public void committed(RunTenure run, long count, AppTenure.Commit outcome) {
                if (outcome == AppTenure.Commit.SAVED) {
                    savers.add(run);
                }
            }
        });
        fleet.edges().forEach(edge -> edge.request(SHOP, true, _ -> {}));
        runFor(10);

        assertThat(savers).isNotEmpty();
        return savers.size();
    }
}
