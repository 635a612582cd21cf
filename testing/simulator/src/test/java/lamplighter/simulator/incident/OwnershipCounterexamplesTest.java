package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/** The counterexamples that model checking found for the roster and for bindings. */
class OwnershipCounterexamplesTest extends Incident {
    @Test
    @DisplayName("LIST_BEFORE_ROSTER")
    void aWardenWhoseListIsOlderThanItsRosterDropsNobody() {
        open(5, 0);
        wardens().getFirst().uplink().delayReplies("list ", seconds(8), seconds(40));
        runFor(1);

        BoxMachine newcomer = fleet.addBox("dc", 1);
        runUntil(() -> lifeOf(newcomer) != null && isMember(lifeOf(newcomer)));
        IncarnationHistory life = lifeOf(newcomer);
        runFor(60);

        assertThat(isMember(life)).isTrue();
        assertThat(history.roster().departures()).isEmpty();
    }

    @Test
    @DisplayName("LIST_BEFORE_ROSTER ONLY_RETURN")
    void aWardenWhoseReadIsStaleBringsNobodyBack() {
        open(5, 0);
        BoxMachine slow = wardens().getFirst();
        slow.uplink().delayReplies("get beats/", seconds(8), seconds(20));
        BoxMachine mayfly = fleet.addBox("dc", 1);
        runUntil(() -> lifeOf(mayfly) != null && isMember(lifeOf(mayfly)));
        IncarnationHistory life = lifeOf(mayfly);
        slow.uplink().delayReplies("list ", LOST, seconds(20));

        mayfly.kill();
        assertThat(runUntil(() -> !isMember(life)))
                .as("before the slow warden's read")
                .isLessThan(5);
        runFor(30);

        assertThat(history.roster().admissions()).isEqualTo(6);
    }

    @Test
    @DisplayName("GUARD_SEALS_NAME")
    void aLateGuardLeavesTheNextIncarnationAlone() {
        open(4, 0);
        BoxMachine box = owner();
        var guard = box.agent().guard();
        guard.trap(point -> point.startsWith("get beats/"), () -> guard.pause(seconds(30)));

        box.kill();
        box.start();
        runFor(60);

        assertThat(guard.isAlive()).as("the guard has done its work").isFalse();
        assertThat(count(Event.SEALED_SELF)).isZero();
        assertThat(lifeOf(box).isSealed()).isFalse();
        assertThat(history.roster().departures()).hasSize(1);
    }

    @Test
    @DisplayName("TWIN_TAKES_OVER")
    void aTwinWaitsForTheSealOfANamesakeThatIsCutOff() {
        open(4, 0);
        BoxMachine original = owner();
        IncarnationHistory life = lifeOf(original);
        original.uplink().cut(FOR_GOOD);

        BoxMachine twin = fleet.addTwin(original);
        runUntil(() -> lifeOf(twin) != null);

        assertThat(life.isSealed()).isTrue();
        assertThat(serves(original)).isFalse();
    }

