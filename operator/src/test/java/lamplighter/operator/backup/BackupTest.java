package lamplighter.operator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.Permits;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DeathChain;
import lamplighter.protocol.state.binding.FailedStarts;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.Suspicion;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final String SHOP = "app0.example";

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;
    private final SortedMap<String, byte[]> files = new TreeMap<>();
    private final Archive archive = new ArchiveInMemory(files);
    private final List<String> apps =
            TestCluster.numbered("app", 24).stream().map(Assignment::hostname).toList();
    private final HeldCalls slow = new HeldCalls(world.context("slow"));

    @BeforeEach
    void aFleetWithPagesOfState() {
        cluster.add(TestCluster.numbered("app", apps.size()));
        cluster.add("*.idle.example", "idle");
        cluster.startBoxes("a", "b");
        commitAll("first");
    }

    @Test
    void aRestoreBringsBackTheSecretKeyOnlyToAFleetThatHasNone() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withSecretKey("retired")));
        backUp();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withSecretKey("present")));
        TestCluster other = emptyBucket();

        restore(cluster);
        restore(other);

        assertThat(cluster.status().roster().settings().secretKey()).isEqualTo("present");
        assertThat(other.status().roster().settings().secretKey()).isEqualTo("retired");
    }

    @Test
    void aRestoreTouchesNothingWhileBoxesRunThatAllLackAKeyOfItsSecrets() {
        var definitions = new AppDefinitions(cluster.context, cluster.changes, (_, _, _, _) -> "retired:AAAA");
        world.await(definitions.set(SHOP, Map.of("secret.S", "pw")));
        backUp();
        commitAll("later");

        assertThatThrownBy(() -> restore(cluster)).hasMessageContainingAll("age1...retired", SHOP);
        assertAllHave(cluster, "later");

        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofSeconds(30));
        assertThat(world.await(Restore.run(cluster.context, archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .keys())
                .containsExactly("age1...retired");
    }

    @Test
    void norIfThoseBoxesAreHalted() {
        var definitions = new AppDefinitions(cluster.context, cluster.changes, (_, _, _, _) -> "retired:AAAA");
        world.await(definitions.set(SHOP, Map.of("secret.S", "pw")));
        backUp();
        world.erase(RosterHead.KEY);
        world.runFor(Duration.ofSeconds(30));

        var restore = Restore.run(cluster.context, archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE);
        world.runUntil(restore::isDone);

        assertThat(restore.exceptionNow()).hasMessageContainingAll("age1...retired", SHOP);
        Restore unchecked = Restore.of(archive, Progress.NONE).checkingKeys(false);
        assertThat(world.await(unchecked.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .keys())
                .containsExactly("age1...retired");
    }

    @Test
    void aRestoreUnderARunningFleetBringsBackAllThatWasConfirmedAndNothingLater() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(900)));
        AppId id = cluster.routed(SHOP).app().id();
        world.takeCalls();
        assertThat(backUp().apps()).isEqualTo(25);
        assertThat(world.takeCalls())
                .filteredOn(call -> call.machine().equals("operator"))
                .allMatch(call -> call.kind().equals("get"));
        commitAll("later");
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add("later.example", SHOP);
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(1500)));
        long generation = cluster.serving("later.example").generation();
        List<String> pages = world.keys(StatePage.PREFIX);

        Recovery.Result result = restore(cluster);

        assertThat(result.losses()).isEmpty();
        assertThat(result.floor()).isGreaterThan(generation);
        assertAllHave(cluster, "first");
        assertThat(cluster.routed(SHOP).app().id()).isEqualTo(id);
        assertThat(cluster.rows()).hasSize(25).extracting(HostRow::name).doesNotContain("later.example");
        assertThat(cluster.status().roster().settings().budget()).isEqualTo(900);
        assertThat(world.keys(StatePage.PREFIX)).isNotEmpty().doesNotContainAnyElementsOf(pages);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBindingThatHasGoneBackIsNotCopiedUntilARecoveryAcceptsIt(boolean onlyTheRosterKnows) {
        String key = Binding.key(cluster.routed(SHOP).app().slot());
        byte[] earlier = world.body(key);
        cluster.commit(SHOP, "later");
        world.runFor(Duration.ofSeconds(10));
        List.of("a", "b").forEach(cluster::powerOff);
        if (onlyTheRosterKnows) {
            cluster.launchBox("test", "c");
            world.runFor(Duration.ofMinutes(1));
            cluster.powerOff("c");
            world.keys(Beat.PREFIX).forEach(world::erase);
        }
        world.store(key, earlier);

        assertThatThrownBy(this::backUp).hasMessageContaining(key + " went back");
        assertThat(files).doesNotContainKey(Manifest.FILE);

        var _ = cluster.recover();
        files.clear();
        assertThat(backUp().apps()).isEqualTo(25);
    }

    @Test
    void anEmptyBucketNeedsNoInitAndGenerationsRiseThoughItsClockIsBehind() {
        backUp();
        TestCluster other = emptyBucket();
        other.world.setClockStep(Duration.ofHours(-1));

        assertThat(restore(other).losses()).isEmpty();
        other.startBoxes("c");

        assertAllHave(other, "first");
        assertThat(other.serving(SHOP).generation())
                .isGreaterThan(cluster.serving(SHOP).generation());
    }

    @Test
    void pagesThatAreReplacedAndDeletedUnderABackupAreReadAgain() {
        world.runFor(Duration.ofMinutes(3));
        String page = world.keys(StatePage.PREFIX).getFirst();

        backUpAround("get " + page, () -> {
            commitAll("first, again");
            commitAll("first");
            world.runUntil(() -> world.keys(page).isEmpty());
        });

        assertThat(restore(cluster).lostApps()).isEmpty();
        assertAllHave(cluster, "first");
    }

    @Test
    void anAppThatMovesToASlotWhichHasBeenCopiedIsFollowed() {
        AppRow app = cluster.routed(SHOP).app();

        backUpAround(
                "get " + Binding.key(app.slot()),
                () -> world.await(TestCluster.moveApp(cluster.changes, app, (app.slot() + 1) % 4)));

        restore(cluster);
        assertAllHave(cluster, "first");
    }

    @Test
    void soIsOneThatMovesOutOfSuchASlot() {
        AppRow app = cluster.routed(SHOP).app();
        int to = (app.slot() + 1) % 4;

        backUpAround("get " + Binding.key(to), () -> world.await(TestCluster.moveApp(cluster.changes, app, to)));

        restore(cluster);
        assertAllHave(cluster, "first");
    }

    @Test
    void anAppThatIsDeletedMeanwhileDoesNotComeBackEmptyNorTakeItsFormerHostnameAlong() {
        backUpAround("get " + Binding.key(cluster.routed(SHOP).app().slot()), () -> {
            cluster.replace(SHOP, "app1.example");
            world.await(cluster.changes.deleteApp(SHOP));
        });

        restore(cluster);

        assertThat(cluster.catalog().app(SHOP)).isNull();
        assertThat(cluster.state(SHOP)).isEqualTo(stateOf("app1.example", "first"));
    }

    @Test
    void aBackupThatSpansARecoveryFails() {
        assertThatThrownBy(() -> backUpAround("get " + Binding.key(0), cluster::recover))
                .hasMessageContaining("make a new backup");

        assertThatThrownBy(() -> restore(cluster)).hasMessageContaining("interrupted");
    }

    @Test
    void anyFileThatIsMissingOrChangedIsRefusedBeforeTheBucketIsTouched() {
        backUp();
        world.takeCalls();

        for (Map.Entry<String, byte[]> file : Map.copyOf(files).entrySet()) {
            files.remove(file.getKey());
            assertThatThrownBy(() -> restore(cluster)).hasMessageContaining(file.getKey());
            byte[] changed = file.getValue().clone();
            changed[changed.length / 2] ^= 1;
            files.put(file.getKey(), changed);
            assertThatThrownBy(() -> restore(cluster)).hasMessageContainingAll("damaged", file.getKey());
            files.put(file.getKey(), file.getValue());
        }

        assertThat(world.takeCalls()).noneMatch(call -> call.machine().equals("operator"));
    }

    @Test
    void aRestoreThatIsInterruptedAfterAnyWriteIsFinishedByTheNext() {
        backUp();
        for (int writes = 1; ; writes++) {
            TestCluster other = emptyBucket();
            TestWorld.Machine interrupted = other.world.machine("interrupted");
            other.world.takeCalls();
            var first = Restore.run(interrupted.context(), archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE);
            long[] left = {writes};
            other.world.runUntil(() -> {
                left[0] -= other.world.takeCalls().stream()
                        .filter(call -> call.kind().equals("put"))
                        .count();
                return left[0] <= 0 || first.isDone();
            });
            if (first.isDone()) {
                assertThat(writes).isGreaterThan(10);
                return;
            }
            interrupted.kill();
            other.world.runFor(Duration.ofSeconds(1));

            assertThat(restore(other).losses()).isEmpty();
            other.startBoxes("c");
            assertAllHave(other, "first");
        }
    }

    @Test
    void halfARestoreIsNeitherServedNorRecovered() {
        backUp();
        commitAll("later");
        slow.hold("put " + Binding.key(1));
        var stalled = Restore.run(slow.context(), archive, RiderPolicy.USUAL, Progress.NONE);
        world.runUntil(slow::holdsAny);

        assertThatThrownBy(cluster::recover).hasMessageContaining("a restore has not finished");
        assertThat(cluster.tenuresOf("a")).isEmpty();
        restore(cluster);
        commitAll("since");
        slow.release();

        assertThatThrownBy(() -> world.await(stalled)).isInstanceOf(OperatorException.class);
        assertAllHave(cluster, "since");
    }

    @Test
    void lostStateAloneComesBackWhileTheFleetRuns() {
        backUp();
        commitAll("later");
        cluster.add(TestCluster.numbered("new", 4));
        int slot = cluster.routed("*.idle.example").app().slot();
        List.of("a", "b").forEach(cluster::shutDown);
        world.erase(Binding.key(slot));
        cluster.recover();
        cluster.startBoxes("c");

        LostStateRestore.Result result = world.await(LostStateRestore.run(cluster.context, archive, Progress.NONE));

        assertThat(result.restored()).hasSize(7).contains("idle");
        assertThat(result.stillLost())
                .isEqualTo(cluster.status().lostApps())
                .singleElement()
                .asString()
                .startsWith("new");
        apps.forEach(app -> assertThat(cluster.state(app))
                .isEqualTo(stateOf(app, result.restored().contains(app) ? "first" : "later")));
        assertThat(cluster.state("*.idle.example")).isNull();
    }

    @Test
    void aNewBackupOfABucketThatMayBeAnOldCopySaysNothingOfRiders() {
        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofMinutes(1));
        backUp();

        assertThatThrownBy(() -> restore(cluster)).hasMessageContainingAll("old copy", "--none-cut-off");
    }

    private Backup.Result backUp() {
        return world.await(Backup.run(cluster.context, archive, Progress.NONE));
    }

    private void backUpAround(String call, Runnable meanwhile) {
        slow.hold(call);
        var backup = Backup.run(slow.context(), archive, Progress.NONE);
        world.runUntil(slow::holdsAny);
        world.runFor(Duration.ofSeconds(1));
        meanwhile.run();
        assertThat(backup).isNotDone();
        slow.release();
        world.await(backup);
    }

    @Test
    void aRestoreForgetsWhatTheBucketHeldAgainstItsApps() {
        var _ = backUp();
        List.of("a", "b").forEach(cluster::shutDown);
        AppRow app = cluster.routed(SHOP).app();
        var held = new Suspicion.HeldBack(SHOP, DeathChain.NONE, 5, true, null);
        Binding blamed = binding(app.slot())
                .next("blame")
                .suspicion(new Suspicion(
                        DeathChain.NONE, List.of(), null, new TreeMap<>(Map.of(app.id(), held)), new TreeMap<>(), null))
                .failedStarts(
                        Map.of(app.id(), new FailedStarts(SHOP, List.of("a"), new StoreTime(0), null, null, null)))
                .finish();
        world.store(Binding.key(app.slot()), blamed.replacing(null).body());

        world.await(Restore.run(cluster.context, archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE));

        assertThat(binding(app.slot()).suspicion()).isEqualTo(Suspicion.NONE);
        assertThat(binding(app.slot()).failedStarts()).isEmpty();
    }

    @Test
    void anInitDoesNotVouchThatNoBoxOfAnOldBackupsFleetRides() {
        var _ = backUp();
        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofMinutes(5));
        world.keys("").forEach(world::erase);
        world.await(Init.run(cluster.context, 4));

        assertThatThrownBy(() -> world.await(Restore.run(cluster.context, archive, RiderPolicy.USUAL, Progress.NONE)))
                .hasMessageContaining("--none-cut-off");
    }

    @Test
    void aRestoreEndsThoughAMoveOfTheClusterKeepsGivingItsBindingsNewTags() {
        var _ = backUp();
        var retagged = new HashSet<String>();
        var moving = new HeldCalls(world.context("moving")) {
            @Override
            public void put(Write write, Consumer<PutResult> reply) {
                // Once for each version that is offered.
                if (write.key().equals(Binding.key(0)) && retagged.add(new String(write.body(), UTF_8))) {
                    world.store(write.key(), world.body(write.key()));
                }
                super.put(write, reply);
            }
        };

        world.await(Restore.run(moving.context(), archive, RiderPolicy.USUAL, Progress.NONE));

        assertAllHave(cluster, "first");
    }

    private Binding binding(int slot) {
        return Binding.decode(slot, world.body(Binding.key(slot))).orElseThrow();
    }

    @Test
    void leaveToStartEmptyGivesNoHostnameTheAppOfAnEarlierCustomer() {
        var _ = backUp();
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add("a.example", "later");
        cluster.add("z.example", SHOP);
        List<Assignment> export = List.copyOf(world.await(Listing.assignments(cluster.context)));
        var _ = restore(cluster);
        var startEmpty = new Permits(false, false, true);

        assertThatThrownBy(() -> world.await(cluster.changes.add(export, startEmpty, Progress.NONE)))
                .hasMessageContainingAll("z.example", "another customer's app");
        world.await(cluster.changes.add(export.subList(0, export.size() - 1), startEmpty, Progress.NONE));

        assertThat(cluster.rows())
                .extracting(HostRow::name)
                .contains("a.example")
                .doesNotContain("z.example");
    }

    @Test
    void aCatalogThatIsBehindItsCopyIsNeitherBackedUpNorExportedNorCalledWell() {
        byte[] older = world.body(CatalogHead.KEY);
        cluster.add("later.example", null);
        List.of("a", "b").forEach(cluster::powerOff);
        world.store(CatalogHead.KEY, older);

        assertThatThrownBy(this::backUp).hasMessageContaining("went back");
        assertThatThrownBy(() -> world.await(Listing.assignments(cluster.context)))
                .hasMessageContaining("went back");
        assertThatThrownBy(cluster::status).hasMessageContaining("went back");
    }

    @Test
    void aBackupWaitsForAnOwnerToWriteItsBindingBack() {
        world.erase(Binding.key(cluster.routed(SHOP).app().slot()));

        assertThat(backUp().lostApps()).isEmpty();

        restore(cluster);
        assertAllHave(cluster, "first");
    }

    @Test
    void aBackupFailsIfNobodyWritesALostBindingBack() {
        List.of("a", "b").forEach(cluster::powerOff);
        world.runFor(Duration.ofSeconds(1));
        world.erase(Binding.key(0));

        assertThatThrownBy(this::backUp).hasMessageContaining("apps/0 is missing");
    }

    @Test
    void anAppThatIsNewerThanTheBackupComesBackEmptyOnlyOnTheOperatorsWord() {
        var _ = backUp();
        cluster.add("later.example", "later");
        var export = List.of(new Assignment(
                "later.example", "later", cluster.routed("later.example").app().id()));
        var _ = restore(cluster);
        cluster.add("new.example", "new");
        var _ = cluster.recover();

        assertThatThrownBy(() -> world.await(cluster.changes.add(export, new Permits(false, false), Progress.NONE)))
                .hasMessageContaining("was not in the backup");
        assertThat(cluster.rows()).extracting(HostRow::name).doesNotContain("later.example");

        world.await(cluster.changes.add(export, new Permits(false, true), Progress.NONE));
        assertThat(cluster.rows()).extracting(HostRow::name).contains("later.example");
    }

    @Test
    void aWriterThatDropsTheMarkOfARestoreLetsNoAppStartEmpty() {
        backUp();
        cluster.add("later.example", "later");
        var export = List.of(new Assignment(
                "later.example", "later", cluster.routed("later.example").app().id()));
        var _ = restore(cluster);
        CatalogHead head = cluster.head();
        world.store(
                CatalogHead.KEY,
                Json.encode(new CatalogHead(
                        head.version(),
                        head.writes(),
                        head.recovered(),
                        null,
                        head.slotLimit(),
                        head.splitting(),
                        head.pageSize(),
                        head.apps(),
                        head.counts(),
                        head.mark(),
                        head.pages(),
                        head.since(),
                        head.log(),
                        0,
                        head.moves(),
                        new TreeMap<>())));
        cluster.add("other.example", "other");

        assertThatThrownBy(() -> world.await(cluster.changes.add(export, new Permits(false, false), Progress.NONE)))
                .hasMessageContaining("was not in the backup");
    }

    private Recovery.Result restore(TestCluster into) {
        return into.world
                .await(Restore.run(
                        into.context,
                        archive,
                        into.equals(cluster) ? RiderPolicy.USUAL : RiderPolicy.NONE_CUT_OFF,
                        Progress.NONE))
                .recovery();
    }

    private static TestCluster emptyBucket() {
        var other = new TestCluster(2, 4);
        other.world.keys("").forEach(other.world::erase);
        return other;
    }

    private void commitAll(String word) {
        apps.forEach(app -> cluster.commit(app, stateOf(app, word)));
    }

    private void assertAllHave(TestCluster fleet, String word) {
        apps.forEach(app -> assertThat(fleet.state(app)).isEqualTo(stateOf(app, word)));
    }

    private static String stateOf(String app, String word) {
        return app + word + "x".repeat(3000);
    }
}
