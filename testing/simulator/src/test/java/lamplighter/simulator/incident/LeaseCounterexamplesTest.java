package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/** The counterexamples that model checking found for leases, each named for the rule whose absence lets it through. */
class LeaseCounterexamplesTest extends Incident {
    @Test
    @DisplayName("VOUCH_FROM_RECEIPT")
    void aVouchThatIsSlowToArriveCountsFromItsChallenge() {
        open(5, 1, 1, WITNESSED);
        BoxMachine box = owner();
        box.uplink().cut(FOR_GOOD);
        edge().process().trap(("send " + box.name())::equals, () -> {
            box.slowLinks(seconds(0), seconds(2.5), seconds(0.001));
            fleet.world().timeline().after(seconds(0.001), () -> box.isolate(FOR_GOOD));
        });

        assertThat(runUntil(() -> !serves(box))).isLessThan(4);
        runUntilShopLeaves(box);
    }

    @Test
    @DisplayName("VOUCH_ANY_BEAT")
    void vouchesForANewTermDoNotReviveABeatThatNamesTheOldOne() {
        open(5, 1, 1, WITNESSED);
        BoxMachine box = owner();
        fleet.boxes().forEach(each -> each.uplink().delayRequests("put beats/" + box.name(), FOR_GOOD, seconds(12)));

        box.isolate(seconds(4));
        runFor(10);

        assertThat(count(Event.WITNESS_WITHDREW)).isPositive();
        assertThat(lifeOf(box).isSealed())
                .as("but a seal could land at any time")
                .isFalse();
        assertThat(serves(box)).isFalse();
    }

    @Test
    @DisplayName("OBEY_ACKED_ONLY")
    void anUnacknowledgedBeatThatNamesAWitnessBindsTheBox() {
        open(8, 1, 8, WITNESSED);
        edge().kill();
        runFor(5);
        BoxMachine box = deafToItsBeats(seconds(4));
        assertThat(lifeOf(box).lastBeat().witnesses()).isNull();

        edge().start();
        runUntil(() -> lifeOf(box).lastBeat().witnesses() != null);
        box.isolate(FOR_GOOD);

        assertThat(runUntil(() -> !serves(box))).isLessThan(3.5);
        assertThat(runUntil(() -> count(Event.SEALED_BY_WITNESS) > 0)).isLessThan(10);
    }

    @Test
    @DisplayName("OBEY_ACKED_ONLY, with no edges")
    void anUnacknowledgedBeatThatStatesAShorterLeaseBindsTheBox() {
        open(8, 0, 8, lease(20));
        BoxMachine box = deafToItsBeats(seconds(0));

        complete(fleet.operator().set("lease=2s", old -> old.withLeaseMillis(2000)));
        runUntil(() -> lifeOf(box).lastBeat().leaseMillis() < 20_000);
        double stated = lifeOf(box).lastBeat().leaseMillis() / 1000.0;

        assertThat(runUntil(() -> !serves(box))).isLessThan(stated);
    }

    @Test
    @DisplayName("WITNESS_BY_NAME")
    void aRestartedWitnessNeitherVouchesNorWithdrawsForItsPredecessor() {
        open(5, 1, 1, WITNESSED);
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        box.uplink().delayRequests("put beats/", FOR_GOOD, FOR_GOOD);

        edge().kill();
        edge().start();

        assertThat(runUntil(() -> !serves(box))).isLessThan(3.5);
        runUntil(life::isSealed);
        assertThat(count(Event.SEALED_BY_WITNESS)).isZero();
    }

    @Test
    @DisplayName("CHECK_OVERDUE")
    void aHealthyBoxThatLosesItsWitnessWhileItsBeatStallsIsSealedButHasStopped() {
        open(5, 1, 1, WITNESSED);
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);

        box.isolate(seconds(7));
        box.uplink().cut(seconds(7));
        runFor(7);

