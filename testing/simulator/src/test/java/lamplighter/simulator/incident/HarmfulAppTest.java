package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shop brings down each box that serves it, four seconds later. */
class HarmfulAppTest extends Incident {
    private final List<String> lost = new ArrayList<>();
    private boolean isHarmful = true;
    private double harmsAfter = 4;
    private int apps;

    @Test
    void anAppThatDiesAtTheSameAgeEachTimeCostsThreeBoxes() {
        openFleet(4, 40, 8);
        visit(1, apps);
        runFor(90);

        harm(BoxMachine::powerOff);
        runFor(180);

        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();
    }

    @Test
    void suspectsThatCannotBeToldApartAreTriedInTurn() {
        openFleet(4, 40, 64);
        visit(1, apps);
        harm(BoxMachine::powerOff);
        runFor(90);

        assertThat(lost).hasSize(3);
        assertThat(count(Event.APP_AWAITS_TRIAL)).isPositive();
        onlyTheShopIsHeldBack();
    }

    @Test
    void soAreThoseOfOneSlot() {
        openFleet(12, 48, 12);
        visit(1, apps);
        harm(BoxMachine::powerOff);
        runFor(90);

        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();
    }

    @ParameterizedTest
    @CsvSource({"0, 4", "20, 3", "90, 3"})
    void itMayBeTooQuickForAnyBeatToNameItOrTakeItsTime(double seconds, int boxes) {
        openFleet(6, 12, 6);
        harmsAfter = seconds;
        visit(1, apps);
        runFor(90);

        harm(BoxMachine::powerOff);
        runFor(180 + 7 * seconds);

        assertThat(lost).hasSize(boxes);
        onlyTheShopIsHeldBack();
    }

    @Test
    void oneThatSleepsBetweenItsKillsIsFoundAndItsBusyNeighbourIsNot() {
        openFleet(8, 2, 1);
        harmsAfter = 0;
        visit(1, apps);
        runFor(30);
        doom(BoxMachine::powerOff);

        for (int visits = 0; visits < 7; visits++) {
            var _ = send(SHOP, false);
            runFor(20);
            assertThat(heldBack()).isSubsetOf(SHOP);
        }

        assertThat(lost).hasSizeLessThanOrEqualTo(4);
        onlyTheShopIsHeldBack();
    }

    /** Its first two deaths are unalike, so it starts with no turn. Its neighbour slept through the first, and is the only suspect. */
    @ParameterizedTest
    @ValueSource(doubles = {20, 40})
    void oneThatIsSetOffAfterALongRunDoesNotHideBehindItsNeighbour(double seconds) {
        openFleet(8, 2, 1);
        harmsAfter = seconds;
        visit(0, 1);
        runFor(90);
        BoxMachine first = owner();
        doom(BoxMachine::powerOff);
        runUntilShopLeaves(first);
        visit(1, 2);
        runFor(100 + 8 * seconds);

        assertThat(lost).hasSizeLessThanOrEqualTo(5);
        onlyTheShopIsHeldBack();
    }

    @Test
    void norBehindAPlannedMoveAfterItsSecondKill() {
        openFleet(8, 1, 1);
        harmsAfter = 20;
        visit(0, 1);
        runFor(90);
        BoxMachine first = owner();
        doom(BoxMachine::powerOff);
        runUntilShopLeaves(first);
        runUntilShopLeaves(owner());
        isHarmful = false;
        runFor(3);
        BoxMachine third = owner();
        complete(fleet.operator().moveApp(SHOP, null));
        runUntilShopLeaves(third);
        isHarmful = true;
        runFor(250);

        assertThat(lost).hasSizeLessThanOrEqualTo(4);
        onlyTheShopIsHeldBack();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/N16-slow-harmful-app-is-never-held-back.md",
            withExceptions = AssertionError.class)
    void norOneThatTakesLongerEachTime() {
        openFleet(8, 3, 1);
        harmsAfter = 12;
        visit(0, apps);
        runFor(90);

        doom(box -> {
            box.powerOff();
            harmsAfter *= 1.5;
        });
        runFor(800);

        assertThat(lost).hasSizeLessThan(8);
    }

