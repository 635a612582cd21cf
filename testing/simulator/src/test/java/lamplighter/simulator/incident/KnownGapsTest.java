package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth.Access;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.check.Milestone;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.AppState;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bugs that are open. Each test may fail only with a {@link Gap}, so a broken set-up or safety rule still fails the build. */
class KnownGapsTest extends Incident {
    private static final Settings RIDING = WITNESSED.withRideOut(true);

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;

        Gap(String promise) {
            super(promise);
        }
    }

    private static void demand(boolean kept, String promise) {
        if (!kept) {
            throw new Gap(promise);
        }
    }

    private void runWatchedBy(String checker, double length) {
        try {
            runFor(length);
        } catch (Violation violation) {
            demand(!violation.complaint().startsWith(checker), violation.complaint());
            throw violation;
        }
    }

    private boolean within(double limit, BooleanSupplier condition) {
        return fleet.runUntil(condition, seconds(limit));
    }

    /** It misses by little, and not in every draw, so there are several. */
    @Test
    @ExpectedToFail(value = "journal/bugs/K23-mass-death-in-an-outage.md", withExceptions = Gap.class)
    void aFewSurvivorsSealSixHundredBoxesSoonAfterAnOutageEndsInABrownOut() {
        for (seed = 3; seed < 33; seed++) {
            settle(600, 0, 600, Settings.DEFAULT);
            List<BoxMachine> survivors = bystanders().subList(0, 400);
            fleet.store().goAway(seconds(50), true);
            fleet.boxes().stream().filter(box -> !survivors.contains(box)).forEach(Machine::powerOff);
            worstBrownOut();

            runWatchedBy("DeathKnownIn45", 66);
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K24-deleted-beat-after-an-outage.md", withExceptions = Gap.class)
    void aDeadMemberWhoseBeatWasDeletedLeavesSoonAfterAnOutage() {
        open(12, 0);
        BoxMachine box = bystanders().getFirst();
        fleet.store().goAway(seconds(50), true);
        box.powerOff();
        wardens().forEach(Machine::powerOff);
        fleet.store().slow(seconds(0.5), FOR_GOOD);
        fleet.store().table().lose(Beat.key(box.name()));
        runFor(56);
        box.start();

        runWatchedBy("DeathKnownIn45", 30);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K25-box-lost-with-its-witnesses.md", withExceptions = Gap.class)
    void aRidingBoxThatDiesWithItsWitnessesIsReplacedWithoutAnOperator() {
        open(6, 3, 1, RIDING);
        runFor(10);
        BoxMachine dead = owner();
        dead.powerOff();
        fleet.edges().forEach(Machine::powerOff);
        runFor(5);
        fleet.edges().forEach(Machine::start);
        runFor(55);

        assertThat(owner()).isNotEqualTo(dead);
        demand(get() instanceof Answer.Served, "it is served within 60 s");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G123-early-commit-keeps-an-app-dark.md", withExceptions = Gap.class)
    void anAppThatCommitsAndExitsAsAnOutageBeginsWakesInTheRide() {
        open(6, 3, 1, RIDING);
        runFor(10);
        post();
        fleet.store().goAway(FOR_GOOD, true);
        commitAndExit(owner());
        runFor(40);

        demand(get() instanceof Answer.Served, "apps wake through an outage");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K1-forgotten-beat-seals-a-serving-box.md", withExceptions = Gap.class)
    void aBoxThatNobodyReachesIsNotSealedByAnOlderBeat() {
        open(8, 0, 32, lease(8));
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory life = lifeOf(box);
        String key = Beat.key(box.name());
        runUntilItHasBeaten(box);
        StoredObject seen = fleet.store().table().peek(key);
        long seenAt = life.lastBeatAt();
        box.uplink().cut(seconds(5));
        runUntil(() -> life.lastBeatAt() > seenAt);
        fleet.store().table().putBack(key, seen);
        runFor(0.3);
        box.uplink().cut(FOR_GOOD);

        demandOneServer(box);
    }

    /** With no edge there is no receipt, so the heir claims only after the roster's write. */
    @Test
    @ExpectedToFail(value = "journal/bugs/N4-forgotten-seal.md", withExceptions = Gap.class)
    void aPausedBoxDoesNotServeBesideItsHeirThoughItsSealIsForgotten() {
        open(8, 0, 32, lease(8));
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory life = lifeOf(box);
        String key = Beat.key(box.name());
        runUntilItHasBeaten(box);
        runFor(0.3);
        StoredObject unsealed = fleet.store().table().peek(key);
        box.uplink().cut(seconds(12));
        allBut(box).forEach(other -> other.uplink().delayRequests("put roster", seconds(8), seconds(15)));
        runFor(11.9); // Or a warden that had missed the seal could make another.
        assertThat(life.isSealed()).isTrue();
        fleet.store().table().putBack(key, unsealed);
        runUntil(() -> !fleet.store().table().peek(key).equals(unsealed));
        runFor(0.5);
        box.uplink().cut(FOR_GOOD);

        demandOneServer(box);
    }

    private void demandOneServer(BoxMachine box) {
        IncarnationHistory life = lifeOf(box);
        int slot = box.agent().wouldServe().getFirst().slot();
        runUntil(() -> history.owner(slot) != life);
        demand(!serves(box), "one box at a time serves an app");
    }

    /** By chance it takes thousands of spells, so one box is given that luck. */
    @Test
    @ExpectedToFail(value = "journal/bugs/F55-throttled-writes-seal-live-boxes.md", withExceptions = Gap.class)
    void aBoxWhoseWritesAllFailWhileMostOfEveryonesDoIsNotSealed() {
        open(6, 0);
        BoxMachine unlucky = bystanders().getFirst();
        fleet.store().refuse(Access.WRITE, Failure.Kind.UNAVAILABLE, 0.55, seconds(43));
        unlucky.uplink().delayRequests("put ", FOR_GOOD, seconds(43));

        demand(!within(60, () -> count(Event.SEALED) > 0), "a box that stayed up keeps its bindings");
    }

    /** Time is virtual, so this counts the tasks of the protocol thread, on which an idle agent spends its CPU. */
    @Test
    @ExpectedToFail(value = "journal/bugs/K27-boxes-short-of-cpu.md", withExceptions = Gap.class)
    void anIdleAgentHasAsLittleToDoAsItOnceHad() {
        open(12, 3, 120, Settings.DEFAULT);
        runFor(60);
        var tasks = new AtomicInteger();
        bystanders().getFirst().process().afterEachTask(tasks::incrementAndGet);
        runFor(120);

        demand(tasks.get() <= 6 * 120, "at most six tasks a second, where 0.3.0 ran five");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/F56-throttling-ends-a-ride-out.md", withExceptions = Gap.class)
    void aBoxThatStallsAsWritesBeginToBeThrottledRidesOnAfterwards() {
        open(3, 1, 1, RIDING);
        runFor(10);
        BoxMachine box = owner();
        box.pause(seconds(5));
        runFor(3);
        fleet.store().refuse(Access.WRITE, Failure.Kind.THROTTLED, 1, FOR_GOOD);
        runFor(30);

        demand(within(10, () -> serves(box)), "reads are served through an outage");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K33-gaps-in-a-ride-out.md", withExceptions = Gap.class)
    void aSlotThatIsBetweenOwnersIsServedThroughAnOutage() {
        open(6, 3, 1, RIDING);
        runFor(10);
        fleet.operator().drain(owner().name());
        runUntil(() -> owner() == null);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);

        demand(get() instanceof Answer.Served, "reads are served through an outage");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K33-gaps-in-a-ride-out.md", withExceptions = Gap.class)
    void aRideOutlastsTwoEdgesThatRebootTogether() {
        rideWithEdgesThatHaveDisks();
        List<EdgeMachine> two = fleet.edges().subList(1, 3);
        two.forEach(Machine::powerOff);
        runFor(1);
        two.forEach(Machine::start);
        runFor(30);

        demand(serves(owner()), "reads are served through an outage");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K52-command-makes-an-old-copy-look-current.md", withExceptions = Gap.class)
    void aNewBoxOnAnOldCopyStartsNoAppBesideARider() {
        open(2, 3, 1, WITNESSED);
        var backup = fleet.store().table().backup();
        complete(fleet.operator().set("ride-out", settings -> settings.withRideOut(true)));
        runFor(30);
        BoxMachine rider = owner();
        fleet.boxes().forEach(box -> box.uplink().cut(FOR_GOOD));
        fleet.edges().forEach(edge -> edge.uplink().cut(FOR_GOOD));
        runFor(1);
        fleet.store().table().restore(backup);
        BoxMachine stranger = fleet.addBox("dc", 1);
        stranger.isolate(FOR_GOOD);

        demand(!within(90, () -> serves(stranger) && serves(rider)), "one box serves an app");
    }

    private void rideWithEdgesThatHaveDisks() {
        build(6, 3, 12, RIDING, Set.of());
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(40);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(30);
        assertThat(fleet.boxes()).allMatch(this::serves);
    }

    @Test
    void anAppThatSleptThroughTwoDeathsIsNotHeldBackForTheThird() {
        loseTwoOwnersOfASleepingApp();
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runFor(2);

        loseTheOwnerAndBlameNobody();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K70-innocent-app-is-held-back.md", withExceptions = Gap.class)
    void norIsOneWhoseBoxesDieAsTheyStoreItsTurn() {
        loseTwoOwnersOfASleepingApp();

        for (int turn = 0; turn < 2; turn++) {
            var _ = send(false);
            runUntil(() -> shop().suspicion().trial() != null
                    && !shop().suspicion().trial().apps().isEmpty());
            loseTheOwnerAndBlameNobody();
            runFor(1);
        }
    }

    /** The second comes back, and replaces its beat before its heir can read that. */
    private void loseTwoOwnersOfASleepingApp() {
        settle(6, 1, 1, Settings.DEFAULT.withRebalance(false));
        loseTheOwnerAndBlameNobody();
        runFor(5);
        BoxMachine second = owner();
        long generation = shop().generation();
        fleet.boxes().forEach(box -> box.uplink().delayRequests("get apps/", seconds(12), seconds(15)));
        second.powerOff();
        second.start();
        runUntil(() -> shop().generation() > generation);
        runFor(1);
    }

    private void loseTheOwnerAndBlameNobody() {
        BoxMachine box = owner();
        box.powerOff();
        try {
            runUntilShopLeaves(box);
        } catch (Violation violation) {
            demand(!violation.getMessage().startsWith("BlameHasCause"), violation.getMessage());
            throw violation;
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K70-innocent-app-is-held-back.md", withExceptions = Gap.class)
    void anAppWhoseBoxIsKilledThreeTimesJustAfterItStartsIsServedAgain() {
        settle(4, 1, 1, Settings.DEFAULT);
        for (int kill = 0; kill < 3; kill++) {
            assertThat(get()).isInstanceOf(Answer.Served.class);
            runFor(4);
            BoxMachine box = owner();
            box.powerOff();
            runUntilShopLeaves(box);
            runFor(2);
        }
        runFor(120);

        demand(get() instanceof Answer.Served, "an app that did no harm needs no operator");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K70-innocent-app-is-held-back.md", withExceptions = Gap.class)
    void andSoIsOneWhoseBoxesAreBroughtBack() {
        settle(4, 1, 1, Settings.DEFAULT);
        for (int kill = 0; kill < 5; kill++) {
            long since = fleet.world().now();
            while (!(get() instanceof Answer.Served)) {
                demand(secondsSince(since) < 60, "an app that did no harm needs no operator");
                runFor(0.5);
            }
            runFor(4);
            BoxMachine box = owner();
            box.powerOff();
            fleet.world().timeline().after(seconds(15), box::start);
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K71-unmeasured-app-outgrows-a-full-box.md", withExceptions = Gap.class)
    void aBoxFullOfAppsInUseMakesRoomForALargeAppThatItHasNeverRun() {
        build(1, 1, 10, Settings.DEFAULT, Set.of());
        var small = new AppCost(90, seconds(0.1), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(
                app -> app.equals(SHOP) ? small.withMebibytes(500) : small, _ -> new BoxSize(1, 1000), FOR_GOOD));
        fleet.open();
        fleet.boxes().getFirst().hardware().limitRunsTo(512);
        runFor(20);
        for (int visit = 0; visit < 180; visit++) {
            assertThat(await(send(SimulatedFleet.hostname(1 + visit % 9), false)))
                    .isInstanceOf(Answer.Served.class);
            runFor(0.1);
        }
        get();

        demand(count(Milestone.KILLED_FOR_MEMORY) == 0, "a start waits for room, and the kernel kills nobody");
    }

    @Test
    void anAppThatTakesSixMinutesToBringEachBoxDownIsHeldBack() {
        settle(8, 1, 1, Settings.DEFAULT);
        for (int lost = 0; get() instanceof Answer.Served; lost++) {
            demand(lost < 4, "a harmful app costs four boxes at most");
            for (int visit = 0; visit < 36; visit++) {
                runFor(10);
                assertThat(get()).isInstanceOf(Answer.Served.class);
            }
            BoxMachine box = owner();
            box.powerOff();
            runUntilShopLeaves(box);
            runFor(5);
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K21-many-slots-in-a-brown-out.md", withExceptions = Gap.class)
    void aFleetThatHasOutgrownItsBudgetIsReboundOnTimeInABrownOut() {
        Settings settings = Settings.DEFAULT.withBudget(150);
        int slots = new Deadlines(new Timings(settings, 6), 1).mostSlots(16_384);
        settle(6, 0, slots, settings);
        for (int box = 6; box < 150; box++) {
            fleet.addBox(fleet.spec().pools().get(box % 3).name(), 1);
            runFor(1);
        }
        runFor(300);
        worstBrownOut();
        runFor(5);
        pool(0).forEach(Machine::powerOff);
        pool(1).forEach(Machine::powerOff);
        long lostAt = fleet.world().now();
        runFor(1);

        assertThat(within(300, () -> slotsServed() == slots)).isTrue();
        demand(secondsSince(lostAt) <= 60, "every hostname is rebound within 60 s");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K15-owner-discards-the-only-copy.md", withExceptions = Gap.class)
    void stateOutlastsTheLossOfItsObjectAndItsOwnerTogether() {
        open(3, 1);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        String key = Binding.key(shop().slot());
        owner().powerOff();
        fleet.store().table().lose(key);
        runFor(90);

        demand(get() instanceof Answer.Served, "a confirmed commit is kept");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/N27-apps-that-would-just-fit-are-refused.md", withExceptions = Gap.class)
    void aSurvivorServesAppsThatFillAllButAFiftiethOfItsMemory() {
        build(2, 1, 20, Settings.DEFAULT, Set.of());
        var cost = new AppCost(49, seconds(2), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> new BoxSize(4, 1000), FOR_GOOD));
        fleet.open();
        runFor(20);
        failuresOfVisitsTo(20, 60);
        assertThat(failuresOfVisitsTo(20, 60)).isZero();
        owner().powerOff();
        failuresOfVisitsTo(20, 120);

        demand(failuresOfVisitsTo(20, 60) == 0, "apps that fit in the memory are served");
    }

    private int failuresOfVisitsTo(int apps, int length) {
        var failures = new AtomicInteger();
        for (int visit = 0; visit < apps * length; visit++) {
            var _ = send(SimulatedFleet.hostname(visit % apps), false)
                    .thenAccept(answer -> failures.addAndGet(answer instanceof Answer.Served ? 0 : 1));
            runFor(1.0 / apps);
        }
        return failures.get();
    }

    /** A twentieth of 10,000 boxes, and of their budget. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/K72-huge-fleet-with-no-edge-congests-the-bucket.md",
            withExceptions = Gap.class)
    void aHugeFleetThatLosesItsEdgesStaysWithinItsBudget() {
        settle(500, 1, 500, Settings.DEFAULT.withBudget(150));
        runFor(60);
        fleet.store().throttle(150, FOR_GOOD);
        long lapses = count(Event.LAPSED);
        runFor(30);
        assertThat(count(Event.LAPSED)).isEqualTo(lapses);
        edge().powerOff();

        demand(!within(120, () -> count(Event.LAPSED) > lapses), "no lease lapses on a healthy bucket");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K96-box-has-no-witnesses-in-an-upgrade.md", withExceptions = Gap.class)
    void aWitnessedBoxThatIsLostAsItIsUpgradedIsReplacedAsSoonAsAnyOther() {
        open(6, 3, 1, RIDING.withWitnessLeaseMillis(1000));
        BoxMachine box = owner();
        box.agent().upgrade();
        runUntil(() -> box.agent().upgrades() == 1);

        box.powerOff();
        double seconds = runUntilShopLeaves(box);

        demand(seconds < 3, "witnesses have a lost box replaced within seconds");
    }

    @Test
    void anEdgeWithTheOldAddressHaltsNoFleetThatWasRecoveredAfterAMove() {
        for (seed = 1; seed <= 12; seed++) { // The edge's first reads race, so there are several draws.
            restartAnEdgeAfterAMoveAndARecovery();
        }
    }

    private void restartAnEdgeAfterAMoveAndARecovery() {
        build(FleetSpec.of(3, 1, 6, 2, RIDING.withRide(seconds(35)), Set.of()));
        fleet.allowMoves();
        fleet.giveEdgesDisks();
        fleet.open();
        runFor(20);
        fleet.store().whereabouts().add("s3://second", Set.of());
        complete(fleet.operator().moveCluster(fleet.store().whereabouts().address(), "s3://second"));
        fleet.store().table().restore(Map.of());
        runFor(10);
        fleet.operator().noteNoneCutOff();
        fleet.operator().recover(_ -> {});
        assertThat(within(300, () -> !fleet.operator().isRecovering())).isTrue();
        runFor(60);
        assertThat(history.roster().members()).hasSize(3);
        long deaths = count(Event.DIED);

        edge().kill();
        edge().uplink().cut(seconds(28));
        edge().start();

        demand(!within(60, () -> count(Event.DIED) > deaths), "a sound bucket halts no box");
    }

    /** A campaign gives a fleet 130 s from its last fault, which may be damage that calls for a second recovery. */
    @Test
    @ExpectedToFail(value = "journal/bugs/G200-two-recoveries-outlast-the-last-check.md", withExceptions = Gap.class)
    void sixHundredBoxesServeSoonAfterDamageThatComesAsARecoveryBegins() {
        settle(600, 0, 8192, WITNESSED.withRide(seconds(25)));
        fleet.store().slow(seconds(0.1), FOR_GOOD); // As in an unfinished move, where a call may ask two buckets.
        long began = fleet.world().now();
        fleet.operator().recover(_ -> {});
        fleet.operator().noteDamage();

        assertThat(within(300, () -> !fleet.operator().isRecovering())).isTrue();
        long recovered = fleet.world().now();
        while (slotsServed() < 8192) {
            assertThat(secondsSince(recovered)).isLessThan(60);
            runFor(1);
        }
        demand(secondsSince(began) <= 130, "it serves by the campaign's last check");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G18-heir-serves-a-binding-that-went-back.md", withExceptions = Gap.class)
    void anHeirServesNoOldStateThoughNoBeatOrEdgeCanTellOfTheForgottenCommit() {
        open(3, 1);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        BoxMachine owner = owner();
        String key = Binding.key(shop().slot());
        runUntilItHasBeaten(owner);
        long lastBeat = lifeOf(owner).lastBeatAt();
        StoredObject earlier = fleet.store().table().peek(key);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        long confirmed = shopsCount();
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(2);
        assertThat(lifeOf(owner).lastBeatAt()).isEqualTo(lastBeat);

        fleet.store().table().putBack(key, earlier);
        owner.powerOff();
        edge().powerOff();
        edge().wipe();
        edge().start();
        var wokeWith = new HashSet<Long>();
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure run, byte[] state) {
                wokeWith.add(AppState.countIn(state));
            }
        });
        runFor(60);
        get();

        demand(wokeWith.stream().allMatch(count -> count >= confirmed), "an app wakes with its last confirmed commit");
    }

    /** As MinIO does when two wardens in turn die while they write it. */
    @Test
    @ExpectedToFail(value = "journal/bugs/F62-minio-lock-stalls-every-commit.md", withExceptions = Gap.class)
    void aDeathIsKnownInTimeThoughTheStoreLocksTheRosterTwiceForThirtySeconds() {
        open(6, 0);
        for (String call : List.of("get roster", "put roster")) {
            fleet.boxes().forEach(box -> box.uplink().delayRequests(call, seconds(60), seconds(60)));
        }
        bystanders().getFirst().powerOff();

        demand(within(45, () -> history.roster().members().size() == 5), "a death is known within 45 s");
    }

    /** A tenth of 3,000 boxes, of their slots, and of their budget. */
    @Test
    @ExpectedToFail(value = "journal/bugs/K34-commits-at-3000-boxes.md", withExceptions = Gap.class)
    void aStormOfCommitsStretchesNoLeaseInALargeFleet() {
        settle(300, 1, 819, Settings.DEFAULT.withBudget(300));
        fleet.store().throttle(300, FOR_GOOD);
        runFor(30);
        long usual = history.roster().timings().lease().toMillis();
        BooleanSupplier stretched = () ->
                fleet.boxes().stream().anyMatch(box -> lifeOf(box).lastBeat().leaseMillis() > usual);
        assertThat(stretched.getAsBoolean()).isFalse();
        new Traffic(fleet, 819, 600, 0, 1, (_, _) -> {});
        runFor(30);

        demand(!stretched.getAsBoolean() && count(AppTenure.Commit.UNKNOWN) == 0, "no longer lease, and no time-out");
    }
}
