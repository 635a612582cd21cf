package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Event;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With {@code ride-out=on}, the bucket goes away at each step of a handover. */
class HandoverInOutageTest extends Incident {
    private static final Duration OUTAGE = seconds(100);

    private BoxMachine box;

    @BeforeEach
    void openRiding() {
        open(6, 3, 1, WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true));
        runFor(10);
        box = owner();
    }

    private void cutTheBucket() {
        Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .forEach(machine -> machine.uplink().cut(OUTAGE));
    }

    private void drainWhileBusyFor(double busy) {
        get();
        box.agent().apps().holdLongRequests(seconds(busy));
        fleet.operator().drain(box.name());
    }

    private void isServedThroughTheOutageAndThenMoves() {
        long began = fleet.world().now();
        while (secondsSince(began) < 90) {
            assertThat(get()).isInstanceOf(Answer.Served.class);
            runFor(1);
        }
        assertThat(owner()).isEqualTo(box);
        runUntilShopLeaves(box);
        everythingIsServed();
    }

    @Test
    void aSlotThatWaitsForAQuietMomentDoesNotClose() {
        drainWhileBusyFor(10);
        runFor(5);

        cutTheBucket();
        isServedThroughTheOutageAndThenMoves();
    }

    @Test
    void aSlotThatOpensAgainRunsWhatWasDeployedThoughThatIsNotStoredYet() {
        get();
        fleet.operator().change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("env.A", "1")));
        runUntil(() -> box.agent().apps().awake().stream()
                .anyMatch(run -> run.definition().version() == 1));
        box.uplink().delayRequests("put apps/", OUTAGE, OUTAGE);
        runFor(0.2);
        fleet.operator().drain(box.name());
        runUntil(() -> !serves(box));
        cutTheBucket();
        runUntil(() -> serves(box));

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(box.agent().apps().awake())
                .extracting(run -> run.definition().version())
                .containsExactly(1L);
    }

    @Test
    void norDoesItWhenOnlyWritesFail() {
        drainWhileBusyFor(10);
        runFor(5);

        fleet.boxes().forEach(each -> each.uplink().delayRequests("put ", OUTAGE, OUTAGE));
        isServedThroughTheOutageAndThenMoves();
    }

    @Test
    void aBoxThatIsAskedToStopInAnOutageServesOn() {
        cutTheBucket();
        box.terminate(() -> {});
        isServedThroughTheOutageAndThenMoves();
    }

    @Test
    void aSlotWhoseAppsWereStoppingOpensAgain() {
        drainWhileBusyFor(10);
        runFor(3);
        box.agent().apps().stopSlowly(seconds(2));
        runUntil(() -> !serves(box));

        cutTheBucket();
        isServedThroughTheOutageAndThenMoves();
    }

    @Test
    void aSlotWhoseReleaseWasSentIsNeverServedThereAgain() {
        runUntil(
                () -> box.agent().apps().running().isEmpty()); // A last commit would be held up in the release's place.
        box.uplink().delayReplies("put apps/", LOST, OUTAGE);
        fleet.operator().drain(box.name());
        runUntil(() -> owner() == null);

        box.uplink().cut(seconds(15));
        for (int i = 0; i < 150; i++) {
            assertThat(serves(box)).isFalse();
            runFor(0.1);
        }
        assertThat(serves(owner())).isTrue();
    }

    @Test
    void aReleasedSlotIsClaimedAtOnceThoughNobodyAsksForIt() {
        drainWhileBusyFor(12);
        runUntil(() -> owner() == null);

        assertThat(runUntilShopLeaves(box)).isLessThan(0.6);
    }

    @Test
    void aBucketThatIsOnlySlowDoesNotPreventTheMove() {
        // A move is put off only if the quiet moment comes early in a beat's 3 s, so each part of those is tried.
        long putOff = 0;
        for (double busy = 8; busy < 11.5; busy += 0.5) {
            openRiding();
            box.uplink().delayReplies("put beats/", seconds(3), FOR_GOOD);
            drainWhileBusyFor(busy);

            runUntilShopLeaves(box);
            assertThat(count(Event.HANDOVER_PUT_OFF)).isLessThanOrEqualTo(2);
            assertThat(lifeOf(box).isSealed()).isFalse();
            putOff += count(Event.HANDOVER_PUT_OFF);
        }
        assertThat(putOff).isPositive();
    }
}