    /** Its retrial is passed before its harm is done, so it is the count of deaths that holds it back again, and for longer. */
    @Test
    void oneThatTakesSixMinutesCostsFourBoxesAndOneForItsRetrial() {
        openFleet(8, 1, 1);
        harmsAfter = 360;
        harm(BoxMachine::powerOff);
        runFor(1600);
        assertThat(lost).hasSize(4);
        onlyTheShopIsHeldBack();

        runFor(2600);

        assertThat(lost).hasSize(5);
        onlyTheShopIsHeldBack();
    }

    @ParameterizedTest
    @CsvSource({"5, 10 30 60 100", "5, 10 360 360 360", "8, 10 360 360 360 360 360"})
    void theAppsOfASlotThatLosesOwnerAfterOwnerAreNotHeldBackTogether(int boxes, String gaps) {
        openFleet(boxes, 3, 1);
        visit(0, apps);
        Stream.of(gaps.split(" ")).map(Double::valueOf).forEach(this::killOwnerAfter);
        runFor(90);

        nobodyWasAccused();
    }

    /** In a fleet of five, the retrial is on the last box. */
    @ParameterizedTest
    @CsvSource({"5, 10 360 360 360", "8, 10 360 360 100 360"})
    void anAppThatSlowDeathsHoldBackIsRetriedThoughNoBoxJoins(int boxes, String gaps) {
        openFleet(boxes, 1, 1);
        visit(0, apps);
        Stream.of(gaps.split(" ")).map(Double::valueOf).forEach(this::killOwnerAfter);
        runFor(60);
        onlyTheShopIsHeldBack();

        runFor(840);

        isServedWithinAMinute();
    }

    @Test
    void deathsThatAreFarApartAccuseNobodyWhileTheBoxesComeBack() {
        openFleet(8, 1, 1);
        harmsAfter = 360;
        harm(box -> {
            box.powerOff();
            fleet.world().timeline().after(seconds(60), box::start);
        });
        runFor(2000);

        assertThat(lost).hasSize(5);
        nobodyWasAccused();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/N16-slow-harmful-app-is-never-held-back.md",
            withExceptions = AssertionError.class)
    void aSlowOneIsHeldBackThoughAnotherBoxDiesMeanwhile() {
        openFleet(8, 1, 1);
        harmsAfter = 360;
        harm(BoxMachine::powerOff);
        runFor(500);
        allBut(owner()).stream()
                .filter(BoxMachine::isPowered)
                .findFirst()
                .orElseThrow()
                .powerOff();
        runFor(1100);

        assertThat(heldBack()).containsExactly(SHOP);
    }

    /** Two kills cost it no wait, however alike they are. The third cannot be told from harm, and costs it less than a minute. */
    @ParameterizedTest
    @CsvSource({"2, 4, 15", "3, 0, 60"})
    void anAppWhoseBoxIsKilledAgainAndAgainIsServedAgain(int kills, double after, double within) {
        openFleet(4, 1, 1);
        for (int kill = 0; kill < kills; kill++) {
            assertThat(get()).isInstanceOf(Answer.Served.class);
            runFor(after);
            owner().powerOff();
            long killedAt = fleet.world().now();
            while (!(get() instanceof Answer.Served)) {
                assertThat(secondsSince(killedAt)).isLessThan(within);
                runFor(0.5);
            }
        }

        assertThat(heldBack()).isEmpty();
    }

