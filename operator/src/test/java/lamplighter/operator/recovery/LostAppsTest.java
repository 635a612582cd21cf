package lamplighter.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State that the bucket loses never turns into an empty app by itself. */
class LostAppsTest {
    private static final String SHOP = "app0.example";

    private final TestCluster cluster = new TestCluster(1, 2);
    private final TestWorld world = cluster.world;
    private final List<String> apps =
            TestCluster.numbered("app", 24).stream().map(Assignment::hostname).toList();

    @BeforeEach
    void aFleetWithPagesOfStateHasStopped() {
        cluster.add(TestCluster.numbered("app", apps.size()));
        cluster.startBoxes("a");
        apps.forEach(app -> cluster.commit(app, stateOf(app)));
        world.runFor(Duration.ofMinutes(3));
        cluster.shutDown("a");
    }

    @Test
    void theAppsOfALostBindingAreRefusedByNameUntilThatIsConfirmed() {
        int slot = cluster.routed(SHOP).app().slot();
        List<String> lost = loseShopsSlot();

        assertThat(lost).hasSize(12).allMatch(app -> cluster.routed(app).app().slot() == slot);
        assertThat(cluster.status().lostApps()).isEqualTo(lost);
        assertThat(cluster.recover().lostApps()).isEqualTo(lost);
        assertOnlyLost(lost);

        assertThat(confirm(List.of(SHOP))).containsExactly(SHOP);
        assertThat(cluster.state(SHOP)).isNull();
        assertThat(cluster.status().lostApps()).hasSize(11).doesNotContain(SHOP);
        assertThat(confirm(null)).hasSize(11);

        cluster.settle();
        world.takeCalls();
        assertThat(cluster.status().lostApps()).isEmpty();
        assertThat(world.takeCalls())
                .noneMatch(
                        call -> call.machine().equals("operator") && call.key().startsWith(Binding.PREFIX));
    }

    @Test
    void theyAreStillNamedOnceTheyHaveMoved() {
        List<String> lost = loseShopsSlot();

        world.await(TestCluster.moveApp(cluster.changes, cluster.routed(SHOP).app(), 1));

        assertThat(cluster.status().lostApps()).isEqualTo(lost);
        confirm(lost.stream().filter(app -> !app.equals(SHOP)).toList());
        assertThat(cluster.status().lostApps()).containsExactly(SHOP);
    }

    @Test
    void noRemedyReportsSuccessWhileABindingIsMissing() {
        var archive = new ArchiveInMemory(new TreeMap<>());
        world.await(Backup.run(cluster.context, archive, Progress.NONE));
        world.erase(Binding.key(1));

        assertThatThrownBy(() -> world.await(LostStateRestore.run(cluster.context, archive, Progress.NONE)))
                .hasMessageContainingAll("apps/1", "'lamplighter recover'");
        assertThatThrownBy(() -> confirm(null)).hasMessageContainingAll("apps/1", "'lamplighter recover'");
    }

    @Test
    void aLostPageCostsOnlyTheAppsInIt() {
        world.erase(world.keys(StatePage.PREFIX).getFirst());

        List<String> lost = cluster.recover().lostApps();
        cluster.startBoxes("b");

        assertThat(lost).hasSizeBetween(1, 4);
        assertOnlyLost(lost);
        cluster.add(TestCluster.numbered("new", 40));
        TestCluster.numbered("new", 40)
                .forEach(added -> assertThat(cluster.state(added.hostname())).isNull());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onceItsAppsAreMendedALostPageRefusesNoNewApp(boolean isOwned) {
        world.keys(StatePage.PREFIX).stream().limit(2).forEach(world::erase);
        if (isOwned) {
            cluster.startBoxes("b");
        }
        List<String> lost = world.await(Session.once(cluster.context, LostApps::search)).stream()
                .map(AppRow::name)
                .toList();
        assertThat(lost).hasSizeGreaterThan(1);

        confirm(lost.subList(0, 1));
        assertThat(confirm(null)).containsExactlyElementsOf(lost.subList(1, lost.size()));

        cluster.add(TestCluster.numbered("new", 40));
        cluster.startBoxes("c");
        TestCluster.numbered("new", 40)
                .forEach(added -> assertThat(cluster.state(added.hostname())).isNull());
        apps.forEach(app -> assertThat(cluster.state(app)).isEqualTo(lost.contains(app) ? null : stateOf(app)));
        assertThat(cluster.explain(lost.getFirst()).binding().state().needsFolding())
                .isFalse();
    }

    @Test
    void anOwnerWritesBackTheLostPagesThatItsSweepMisses() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofSeconds(20));
        List<String> pages = world.keys(StatePage.PREFIX);
        pages.forEach(world::erase);