        assertThat(life.isSealed()).isTrue();
        assertThat(serves(box)).isFalse();
    }

    @Test
    @DisplayName("EVICT_SEALS")
    void evictionWaitsOutTheLeaseOfABoxThatCannotHearOfIt() {
        open(5, 0);
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        box.uplink().cut(FOR_GOOD);

        var evict = fleet.operator().evict(box.name());
        runFor(4);
        assertThat(serves(box)).isTrue();
        assertThat(life.isSealed()).isFalse();

        complete(evict);
        assertThat(owner()).isNotSameAs(box);
    }

    @Test
    @DisplayName("CLOCK_STEP")
    void aStepForwardOfTheStoresClockSealsNobody() {
        open(5, 0);
        owner().uplink().cut(seconds(5));

        fleet.store().table().stepClock(seconds(600));
        runFor(30);

        assertThat(count(Event.SEALED)).isZero();
    }

    @Test
    @DisplayName("FROZEN_CLOCK")
    void aSealedBoxWhoseClockStoodStillThinksThatItServesButCommitsNothing() {
        open(4, 1);
        BoxMachine sleeper = owner();
        IncarnationHistory life = lifeOf(sleeper);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        long saved = shopsCount();

        sleeper.suspend(seconds(30));
        runUntil(() -> !sleeper.isPaused());
        assertThat(life.isSealed()).isTrue();
        assertThat(serves(sleeper)).isTrue();
        runFor(5);

        assertThat(count(AppTenure.Commit.FENCED) + count(AppTenure.Commit.UNKNOWN))
                .isPositive();
        assertThat(shopsCount()).isEqualTo(saved);
    }

    @Test
    @DisplayName("LEASE_FROM_ACK")
    void aBoxThatIsPausedWhileItsBeatIsAcknowledgedWakesWithItsLeaseOver() {
        open(4, 0);
        BoxMachine box = owner();
        long before = lifeOf(box).lastBeatAt();
        box.uplink().delayReplies("put beats/", seconds(0.3), FOR_GOOD);
        runUntil(() -> lifeOf(box).lastBeatAt() > before);

        box.process().pause(seconds(6)); // The acknowledgement waits in its socket.
        runFor(1);
        box.uplink().cut(FOR_GOOD);

        assertThat(runUntil(() -> !serves(box))).isLessThan(7);
        runUntilShopLeaves(box);
    }

    @Test
    @DisplayName("BLIND_SEAL")
    void aSealThatIsOvertakenByABeatIsRefused() {
        open(4, 0);
        BoxMachine box = owner();
        allBut(box).forEach(other -> other.uplink().delayRequests("put beats/" + box.name(), seconds(6), FOR_GOOD));

        box.uplink().cut(seconds(11));
        runFor(30);

        assertThat(count(Event.SEAL_LOST)).isPositive();
        assertThat(lifeOf(box).isSealed()).isFalse();
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    @DisplayName("NO_MARGIN")
    void coarseStampsNeverShortenALease() {
        open(12, 0, 12, Settings.DEFAULT);

        for (BoxMachine box : bystanders()) {
            IncarnationHistory life = lifeOf(box);
            box.uplink().cut(FOR_GOOD);
            runUntil(life::isSealed);
            assertThat(secondsSince(life.lastBeatAt()))
                    .isGreaterThan(life.lastBeat().leaseMillis() / 1000.0);
        }
    }

    @Test
    @DisplayName("SAY_EARLY")
    void aWitnessSpeaksOnlyOnceItsLastVouchHasRunOut() {
        open(5, 1, 1, WITNESSED);
        BoxMachine box = owner();
        box.uplink().cut(FOR_GOOD);
        runFor(6); // Its beat is now older than the short lease, so only the witness stands between it and a seal.

        box.isolate(FOR_GOOD);
        runUntil(() -> count(Event.WITNESS_WITHDREW) > 0);

        assertThat(serves(box)).isFalse();
    }

    @Test
    @DisplayName("NO_SHORT_AGE")
    void aWitnessedSealAlsoNeedsABeatOlderThanTheShortLease() {
        open(5, 1, 1, WITNESSED);
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        box.process().trap(("put beats/" + box.name())::equals, () -> {
            box.uplink().delayRequests("put beats/", seconds(3), seconds(0.001));
            fleet.world().timeline().after(seconds(0.001), box::powerOff);
        });

        runUntil(life::isSealed);

        assertThat(secondsSince(life.lastBeatAt())).isBetween(3.5, 6.0);
    }

    @Test
    @DisplayName("CAN_RIDE_BLIP")
    void aWitnessedFleetServesThroughAnOutageOfTwelveSeconds() {
        open(5, 2, 10, WITNESSED);

        fleet.store().goAway(seconds(12), true);
        runFor(11);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(20);

        assertThat(count(Event.LAPSED)).isZero();
    }

    /** A serving box whose next beat to land will do so without its ever knowing. None lands before the time is over. */
    private BoxMachine deafToItsBeats(Duration notBefore) {
        BoxMachine box = bystanders().stream().filter(this::serves).findFirst().orElseThrow();
        runUntilItHasBeaten(box);
        box.uplink().delayRequests("put beats/", FOR_GOOD, notBefore);
        box.uplink().delayReplies("put beats/", LOST, FOR_GOOD);
        box.uplink().delayReplies("get beats/", LOST, FOR_GOOD);
        return box;
    }
}
