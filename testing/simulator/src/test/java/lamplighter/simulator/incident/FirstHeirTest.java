package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An orphan's first heir serves before any beat has told of its claim, and the store then forgets the claim. */
class FirstHeirTest extends Incident {
    private static final Settings USUAL = Settings.DEFAULT.withRebalance(false);

    private StoredObject orphaned;
    private long servedGeneration;

    @Test
    void itServesAsItsClaimLands() {
        BoxMachine heir = claimWithNoBeat(USUAL);

        assertThat(serves(heir)).isTrue();
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(servedGeneration).isEqualTo(firstGeneration + 1);
    }

    @Test
    void butNotOnALongLease() {
        BoxMachine heir = claimWithNoBeat(lease(15).withRebalance(false));

        assertThat(serves(heir)).isFalse();
    }

    @Test
    void aStandbyWaitsForItsSealAndTakesAHigherGeneration() {
        BoxMachine heir = claimUnknownToEdges();
        heir.uplink().cut(FOR_GOOD);
        forgetTheClaim();

        assertThat(runUntilAnotherServesAlone(heir)).isLessThan(8.5);
        assertThat(shop().generation()).isGreaterThan(servedGeneration);
    }

    @Test
    void theNextHeirIsNotWaitedForAndWaitsForItsOwnBeat() {
        BoxMachine heir = claimUnknownToEdges();
        heir.powerOff();
        forgetTheClaim();
        runUntil(() -> shop().generation() >= servedGeneration);
        BoxMachine next = owner();
        next.uplink().delayRequests("put beats/", FOR_GOOD, FOR_GOOD);
        runFor(0.5);
        assertThat(serves(next)).isFalse();

        next.powerOff();
        forgetTheClaim();

        assertThat(runUntilAnotherServesAlone(next)).isLessThan(6);
    }

    @Test
    void anHeirThatTakesItsPlaceWaitsForItsBeats() {
        BoxMachine heir = claimWithNoBeat(USUAL, seconds(3));
        fleet.edges().forEach(Machine::powerOff);
        heir.uplink().delayRequests("get apps/", LOST, FOR_GOOD);
        heir.uplink().delayRequests("put apps/", LOST, FOR_GOOD);
        forgetTheClaim();

        fleet.operator().drain(heir.name());

        runUntil(() -> servers() > 1 || count(Event.DAMAGE_FOUND) > 0);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void noHeirServesWhileItMayBeRidingOn() {
        BoxMachine heir = claimWithNoBeat(
                WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true).withRebalance(false));
        heir.uplink().cut(FOR_GOOD);
        fleet.edges().forEach(edge -> edge.uplink().cut(FOR_GOOD));
        allBut(heir).forEach(other -> other.isolate(FOR_GOOD));
        forgetTheClaim();

        runUntil(() -> shop().generation() > firstGeneration);
        runFor(10);

        assertThat(serves(heir)).isTrue();
        assertThat(servers()).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/X3-first-heirs-commits-go-with-its-claim.md",
            withExceptions = KnownGapsTest.Gap.class)
    void itsCommitsOutlastAForgottenClaimThoughNoBeatOrEdgeCanTellOfThem() {
        BoxMachine heir = claimWithNoBeat(USUAL);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        long confirmed = shopsCount();
        assertThat(confirmed).isPositive();
        heir.powerOff();
        for (var edge : fleet.edges()) {
            edge.powerOff();
            edge.wipe();
            edge.start();
        }
        forgetTheClaim();

        runUntil(() -> shop().generation() > servedGeneration || count(Event.DAMAGE_FOUND) > 0);

        if (count(Event.DAMAGE_FOUND) == 0 && shopsCount() < confirmed) {
            throw new KnownGapsTest.Gap("the next heir has every confirmed commit");
        }
    }

    /** They would have the fleet halted. */
    private BoxMachine claimUnknownToEdges() {
        BoxMachine heir = claimWithNoBeat(USUAL);
        fleet.edges().forEach(Machine::powerOff);
        return heir;
    }

    private BoxMachine claimWithNoBeat(Settings settings) {
        return claimWithNoBeat(settings, FOR_GOOD);
    }

    private BoxMachine claimWithNoBeat(Settings settings, Duration without) {
        open(5, 3, 1, settings);
        BoxMachine dead = owner();
        orphaned = fleet.store().table().peek(Binding.key(shop().slot()));
        dead.powerOff();
        runUntilShopLeaves(dead);
        BoxMachine heir = owner();
        servedGeneration = shop().generation();
        heir.uplink().delayRequests("put beats/", FOR_GOOD, without);
        runFor(0.5);
        return heir;
    }

    private void forgetTheClaim() {
        fleet.store().table().putBack(Binding.key(shop().slot()), orphaned);
    }

    private double runUntilAnotherServesAlone(BoxMachine box) {
        return runUntil(() -> {
            assertThat(servers()).isLessThan(2);
            return allBut(box).stream().anyMatch(this::isServer);
        });
    }

    private long servers() {
        return fleet.boxes().stream().filter(this::isServer).count();
    }

    private boolean isServer(BoxMachine box) {
        return box.process().isAlive() && serves(box);
    }
}
