package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Orders;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth.Access;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.store.RequestFault;
import lamplighter.simulator.store.StoreQuirk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A box beats, and cannot write a binding that names it. No seal will ever free that slot, so the box must. */
class ReleaseThroughTheBeatTest extends Incident {
    private static final int SLOTS = 30;

    @Test
    void aClaimThatLandsUnansweredIsServedThoughItsBoxCannotReadItBack() {
        BoxMachine stuck = claimLandsUnanswered();

        assertThat(runUntil(() -> allBut(stuck).stream().anyMatch(this::serves)))
                .isLessThan(50);
    }

    /** The box reads the binding to claim it anew. Its release lands after that read, and is answered before it. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7, 8})
    void aLateAnswerToADisownedReleaseIsNoRollback(int lostFor) {
        open(2, 1, 1, Settings.DEFAULT.withRebalance(false));
        BoxMachine box = owner();
        BoxMachine other = allBut(box).getFirst();
        runUntil(() -> box.agent().apps().running().isEmpty());
        runFor(2);
        String key = Binding.key(shop().slot());
        var releasing = new AtomicBoolean();
        box.process().trap(point -> point.startsWith("put " + key), () -> {
            box.uplink().delayRequests("put " + key, FOR_GOOD, seconds(lostFor));
            box.uplink().delayRequests("put " + key, seconds(6), seconds(14));
            releasing.set(true);
        });
        fleet.operator().drain(box.name());
        runUntil(releasing::get);
        fleet.operator().undrain(box.name());
        fleet.operator().drain(other.name());
        runFor(5);
        box.uplink().delayReplies("get " + key, seconds(8), seconds(14));

        runFor(40);

        assertThat(count(Event.DISOWNED)).isPositive();
        assertThat(count(Event.DAMAGE_FOUND)).isZero();
        everythingIsServed();
    }

    @Test
    void statusCountsThatSlotAsDarkWhileNoBoxCanClaimIt() {
        claimLandsUnanswered();
        fleet.boxes().forEach(box -> lose(box, "put apps/"));

        runFor(30);

        assertThat(status().darkHostnames()).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "1, false, true",
        "3, false, true",
        "3, true, true",
        "1, false, false",
        "3, false, false",
        "3, true, false"
    })
    void aSlotLeavesABoxWhoseCommitHangs(int edges, boolean rideOut, boolean commitsUnasked) {
        Settings settings = rideOut ? WITNESSED.withRideOut(true) : Settings.DEFAULT;
        var usual = FleetSpec.of(3, edges, 1, CatalogHead.MAX_SLOTS, settings, EnumSet.allOf(StoreQuirk.class));
        build(new FleetSpec(
                usual.pools(), edges, 1, usual.slots(), settings, usual.quirks(), usual.maxRps(), 1, commitsUnasked));
        fleet.open();
        runFor(20);
        everythingIsServed();
        BoxMachine stuck = owner();
        lose(stuck, "put apps/");
        long saved = count(AppTenure.Commit.SAVED);
        post();
        assertThat(count(AppTenure.Commit.UNKNOWN)).isBetween(1L, commitsUnasked ? 2L : 1L);
        assertThat(count(AppTenure.Commit.FENCED)).isZero();
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(saved);

        assertThat(runUntil(() -> allBut(stuck).stream().anyMatch(this::serves)))
                .isLessThan(40);
        runFor(1);

        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(count(AppTenure.Commit.SAVED)).isGreaterThan(saved);
        assertThat(count(Event.DIED)).isZero();
    }

    /** Each visit waits for its commit, and so would hold the slot for the whole drain timeout. */
    @ParameterizedTest
    @CsvSource({
        "false, 1",
        "false, 2",
        "false, 3",
        "false, 4",
        "false, 7",
        "true, 1",
        "true, 2",
        "true, 3",
        "true, 4",
        "true, 7"
    })
    void itIsGivenUpAfterTenToTwentySeconds(boolean oneKey, long timing) {
        seed = timing;
        open(3, 1);
        lose(owner(), "put " + (oneKey ? Binding.key(shop().slot()) : Binding.PREFIX));
        long began = fleet.world().now();

        while (count(Event.DISOWNED) == 0 && secondsSince(began) < 90) {
            var _ = send(true);
            runFor(0.5);
        }

        assertThat(secondsSince(began)).isBetween(10.0, 20.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 18, 20, 22, 24, 26, 28, 30, 40})
    void aCommitThatLandsAroundTheReleaseIsKeptOrShutOut(int late) {
        open(3, 1);
        BoxMachine stuck = owner();
        stuck.uplink().delayRequests("put apps/", seconds(late), FOR_GOOD);
        post();
        runUntil(() -> allBut(stuck).stream().anyMatch(this::serves));

        post();
        runFor(60); // CommitsKept and OwnerKeepsState watch the late copies.

        assertThat(count(AppTenure.Commit.SAVED)).isPositive();
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    @Test
    void aSlotLeavesABoxWhoseReleaseAloneIsThrottled() {
        open(3, 1);
        BoxMachine stuck = owner();
        stuck.uplink().throttle("put apps/", FOR_GOOD);
        fleet.operator().drain(stuck.name());
        runUntil(() -> !serves(stuck));

        assertThat(runUntil(() -> allBut(stuck).stream().anyMatch(this::serves)))
                .isLessThan(30);
    }

    @Test
    void anOrphanLeavesAnHeirWhoseClaimsAloneAreThrottled() {
        open(4, 1, SLOTS, Settings.DEFAULT);
        fleet.boxes().subList(0, 2).forEach(box -> box.uplink().throttle("put apps/", FOR_GOOD));
        fleet.boxes().getLast().powerOff();

        runFor(55);

        assertThat(slotsServed()).isEqualTo(SLOTS);
    }

    @Test
    void andSoDoesAReleasedSlotInABrownOut() {
        open(4, 1, SLOTS, Settings.DEFAULT);
        fleet.store().slow(seconds(0.5), FOR_GOOD);
        runFor(20);
        fleet.boxes().getFirst().uplink().throttle("put apps/", FOR_GOOD);
        BoxMachine drained = fleet.boxes().getLast();
        fleet.operator().drain(drained.name());
        runUntil(() -> !serves(drained));

        assertThat(runUntil(() -> slotsServed() == SLOTS)).isLessThan(45);
    }

    @Test
    void theBoxKeepsItsOtherSlotsAndTakesThatOneBackWhenItCanWriteAgain() {
        open(3, 1, SLOTS, Settings.DEFAULT.withRebalance(false));
        BoxMachine stuck = owner();
        int held = stuck.agent().wouldServe().size();
        stuck.uplink().delayRequests("put apps/", FOR_GOOD, seconds(90));
        post();
        runUntilShopLeaves(stuck);
        assertThat(stuck.agent().wouldServe()).isNotEmpty().hasSize(held - (int) count(Event.DISOWNED));

        runFor(100);

        assertThat(stuck.agent().wouldServe()).hasSize(held);
        assertThat(history.roster().members()).allMatch(member -> member.trouble() == null);
    }

    /** The policy reaches the boxes a second apart. */
    @Test
    void whenNoBoxCanWriteNoneGivesUpASlotThatServes() {
        open(6, 1, SLOTS, Settings.DEFAULT);
        for (BoxMachine box : fleet.boxes()) {
            lose(box, "put apps/");
            for (int app = 0; app < SLOTS; app++) {
                var _ = send(SimulatedFleet.hostname(app), true);
            }
            runFor(1);
        }

        runFor(120);

        assertThat(history.roster().members()).allMatch(Member::isStuck);
        assertThat(slotsServed()).isEqualTo(SLOTS);
        assertThat(count(Event.DISOWNED)).isZero();
    }

    /** The mended policy reaches the owner last. */
    @Test
    void whenAFaultThatAllSharedEndsNoneGivesUpASlot() {
        open(3, 1);
        BoxMachine last = owner();
        fleet.boxes()
                .forEach(box -> box.uplink().delayRequests("put apps/", FOR_GOOD, seconds(box == last ? 62.5 : 60)));
        post();
        runUntil(() -> history.roster().members().stream().allMatch(Member::isStuck));

        runFor(80);

        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void whenMostOfEveryBoxsWritesFailNoneOffersItselfAsBetter() {
        open(12, 1, SLOTS, lease(20));
        fleet.store().refuse(Access.WRITE, Failure.Kind.UNAVAILABLE, 0.9, FOR_GOOD);
        boolean anyWasStuck = false;
        for (int second = 0; second < 120; second++) {
            var _ = send(SimulatedFleet.hostname(second % SLOTS), true);
            runFor(1);
            anyWasStuck |= history.roster().members().stream().anyMatch(Member::isStuck);
            assertThat(fleet.boxes())
                    .noneMatch(box -> lifeOf(box).lastBeat().load().provesAccess());
        }

        assertThat(anyWasStuck).isTrue();
    }

    @Test
    void aBoxThatIsStuckAlreadyCanBeDrained() {
        open(3, 1, SLOTS, Settings.DEFAULT);
        BoxMachine stuck = owner();
        lose(stuck, "put apps/");
        post();

        complete(fleet.operator().drain(stuck.name()));
        runUntil(() -> !serves(stuck) && slotsServed() == SLOTS);

        assertThat(count(Event.DIED)).isZero();
    }

    /** The faults of the campaign's seed 1076000013: slots are released to heirs that do not know that they cannot claim. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 15})
    void releasedSlotsAreClaimedThoughTwoPoolsInTurnCannotWrite(int apart) {
        settle(150, 0, 4096, Settings.DEFAULT.withBudget(750));
        List<BoxMachine> stopped =
                Stream.of(0, 1, 2).flatMap(pool -> pool(pool).stream().limit(5)).toList();
        pool(0).forEach(box -> lose(box, "put apps/"));
        stopped.forEach(box -> fleet.operator().drain(box.name()));
        runFor(apart);
        pool(1).forEach(box -> lose(box, "put apps/"));

        runFor(90); // ReboundIn60 watches.

        assertThat(slotsServed()).isEqualTo(4096);
        assertThat(stopped).noneMatch(this::serves);
    }

    /** The other box read the binding when it was first asked to stand in, and the slot was no orphan then. */
    @Test
    void aSlotThatIsDisownedLateIsClaimedByABoxThatIsUnfitToStandBy() {
        open(2, 1);
        BoxMachine stuck = owner();
        BoxMachine other = allBut(stuck).getFirst();
        fleet.boxes().forEach(box -> box.setHealthy(false));
        runUntil(() -> history.roster().lacksStandby(shop().slot()));
        runFor(10);

        lose(stuck, "put apps/");
        post();
        runUntil(() -> count(Event.DISOWNED) > 0);

        assertThat(runUntil(() -> owner() == other)).isLessThan(60);
    }

    /** For a key that neither bucket has, a move makes one call of many requests. */
    @Test
    void errorsDuringAMoveMakeNoSoundBoxStuck() {
        build(8, 1, 1, Settings.DEFAULT, Set.of());
        fleet.allowMoves();
        fleet.open();
        runFor(20);
        BoxMachine stuck = owner();
        fleet.store().whereabouts().add("s3://second", Set.of());
        Command move = fleet.operator().moveCluster(fleet.store().whereabouts().address(), "s3://second");
        runUntil(() -> count(Event.BUCKET_MOVING) >= fleet.boxes().size());
        move.kill();
        runFor(30);
        lose(stuck, "put apps/");
        post();
        runUntil(() -> history.roster().named(stuck.name()).isStuck());

        fleet.store().suffer(RequestFault.ERROR_AFTER, 0.15, FOR_GOOD);

        for (int second = 0; second < 120; second++) {
            runFor(1);
            assertThat(history.roster().members())
                    .filteredOn(Member::isStuck)
                    .extracting(Member::box)
                    .containsExactly(stuck.name());
        }
        assertThat(count(Event.BUCKET_MOVED)).isZero();
    }

    @Test
    void aSharedSlotLeavesThoughAnOrderToHandOneAppOverWaitsInIt() {
        openShared(3, 2, 1);
        BoxMachine stuck = owner();
        new Traffic(fleet, 2, 10, 0, 0, (_, _) -> {});
        runFor(3);
        lose(stuck, "put apps/");
        AppRow app = shopsApp();

        var _ = fleet.operator()
                .run(
                        "hand over",
                        context ->
                                new Orders(context).give(app.slot(), new Order.HandOver(app.id()), Order.USUAL_LIMIT));

        assertThat(runUntilShopLeaves(stuck)).isLessThan(60);
        assertThat(count(Event.DISOWNED)).isPositive();
    }

    @Test
    void aSlotLeavesABoxWhoseCommitHangsOnThatKeyAlone() {
        open(3, 1, 9, Settings.DEFAULT.withRebalance(false));
        BoxMachine stuck = owner();
        int held = stuck.agent().wouldServe().size();
        lose(stuck, "put " + Binding.key(shop().slot()));
        var _ = send(true);

        assertThat(runUntilShopLeaves(stuck)).isLessThan(90);

        runFor(1);
        post();
        assertThat(count(AppTenure.Commit.SAVED)).isPositive();
        runFor(120);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
        assertThat(stuck.agent().wouldServe()).hasSize(held - 1);
    }

    @Test
    void itDoesSoWithinTwentySeconds() {
        assertThat(givenUpTwentySecondsAfterCommitsHangOn(1)).isOne();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G531-hanging-keys-go-in-turn.md", withExceptions = AssertionError.class)
    void soDoThreeWhoseKeysHangTogether() {
        assertThat(givenUpTwentySecondsAfterCommitsHangOn(3)).isEqualTo(3);
    }

    private long givenUpTwentySecondsAfterCommitsHangOn(int keys) {
        open(3, 1, 9, Settings.DEFAULT.withRebalance(false));
        BoxMachine stuck = owner();
        IntStream.range(0, 9)
                .mapToObj(SimulatedFleet::hostname)
                .filter(name -> lifeOf(stuck)
                        .equals(history.ownerIn(
                                history.binding(history.catalog().row(name).slot()))))
                .limit(keys)
                .forEach(name -> {
                    lose(stuck, "put " + Binding.key(history.catalog().row(name).slot()));
                    var _ = send(name, true);
                });
        runFor(20);
        return count(Event.DISOWNED);
    }

    @Test
    void itStaysAwayWhileThatKeysWritesLandUnanswered() {
        open(2, 1, 4, Settings.DEFAULT.withRebalance(false));
        BoxMachine stuck = owner();
        int held = stuck.agent().wouldServe().size();
        stuck.uplink().delayReplies("put " + Binding.key(shop().slot()), FOR_GOOD, seconds(240));
        var _ = send(true);

        runFor(90);
        assertThat(owner()).isNotEqualTo(stuck);
        post();
        assertThat(count(AppTenure.Commit.SAVED)).isPositive();
        runFor(130);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);

        runFor(120);
        assertThat(stuck.agent().wouldServe()).hasSize(held);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noSlotIsGivenUpForADrainedPeer(boolean oneKey) {
        open(2, 1);
        BoxMachine stuck = owner();
        complete(fleet.operator().drain(allBut(stuck).getFirst().name()));
        lose(stuck, oneKey ? "put " + Binding.key(shop().slot()) : "put apps/");
        var _ = send(true);

        runFor(150);

        assertThat(serves(stuck)).isTrue();
        assertThat(count(Event.DISOWNED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlotWhoseKeyFailsComesBackOnceNoOtherBoxIsLeft(boolean dies) {
        BoxMachine first = giveUpForOneKey();
        long claims = count(Event.CLAIMED);

        if (dies) {
            owner().powerOff();
        } else {
            fleet.operator().drain(owner().name());
        }
        runFor(55);

        assertThat(serves(first)).isTrue();
        runFor(120);
        assertThat(count(Event.CLAIMED)).isEqualTo(claims + 1);
        // The dead box held it as a standby, so no box is its first heir.
        assertThat(shop().generation()).isEqualTo(firstGeneration + (dies ? 3 : 2));
    }

    @Test
    void aFailingKeyWhoseSlotHasLeftHoldsUpNoUpgrade() {
        BoxMachine first = giveUpForOneKey();

        first.agent().upgrade();
        runFor(30);

        assertThat(first.agent().upgrades()).isOne();
        runFor(60);
        assertThat(slotsServed()).isOne();
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    private BoxMachine giveUpForOneKey() {
        open(2, 1);
        BoxMachine first = owner();
        first.uplink().delayReplies("put " + Binding.key(shop().slot()), FOR_GOOD, FOR_GOOD);
        var _ = send(true);
        runUntilShopLeaves(first);
        runFor(25);
        return first;
    }

    /** The key is mended for its owner last. */
    @Test
    void aKeyThatHangsForEveryBoxKeepsItsSlotAndMakesNoneStuck() {
        open(3, 1, 9, Settings.DEFAULT);
        BoxMachine last = owner();
        String call = "put " + Binding.key(shop().slot());
        fleet.boxes().forEach(box -> box.uplink().delayRequests(call, FOR_GOOD, seconds(box == last ? 122.5 : 120)));
        var _ = send(true);

        runFor(119);
        assertThat(slotsServed()).isEqualTo(9);
        assertThat(history.roster().members()).noneMatch(Member::isStuck);

        runFor(60);
        assertThat(shop().generation()).isEqualTo(firstGeneration);
        assertThat(history.roster().members()).allMatch(member -> member.trouble() == null);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/N23-one-key-hangs.md", withExceptions = AssertionError.class)
    void aBindingThatIsLostAfterItWasDisownedIsServedAgain() {
        disown();

        fleet.store().table().lose(Binding.key(shop().slot()));
        runFor(120);

        assertThat(slotsServed()).isOne();
    }

    /** The first owner sees the same missing key as above, and its copy lacks a confirmed commit. */
    @Test
    void butNotFromThatCopyIfAnHeirHasCommittedAndDied() {
        runUntilShopLeaves(disown());
        runFor(1);
        post();
        assertThat(count(AppTenure.Commit.SAVED)).isPositive();

        owner().powerOff();
        fleet.store().table().lose(Binding.key(shop().slot()));
        runFor(120);

        assertThat(slotsServed()).isZero();
    }

    /** The faults of the campaign's seed 7301093: the claim lands once its box is sealed, and no witness can say that it has stopped. */
    @Test
    void anHeirServesADisownedSlotThoughItsBoxMayRideOn() {
        open(3, 3, 1, WITNESSED.withRideOut(true));
        runFor(10);
        BoxMachine stuck = owner();
        IncarnationHistory life = lifeOf(stuck);
        lose(stuck, "put apps/");
        var _ = send(true);
        runUntil(() -> count(Event.DISOWNED) > 0);
        allBut(stuck).forEach(box -> box.uplink().delayRequests("put apps/", seconds(30), seconds(30)));
        runFor(5);

        stuck.powerOff();
        fleet.edges().subList(1, 3).forEach(Machine::powerOff);
        runUntil(life::isUnconfirmed);
        assertThat(owner()).isEqualTo(stuck);
        runUntil(() -> allBut(stuck).stream().anyMatch(this::serves));

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(life.isUnconfirmed()).isTrue();
    }

    /** The box can write again soon afterwards. */
    private BoxMachine disown() {
        open(3, 1);
        BoxMachine stuck = owner();
        stuck.uplink().delayRequests("put apps/", FOR_GOOD, seconds(60));
        var _ = send(true);
        runUntil(() -> count(Event.DISOWNED) > 0);
        return stuck;
    }

    private BoxMachine claimLandsUnanswered() {
        open(3, 1);
        BoxMachine dead = owner();
        allBut(dead).forEach(box -> box.uplink().delayReplies("put apps/", LOST, seconds(12)));
        dead.powerOff();
        runUntilShopLeaves(dead);
        lose(owner(), "put apps/");
        lose(owner(), "get apps/");
        return owner();
    }

    private static void lose(BoxMachine box, String calls) {
        box.uplink().delayRequests(calls, FOR_GOOD, FOR_GOOD);
    }
}
