package lamplighter.simulator.incident;

import static lamplighter.simulator.store.VirtualStore.FIRST_BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import lamplighter.operator.move.ClusterMove;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.move.Frozen;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BackupFolder;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.Whereabouts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects are lost, and boxes die or are cut off, while the cluster moves to another bucket. */
class TroubleInAMoveTest extends Incident {
    private static final String SECOND = "s3://second";
    private static final Settings RIDING = WITNESSED.withRideOut(true).withRebalance(false);

    private void start(Settings settings, Set<StoreQuirk> ofTheTarget, int clockLead) {
        build(FleetSpec.of(4, settings.witness() ? 3 : 1, 12, 3, settings, Set.of()));
        fleet.allowMoves();
        fleet.open();
        cluster().add(SECOND, ofTheTarget).stepClock(seconds(clockLead));
        runFor(25);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    private void start() {
        start(Settings.DEFAULT, Set.of(), 0);
    }

    private Whereabouts cluster() {
        return fleet.store().whereabouts();
    }

    private Command move() {
        return fleet.operator().moveCluster(FIRST_BUCKET, SECOND);
    }

    private void moveUntil(Predicate<String> point) {
        Command mover = move();
        mover.process().trap(at -> cluster().isMoving() && point.test(at), mover::kill);
        runUntil(mover::isOver);
        assertThat(cluster().isMoving()).isTrue();
    }

    private void moveAllButTheEnd() {
        moveUntil("put cluster"::equals);
    }

    /** Returns the last count that was confirmed. */
    private long commitAndLoseTheBinding() {
        for (int i = 0; i < 3; i++) {
            assertThat(post()).isInstanceOf(Answer.Served.class);
        }
        long confirmed = shopsCount();
        fleet.store().table().lose(Binding.key(shop().slot()));
        return confirmed;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwnerWritesBackABindingThatTheTargetLoses(boolean otherTags) {
        start(Settings.DEFAULT, otherTags ? EnumSet.of(StoreQuirk.OPAQUE_TAGS) : Set.of(), 0);
        moveAllButTheEnd();

        long confirmed = commitAndLoseTheBinding();
        runFor(30);
        complete(move());

        assertThat(count(Event.SLOT_RESTORED)).isEqualTo(1);
        assertThat(count(Event.DAMAGE_FOUND)).isZero();
        assertThat(shopsCount()).isGreaterThanOrEqualTo(confirmed);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void ifItsOwnerDiesTooTheAppIsRefused() {
        start();
        moveAllButTheEnd();
        BoxMachine owner = owner();

        commitAndLoseTheBinding();
        owner.powerOff();
        runFor(40);

        assertThat(get()).isInstanceOf(Answer.Refused.class);
        complete(move());
        assertThat(get()).isInstanceOf(Answer.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put cluster", "put apps/"})
    void aSourceThatLosesEverythingStopsTheFleetUntilItIsRestored(String interruptedAt) {
        start();
        var backup = new BackupFolder();
        complete(fleet.operator().backUp(backup));
        moveUntil(point -> point.startsWith(interruptedAt));
        runFor(5);

        cluster().loseTheSource();
        runFor(12);

        assertThat(fleet.boxes()).noneMatch(this::serves);
        fleet.operator().restore(backup, _ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
        everythingIsServed();
        assertThat(history.roster().members()).hasSize(4);
    }

    /** Nobody tells it of a restore there. */
    @Test
    void aBoxThatReachesOnlyTheTargetStopsWithinTheWaitOfARestore() {
        start();
        moveAllButTheEnd();

        fleet.store().shut(FIRST_BUCKET, seconds(40));
        runFor(20);

        assertThat(fleet.boxes()).noneMatch(this::serves);
        runFor(20);
        everythingIsServed();
    }

    @Test
    void soDoesOneWithTheLongestLease() {
        for (int wait = 0; wait < 6; wait++) {
            start(lease(20), Set.of(), 0);
            moveAllButTheEnd();
            runFor(wait);

            fleet.store().shut(FIRST_BUCKET, seconds(40));
            runFor(22);

            assertThat(fleet.boxes()).noneMatch(this::serves);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, -3, 0, 3, 600})
    void theWitnessesOfABoxThatDiesAsTheMoveBeginsAreBelieved(int clockLead) {
        for (double after = 0; after < 4; after += 0.4) {
            start(RIDING, Set.of(), clockLead);
            BoxMachine dead = owner();
            IncarnationHistory life = lifeOf(dead);
            move();
            runUntil(cluster()::isMoving);
            runFor(after);

            dead.powerOff();

            itsAppsReturn(life);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 0, 600})
    void soAreThoseOfOneThatHasFrozenItsBeatAndNotCopiedIt(int clockLead) {
        for (int wait = 0; wait < 6; wait++) {
            start(RIDING, Set.of(), clockLead);
            BoxMachine dead = owner();
            IncarnationHistory life = lifeOf(dead);
            String beat = "beats/" + dead.name();
            dead.process()
                    .trap(
                            point -> point.equals("put " + beat)
                                    && Frozen.isOne(cluster()
                                            .table(FIRST_BUCKET)
                                            .peek(beat)
                                            .body()),
                            dead::powerOff);
            runFor(wait);
            move();

            runUntil(() -> !dead.process().isAlive());

            itsAppsReturn(life);
        }
    }

    private void itsAppsReturn(IncarnationHistory dead) {
        assertThat(runUntil(() -> !isMember(dead))).isLessThan(15);
        runFor(10);
        assertThat(history.roster().unconfirmed()).isEmpty();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void pagesThatWereDueToBeSweptInTheMoveGoAfterIt() {
        start();
        fleet.setLargestState(SavedState.MAX_BYTES);
        String pages = StatePage.prefix(shop().slot());
        for (int i = 0; i < 36; i++) {
            await(send(SimulatedFleet.hostname(i % 12), true));
        }
        moveAllButTheEnd();
        runFor(150);
        int withReplacedOnes = fleet.store().table().keysUnder(pages).size();

        complete(move());
        runFor(70);

        assertThat(fleet.store().table().keysUnder(pages)).hasSizeLessThan(withReplacedOnes);
    }

    @Test
    void aMoveDoesNotBeginWhileABeatHasANameThatTheTargetRejects() {
        start();
        BoxMachine misnamed = owner();
        cluster().table(SECOND).rejectKeysEndingIn(misnamed.name());
        misnamed.terminate(() -> {});
        runFor(20);

        Command refused = move();
        runUntil(refused::isOver);

        assertThat(refused.wasRefusedWith("box " + misnamed.name() + " still has a beat"))
                .isTrue();
        assertThat(cluster().isMoving()).isFalse();
        runFor(120);
        complete(move());
    }

    @Test
    void aBoxThatWasSealedForItsSilenceIsNamed() {
        start();
        BoxMachine far = owner();
        IncarnationHistory life = lifeOf(far);
        far.uplink().cut(FOR_GOOD);
        runUntil(() -> !isMember(life));
        var result = new CompletableFuture<ClusterMove.Result>();

        complete(fleet.operator().moveCluster(FIRST_BUCKET, SECOND, result::complete));

        assertThat(result.join().silent()).containsExactly("box " + far.name());
    }
}
