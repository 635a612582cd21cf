package lamplighter.operator.volumes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.move.ClusterMove;
import lamplighter.operator.recovery.LostApps;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.volume.ObjectId;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.Test;

class DeletionTest extends WithVolumes {
    private void startAnEdge() {
        new DeletedVolumes(world.context("edge")).keepSweeping();
    }

    @Test
    void theTombstoneGoesFirstAndALatePutIsSweptToo() {
        AppVolume volume = volumeOf(SHOP);
        var id = new VolumeId(volume.id());
        List<String> neighbours = keysOf(volumeOf(BLOG));
        world.takeCalls();

        world.await(cluster.changes.deleteApp(SHOP));

        assertThat(keysOf(volume)).containsExactly(id.headKey());
        assertThat(world.takeCalls().stream()
                        .filter(call -> Set.of("put", "delete").contains(call.kind())
                                && call.key().startsWith(id.prefix()))
                        .findFirst()
                        .orElseThrow())
                .matches(call -> call.kind().equals("put") && call.key().equals(id.headKey()));
        startAnEdge();
        world.runFor(ofMinutes(2));
        world.store(id.key(new ObjectId(9, 9, 9, 1)), new byte[5]);
        world.setClockStep(Duration.ofHours(1));
        world.runFor(ofMinutes(2));
        assertThat(world.keys(AppVolume.KEYS)).isEqualTo(neighbours);
    }

    @Test
    void anEdgeFinishesADeletionThatIsInterruptedAnywhere() {
        startAnEdge();
        for (int calls = 1; ; calls += 2) {
            String app = "b" + calls + ".example";
            cluster.add(app, null);
            define(app);
            replace(app, "private");
            AppVolume volume = volumeOf(app);

            boolean wasInterrupted = interrupt(calls, context -> new HostChanges(context).deleteApp(app));
            world.await(cluster.changes.settle(cluster.catalog().unsettled()));
            world.runFor(ofSeconds(70));

            assertThat(keysOf(volume).size() == 1)
                    .as("after %d calls", calls)
                    .isEqualTo(cluster.catalog().app(app) == null);
            if (!wasInterrupted) {
                return;
            }
        }
    }