        world.runFor(Duration.ofMinutes(2));

        assertThat(world.keys(StatePage.PREFIX)).isEqualTo(pages);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "state/.*",
                "apps/.*",
                "state/0/.*|apps/1|catalog/head",
                "cluster|state/.*",
                "cluster|apps/.*",
                "apps/.*|state/.*"
            })
    void aRecoveryLosesNothingThatARunningOwnerHas(String lost) {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.keys("").stream().filter(key -> key.matches(lost)).forEach(world::erase);

        assertThat(cluster.recover().lostApps()).isEmpty();

        assertOnlyLost(List.of());
    }

    @Test
    void norIfTheClusterObjectWasPutBackByHand() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.store(Cluster.KEY, world.body(Cluster.KEY));
        world.keys(StatePage.PREFIX).forEach(world::erase);

        assertThat(cluster.recover().lostApps()).isEmpty();

        assertOnlyLost(List.of());
    }

    @Test
    void norIfTheRostersSnapshotIsLostToo() {
        cluster.startBoxes("b");
        while (snapshots().isEmpty()) {
            world.await(Session.once(
                    cluster.context, session -> session.bindingWrites().touch(0)));
            world.runFor(Duration.ofSeconds(1));
        }
        world.runFor(Duration.ofMinutes(3));
        snapshots().forEach(world::erase);
        world.keys(StatePage.PREFIX).forEach(world::erase);
        world.erase(Binding.key(0));

        assertThat(world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .lostApps())
                .isEmpty();

        assertOnlyLost(List.of());
    }

    private List<String> snapshots() {
        return world.keys(RosterHead.SNAPSHOTS).stream()
                .filter(key -> RosterHead.Snapshot.epochOfKey(key).isPresent())
                .toList();
    }

    @Test
    void aBoxWritesLostPagesBackBeforeItIsUpgradedInPlace() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        List<String> pages = world.keys(StatePage.PREFIX);
        pages.forEach(world::erase);

        world.runUntil(() -> cluster.box("b").settle() == null);

        assertThat(world.keys(StatePage.PREFIX)).isEqualTo(pages);
    }

    @Test
    void andBeforeItHandsTheirSlotsOver() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.keys(StatePage.PREFIX).forEach(world::erase);

        cluster.shutDown("b");
        cluster.startBoxes("c");

        assertOnlyLost(List.of());
    }

    @Test
    void aBackupHasWhatOnlyAnOwnerStillHolds() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.erase(world.keys(StatePage.PREFIX).getFirst());

        assertThat(lostInABackup()).isEmpty();
    }

    @Test
    void alsoIfThePagesAreCorrupt() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.keys(StatePage.PREFIX).forEach(this::corrupt);

        assertThat(lostInABackup()).isEmpty();
    }

    @Test
    void aBackupNamesWhatItsOwnerLacksToo() {
        world.erase(world.keys(StatePage.PREFIX).getFirst());
        cluster.startBoxes("b");

        assertThat(lostInABackup()).hasSizeBetween(1, 4);
    }

    @Test
    void aHandoverWritesCorruptPagesBack() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.keys(StatePage.PREFIX).forEach(this::corrupt);

        cluster.shutDown("b");
        cluster.startBoxes("c");

        assertOnlyLost(List.of());
    }

    @Test
    void aSlotServesOnUntilItsPagesCanBeChecked() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        AppTenure shop = cluster.serving(SHOP);
        var route = cluster.routed(SHOP);
        world.keys(StatePage.PREFIX).forEach(world::erase);
        world.failUnder(StatePage.PREFIX);
        var drained = new CompletableFuture<Void>();
        cluster.box("b").drain(() -> drained.complete(null));

        world.runFor(Duration.ofSeconds(40));
        assertThat(drained).isNotDone();
        assertThat(cluster.admitting(route)).containsExactly(shop);
        assertThat(cluster.state(shop)).isEqualTo(stateOf(SHOP));
        world.failUnder(null);
        world.await(drained);
        cluster.powerOff("b");
        cluster.startBoxes("c");

        assertOnlyLost(List.of());
    }

    @Test
    void aSmallSlotsPageIsWrittenBackThoughItsTagHidesTheDamage() {
        handOverRottenPages(4);
    }

    @Test
    void soIsALargeSlots() {
        handOverRottenPages(40);
    }

    @Test
    void andABackupHasItToo() {
        TestCluster oneSlot = withRottenPages(40);

        var backup = Backup.run(oneSlot.context, new ArchiveInMemory(new TreeMap<>()), Progress.NONE);

        assertThat(oneSlot.world.await(backup).lostApps()).isEmpty();
    }

    @Test
    void aBackupThatMayNotWriteWaitsForTheOwnersOwnCheck() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.erase(world.keys(StatePage.PREFIX).getFirst());
        var readOnly = new HeldCalls(world.context("backup")) {
            @Override
            public void put(Write write, Consumer<PutResult> reply) {
                cluster.context
                        .scheduler()
                        .execute(() -> reply.accept(new Failure(Failure.Kind.REJECTED, "access denied")));
            }
        };

        var backup = Backup.run(readOnly.context(), new ArchiveInMemory(new TreeMap<>()), Progress.NONE);

        assertThat(world.await(backup).lostApps()).isEmpty();
    }

    @Test
    void aDrainEndsOnlyOnceItsBoxHasReadEveryPage() {
        handOverSlowPages(oneSlot ->
                oneSlot.world.await(Draining.drain(oneSlot.context, "a", Duration.ofMinutes(5), Progress.NONE)));
    }

    @Test
    void aShutdownLeavesThePagesThatItHasNotReadToTheNextStart() {
        handOverSlowPages(oneSlot -> {
            oneSlot.shutDown("a");
            oneSlot.launchBox("test", "a");
            oneSlot.world.runFor(Duration.ofMinutes(3));
        });
    }

    @Test
    void anUpgradeInPlaceLeavesThemToTheNextAgent() {
        TestCluster oneSlot = withRottenPages(400);
        oneSlot.world.slowReadsUnder(StatePage.PREFIX, Duration.ofMillis(500));

        oneSlot.upgradeInPlace("a");
        oneSlot.world.runFor(Duration.ofMinutes(5));

        assertThat(oneSlot.world.keys(StatePage.PREFIX))
                .isNotEmpty()
                .allMatch(page -> StatePage.isWhole(page, oneSlot.world.body(page)));
    }

    private static void handOverSlowPages(Consumer<TestCluster> empty) {
        TestCluster oneSlot = withRottenPages(400);
        oneSlot.launchBox("test", "b");
        oneSlot.world.runUntil(() -> oneSlot.status().roster().named("b") != null);
        oneSlot.world.slowReadsUnder(StatePage.PREFIX, Duration.ofMillis(500));

        empty.accept(oneSlot);
        oneSlot.powerOff("a");

        assertThat(oneSlot.world.keys(StatePage.PREFIX))
                .isNotEmpty()
                .allMatch(page -> StatePage.isWhole(page, oneSlot.world.body(page)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copiesOutlastTheirBoxsIncarnation(boolean slotsComeBack) {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        List<String> pages = world.keys(StatePage.PREFIX);
        world.failUnder(StatePage.PREFIX);
        pages.forEach(world::erase);

        world.erase(Beat.key("b"));
        world.runUntil(() -> cluster.box("b").unfit() != null);
        if (!slotsComeBack) {
            cluster.setHealthy("b", false);
            cluster.launchBox("test", "c");
        }
        world.failUnder(null);
        world.runFor(Duration.ofMinutes(2));

        assertThat(cluster.tenuresOf("b")).hasSize(slotsComeBack ? 2 : 0);
        assertThat(world.keys(StatePage.PREFIX)).isEqualTo(pages);
        assertOnlyLost(List.of());
    }

    private static void handOverRottenPages(int count) {
        TestCluster oneSlot = withRottenPages(count);

        oneSlot.shutDown("a");

        assertThat(oneSlot.world.keys(StatePage.PREFIX))
                .isNotEmpty()
                .allMatch(page -> StatePage.isWhole(page, oneSlot.world.body(page)));
    }

    private static TestCluster withRottenPages(int count) {
        var oneSlot = new TestCluster(1, 1);
        List<Assignment> added = TestCluster.numbered("app", count);
        oneSlot.add(added);
        oneSlot.startBoxes("a");
        added.forEach(app -> oneSlot.commit(app.hostname(), stateOf(app.hostname())));
        oneSlot.world.runFor(Duration.ofMinutes(3));
        oneSlot.world.keys(StatePage.PREFIX).forEach(oneSlot.world::rot);
        return oneSlot;
    }

    private void corrupt(String page) {
        world.store(page, new byte[world.body(page).length]);
    }

    private List<String> lostInABackup() {
        return world.await(Backup.run(cluster.context, new ArchiveInMemory(new TreeMap<>()), Progress.NONE))
                .lostApps();
    }

    @Test
    void aRecoveryHasACorruptPageWrittenBackToo() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        world.store(world.keys(StatePage.PREFIX).getFirst(), new byte[9]);

        assertThat(cluster.recover().lostApps()).isEmpty();

        assertOnlyLost(List.of());
    }

    @Test
    void aRecoveryGoesOnWithoutAnOwnerThatHasJustDied() {
        cluster.startBoxes("b");
        world.runFor(Duration.ofMinutes(3));
        cluster.powerOff("b");
        world.keys(StatePage.prefix(0)).forEach(world::erase);
        world.erase(Binding.key(1));

        assertThat(world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .lostApps())
                .hasSizeGreaterThan(12);
    }

    @Test
    void aConfirmationTouchesNoStateThatIsNotLost() {
        cluster.startBoxes("b");

        assertThat(confirm(apps)).isEmpty();

        assertOnlyLost(List.of());
        assertThatThrownBy(() -> confirm(List.of("unheard-of"))).hasMessageContaining("no app unheard-of");
    }

    @Test
    void aConfirmationThatStallsDoesNotEmptyTheAppAgain() {
        loseShopsSlot();
        var stalled = new HeldCalls(world.context("stalled"));
        stalled.hold("put " + Binding.key(cluster.routed(SHOP).app().slot()));
        var late = LostApps.confirm(stalled.context(), List.of(SHOP));
        world.runUntil(stalled::holdsAny);
        confirm(List.of(SHOP));
        cluster.commit(SHOP, "a new start");

        stalled.release();
        world.await(late);

        assertThat(cluster.state(SHOP)).isEqualTo("a new start");
    }

    private List<String> loseShopsSlot() {
        world.erase(Binding.key(cluster.routed(SHOP).app().slot()));
        List<String> lost = cluster.recover().lostApps();
        cluster.startBoxes("b");
        return lost;
    }

    private List<String> confirm(@Nullable List<String> names) {
        return world.await(LostApps.confirm(cluster.context, names));
    }

    private void assertOnlyLost(List<String> lost) {
        for (String app : apps) {
            if (lost.contains(app)) {
                assertThat(cluster.read(cluster.serving(app))).isInstanceOf(AppTenure.State.Lost.class);
            } else {
                assertThat(cluster.state(app)).isEqualTo(stateOf(app));
            }
        }
    }

    private static String stateOf(String app) {
        return app + "x".repeat(3000);
    }
}