    /** A cut is silent, or refuses each call. One of the histories is that of {@code ContainerFaultsIT}. */
    @ParameterizedTest
    @ValueSource(
            strings = {"cut cut cut cut cut", "refuse refuse refuse refuse", "die die refuse die", "die cut die cut"})
    void boxesThatOnlyLoseTheBucketCountAgainstNoApp(String faults) {
        openFleet(2, 1, 1);
        for (String fault : faults.split(" ", -1)) {
            isServedWithinAMinute();
            runFor(4);
            BoxMachine box = owner();
            switch (fault) {
                case "cut" -> box.uplink().cut(seconds(20));
                case "refuse" -> box.uplink().reject(seconds(20));
                default -> {
                    box.powerOff();
                    fleet.world().timeline().after(seconds(15), box::start);
                }
            }
            runFor(40);
        }

        isServedWithinAMinute();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.5, 3.5})
    void evenIfEachCutEndsSoonAfterItsBoxHasHeardOfItsDeath(double after) {
        cutThreeOwnersOffUntil(after);

        assertThat(heldBack()).isEmpty();
        everythingIsServed();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G503-short-cuts-count-against-an-app.md",
            withExceptions = AssertionError.class)
    void orAtThatMoment() {
        cutThreeOwnersOffUntil(0);

        assertThat(heldBack()).isEmpty();
    }

    @Test
    void aHoldEndsWhenSuchABoxIsBack() {
        openFleet(4, 1, 1);
        harm(box -> box.uplink().cut(seconds(600)));
        runFor(590);
        assertThat(heldBack()).containsExactly(SHOP);
        isHarmful = false;
        runFor(40);

        assertThat(heldBack()).isEmpty();
        everythingIsServed();
    }

    @ParameterizedTest
    @CsvSource({"0, 3", "1, 3", "2, 4"})
    void norDoesOneThatIsCutOffBetweenItsKillsClearAHarmfulApp(int after, int boxes) {
        openFleet(8, 1, 1);
        harm(box -> {
            if (lost.size() == after + 1) {
                box.uplink().cut(seconds(20));
            } else {
                box.powerOff();
            }
        });
        runFor(400);

        assertThat(fleet.boxes()).filteredOn(box -> !box.isPowered()).hasSize(boxes);
        onlyTheShopIsHeldBack();
    }

    @Test
    void oneThatOnlyStallsItsBoxesCostsThreeAllTheSame() {
        openFleet(4, 1, 1);
        harm(box -> box.pause(seconds(15)));
        runFor(400);

        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();
    }

    @Test
    void soDoesOneThatFloodsTheirWayToTheBucketUntilItIsKilled() {
        openFleet(4, 1, 1);
        harm(this::flood);
        runFor(400);

        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();
    }

    @Test
    void appsThatSleptThroughTwoDeathsDoNotWaitForEachOther() {
        openFleet(4, 20, 1);
        for (int death = 0; death < 2; death++) {
            BoxMachine box = owner();
            box.powerOff();
            runUntilShopLeaves(box);
            runFor(10);
        }

        var answers = IntStream.range(0, apps)
                .mapToObj(app -> send(SimulatedFleet.hostname(app), false))
                .toList();
        runFor(3);

        assertThat(answers).allMatch(answer -> answer.getNow(null) instanceof Answer.Served);
    }

    /** Or it would be blamed for a death in its turn, or be cleared by it, without having run. */
    @Test
    void aSuspectRunsInItsTurnThoughItsVisitorHasGivenUp() {
        openFleet(4, 5, 1);
        for (int death = 0; death < 2; death++) {
            BoxMachine box = owner();
            box.powerOff();
            runUntilShopLeaves(box);
            runFor(0.5);
        }
        for (int app = 0; app < apps; app++) {
            var _ = send(SimulatedFleet.hostname(app), false);
        }
        runFor(1);
        fleet.edges().forEach(EdgeMachine::kill);
        assertThat(owner().agent().apps().awake()).hasSizeLessThan(apps);

        var ran = new HashSet<String>();
        for (int second = 0; second < 40; second++) {
            owner().agent().apps().awake().forEach(run -> ran.add(run.app().name()));
            runFor(1);
        }

        assertThat(ran).hasSize(apps);
    }

    @Test
    void visitorsOfSuspectsWaitForTheirTurnAndAreNotToldThatTheBucketIsAway() {
        openFleet(4, 6, 1);
        visit(0, apps);
        killOwnerTwiceAfter(22);
        runFor(0.5);
        var answers = IntStream.range(0, apps)
                .mapToObj(app -> send(SimulatedFleet.hostname(app), false))
                .toList();
        runFor(20);
        assertThat(answers).anyMatch(answer -> !answer.isDone());

        assertThat(answers).map(this::await).hasOnlyElementsOfType(Answer.Served.class);
    }

    @Test
    void aSuspectWhoseBoxDiesBeforeItHasStartedIsNotHeldBack() {
        openFleet(5, 1, 1);
        visit(0, apps);
        killOwnerTwiceAfter(8);
        runUntil(() -> shop().suspicion().trial() != null);
        BoxMachine third = owner();
        assertThat(third.agent().apps().awake()).isEmpty();
        third.powerOff();
        runUntilShopLeaves(third);
        runFor(2);

        nobodyWasAccused();
    }

    @Test
    void anAppThatRunsLongerOnALivingBoxBetweenTheDeathsIsNotHeldBack() {
        openFleet(8, 1, 1);
        visit(0, apps);
        for (int death = 0; death < 5; death++) {
            complete(fleet.operator().moveApp(SHOP, null));
            runFor(3);
            BoxMachine box = owner();
            box.powerOff();
            runUntilShopLeaves(box);
            runFor(8);
        }

        nobodyWasAccused();
    }

    @Test
    void oneThatIsMovedOnBeforeItsHarmIsDoneIsFoundAllTheSame() {
        openFleet(8, 1, 1);
        visit(0, apps);
        for (int death = 0; death < 3; death++) {
            complete(fleet.operator().moveApp(SHOP, null));
            runFor(15);
            BoxMachine box = owner();
            box.powerOff();
            runUntilShopLeaves(box);
            runFor(8);
        }

        assertThat(heldBack()).containsExactly(SHOP);
    }

    @Test
    void anAppThatRanAtOnlyOneOfThreeDeathsIsNotHeldBack() {
        openFleet(4, 1, 1);
        for (int death = 0; death < 3; death++) {
            BoxMachine box = owner();
            if (death == 2) {
                runFor(60);
                get();
            }
            box.powerOff();
            runUntilShopLeaves(box);
        }

        nobodyWasAccused();
    }

    @Test
    void itMayKillOnlyTheAgentOfABoxThatThenRestarts() {
        openFleet(4, 20, 64);
        visit(1, apps);
        runFor(90);

        harm(box -> {
            box.kill();
            fleet.world().timeline().after(seconds(5), box::start);
        });
        runFor(120);

        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();
    }

    /** The history of {@code KnownGapsTest}'s innocent app, whose boxes are brought back too. */
    @Test
    void boxesThatComeBackDoNotEndItsHold() {
        openFleet(4, 1, 1);
        harm(box -> {
            box.powerOff();
            fleet.world().timeline().after(seconds(15), box::start);
        });
        runFor(900);

        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();
    }

    /** Three kills of an innocent app's box make the same history. */
    @Test
    void noHoldIsForGoodAndAnAppThatPassesItsRetrialIsFree() {
        openFleet(6, 1, 1);
        harm(BoxMachine::powerOff);
        runFor(120);
        isHarmful = false;
        runFor(760);
        onlyTheShopIsHeldBack();

        runFor(100);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(310);
        BoxMachine box = owner();
        box.powerOff();
        runUntilShopLeaves(box);

        assertThat(heldBack()).isEmpty();
        isServedWithinAMinute();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 4})
    void allTheRetrialsOfAHarmfulAppKeepOneBoxDownAtMost(double after) {
        openFleet(7, 1, 1);
        harmsAfter = after;
        harm(BoxMachine::powerOff);
        runFor(600);
        int convictedAfter = lost.size();
        runFor(500);
        assertThat(lost).hasSize(convictedAfter + 1);
        runFor(3700);
        assertThat(lost).hasSize(convictedAfter + 1);
        onlyTheShopIsHeldBack();

        fleet.boxes().stream().filter(box -> !box.isPowered()).forEach(BoxMachine::start);
        runFor(600);

        assertThat(lost).hasSize(convictedAfter + 2);
        onlyTheShopIsHeldBack();
        assertThat(shop().suspicion().heldBack().values())
                .singleElement()
                .satisfies(hold -> assertThat(hold.pause()).hasHours(4));
    }

    @Test
    void aFleetsLastBoxIsNotRiskedUntilAnotherIsBack() {
        openFleet(4, 1, 1);
        harm(BoxMachine::powerOff);
        runFor(1100);
        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();

        isHarmful = false;
        allBut(owner()).getFirst().start();

        isServedWithinAMinute();
    }

    @Test
    void aLoneBoxStopsStartingItInTheEnd() {
        openFleet(1, 3, 64);
        visit(1, apps);
        harm(box -> {
            box.kill();
            fleet.world().timeline().after(seconds(1), box::start);
        });
        runFor(240);

        assertThat(lost).hasSizeBetween(4, 5);
        onlyTheShopIsHeldBack();
    }

    @Test
    void itStaysHeldBackWhereverItMovesUntilItIsRestarted() {
        holdBackTheShop();

        complete(fleet.operator().moveApp(SHOP, null));
        runFor(20);
        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();

        isHarmful = false;
        complete(fleet.operator().restartApp(SHOP));
        runFor(5);
        assertThat(heldBack()).isEmpty();
        everythingIsServed();
    }

    @Test
    void onceItIsSuspendedItNoLongerCountsAsFailing() {
        holdBackTheShop();

        complete(fleet.operator()
                .run(
                        "apps suspend",
                        context -> new AppDefinitions(context, new HostChanges(context), Sealer.NONE).suspend(SHOP)));
        runFor(20);

        assertThat(get()).isEqualTo(new Answer.AppFailed("suspended"));
        assertThat(status().allWell()).isTrue();
        assertThat(lost).hasSize(3);
    }

    @Test
    void aDeployReleasesItOnlyIfTheNewVersionStarts() {
        holdBackTheShop();

        Command broken = deploy(Release.CRASHES);
        runUntil(broken::isOver);
        runFor(10);
        assertThat(broken.succeeded()).isFalse();
        assertThat(lost).hasSize(3);
        onlyTheShopIsHeldBack();

        isHarmful = false;
        complete(deploy(Release.GOOD));
        assertThat(heldBack()).isEmpty();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aDeathThatItCannotHaveCausedTakesTheBlameBack() {
        holdBackTheShop();
        isHarmful = false;

        allBut(owner()).stream().filter(this::serves).findFirst().orElseThrow().powerOff();
        runFor(20);

        assertThat(heldBack()).isEmpty();
        everythingIsServed();
    }

    /** With witnesses, an heir claims on a warden's receipt. */
    @Test
    void butOnlyOnceTheStoredRosterHasThatDeath() {
        apps = 1;
        open(8, 3, 1, WITNESSED);
        runFor(10);
        harm(BoxMachine::powerOff);
        runUntil(() -> !heldBack().isEmpty());
        runFor(10);

        BoxMachine box = owner();
        fleet.boxes().forEach(any -> any.uplink().delayRequests("put roster", seconds(8), seconds(8)));
        box.powerOff();

        assertThat(runUntilShopLeaves(box)).isLessThan(8);
        assertThat(heldBack()).containsExactly(SHOP);
    }

    @Test
    void aSiteThatGoesDownInTwoWavesAccusesNobody() {
        openFleet(30, 300, 128);
        visit(0, apps);
        runFor(10);

        List<BoxMachine> site = pool(0);
        site.subList(0, 2).forEach(BoxMachine::powerOff);
        runFor(12);
        site.subList(2, site.size()).forEach(BoxMachine::powerOff);
        runFor(60);

        nobodyWasAccused();
    }

    @Test
    void norDoOutagesOfTheBucketThatOutlastTheLeases() {
        openFleet(3, 6, 64);
        visit(0, apps);
        for (int outage = 0; outage < 4; outage++) {
            runFor(12);
            fleet.store().goAway(seconds(25), true);
            runFor(25);
        }
        runFor(30);

        nobodyWasAccused();
    }

    /** The third comes while suspects of the first two are on trial. */
    @Test
    void norDoThreeDeathsInARowOfWhichOneIsOfAnotherKind() {
        openFleet(6, 180, 256);
        visit(0, apps);
        runFor(90);

        fleet.boxes().get(0).powerOff();
        runFor(10);
        fleet.boxes().get(1).powerOff();
        runFor(10);
        fleet.boxes().get(2).kill();
        runFor(30);

        nobodyWasAccused();
    }

    @Test
    void norDoDeathsAtRandom() {
        int boxes = Integer.getInteger("boxes", 45);
        openFleet(boxes, 8 * boxes, boxes == 600 ? 8192 : 4 * boxes);
        new Traffic(fleet, apps, apps / 8.0, 0, 0, (_, _) -> {});
        var random = fleet.world().forkRandom();
        for (int death = 0; death < Integer.getInteger("deaths", 30); death++) {
            runFor(600.0 / boxes * random.nextDouble(0.1, 1.9) / (boxes == 600 ? 1 : 4));
            List<BoxMachine> serving =
                    fleet.boxes().stream().filter(this::serves).toList();
            BoxMachine box = serving.get(random.nextInt(serving.size()));
            box.powerOff();
            fleet.world().timeline().after(seconds(30), box::start);
        }
        runFor(30);

        nobodyWasAccused();
    }

    private void openFleet(int boxes, int hostnames, int slots) {
        apps = hostnames;
        build(FleetSpec.of(boxes, 1, hostnames, slots, Settings.DEFAULT, Set.of()));

        fleet.open();
        runFor(20);
    }

    private void isServedWithinAMinute() {
        long since = fleet.world().now();
        while (!(get() instanceof Answer.Served)) {
            assertThat(secondsSince(since)).isLessThan(60);
            runFor(0.5);
        }
    }

    private void cutThreeOwnersOffUntil(double secondsAfterDeath) {
        openFleet(4, 1, 1);
        harm(box -> {
            isHarmful = lost.size() < 3;
            cutUntilDeath(box, count(Event.DIED), secondsAfterDeath);
        });
        runFor(200);
        assertThat(lost).hasSize(3);
    }

    private void cutUntilDeath(BoxMachine box, long deathsBefore, double andThen) {
        boolean lives = count(Event.DIED) == deathsBefore;
        box.uplink().cut(seconds(lives ? 0.2 : andThen));
        if (lives) {
            fleet.world().timeline().after(seconds(0.1), () -> cutUntilDeath(box, deathsBefore, andThen));
        }
    }

    private void flood(BoxMachine box) {
        if (!box.agent().apps().awake().isEmpty()) {
            box.uplink().cut(seconds(0.2));
            fleet.world().timeline().after(seconds(0.1), () -> flood(box));
        }
    }

    private void killOwnerTwiceAfter(double seconds) {
        killOwnerAfter(seconds);
        killOwnerAfter(seconds);
    }

    private void killOwnerAfter(double seconds) {
        runFor(seconds);
        BoxMachine box = owner();
        box.powerOff();
        runUntilShopLeaves(box);
    }

    private Command deploy(Release release) {
        return fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("image", release.image("shop"))));
    }

    private void holdBackTheShop() {
        openFleet(6, 20, 8);
        visit(1, apps);
        runFor(90);
        harm(BoxMachine::powerOff);
        runUntil(() -> !heldBack().isEmpty());
        runFor(2);
    }

    private void visit(int from, int to) {
        IntStream.range(from, to).forEach(app -> edge().request(SimulatedFleet.hostname(app), false, _ -> {}));
        fleet.world().timeline().after(seconds(1), () -> visit(from, to));
    }

    private void harm(Consumer<BoxMachine> end) {
        doom(end);
        visit(0, 1);
    }

    private void doom(Consumer<BoxMachine> end) {
        var doomed = new HashSet<String>();
        fleet.watch(new Observer() {
            @Override
            public void delivered(Agent agent, Decision.Forward route, AppTenure app) {
                if (isHarmful
                        && app.app().name().equals(SHOP)
                        && doomed.add(agent.apps().incarnation())) {
                    fleet.world().timeline().after(seconds(harmsAfter), () -> {
                        lost.add(agent.machine().name());
                        end.accept(agent.machine());
                    });
                }
            }
        });
    }

    private List<String> heldBack() {
        return IntStream.range(0, history.roster().slots())
                .mapToObj(history::binding)
                .flatMap(binding -> binding.suspicion().heldBack().values().stream())
                .map(held -> held.app())
                .toList();
    }

    private void onlyTheShopIsHeldBack() {
        assertThat(heldBack()).containsExactly(SHOP);
        assertThat(status().boxes().stream().flatMap(box -> box.failingApps().stream()))
                .singleElement()
                .satisfies(app -> {
                    assertThat(app.app()).isEqualTo(SHOP);
                    assertThat(app.trouble()).contains("held back");
                });
        assertThat(get()).isEqualTo(new Answer.AppFailed("held-back"));
        IntStream.range(1, apps)
                .forEach(app -> assertThat(await(send(SimulatedFleet.hostname(app), false)))
                        .isInstanceOf(Answer.Served.class));
    }

    private void nobodyWasAccused() {
        assertThat(count(Event.APP_HELD_BACK)).isZero();
        everythingIsServed();
    }
}
