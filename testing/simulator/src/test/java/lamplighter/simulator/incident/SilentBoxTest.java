package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What visitors get while a box is silent. */
class SilentBoxTest extends Incident {
    private static final Settings UNNOTICED =
            Settings.DEFAULT.withOrphanWaitMillis(15_000).withRetryReads(true);
    private static final double GAP = 0.05;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeathFailsOnlyTheRequestsOfItsFirstHalfSecondAndThoseForTheKnownOrphan(boolean slowClaim) {
        open(4, 1);
        visit(1);
        owner().powerOff();
        if (slowClaim) { // Or the claim may land before the roster does, and the edge never know of an orphan.
            fleet.boxes().forEach(box -> box.uplink().delayRequests("put apps/", seconds(0.3), FOR_GOOD));
        }

        List<Answer> answers = visit(12);

        assertThat(answers.subList((int) (0.5 / GAP), answers.size())).noneMatch(Answer.Failed.class::isInstance);
        assertThat(answers.subList((int) (0.5 / GAP), (int) (5 / GAP))).allMatch(Answer.Served.class::isInstance);
        assertThat(answers)
                .filteredOn(Answer.Refused.class::isInstance)
                .hasSizeBetween(slowClaim ? 1 : 0, 14)
                .allMatch(new Answer.Refused(Refusal.NO_OWNER)::equals);
    }

    @Test
    void aRequestWaitsWhileTheSilentOwnerMayHaveItsLeaseAndIsRefusedFromTheSealOn() {
        open(4, 1);
        visit(1);
        owner().powerOff();
        var _ = send(false);
        runFor(1);

        CompletableFuture<Answer> early = send(false);
        long began = fleet.world().now();
        while (count(Event.BOX_ABANDONED) == 0 && secondsSince(began) < 45) {
            runFor(0.001);
        }
        assertThat(early).isNotDone();
        CompletableFuture<Answer> late = send(false);
        runFor(0.01);

        assertThat(late).isCompletedWithValue(new Answer.Refused(Refusal.NO_OWNER));
        assertThat(await(early)).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withBothSettingsNoReadFails(boolean agentAlone) {
        open(4, 1, 1, UNNOTICED);
        visit(1);
        CompletableFuture<Answer> inFlight = send(false);
        runFor(0.0001);
        if (agentAlone) {
            owner().kill();
        } else {
            owner().powerOff();
        }

        assertThat(visit(12)).allMatch(Answer.Served.class::isInstance);
        assertThat(await(inFlight)).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aWriteThatWasInFlightIsStillNotSentAgain() {
        open(4, 1, 1, UNNOTICED);
        owner().powerOff();

        assertThat(post()).isInstanceOf(Answer.Failed.class);
    }

    @Test
    void anOrphansRequestWaitsForOrphanWaitAndNoLonger() {
        open(1, 1, 1, Settings.DEFAULT.withOrphanWaitMillis(3000));
        owner().powerOff();
        runFor(20);
        long began = fleet.world().now();

        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.BOX_SILENT));
        assertThat(secondsSince(began)).isBetween(2.9, 3.1);
    }

    @Test
    void aPausedBoxLosesNoRequestAndNoSlot() {
        open(4, 3);
        BoxMachine owner = owner();
        long generation = shop().generation();
        visit(1);
        owner.pause(seconds(3));

        assertThat(visit(20)).allMatch(Answer.Served.class::isInstance);
        assertThat(count(Event.BOX_SUSPECTED)).isPositive();
        assertThat(shop().generation()).isEqualTo(generation);
    }

    @Test
    void healthyBoxesAreNeverSuspectedHoweverFarAway() {
        open(9, 3, 30, Settings.DEFAULT);
        fleet.boxes().getFirst().slowLinks(seconds(0.15), seconds(0.15), FOR_GOOD);
        var _ = new Traffic(fleet, 30, 20, 1, 0, (_, _) -> {});
        runFor(30);
        long whileLearning = count(Event.BOX_SUSPECTED);
        runFor(120);

        assertThat(count(Event.BOX_SUSPECTED)).isEqualTo(whileLearning);
    }

    /** Sends requests at a fixed rate for that many seconds, and waits for their answers. */
    private List<Answer> visit(double length) {
        var sent = new ArrayList<CompletableFuture<Answer>>();
        for (int i = 0; i < length / GAP; i++) {
            sent.add(send(false));
            runFor(GAP);
        }
        return sent.stream().map(this::await).toList();
    }

    @Test
    void anEdgeThatWasPausedTakesNoBoxForSilent() {
        open(3, 1);
        edge().pause(seconds(15));

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }
}
