package lamplighter.simulator.incident;

import static lamplighter.protocol.kernel.bucket.BucketHealth.Access.READ;
import static lamplighter.protocol.kernel.bucket.BucketHealth.Access.WRITE;
import static lamplighter.protocol.kernel.bucket.Failure.Kind.THROTTLED;
import static lamplighter.protocol.kernel.bucket.Failure.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth.Access;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bucket refuses everybody's writes, or reads, or throttles every call. That is an outage, and moves nothing. */
class OneSidedOutageTest extends Incident {
    private static final Settings RIDING = WITNESSED.withRideOut(true);

    private List<Long> generations() {
        return IntStream.range(0, history.roster().slots())
                .mapToObj(slot -> history.binding(slot).generation())
                .toList();
    }

    private void nothingMovesIn(Runnable outage) {
        runFor(30);
        List<Long> before = generations();
        outage.run();
        runFor(40);
        assertThat(count(Event.SEALED) + count(Event.SEALED_BY_WITNESS) + count(Event.DIED))
                .as("seals and deaths")
                .isZero();
        assertThat(generations()).isEqualTo(before);
        everythingIsServed();
    }

    private void servesFor(BoxMachine box, double length) {
        assertThat(fleet.runUntil(() -> !serves(box), seconds(length)))
                .as("it stopped serving")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "6, WRITE, THROTTLED, 1",
        "60, WRITE, THROTTLED, 1",
        "6, WRITE, THROTTLED, 0.9",
        "60, WRITE, THROTTLED, 0.9",
        "60, WRITE, UNAVAILABLE, 0.9",
        "6, READ, THROTTLED, 1",
        "6, READ, UNAVAILABLE, 1"
    })
    void nobodyIsSealed(int boxes, Access access, Failure.Kind kind, double share) {
        open(boxes, 1, 4 * boxes, Settings.DEFAULT);
        nothingMovesIn(() -> {
            fleet.store().refuse(access, kind, share, seconds(60));
            runFor(60);
        });
    }

    /** It takes a lucky warden and an unlucky box, so there are many spells. */
    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, 0.65", "UNAVAILABLE, 0.5", "THROTTLED, 0.8"})
    void nobodyIsSealedWhileWritesFailAtRandom(Failure.Kind kind, double share) {
        open(30, 0);
        for (int spell = 0; spell < 40; spell++) {
            fleet.store().refuse(WRITE, kind, share, seconds(60));

            assertThat(fleet.runUntil(() -> count(Event.SEALED) > 0, seconds(80)))
                    .isFalse();
        }
    }

    @Test
    void aThrottleOfMostWritesSeldomOutlastsAStretchedLease() {
        open(60, 0);
        fleet.store().refuse(WRITE, THROTTLED, 0.7, FOR_GOOD);
        runFor(60);
        long whileStretching = count(Event.LAPSED);

        runFor(1800);

        assertThat(count(Event.LAPSED) - whileStretching).isLessThan(8);
    }

    @Test
    void aBoxThatDiedAsTheyDidLeavesSoonAfterwards() {
        open(30, 0);
        IncarnationHistory life = lifeOf(owner());
        fleet.store().refuse(WRITE, UNAVAILABLE, 0.65, seconds(60));
        owner().powerOff();
        runFor(60);

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
    }

    @Test
    void aBoxWhoseReadsAloneAreThrottledAfterALapseLosesItsSlotsInTime() {
        open(6, 1);
        BoxMachine deaf = owner();
        deaf.uplink().throttle("get ", FOR_GOOD);
        deaf.uplink().cut(seconds(25));
        fleet.store().goAway(seconds(25), false);
        runFor(25);

        assertThat(runUntilShopLeaves(deaf)).isLessThan(60);
    }

    @Test
    void aBoxThatDiedMeanwhileLeavesSoonAfterWritesReturn() {
        open(6, 1);
        IncarnationHistory life = lifeOf(owner());
        fleet.store().refuse(WRITE, THROTTLED, 1, seconds(60));
        owner().powerOff();
        runFor(60);

        assertThat(runUntil(() -> !isMember(life))).isLessThan(10);
    }

    @ParameterizedTest
    @CsvSource({"'', UNAVAILABLE", "'', THROTTLED", "put beats/, UNAVAILABLE"})
    void requestsWaitThroughAnOutageOfWrites(String point, Failure.Kind kind) {
        open(6, 1);
        fleet.store().refuse(WRITE, point, kind, 1, seconds(30));
        runFor(20);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theyAreRefusedAsInAnyOutageIfItLasts() {
        open(6, 1);
        fleet.store().refuse(WRITE, UNAVAILABLE, 1, FOR_GOOD);
        runFor(20);

        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.BUCKET_AWAY));
    }

    @Test
    void theyWaitForABoxThatIsLongWithoutALeaseThoughTheOthersServe() {
        open(6, 1);
        owner().uplink().delayRequests("get ", FOR_GOOD, seconds(27));
        owner().uplink().cut(seconds(12));
        fleet.store().goAway(seconds(12), false);
        runFor(22);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void theyWaitForASlotBetweenOwnersThoughNoLeaseLapses() {
        open(6, 1, 1, lease(20));
        fleet.operator().drain(owner().name());
        runUntil(() -> owner() == null);
        fleet.store().refuse(WRITE, UNAVAILABLE, 1, seconds(13));
        runFor(10);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aPauseOfTheirBoxCountsTowardsTheirWait() {
        open(6, 1, 1, lease(20));
        runUntilItHasBeaten(owner());
        fleet.store().refuse(WRITE, UNAVAILABLE, 1, FOR_GOOD);
        runUntil(() -> !serves(owner()) || secondsSince(lifeOf(owner()).lastBeatAt()) > 17.5);
        owner().pause(seconds(2.8));
        var answer = send(false);

        assertThat(runUntil(answer::isDone)).isLessThan(26);
        assertThat(answer.join()).isInstanceOf(Answer.Refused.class);
    }

    @Test
    void writesThatReturnLongBeforeReadsEndNoBox() {
        open(6, 1, 24, Settings.DEFAULT);
        nothingMovesIn(() -> {
            fleet.store().refuse(WRITE, UNAVAILABLE, 1, seconds(15));
            fleet.store().refuse(READ, UNAVAILABLE, 1, seconds(90));
            runFor(90);
        });
    }

    @ParameterizedTest
    @CsvSource({"10, 50", "10, 30", "0, 30", "0, 50"})
    void aRosterThatNobodyCanReadEndsNoBoxAndLeavesTheEdgesReady(int outage, int length) {
        open(10, 1, 40, Settings.DEFAULT);
        nothingMovesIn(() -> {
            fleet.store().goAway(seconds(outage), false);
            Stream.concat(fleet.boxes().stream(), fleet.edges().stream())
                    .forEach(node -> node.uplink().delayRequests("get roster", FOR_GOOD, seconds(outage + length)));

            assertThat(fleet.runUntil(() -> !edge().isReady(), seconds(outage + length)))
                    .isFalse();
        });
    }

    @ParameterizedTest
    @CsvSource({"UNAVAILABLE", "THROTTLED"})
    void anOutageOfReadsLeavesTheEdgesReady(Failure.Kind kind) {
        open(6, 1);
        fleet.store().refuse(READ, kind, 1, seconds(60));

        assertThat(fleet.runUntil(() -> !edge().isReady(), seconds(90))).isFalse();
    }

    @Test
    void aMoveWhileEveryWriteOfABindingIsThrottledEndsNoBox() {
        open(3, 1, 12, Settings.DEFAULT);
        BoxMachine box = owner();
        fleet.boxes().forEach(any -> any.uplink().throttle("put apps/", seconds(90)));
        fleet.operator().drain(box.name());

        runFor(100);

        assertThat(count(Event.DIED)).isZero();
        assertThat(owner()).isNotEqualTo(box);
        everythingIsServed();
    }

    @Test
    void noSlotMovesAsUnwellWhenReadsReturn() {
        open(20, 1, 80, RIDING);
        nothingMovesIn(() -> {
            for (int outage = 0; outage < 3; outage++) {
                fleet.store().refuse(READ, UNAVAILABLE, 1, seconds(30));
                runFor(50);
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"UNAVAILABLE", "THROTTLED"})
    void norDoesOneWhileAFewReadsGetThrough(Failure.Kind kind) {
        open(60, 1, 240, Settings.DEFAULT);
        nothingMovesIn(() -> {
            fleet.store().refuse(READ, kind, 0.9, seconds(300));
            runFor(300);
        });
    }

    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, 0.93, 0", "UNAVAILABLE, 0.85, 10", "THROTTLED, 0.85, 10"})
    void norWhileAFewOfTheRostersDoAndEveryListing(Failure.Kind kind, double share, int outage) {
        open(30, 1, 120, Settings.DEFAULT);
        nothingMovesIn(() -> {
            fleet.store().goAway(seconds(outage), false);
            fleet.store().refuse(READ, "get roster", kind, share, seconds(outage + 60));
            runFor(outage + 60);
        });
    }

    @Test
    void anEdgeStaysReadyWhileNearlyAllOfEveryonesReadsOfTheRosterFail() {
        open(30, 1);

        fleet.store().refuse(READ, "get roster", UNAVAILABLE, 0.93, FOR_GOOD);

        assertThat(fleet.runUntil(() -> !edge().isReady(), seconds(600))).isFalse();
    }

    @Test
    void anUnwellBoxThatDiesWhileMostReadsOfTheRosterFailIsSealedInTime() {
        open(6, 0);
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory life = lifeOf(box);
        box.uplink().delayRequests("get ", FOR_GOOD, FOR_GOOD);
        runUntil(() -> life.lastBeat().state() == BoxState.UNWELL);
        fleet.store().refuse(READ, "get roster", UNAVAILABLE, 0.75, FOR_GOOD);
        runFor(30);
        box.powerOff();

        assertThat(runUntil(life::isSealed)).isLessThan(40);
    }

    @Test
    void aBoxRidesOutThrottledWrites() {
        open(3, 1, 1, RIDING);
        nothingMovesIn(() -> {
            fleet.store().refuse(WRITE, THROTTLED, 1, seconds(90));
            servesFor(owner(), 90);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "THROTTLED, true, true",
        "THROTTLED, false, true",
        "UNAVAILABLE, false, true",
        "UNAVAILABLE, true, false"
    })
    void aBoxThatStallsRidesOnAfterwards(Failure.Kind kind, boolean reads, boolean writes) {
        open(3, 1, 1, RIDING);
        nothingMovesIn(() -> {
            fleet.store().refuse(READ, kind, reads ? 1 : 0, seconds(90));
            fleet.store().refuse(WRITE, kind, writes ? 1 : 0, seconds(90));
            runFor(10);
            owner().pause(seconds(5));
            runFor(7);
            servesFor(owner(), 73);
        });
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aBoxThatAloneCannotReadAfterALapseLosesItsSlotsInTime(boolean riding) {
        open(6, 3, 1, riding ? RIDING : Settings.DEFAULT);
        runFor(10);
        BoxMachine deaf = owner();
        deaf.uplink().delayRequests("get ", FOR_GOOD, FOR_GOOD);
        deaf.uplink().cut(seconds(25));
        fleet.store().goAway(seconds(25), false);
        runFor(25);

        assertThat(runUntilShopLeaves(deaf)).isLessThan(60);
    }
}
