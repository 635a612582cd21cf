package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Edges carry wardens' receipts for seals and for the roster's changes. */
class ReceiptsTest extends Incident {
    /** Thirty boxes then poll as seldom as 600 do by default. */
    private static final Settings SMALL_BUDGET = Settings.DEFAULT.withBudget(150);

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void anHeirServesBeforeTheRosterIsWritten(boolean ridesOut, boolean guardSeals) {
        open(9, 3, 1, ridesOut ? WITNESSED.withRideOut(true) : Settings.DEFAULT);
        post();
        long saved = shopsCount();
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);

        if (guardSeals) {
            box.kill();
        } else {
            box.powerOff();
        }
        // A warden may hear of its seal, and write the roster, before this test next looks.
        allBut(box)
                .forEach(other ->
                        other.process().trap(("put beats/" + box.name())::equals, () -> holdUp("put roster", 5)));
        runUntil(life::isSealed);
        holdUp("put roster", 5);
        runUntilShopLeaves(box);
        runFor(0.5);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(isMember(life)).isTrue();
        assertThat(shopsCount()).isGreaterThanOrEqualTo(saved);
        runFor(20);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    @Test
    void aSealedOwnerThatFindsItsSlotTakenHaltsNobody() {
        open(9, 1);
        BoxMachine box = owner();
        box.uplink().delayRequests("put beats/", FOR_GOOD, FOR_GOOD);
        box.uplink().delayRequests("put apps/", seconds(11), seconds(1));
        var _ = send(true);
        runFor(0.5);
        box.suspend(seconds(11));

        runUntil(lifeOf(box)::isSealed);
        allBut(box).forEach(other -> other.uplink().delayRequests("put roster", FOR_GOOD, seconds(15)));
        runUntil(() -> count(Event.FENCED) > 0);
        runFor(20);

        assertThat(count(Event.DAMAGE_FOUND)).isZero();
    }

    @Test
    void standbysHearOfTheirSlotsWithNoReadOfTheRoster() {
        open(30, 1, 300, SMALL_BUDGET);
        List<BoxMachine> others = bystanders();
        others.removeFirst().powerOff();

        runUntil(() -> history.roster().standbys() != null);
        others.forEach(box -> box.uplink().delayRequests("get roster", LOST, seconds(1)));
        runFor(1);

        assertThat(count(Event.CLAIM_BLOCKED))
                .isGreaterThanOrEqualTo(
                        history.roster().standbysSince(Roster.EMPTY).count());
    }

    @Test
    void everySlotOfALostSiteGetsAStandbyElsewhere() {
        open(30, 3, 300, SMALL_BUDGET);
        Roster before = history.roster();
        String lost = pool(1).getFirst().pool();
        int[] slots = IntStream.range(0, before.slots())
                .filter(slot -> before.heir(slot).profile().pool().equals(lost))
                .toArray();

        pool(1).forEach(BoxMachine::powerOff);
        runUntil(() -> history.roster().members().size() == 20);

        assertThat(count(Event.CLAIM_BLOCKED)).isGreaterThanOrEqualTo(slots.length);
        everythingIsServed();
    }

    @Test
    void edgesThatLieMoveNothingAndHideNoDeath() {
        open(30, 3, 60, SMALL_BUDGET);
        fleet.edges().forEach(edge -> edge.lieFor(seconds(0)));
        bystanders().getFirst().powerOff();
        runFor(30);
        long claims = count(Event.CLAIMED);

        fleet.edges().forEach(edge -> edge.lieFor(FOR_GOOD));
        runFor(60);
        assertThat(count(Event.CLAIMED)).isEqualTo(claims);

        wardens().forEach(BoxMachine::powerOff);
        assertThat(runUntil(() -> history.roster().members().size() == 26)).isLessThan(30);
        everythingIsServed();
        assertThat(count(Event.DAMAGE_FOUND) + count(Event.DIED)).isZero();
    }

    private void holdUp(String point, int seconds) {
        fleet.boxes().forEach(box -> box.uplink().delayRequests(point, seconds(seconds), seconds(seconds)));
    }
}
