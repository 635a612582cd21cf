package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lamplighter.apps.RunTenure;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BackupFolder;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mover dies before its move begins, and the target is emptied. No checker watches, since they know of one cluster only. */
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
    void itIsAllowedOnceTheBoxesAreOff() {
        abandonAMove();
        fleet.boxes().forEach(Machine::powerOff);
        runFor(25);

        assertThat(restoreInto(TARGET).succeeded()).isTrue();
    }

    @Test
    void aRehearsalElsewhereIsAllowed() {
        abandonAMove();
        fleet.store().whereabouts().add("s3://third", Set.of());

        assertThat(restoreInto("s3://third").succeeded()).isTrue();
    }

    @Test
    void aSourceThatIsGoneHoldsNoRestoreUp() {
        abandonAMove();
        fleet.store().shut(VirtualStore.FIRST_BUCKET, FOR_GOOD);

        assertThat(restoreInto(TARGET).succeeded()).isTrue();
    }

    @Test
    void nodesThatStartThereMakeNoSecondFleet() {
        abandonAMove();
        restoreInto(TARGET);

        assertThat(runsThatCommitOnceNodesStartInTheTarget()).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G185-restore-into-an-emptied-target.md",
            withExceptions = KnownGapsTest.Gap.class)
    void norIfTheSourceWasAwayDuringTheRestore() {
        abandonAMove();
        fleet.store().shut(VirtualStore.FIRST_BUCKET, seconds(40));
        restoreInto(TARGET);

        if (runsThatCommitOnceNodesStartInTheTarget() > 1) {
            throw new KnownGapsTest.Gap("only one run of the app has its commits confirmed");
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G605-rehearsal-fences-production-out.md",
            withExceptions = KnownGapsTest.Gap.class)
    void aRehearsalRunsNoSecondCopy() {
        backUpAFleet();

        restoreInto(TARGET);

        if (runsThatCommitOnceNodesStartInTheTarget() > 1) {
            throw new KnownGapsTest.Gap("only one copy of the app runs");
        }
    }

    private Command restoreInto(String bucket) {
        Command restore = fleet.operator().restoreOnce(backup, RiderPolicy.NONE_CUT_OFF);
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
