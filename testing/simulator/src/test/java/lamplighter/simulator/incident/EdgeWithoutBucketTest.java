package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge that alone has lost the bucket must not pass off its old catalog as the truth. */
class EdgeWithoutBucketTest extends Incident {
    private static final String REMOVED = SimulatedFleet.hostname(1);
    private static final String ADDED = "added.example";
    private static final Answer STALE = new Answer.Refused(Refusal.STALE_CATALOG);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itTurnsUnreadyThenStopsGivingStaleAnswersAndLaterRecovers(boolean rejected) {
        open(3, 2, 2, Settings.DEFAULT);
        if (rejected) {
            edge().uplink().reject(seconds(60));
        } else {
            edge().uplink().cut(seconds(60));
        }
        complete(fleet.operator().remove(List.of(REMOVED)));
        complete(fleet.operator().add(List.of(new Assignment(ADDED, null)), false));

        runFor(20);
        assertThat(edge().isReady()).isFalse();
        assertThat(fleet.edges().getLast().isReady()).isTrue();
        assertThat(ask(ADDED)).isEqualTo(STALE);
        assertThat(get()).as("while the balancer takes it out").isInstanceOf(Answer.Served.class);

        runFor(20);
        assertThat(ask(REMOVED)).isEqualTo(STALE);

        runFor(25);
        assertThat(edge().isReady()).isTrue();
        assertThat(ask(ADDED)).isInstanceOf(Answer.Served.class);
        assertThat(ask(REMOVED)).isEqualTo(new Answer.Refused(Refusal.UNKNOWN_HOSTNAME));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void whenEveryEdgeIsCutOffTheBoxesTellThemOfARemoval(int secondsLater) {
        open(3, 2, 2, Settings.DEFAULT);
        fleet.edges().forEach(edge -> edge.uplink().cut(FOR_GOOD));
        runFor(secondsLater);
        complete(fleet.operator().remove(List.of(REMOVED)));

        runFor(secondsLater == 0 ? 35 : 4);

        assertThat(ask(REMOVED)).isEqualTo(STALE);
    }

    @Test
    void itGoesOnServingWhileNoEdgeKnowsOfANewerCatalog() {
        open(3, 2);
        edge().uplink().cut(FOR_GOOD);
        runFor(120);

        assertThat(edge().isReady()).isFalse();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 14, 90})
    void anOutageOfTheWholeBucketLeavesEveryEdgeReady(int length) {
        open(20, 3);
        fleet.store().goAway(seconds(length), true);

        assertThat(fleet.runUntil(() -> !fleet.edges().stream().allMatch(EdgeMachine::isReady), seconds(length + 40)))
                .isFalse();
    }

    @Test
    void anEdgeThatHearsNoBoxEitherTurnsUnreadyUntilItDoes() {
        open(3, 2);
        edge().uplink().cut(FOR_GOOD);
        edge().isolate(seconds(40));
        complete(fleet.operator().add(List.of(new Assignment(ADDED, null)), false));

        runFor(20);
        assertThat(edge().isReady()).isFalse();
        assertThat(ask(ADDED)).isEqualTo(STALE);

        fleet.store().goAway(FOR_GOOD, true);
        runUntil(edge()::isReady);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true"})
    void anEdgeThatIsCutOffWithSomeBoxesCallsNoNameUnknownAndIsReadyOnlyWithMostOfThem(int withIt, boolean ready) {
        open(4, 2);
        List<BoxMachine> site = fleet.boxes().subList(0, withIt);
        edge().uplink().cut(seconds(60));
        for (BoxMachine box : fleet.boxes()) {
            EdgeMachine beyondReach = site.contains(box) ? fleet.edges().getLast() : edge();
            beyondReach.cutPathTo(box, seconds(60));
            box.cutPathTo(beyondReach, seconds(60));
        }
        site.forEach(box -> box.uplink().cut(seconds(60)));
        complete(fleet.operator().add(List.of(new Assignment(ADDED, null)), false));

        runFor(3);
        var early = send(ADDED);
        runFor(20);
        var late = send(ADDED);
        assertThat(edge().isReady()).isEqualTo(ready);

        runFor(6);
        assertThat(early).isCompletedWithValue(STALE);
        runFor(20);
        assertThat(late).isCompletedWithValue(STALE);

        runFor(34);
        assertThat(edge().isReady()).isTrue();
        assertThat(ask(ADDED)).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anEdgeThatWakesFromAPauseCallsNoNameUnknownBeforeItHasRead() {
        open(3, 2);
        edge().pause(seconds(10));
        complete(fleet.operator().add(List.of(new Assignment(ADDED, null)), false));

        assertThat(ask(ADDED)).isInstanceOf(Answer.Served.class);
    }

    /** Its read seems to have hung, and no box to have spoken, so for a moment it takes itself to be isolated. */
    @Test
    void anEdgeThatWasPausedInTheMiddleOfAReadRefusesNoNameForThat() {
        open(3, 2);
        edge().uplink().cut(seconds(3));
        edge().isolate(seconds(25));
        runFor(2);
        edge().pause(seconds(20));
        runUntil(() -> !edge().isPaused());

        assertThat(ask(ADDED)).isEqualTo(new Answer.Refused(Refusal.UNKNOWN_HOSTNAME));
    }

    @Test
    void aRequestForAnUnknownNameWaitsOutAShortOutage() {
        open(3, 2);
        fleet.store().goAway(seconds(5), true);
        runFor(4);

        assertThat(ask(ADDED)).isEqualTo(new Answer.Refused(Refusal.UNKNOWN_HOSTNAME));
    }

    @Test
    void aFloodOfUnknownNamesInAnOutageLeavesRoomForKnownOnes() {
        open(3, 1);
        fleet.store().goAway(seconds(20), true);
        runFor(12);
        var flood = IntStream.range(0, 20_000)
                .mapToObj(n -> send("unknown-" + n + ".example"))
                .toList();
        runFor(1);

        assertThat(flood.getLast()).isCompletedWithValue(new Answer.Refused(Refusal.OVERLOADED));
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    private Answer ask(String hostname) {
        return await(send(hostname));
    }

    private CompletableFuture<Answer> send(String hostname) {
        var answer = new CompletableFuture<Answer>();
        edge().request(hostname, false, answer::complete);
        return answer;
    }
}