    @Test
    void aVolumeInAnotherBucketGoesThoughTheSettingHasChangedAndItsBoxHasDied() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add("c.example", null);
        define("c.example");
        replace("c.example", "private");
        assertThat(world.keys("s3://data/")).isNotEmpty();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket(null)));
        cluster.powerOff(cluster.explain("c.example").slotStatus().server().box());

        world.await(cluster.changes.deleteApp("c.example"));

        assertThat(world.keys("s3://data/")).singleElement().matches(key -> world.body(key).length == 8, "a tombstone");
    }

    @Test
    void whatADeletionHasLeftIsSweptThoughItsAppIsBack() {
        backUp();
        AppVolume old = volumeOf(SHOP);
        world.failUnder(keysOf(old).getFirst());
        assertThatThrownBy(() -> world.await(cluster.changes.deleteApp(SHOP))).hasMessageContaining("is not complete");
        world.failUnder(null);
        assertThat(keysOf(old)).hasSizeGreaterThan(1);

        restoreApp(SHOP);
        startAnEdge();
        world.setClockStep(Duration.ofHours(1));
        world.runFor(ofMinutes(2));

        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        assertThat(keysOf(old)).isEmpty();
        assertThat(world.keys(AppVolume.DELETIONS)).isEmpty();
    }

    @Test
    void anAppThatIsRestoredUnderAnotherNameIsSafeFromTheSweeps() {
        backUp();
        world.await(cluster.changes.deleteApp(SHOP));
        world.await(restoringApp(cluster.context, SHOP, "renamed"));

        startAnEdge();
        world.runFor(ofMinutes(2));
        world.setClockStep(Duration.ofHours(1));
        world.runFor(ofMinutes(2));

        assertThat(keysOf(volumeOf("renamed"))).isNotEmpty();
        assertThat(text("renamed")).isEqualTo("first of " + SHOP);
        assertThat(world.keys(AppVolume.KEYS + ".deleted/")).isEmpty();
    }

    @Test
    void aRecoveryKeepsVolumesEvenOfAppsWhoseStateIsLost() {
        int slot = cluster.routed(SHOP).app().slot();
        Versions before = versions(SHOP);
        List.of("a", "b").forEach(cluster::powerOff);
        world.erase(Binding.key(slot));

        assertThat(cluster.recover().lostApps()).containsExactly(SHOP);
        cluster.startBoxes("a", "b");
        world.await(LostApps.confirm(cluster.context, List.of(SHOP)));
        define(SHOP);

        assertThat(volumeOf(SHOP).id()).isEqualTo(before.volume().id());
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
        assertThat(text(BLOG)).isEqualTo("first of " + BLOG);
    }

    @Test
    void anAppWhoseStateIsLostGetsItsVolumeFromAnEarlierBucket() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add("c.example", null);
        define("c.example");
        replace("c.example", "private");
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://later")));

        loseTheStateOf("c.example");

        assertThat(volumeOf("c.example")).isNotNull();
        assertThat(text("c.example")).isEqualTo("private");
    }

    @Test
    void aVolumeBucketServesOneCluster() {
        var other = new TestCluster(2, 2);
        assertThat(claim(cluster)).isTrue();
        assertThat(claim(cluster)).as("a repeat").isTrue();
        world.keys("s3://data/").forEach(key -> other.world.store(key, world.body(key)));

        assertThat(claim(other)).isFalse();
    }

    private static boolean claim(TestCluster by) {
        return by.world.await(Session.once(by.context, session -> VolumeBucketClaim.make(session, "s3://data")));
    }

    @Test
    void anAppThatWasDeletedAndRestoredKeepsItsVolumeThroughALossOfState() {
        backUp();
        world.await(cluster.changes.deleteApp(SHOP));
        restoreApp(SHOP);
        AppVolume restored = volumeOf(SHOP);

        loseTheStateOf(SHOP);

        assertThat(volumeOf(SHOP)).extracting(AppVolume::id).isEqualTo(restored.id());
    }

    @Test
    void aMoveRefusesToLeaveVolumesBehind() {
        assertThatThrownBy(() -> world.await(move(cluster.context)))
                .hasMessageContainingAll("holds volumes", "lamplighter backup", "lamplighter restore");
        assertThat(world.keys("new/")).isEmpty();
    }

    @Test
    void aMoveTakesTheNotesOfDeletionsAlong() {
        deleteAllAndStop();

        world.await(move(cluster.context));

        assertThat(world.keys("new/" + AppVolume.KEYS + ".deleted/")).hasSize(2);
    }

    @Test
    void anImportIsConfirmedOnlyOnceAMoverThatHasLookedForVolumesCannotBegin() {
        cluster.add("c.example", null);
        define("c.example");
        deleteAllAndStop();
        storeMove(BucketMove.Stage.BEGUN);
        assertThatThrownBy(() -> replace("c.example", "stranded")).hasMessageContaining("cluster move");
        assertThatThrownBy(() -> replace("c.example", "repeated")).hasMessageContaining("cluster move");

        storeMove(BucketMove.Stage.PROPOSED);
        replace("c.example", "safe");
        assertCalledOff();
    }

    private void storeMove(BucketMove.Stage stage) {
        world.store(
                BucketMove.KEY,
                Json.encode(new BucketMove(
                        "m", new BucketAddress("s3://new", null), stage, new StoreTime(0), 0, 0, List.of())));
    }

    private void assertCalledOff() {
        assertThat(Json.decode(world.body(BucketMove.KEY), BucketMove.class))
                .map(BucketMove::stage)
                .contains(BucketMove.Stage.WITHDRAWN);
    }

    @Test
    void aMoveRefusesAVolumeBucketThatItWouldLeaveOrLose() {
        deleteAllAndStop();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://older")));
        assertThatThrownBy(
                        () -> world.await(move(cluster.context, new BucketAddress("s3://new", "http://127.0.0.1:1"))))
                .hasMessageContaining("s3://older could not be reached");

        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://old/big")));
        assertThatThrownBy(() -> world.await(move(cluster.context)))
                .hasMessageContaining("s3://old/big would be left behind");
    }

    @Test
    void aVolumeBucketIsSetOnlyOnceAMoverThatHasLookedForThemCannotBegin() {
        Runnable set = () ->
                world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        deleteAllAndStop();
        storeMove(BucketMove.Stage.BEGUN);
        assertThatThrownBy(set::run).hasMessageContaining("cluster move");

        storeMove(BucketMove.Stage.PROPOSED);
        set.run();
        assertCalledOff();
    }

    private void deleteAllAndStop() {
        List.of(SHOP, BLOG).forEach(app -> world.await(cluster.changes.deleteApp(app)));
        List.of("a", "b").forEach(cluster::shutDown);
        world.runFor(ofSeconds(30));
    }

    private static CompletableFuture<?> move(Context context) {
        return move(context, new BucketAddress("s3://new", null));
    }

    private static CompletableFuture<?> move(Context context, BucketAddress to) {
        return new ClusterMove(
                        context,
                        _ -> new PrefixedBucket(context.bucket(), "new/"),
                        new BucketAddress("s3://old", null),
                        to,
                        Progress.NONE)
                .run();
    }
}
