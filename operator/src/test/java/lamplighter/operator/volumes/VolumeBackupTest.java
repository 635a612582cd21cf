package lamplighter.operator.volumes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.backup.AppRestore;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.volume.Ending;
import lamplighter.volume.ObjectId;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VolumeBackupTest extends WithVolumes {

    @Test
    void aBackupOfQuietVolumesOnlyReadsWhatTheirRootsUse() {
        replace(SHOP, "second");
        Set<ObjectId> used = copyOf(cluster, SHOP).soundIndex().objects();
        var id = new VolumeId(volumeOf(SHOP).id());
        world.takeCalls();

        backUp();

        List<TestWorld.Call> calls = world.takeCalls().stream()
                .filter(call -> call.machine().equals("operator"))
                .toList();
        assertThat(calls).allMatch(call -> call.kind().equals("get"));
        assertThat(calls.stream()
                        .map(TestWorld.Call::key)
                        .filter(key -> key.startsWith(id.prefix()) && !key.equals(id.headKey())))
                .containsExactlyInAnyOrderElementsOf(used.stream().map(id::key).toList());
        TestCluster other = emptyBucket();
        restore(other);
        assertThat(text(other, SHOP)).isEqualTo("second");
        assertThat(text(other, BLOG)).isEqualTo("first of " + BLOG);
    }

    @Test
    void aBackupThatTheAppOutrunsTakesASnapshot() {
        Writer writer = new Writer(SHOP).takingOrders();
        writer.count();
        world.runUntil(() -> writer.confirmed > 3);
        world.slowReadsUnder(new VolumeId(volumeOf(SHOP).id()).prefix() + "0", ofMillis(900));

        backUp();

        assertThat(writer.ending).isNull();
        assertThat(snapshots(SHOP)).anyMatch(id -> id.startsWith("copy-"));
        TestCluster other = emptyBucket();
        restore(other);
        assertThat(Integer.parseInt(text(other, SHOP))).isBetween(4, writer.confirmed + 1);
    }

    @Test
    void aRestoreTakesASnapshotFirstAndDeletesNoVolumeThatTheBackupLacks() {
        cluster.add("later.example", null);
        world.await(new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE)
                .set("later.example", Map.of("image", "shop:1")));
        backUp();
        cluster.add("new.example", null);
        for (String app : List.of("later.example", "new.example")) {
            define(app);
            replace(app, "of " + app);
        }
        AppVolume ofNew = volumeOf("new.example");
        List<String> keys = keysOf(ofNew);
        var writer = new Writer(SHOP);
        writer.save("second");
        world.await(cluster.changes.deleteApp(BLOG));

        restore(cluster);
        cluster.settle();
        new DeletedVolumes(world.context("edge")).keepSweeping();
        world.runFor(ofMinutes(2));

        assertThat(world.await(writer.write("of a box that missed it"))).isInstanceOf(Ending.Superseded.class);
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        assertThat(text(BLOG)).isEqualTo("first of " + BLOG);
        assertThat(text("later.example")).isEqualTo("of later.example");
        assertThat(keysOf(ofNew)).isEqualTo(keys);
        world.await(commands(SHOP).restore(snapshots(SHOP).getLast()));
        assertThat(text(SHOP)).isEqualTo("second");
    }

    @Test
    void aRestoreKeepsTheFilesOfAnAppThatWasDeletedAndBroughtBack() {
        backUp();
        world.await(cluster.changes.deleteApp(SHOP));
        restoreApp(SHOP);
        replace(SHOP, "second");

        restore(cluster);
        cluster.settle();

        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        world.await(commands(SHOP).restore(snapshots(SHOP).getLast()));
        assertThat(text(SHOP)).isEqualTo("second");
    }

    @Test
    void theVolumeOfAnAppThatTheBackupLacksCanBeFoundExportedAndDeleted() {
        backUp();
        cluster.add("new.example", null);
        define("new.example");
        replace("new.example", "only copy");
        AppVolume orphan = volumeOf("new.example");

        assertThat(restore(cluster).orphans()).isOne();
        cluster.settle();

        assertThat(world.await(Orphans.list(cluster.context)))
                .extracting(one -> one.volume().id())
                .containsExactly(orphan.id());
        assertThat(text(world.await(Export.ofOrphan(cluster.context, orphan.id(), new InMemory(), Progress.NONE))
                        .copy()))
                .isEqualTo("only copy");
        for (String other : List.of(volumeOf(SHOP).id(), "", orphan.id().substring(0, 4))) {
            assertThatThrownBy(() -> world.await(Orphans.delete(cluster.context, other)))
                    .hasMessageContaining("no orphaned volume");
        }
        world.await(Orphans.delete(cluster.context, orphan.id()));
        assertThat(keysOf(orphan)).containsExactly(new VolumeId(orphan.id()).headKey());
        assertThat(world.await(Orphans.list(cluster.context))).isEmpty();
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
    }

    @Test
    void aRehearsalTouchesNothingInTheRealFleetsVolumeBucket() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add("c.example", null);
        define("c.example");
        replace("c.example", "real");
        backUp();
        TestCluster copy = emptyBucket();

        copy.world.await(Restore.of(archive, Progress.NONE)
                .into(new BucketAddress("s3://copy", null), _ -> copy.context.bucket(), Purpose.REHEARSAL)
                .run(copy.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));

        assertThat(text(copy, "c.example")).isEqualTo("real");
        assertThat(copy.status().roster().settings().volumeBucket()).isNull();
        copy.world.await(copy.changes.deleteApp("c.example"));
        assertThat(copy.world.takeCalls()).noneMatch(call -> call.key().startsWith("s3://data"));
    }

    @Test
    void aRestoreAtAnotherStoreNeedsNoVolumeBucketThere() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add("c.example", null);
        define("c.example");
        replace("c.example", "real");
        world.await(Backup.run(cluster.context, new BucketAddress("s3://old", null), archive, Progress.NONE));
        TestCluster far = emptyBucket();
        far.world.failUnder("s3://data");

        far.world.await(Restore.of(archive, Progress.NONE)
                .checkingKeys(false)
                .into(
                        new BucketAddress("az://new", null),
                        _ -> new PrefixedBucket(far.context.bucket(), "gone/"),
                        Purpose.SOURCE_IS_GONE)
                .run(far.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));

        assertThat(text(far, "c.example")).isEqualTo("real");
        assertThat(far.status().roster().settings().volumeBucket()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://old", "s3://new"})
    void aRestoreNeedsNoVolumeBucketThatWasLostWithTheFleets(String into) {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add("c.example", null);
        define("c.example");
        replace("c.example", "real");
        var old = new BucketAddress("s3://old", null);
        world.await(Backup.run(cluster.context, old, archive, Progress.NONE));
        TestCluster fresh = emptyBucket();
        fresh.world.failUnder("s3://data");

        fresh.world.await(restoring(fresh, into));

        assertThat(text(fresh, "c.example")).isEqualTo("real");
        assertThat(fresh.status().roster().settings().volumeBucket()).isNull();
    }

    @Test
    void aRestoreHaltsNoFleetWhoseOwnVolumeBucketIsAway() {
        world.await(Backup.run(cluster.context, new BucketAddress("s3://old", null), archive, Progress.NONE));
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        world.failUnder("s3://data");

        assertThatThrownBy(() -> world.await(restoring(cluster, "s3://old")))
                .hasMessageContainingAll("nothing was restored", "s3://data");

        cluster.commit(SHOP, "still served");
    }

    private CompletableFuture<Restore.Result> restoring(TestCluster fleet, String bucket) {
        return Restore.of(archive, Progress.NONE)
                .checkingKeys(false)
                .into(
                        new BucketAddress(bucket, null),
                        _ -> new PrefixedBucket(fleet.context.bucket(), "gone/"),
                        Purpose.SOURCE_IS_GONE)
                .run(fleet.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE);
    }

    @Test
    void aVolumeThatWasLostIsNamedAndNeverComesBackEmpty() {
        var id = new VolumeId(volumeOf(SHOP).id());
        world.rot(id.key(copyOf(cluster, SHOP).soundIndex().packs().iterator().next()));

        assertThat(backUp().lostApps()).containsExactly(SHOP);

        TestCluster other = emptyBucket();
        restore(other);
        assertThat(other.world.await(VolumeReport.of(other.context, SHOP)).damage())
                .isNotNull();
        assertThatThrownBy(() -> restoreApp(SHOP)).hasMessageContaining("had lost");
    }

    @Test
    void aDamagedVolumeInABackupIsRefusedBeforeAnythingIsTouched() {
        backUp();
        archive.files().forEach((name, content) -> content[0] ^= (byte) (name.matches("volumes/.*[0-9]") ? 1 : 0));
        world.takeCalls();

        assertThatThrownBy(() -> restore(cluster)).hasMessageContaining("the backup is damaged");
        assertThatThrownBy(() -> restoreApp(SHOP)).hasMessageContaining("the backup is damaged");
        assertThat(world.takeCalls()).noneMatch(call -> call.machine().equals("operator"));
    }

    @Test
    void oneAppGoesBackAndItsNeighbourIsLeftAlone() {
        Definition definition = versions(SHOP).current();
        backUp();
        for (String app : List.of(SHOP, BLOG)) {
            replace(app, "second");
            cluster.commit(app, "second");
            world.await(new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE)
                    .set(app, Map.of("image", "shop:2")));
        }
        long latest = versions(SHOP).latest();
        AppTenure neighbour = cluster.serving(BLOG);

        AppRestore.Result result = restoreApp(SHOP);

        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        assertThat(cluster.state(SHOP)).isEqualTo("first");
        assertThat(versions(SHOP).current()).isEqualTo(definition.with(latest + 1, Map.of()));
        assertThat(cluster.restarted).containsOnly(SHOP);
        assertThat(cluster.serving(BLOG)).isSameAs(neighbour);
        assertThat(List.of(text(BLOG), cluster.state(BLOG))).containsOnly("second");
        world.await(commands(SHOP).restore(result.undo()));
        assertThat(text(SHOP)).isEqualTo("second");
    }

    @Test
    void aDeletedAppComesBackWithItsIdButTakesNothingThatIsNowAnothers() {
        cluster.add(List.of(
                new Assignment("sold.example", SHOP),
                new Assignment("www.bought.example", SHOP),
                new Assignment("shop.ours.example", SHOP),
                new Assignment("*.ours.example", BLOG)));
        AppId id = cluster.routed(SHOP).app().id();
        Definition definition = versions(SHOP).current();
        long generation = cluster.explain(SHOP).generation();
        backUp();
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add(List.of(new Assignment("sold.example", SHOP), new Assignment("*.bought.example", BLOG)));
        assertThatThrownBy(() -> restoreApp(SHOP)).hasMessageContaining("--as");

        AppRestore.Result result = world.await(restoringApp(cluster.context, SHOP, "back"));

        assertThat(result.undo()).as("its volume was deleted with it").isNull();
        assertThat(result.hostnames()).containsExactlyInAnyOrder(SHOP, "shop.ours.example");
        assertThat(result.skipped()).containsExactlyInAnyOrder("sold.example", "www.bought.example");
        assertThat(cluster.routed(SHOP).app().id()).isEqualTo(id);
        assertThat(cluster.explain(SHOP).generation()).isGreaterThan(generation);
        assertThat(cluster.state(SHOP)).isEqualTo("first");
        assertThat(cluster.state("sold.example")).isNull();
        assertThat(versions("back").current()).isEqualTo(definition.with(definition.version() + 1, Map.of()));
        assertThat(text("back")).isEqualTo("first of " + SHOP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreOfOneAppThatIsInterruptedNeverRunsAMixtureAndItsRepeatFinishesIt(boolean wasDeleted) {
        backUp();
        boolean wasInterrupted = true;
        for (int calls = 1; wasInterrupted; calls += 11) {
            replace(SHOP, "second");
            cluster.commit(SHOP, "second");
            if (wasDeleted) {
                world.await(cluster.changes.deleteApp(SHOP));
            }

            wasInterrupted = interrupt(calls, context -> restoringApp(context, SHOP, SHOP));

            AppReport app = world.await(AppReport.ofApp(cluster.context, SHOP));
            if (app.state().isDefined() && app.versions().mayRun()) {
                assertThat(text(SHOP)).startsWith(new String(app.state().bytes(), UTF_8));
            }
            restoreApp(SHOP);
            assertThat(List.of(text(SHOP), cluster.state(SHOP))).containsExactly("first of " + SHOP, "first");
        }
    }

    @Test
    void aSignUpNeverFinishesARestoreAndGetsItsApp() {
        AppId id = cluster.routed(SHOP).app().id();
        var definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);
        backUp();
        int refused = 0;
        boolean wasInterrupted = true;
        for (int calls = 1; wasInterrupted; calls += 11) {
            world.await(cluster.changes.deleteApp(SHOP));
            wasInterrupted = interrupt(calls, context -> restoringApp(context, SHOP, SHOP));

            if (world.await(cluster.changes.registryOf(SHOP).read()).app() != null) {
                assertThatThrownBy(() -> world.await(definitions.create(SHOP, Map.of("command", "another"))))
                        .hasMessageContaining("already");
                refused++;
            }

            restoreApp(SHOP);
            assertThat(cluster.routed(SHOP).app().id()).isEqualTo(id);
            assertThat(cluster.state(SHOP)).isEqualTo("first");
        }
        assertThat(refused).isGreaterThan(2);
    }

    @Test
    void aNewNameIsRefusedForAnAppThatLives() {
        backUp();
        cluster.commit(SHOP, "second");

        assertThatThrownBy(() -> world.await(restoringApp(cluster.context, SHOP, "monday")))
                .hasMessageContaining("the app lives, as " + SHOP);

        assertThat(cluster.state(SHOP)).isEqualTo("second");
    }

    @Test
    void anAppThatIsDeletedAndBroughtBackDuringABackupIsInItWhole() {
        backUp();
        var beforeItsSlot = new HeldCalls(world.context("slow"));
        var beforeTheEnd = new HeldCalls(beforeItsSlot.context());
        beforeItsSlot.hold("get " + Binding.key(cluster.routed(SHOP).app().slot()));
        beforeTheEnd.hold("get " + new VolumeId(volumeOf(BLOG).id()).headKey());
        var second = new ArchiveInMemory(new TreeMap<>());
        var backup = Backup.run(beforeTheEnd.context(), second, Progress.NONE);

        world.runUntil(beforeItsSlot::holdsAny);
        world.await(cluster.changes.deleteApp(SHOP));
        beforeItsSlot.release();
        world.runUntil(beforeTheEnd::holdsAny);
        restoreApp(SHOP);
        beforeTheEnd.release();
        world.await(backup);

        TestCluster other = emptyBucket();
        other.world.await(Restore.of(second, Progress.NONE)
                .checkingKeys(false)
                .run(other.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        assertThat(text(other, SHOP)).isEqualTo("first of " + SHOP);
    }

    @Test
    void aBackupNeverHasOneTimesStateWithTheFilesOfARestore() {
        backUp();
        replace(SHOP, "second");
        cluster.commit(SHOP, "second");
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("get " + new VolumeId(volumeOf(SHOP).id()).headKey());
        var backup = Backup.run(slow.context(), new ArchiveInMemory(new TreeMap<>()), Progress.NONE);
        world.runUntil(slow::holdsAny);

        restoreApp(SHOP);
        slow.release();

        assertThatThrownBy(() -> world.await(backup)).hasMessageContaining("was restored meanwhile");
    }

    @Test
    void aRestoreThatAnImportOvertakesUploadsAgain() {
        backUp();
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("put " + Binding.key(cluster.routed(SHOP).app().slot()));
        var restore = restoringApp(slow.context(), SHOP, SHOP);
        world.runUntil(slow::holdsAny);

        replace(SHOP, "imported");
        slow.release();

        String undo = world.await(restore).undo();
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        world.await(commands(SHOP).restore(undo));
        assertThat(text(SHOP)).isEqualTo("imported");
    }

    @Test
    void anAppThatHadYetToRunGoesBackToNoFiles() {
        cluster.add("new.example", null);
        define("new.example");
        backUp();
        replace("new.example", "later");

        String undo = restoreApp("new.example").undo();

        assertThat(copyOf(cluster, "new.example").soundIndex().tree().root().child("file"))
                .isNull();
        world.await(commands("new.example").restore(undo));
        assertThat(text("new.example")).isEqualTo("later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTagFromBeforeARestoreMatchesAgain(boolean isWhole) {
        var definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);
        var tags = new ArrayList<String>();
        Runnable change = () -> List.of("a", "b").forEach(value -> {
            AppDefinitions.Defined now = world.await(definitions.set(SHOP, Map.of("env.A", value)));
            tags.add(AppDefinitions.tagOf(now.app(), now.versions()));
        });
        backUp();
        change.run();

        if (isWhole) {
            restore(cluster);
            cluster.settle();
        } else {
            world.await(cluster.changes.deleteApp(SHOP));
            restoreApp(SHOP);
        }
        change.run();

        assertThat(tags).doesNotHaveDuplicates();
    }

    @Test
    void aBackupNamesAnAppWhoseRestoreIsUnfinished() {
        backUp();
        for (int calls = 1; versions(SHOP).mayRun(); calls += 3) {
            assertThat(interrupt(calls, context -> restoringApp(context, SHOP, SHOP)))
                    .isTrue();
        }

        assertThat(world.await(Backup.run(cluster.context, new ArchiveInMemory(new TreeMap<>()), Progress.NONE))
                        .lostApps())
                .containsExactly(SHOP);
    }

    @Test
    void aRestoreOfVolumesDuringAMoveHaltsNothing() {
        backUp();
        world.store(
                BucketMove.KEY,
                Json.encode(new BucketMove(
                        "m",
                        new BucketAddress("s3://new", null),
                        BucketMove.Stage.BEGUN,
                        new StoreTime(0),
                        0,
                        0,
                        List.of())));

        assertThatThrownBy(() -> restore(cluster)).hasMessageContainingAll("nothing was restored", "cluster move");
    }
}
