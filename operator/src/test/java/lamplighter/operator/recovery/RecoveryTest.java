package lamplighter.operator.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.PausedPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final String HOSTNAME = "a0.example";
    private static final byte[] GARBAGE = "{\"garbage".getBytes(UTF_8);

    private final TestCluster cluster = new TestCluster(1, 16);
    private final TestWorld world = cluster.world;

    @BeforeEach
    void aFleetWithState() {
        cluster.add(TestCluster.numbered("a", 700));
        cluster.startBoxes("a", "b");
        cluster.commit(HOSTNAME, "orders");
    }

    @Test
    void aClusterWhosePrefixIsBeatsIsLeftAlone() {
        var neighbour = new TreeMap<String, byte[]>();
        world.keys("").forEach(key -> neighbour.put(Beat.PREFIX + key, world.body(key)));
        neighbour.put("beats/edges", "{\"edges\":[]}".getBytes(UTF_8));
        neighbour.forEach(world::store);

        assertThat(cluster.recover().boxesFenced()).isEqualTo(2);
        world.runFor(Duration.ofMinutes(3));

        assertThat(cluster.state(HOSTNAME)).isEqualTo("orders");
        neighbour.forEach((key, body) -> assertThat(world.body(key)).as(key).isEqualTo(body));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "roster", "beats/a", "apps/5", "catalog/pages/", "catalog/head"})
    void oneObjectDeletedAndThenCorruptLosesNothingElse(String prefix) {
        List<HostRow> before = cluster.rows();
        for (Consumer<String> damage : List.<Consumer<String>>of(world::erase, key -> world.store(key, GARBAGE))) {
            long generation = cluster.serving(HOSTNAME).generation();
            damage.accept(world.keys(prefix).getFirst());

            cluster.recover();

            assertThat(cluster.serving(HOSTNAME).generation()).isGreaterThan(generation);
            assertThat(cluster.state(HOSTNAME)).isEqualTo("orders");
            assertThat(cluster.rows())
                    .usingRecursiveFieldByFieldElementComparatorIgnoringFields("grant", "version")
                    .isEqualTo(before);
        }
    }

    @Test
    void aLostHeadLosesNoChangeThatWasConfirmed() {
        cluster.remove("a1.example");
        cluster.replace("a2.example", "other");
        var added = cluster.changes.add(TestCluster.numbered("last", 1), false, Progress.NONE);
        var _ = added.thenRun(() -> world.erase(CatalogHead.KEY));
        world.await(added);

        assertThat(cluster.recover().losses()).isEmpty();
        world.erase(CatalogHead.KEY);
        assertThat(cluster.recover().losses()).isEmpty();

        assertThat(cluster.rows())
                .hasSize(700)
                .extracting(row -> row.name() + " " + row.app())
                .contains("last0.example last0.example", "a2.example other")
                .doesNotContain("a1.example a1.example");
    }

    @Test
    void aChangeThatIsRepeatedAfterAnInterruptionIsAsSafeAsAnyOther() {
        TestWorld.Machine interrupted = world.machine("interrupted");
        long before = cluster.head().version();
        var _ = new HostChanges(interrupted.context()).add(TestCluster.numbered("last", 1), false, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > before);
        interrupted.kill();
        assertThat(cluster.add(TestCluster.numbered("last", 1)).unchanged()).isOne();

        world.erase(CatalogHead.KEY);
        cluster.recover();

        assertThat(cluster.rows()).hasSize(701);
    }

    @Test
    void aHeadThatAloneWentBackIsBroughtForward() {
        byte[] older = world.body(CatalogHead.KEY);
        cluster.add("last.example", null);
        world.store(CatalogHead.KEY, older);

        assertThat(cluster.recover().hostnames()).isEqualTo(701);
    }

    @Test
    void initDoesNotPaperOverALostHead() {
        world.erase(CatalogHead.KEY);
        world.erase(Cluster.KEY);

        assertThatThrownBy(() -> world.await(Init.run(cluster.context, 16)))
                .hasMessageContaining("lamplighter recover");
        assertThat(cluster.recover().hostnames()).isEqualTo(700);
    }

    @Test
    void aLostRosterLosesNeitherSettingsNorDrains() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));
        world.await(Draining.drain(cluster.context, "b", Duration.ofMinutes(1), Progress.NONE));
        world.erase(RosterHead.KEY);

        assertThat(cluster.recover().losses()).isEmpty();

        assertThat(cluster.status().roster().settings().budget()).isEqualTo(900);
        assertThat(cluster.status().roster().drained()).containsExactly("b");
    }

    @Test
    void theSettingsThatBoxesKnowOutrankAnOlderRosterHoweverOftenThatIsHalted() {
        Runnable restore = world.backUp();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));
        world.runFor(Duration.ofSeconds(3));
        restore.run();
        world.runFor(Duration.ofSeconds(3));

        cluster.recover();

        assertThat(cluster.status().roster().settings().budget()).isEqualTo(900);
    }

    @Test
    void andABoxThatStartsOnThatRosterDoesNotReplaceThem() {
        Runnable restore = world.backUp();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));
        world.runFor(Duration.ofSeconds(3));
        restore.run();
        world.runFor(Duration.ofSeconds(3));

        var recovery = Recovery.run(cluster.context, RiderPolicy.USUAL, Progress.NONE);
        world.runFor(Duration.ofSeconds(3));
        cluster.launchBox("test", "late");
        world.await(recovery);

        assertThat(cluster.status().roster().settings().budget()).isEqualTo(900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLowBudgetThatOutlivesItsCatalogCapsTheSlotsAgain(boolean emptied) {
        world.await(cluster.changes.raiseSlotLimit(CatalogHead.DEFAULT_SLOTS));
        Runnable restore = emptied ? () -> world.keys("").forEach(world::erase) : world.backUp();
        Settings low = world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(100)));
        world.runFor(Duration.ofSeconds(3));
        restore.run();
        world.runFor(Duration.ofSeconds(3));

        Recovery.Result result = cluster.recover();

        assertThat(result.losses()).anyMatch(loss -> loss.contains("slots was lowered from 8192"));
        assertThat(result.boxesFenced()).isEqualTo(emptied ? 0 : 2);
        assertThat(new Deadlines(
                                new Timings(low, result.boxesFenced()),
                                cluster.head().slotLimit())
                        .objection())
                .isEmpty();
    }

    @Test
    void soDoesOneThatOnlyTheCatalogHasMissed() {
        world.await(cluster.changes.raiseSlotLimit(CatalogHead.DEFAULT_SLOTS));
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(100)));

        assertThat(cluster.recover().losses()).anyMatch(loss -> loss.contains("slots was lowered from 8192"));
        cluster.settle();
        assertThat(cluster.recover().losses()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void butAnOlderCopyOutranksNoLaterSetting(int secondsSince) {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(800)));
        byte[] copy = world.body(RosterChoices.KEY);
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));
        world.runFor(Duration.ofSeconds(secondsSince));
        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofSeconds(1));
        world.store(RosterChoices.KEY, copy);

        cluster.recover();

        assertThat(cluster.status().roster().settings().budget()).isEqualTo(900);
    }

    @Test
    void afterAnOldDiskGenerationsExceedThoseThatItForgot() {
        Runnable restore = world.backUp();
        for (int i = 0; i < 3; i++) {
            cluster.remove(HOSTNAME);
            cluster.add(HOSTNAME, HOSTNAME);
        }
        long forgotten = cluster.serving(HOSTNAME).generation();
        restore.run();
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().allServed()).isFalse();
        assertThatThrownBy(() -> cluster.add("new.example", null)).hasMessageContaining("lamplighter recover");

        assertThat(cluster.recover().losses()).isEmpty();

        assertThat(cluster.serving(HOSTNAME).generation()).isGreaterThan(forgotten);
    }

    @Test
    void afterAnEmptyDiskNoBoxServesWhenTheRecoveryEnds() {
        var routed = new TestCluster.Routed(HOSTNAME, cluster.routed(HOSTNAME).app(), Long.MAX_VALUE);
        long generation = cluster.serving(HOSTNAME).generation();
        world.keys("").forEach(world::erase);

        assertThat(cluster.recover().hostnames()).isZero();
        assertThat(cluster.admitting(routed)).isEmpty();

        world.await(new HostChanges(cluster.context).add(TestCluster.numbered("a", 1), false, Progress.NONE));
        assertThat(cluster.serving(HOSTNAME).generation()).isGreaterThan(generation);
    }

    @Test
    void withTheWholeCatalogLostAnImportFindsTheStateAgain() {
        cluster.commit("a7.example", "letters");
        world.keys("catalog/").forEach(world::erase);

        assertThat(cluster.recover().losses())
                .asString()
                .contains("import your list again", "no hostname: a0.example, a7.example");

        assertThatThrownBy(() -> cluster.add("a7.example", null)).hasMessageContaining("keeps its state");
        cluster.add("a7.example", "a7.example");
        assertThat(cluster.state("a7.example")).isEqualTo("letters");
    }

    @Test
    void stateThatIsRestoredAfterAFirstRecoveryIsKeptByTheSecond() {
        restoreTheSlotsAfterARecovery();

        theSecondRecoveryKeepsTheState();
    }

    private void restoreTheSlotsAfterARecovery() {
        var slots = new TreeMap<String, byte[]>();
        world.keys("apps/").forEach(key -> slots.put(key, world.body(key)));
        world.keys("").forEach(world::erase);
        world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        slots.forEach(world::store);
    }

    private void theSecondRecoveryKeepsTheState() {
        assertThat(cluster.recover().losses()).noneMatch(loss -> loss.contains("slots were missing"));

        world.await(new HostChanges(cluster.context)
                .add(List.of(new Assignment(HOSTNAME, HOSTNAME)), false, Progress.NONE));
        assertThat(cluster.state(HOSTNAME)).isEqualTo("orders");
    }

    @Test
    void andAnAppThatIsAddedInBetweenDoesNotGetIt() {
        AppId former = cluster.routed(HOSTNAME).app().id();
        restoreTheSlotsAfterARecovery();
        world.await(new HostChanges(cluster.context).add(TestCluster.numbered("a", 1), false, Progress.NONE));

        assertThat(cluster.recover().losses()).anyMatch(loss -> loss.contains("recovered-" + former));
        assertThat(cluster.state(HOSTNAME)).isNull();
        world.await(new HostChanges(cluster.context)
                .add(List.of(new Assignment("former.example", "recovered-" + former)), false, Progress.NONE));
        assertThat(cluster.state("former.example")).isEqualTo("orders");
    }

    @Test
    void anOldBucketThatNoBoxVouchesForNeedsTheOperatorsWord() {
        Runnable restore = world.backUp();
        turnRideOutOn();
        List.of("a", "b").forEach(cluster::powerOff);
        restore.run();

        assertThatThrownBy(cluster::recover).hasMessageContainingAll("old copy", "--none-cut-off");
        assertThatThrownBy(cluster::recover).as("its own halt is no evidence").hasMessageContaining("--none-cut-off");
    }

    @Test
    void soDoesOneThatACommandHasJustAmended() {
        Runnable restore = world.backUp();
        turnRideOutOn();
        List.of("a", "b").forEach(cluster::powerOff);
        restore.run();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));

        assertThatThrownBy(cluster::recover).hasMessageContainingAll("old copy", "--none-cut-off");
    }

    @Test
    void soDoesOneFromJustBeforeRideOutWasTurnedOn() {
        world.await(RideNotice.give(cluster.context, Settings.LONGEST_RIDE, Progress.NONE));
        List.of("a", "b").forEach(cluster::powerOff);

        assertThatThrownBy(cluster::recover).hasMessageContainingAll("ride-out is on, or has been", "--none-cut-off");
    }

    @Test
    void aBoxThatHasRunThroughoutVouchesForAnOldBucket() {
        Runnable restore = world.backUp();
        world.runFor(Duration.ofMinutes(5));
        restore.run();
        world.runFor(Duration.ofMinutes(5));

        cluster.recover();

        assertThat(cluster.state(HOSTNAME)).isEqualTo("orders");
    }

    private void turnRideOutOn() {
        world.await(RideNotice.give(cluster.context, Settings.LONGEST_RIDE, Progress.NONE));
        world.await(ClusterSettings.set(
                cluster.context, settings -> settings.withWitness(true).withRideOut(true)));
    }

    @Test
    void settingsSurviveAndAnInterruptedRecoveryIsFinishedByTheNext() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));
        TestWorld.Machine interrupted = world.machine("interrupted");
        var _ = Recovery.run(interrupted.context(), RiderPolicy.USUAL, Progress.NONE);
        world.runFor(Duration.ofSeconds(10));
        interrupted.kill();
        assertThat(cluster.status().roster().halt()).contains("has not finished");

        cluster.recover();

        assertThat(cluster.state(HOSTNAME)).isEqualTo("orders");
        assertThat(cluster.status().roster().settings().budget()).isEqualTo(900);
    }

    @Test
    void aCommitThatWasOnItsWayCannotLandAfterTheRecovery() {
        String key = Binding.key(cluster.routed(HOSTNAME).app().slot());
        var late = new Write(
                key,
                world.await(Futures.object(cluster.context, key)).orElseThrow().tag(),
                GARBAGE);
        List.of("a", "b").forEach(cluster::powerOff);

        cluster.recover();

        var outcome = new CompletableFuture<PutResult>();
        cluster.context.bucket().put(late, outcome::complete);
        assertThat(world.await(outcome)).isInstanceOf(PutResult.Refused.class);
    }

    @Test
    void generationsRiseThoughTheStoresClockSteppedBackAndTheBucketWasEmptied() {
        world.setClockStep(Duration.ofMinutes(10));
        world.runFor(Duration.ofSeconds(20)); // A box that meets the step and the halt together vouches for nothing.

        cluster.recover();
        for (int i = 0; i < 3; i++) {
            cluster.remove(HOSTNAME);
            cluster.add(HOSTNAME, HOSTNAME);
        }
        long generation = cluster.serving(HOSTNAME).generation();
        world.setClockStep(Duration.ZERO);
        world.keys("").forEach(world::erase);

        assertThat(cluster.recover().floor()).isGreaterThan(generation);
    }

    @Test
    void initRefusesABucketThatWasEmptiedUnderAFleet() {
        world.keys("").forEach(world::erase);
        world.runFor(Duration.ofSeconds(3));
        List.of("a", "b").forEach(cluster::powerOff);

        assertThatThrownBy(() -> world.await(Init.run(cluster.context, 16)))
                .hasMessageContaining("lamplighter recover");
    }

    @Test
    void aRecoveryThatIsRefusedLeavesAnEmptyBucketEmpty() {
        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofSeconds(1));
        world.keys("").forEach(world::erase);

        assertThatThrownBy(cluster::recover).hasMessageContaining("--none-cut-off");

        assertThat(world.keys("")).isEmpty();
    }

    @Test
    void aBeatThatRidesOutStopsARecoveryThoughRideOutIsOff() {
        var profile = new Profile("cut-off", "pool", "cut-off:1", "key", 1, "test");
        var term = new WitnessTerm(1, List.of("edge"), 3500, 86_400_000, false);
        world.store(
                Beat.key("cut-off"),
                Beat.standIn("rider", profile, BoxState.SERVING, 1, term)
                        .replacing(null)
                        .body());

        assertThatThrownBy(cluster::recover).hasMessageContainingAll("cut-off says", "--none-cut-off");
        assertThat(cluster.status().roster().halt()).isNull();
    }

    @Test
    void aClusterWhoseSettingsNobodyHasChangedLosesNothingWithItsRoster() {
        var untouched = new TestCluster(1, 4);
        untouched.add("shop.example", null);
        untouched.world.erase(RosterHead.KEY);

        assertThat(untouched
                        .world
                        .await(Recovery.run(untouched.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .losses())
                .isEmpty();
    }

    @Test
    void withNoSettingsLeftARecoveryNeedsTheOperatorsWord() {
        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofSeconds(1));
        world.keys("").forEach(world::erase);

        assertThatThrownBy(cluster::recover).hasMessageContainingAll("lost its settings", "--none-cut-off");
        assertThat(world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .losses())
                .anyMatch(loss -> loss.contains("at their defaults"));
    }

    @Test
    void lossesThatAnInterruptedRecoveryRepairedAreReportedOnceByTheNext() {
        List.of("a", "b").forEach(cluster::powerOff);
        List.of("apps/5", CatalogHead.KEY, CatalogHead.COPY_KEY).forEach(world::erase);
        TestWorld.Machine interrupted = world.machine("interrupted");
        var _ = Recovery.run(interrupted.context(), RiderPolicy.USUAL, Progress.NONE);
        world.runUntil(() -> !world.keys(CatalogHead.KEY).isEmpty());
        interrupted.kill();

        assertThat(String.join("\n", cluster.recover().losses())).contains("apps/5", "import your list again");
        assertThat(cluster.recover().losses()).isEmpty();
        assertThat(world.takeCalls())
                .as("the operator's policy allows no delete there")
                .noneMatch(call -> call.kind().equals("delete") && call.key().equals("rosters/losses"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"list beats/", "get beats/a", "put beats/a"})
    void aRecoveryThatStallsBeforeItsBarsLeavesTheFleetThatAnotherHasRestarted(String call) {
        boolean[] hasHalted = {false};
        var path = new PausedPath(
                world,
                made -> {
                    hasHalted[0] |= made.equals("put roster");
                    return hasHalted[0] && made.equals(call);
                },
                0);
        var stalled = Recovery.run(path.context(), RiderPolicy.NONE_CUT_OFF, Progress.NONE);
        world.runUntil(path::isPaused);
        cluster.recover();
        long generation = cluster.serving(HOSTNAME).generation();
        var members = cluster.status().roster().members().stream()
                .map(Member::incarnation)
                .toList();
        assertThat(stalled).isNotDone();

        path.resume();

        assertThatThrownBy(() -> world.await(stalled)).hasMessageContaining("another recovery has taken over");
        world.runFor(Duration.ofMinutes(1));
        assertThat(cluster.status().roster().members())
                .extracting(Member::incarnation)
                .isEqualTo(members);
        assertThat(cluster.serving(HOSTNAME).generation()).isEqualTo(generation);
    }

    @Test
    void slotsThatAnInterruptedImportNeverMadeAreNotLost() {
        world.store(
                Binding.key(20),
                Binding.blank(20, "import", new StoreTime(0)).replacing(null).body());

        assertThat(cluster.recover().losses()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "a.bak"})
    void aBeatUnderAnotherNameIsMerelyCorrupt(String name) {
        cluster.powerOff("b");
        world.runFor(Duration.ofSeconds(1));
        world.store(Beat.key(name), world.body(Beat.key("a")));

        assertThat(cluster.recover().losses()).isEmpty();
        assertThat(cluster.state(HOSTNAME)).isEqualTo("orders");
    }
}