    @Test
    @DisplayName("NO_EPOCH_IN_BINDING")
    void anHeirWithAStaleRosterDoesNotMistakeANewcomerForTheDead() {
        open(4, 0);
        BoxMachine dead = owner();
        List<BoxMachine> elders = allBut(dead);
        elders.forEach(box -> box.uplink().delayRequests("get apps/", seconds(9), seconds(30)));
        dead.kill();
        runUntil(() -> heir() != null && heir() != dead);
        BoxMachine stale = heir();
        runUntil(() -> stale.agent().box().roster().epoch() == history.roster().epoch());
        stale.uplink().delayRequests("get roster", FOR_GOOD, seconds(30));
        stale.uplink().delayRequests("put roster", FOR_GOOD, seconds(30));

        BoxMachine newcomer = fleet.addBox("dc", 1);
        elders.forEach(box -> fleet.operator().drain(box.name()));
        assertThat(runUntil(() -> owner() == newcomer))
                .as("before the stale read")
                .isLessThan(8);
        runFor(20);

        assertThat(count(Event.CLAIM_BLOCKED)).isPositive();
        assertThat(owner()).isSameAs(newcomer);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 2); // One claim, past the first heir's.
    }

    @Test
    @DisplayName("RESUME_AFTER_READ")
    void aGenerationWhoseReleaseWasSentIsNeverServedAgain() {
        open(2, 0);
        BoxMachine box = owner();
        box.uplink().delayRequests("put apps/", seconds(25), seconds(25));
        fleet.operator().drain(box.name());
        runUntil(() -> !serves(box));

        complete(fleet.operator().undrain(box.name()));
        fleet.operator().drain(allBut(box).getFirst().name()); // Now it is the heir again, and its release seems lost.
        runFor(20);
        assertThat(heir()).isSameAs(box);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
        assertThat(serves(box)).isFalse();

        runUntil(() -> serves(box));
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    @Test
    @DisplayName("TAG_FROM_LIST")
    void aCommitThatLandsBetweenAnHeirsReadAndItsClaimIsKept() {
        open(4, 1);
        BoxMachine dead = owner();
        dead.uplink().delayRequests("put apps/", seconds(13), FOR_GOOD);
        allBut(dead).forEach(box -> box.uplink().delayRequests("put apps/", seconds(8), seconds(30)));
        var _ = send(true);
        runFor(0.6);

        dead.powerOff();
        runUntil(() -> count(Event.CLAIM_LOST) > 0);
        assertThat(owner()).as("the claim lost to the commit, and to no rival").isSameAs(dead);
        runUntilShopLeaves(dead);

        assertThat(shopsCount()).isPositive();
    }

    @Test
    @DisplayName("NAME_SUCCESSOR")
    void aHandoverToABoxThatNeverHearsOfItEndsWithAnother() {
        open(5, 0);
        BoxMachine giver = owner();
        fleet.operator().drain(giver.name());
        runUntil(() -> heir() != giver);
        BoxMachine successor = heir();

        successor.powerOff();
        runUntil(() -> owner() != giver);
        assertThat(owner()).isNull();

        runUntilShopLeaves(giver);
        assertThat(owner()).isNotSameAs(successor);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    @Test
    @DisplayName("HEIR_TRUSTS_CACHE")
    void anHeirThatFindsALiveOwnerKeepsLookingWithoutAHint() {
        open(3, 0);
        BoxMachine giver = owner();
        giver.uplink().delayRequests("put apps/", seconds(6), FOR_GOOD);

        fleet.operator().drain(giver.name());

        assertThat(runUntilShopLeaves(giver)).isBetween(6.0, 12.0);
        assertThat(count(Event.CLAIM_BLOCKED)).isPositive();
    }

    @Test
    @DisplayName("FORGET_CLAIM")
    void aClaimThatLandsAfterItsBoxStoppedBeingTheHeirIsHandedOn() {
        open(4, 0);
        BoxMachine dead = owner();
        allBut(dead).forEach(box -> box.uplink().delayRequests("put apps/", seconds(9), seconds(6)));
        dead.kill();
        runUntil(() -> heir() != null && heir() != dead);
        BoxMachine claimant = heir();
        runFor(1.5);

        fleet.operator().drain(claimant.name());
        runUntil(() -> heir() != claimant);
        allBut(claimant).forEach(box -> box.uplink().delayRequests("get apps/", seconds(9), seconds(9)));
        runUntil(() -> owner() == claimant);

        runUntilShopLeaves(claimant);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 2);
    }

    @Test
    @DisplayName("BLIND_COMMIT")
    void aCommitThatLandsAfterTheNextClaimIsRefused() {
        open(4, 1);
        BoxMachine dead = owner();
        dead.uplink().delayRequests("put apps/", seconds(20), FOR_GOOD);
        var _ = send(true);
        runFor(0.6);

        dead.powerOff();
        runFor(30);

        assertThat(owner()).isNotSameAs(dead);
        assertThat(shopsCount()).isZero();
    }

    @Test
    void anOwnerThatWakesUnawaresSavesNothingThatAPurgeWillTake() {
        assertThat(postsToADeletedAppsSleepingOwner(SHOP)).contains(new Answer.Failed("the app could not commit"));
    }

    @Test
    void norIsItSentTheRequestsOfTheNamesNextApp() {
        assertThat(postsToADeletedAppsSleepingOwner("new.example")).noneMatch(Answer.Failed.class::isInstance);
    }

    /** Only an edge that has missed the deletion still routes {@link #SHOP}. */
    private List<Answer> postsToADeletedAppsSleepingOwner(String hostname) {
        open(3, 1);
        post();
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        int slot = shop().slot();
        runUntilItHasBeaten(box);
        edge().uplink().delayRequests("get roster", FOR_GOOD, seconds(21));
        allBut(box).forEach(other -> other.uplink().delayRequests("get apps/", FOR_GOOD, seconds(21)));
        box.uplink().delayRequests("get roster", FOR_GOOD, seconds(19));
        box.uplink().delayRequests("put beats/", FOR_GOOD, seconds(19));
        // Its app may commit as it wakes, which would show it the order before any request arrives.
        box.uplink().delayRequests("get apps/", seconds(0.8), seconds(15.5));
        box.suspend(seconds(15));
        runUntil(() -> !isMember(life));
        if (hostname.equals(SHOP)) {
            edge().uplink().delayRequests("get catalog/", FOR_GOOD, seconds(10));
        }
        complete(fleet.operator().deleteApp(SHOP));
        complete(fleet.operator().add(List.of(new Assignment("new.example", SHOP)), false));
        runUntil(() -> !box.isPaused());
        var answers = new ArrayList<Answer>();

        for (int request = 0; request < 20; request++) {
            edge().request(hostname, true, answers::add);
            runFor(0.1);
        }

        assertThat(answers)
                .noneMatch(answer ->
                        answer instanceof Answer.Served served && served.route().generation() == firstGeneration);
        runUntil(() -> history.binding(slot).orders().isEmpty());
        return answers;
    }
}
