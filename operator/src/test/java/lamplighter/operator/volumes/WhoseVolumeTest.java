package lamplighter.operator.volumes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.backup.AppRestore;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.FormatRaise;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.move.BucketAddress;
import org.junit.jupiter.api.Test;

/** An app's id does not make a volume its own, nor a backup its cluster's. */
class WhoseVolumeTest extends WithVolumes {
    private static final String LATE = "late.example";

    /** Gives the app a volume, and then restores a backup in which the app had no definition. */
    private AppVolume detached() {
        cluster.add(LATE, null);
        backUp();
        define(LATE);
        replace(LATE, "only copy");
        AppVolume volume = volumeOf(LATE);
        assertThat(restore(cluster).orphans()).isOne();
        cluster.settle();
        define(LATE);
        replace(LATE, "later");
        return volume;
    }

    private List<String> orphans() {
        return world.await(Orphans.list(cluster.context)).stream()
                .map(one -> one.volume().id())
                .toList();
    }

    @Test
    void aVolumeThatNoRecordNamesIsAnOrphanAndOutlastsTheAppOfItsId() {
        AppVolume orphan = detached();
        assertThat(orphans()).containsExactly(orphan.id());

        world.await(cluster.changes.deleteApp(LATE));

        assertThat(orphans()).containsExactly(orphan.id());
        assertThat(text(world.await(Export.ofOrphan(cluster.context, orphan.id(), new InMemory(), Progress.NONE))
                        .copy()))
                .isEqualTo("only copy");
    }

    @Test
    void aBackupFromBeforeThereWereVolumesDetachesNone() {
        TestCluster old = TestCluster.ofFormat3(2, 2);
        var definitions = new AppDefinitions(old.context, old.changes, Sealer.NONE);
        old.keepsVolumes = true;
        old.add(SHOP, null);
        old.startBoxes("a");
        old.world.await(definitions.set(SHOP, Map.of("env.A", "1")));
        old.world.await(Backup.run(old.context, archive, Progress.NONE));
        old.world.await(FormatRaise.run(old.context));
        old.world.await(definitions.set(SHOP, Map.of("image", "shop:1", "volume", "/data")));
        old.world.await(commands(old.context, SHOP).replace(_ -> uploadOf("confirmed")));

        restore(old);
        old.settle();

        assertThat(text(old, SHOP)).isEqualTo("confirmed");
    }

    @Test
    void anOrphanCanBeDeletedWhileTheAppOfItsIdLives() {
        AppVolume orphan = detached();

        world.await(Orphans.delete(cluster.context, orphan.id()));

        assertThat(orphans()).isEmpty();
        assertThat(text(LATE)).isEqualTo("later");
    }

    @Test
    void aRestoreElsewhereLeavesTheVolumesOfAFleetThatCanBeRecovered() {
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withVolumeBucket("s3://data")));
        cluster.add(LATE, null);
        define(LATE);
        replace(LATE, "monday");
        world.await(Backup.run(cluster.context, new BucketAddress("s3://old", null), archive, Progress.NONE));
        List.of("a", "b").forEach(cluster::shutDown);
        world.runFor(ofSeconds(30));
        world.takeCalls();

        Restore.Result result = world.await(Restore.of(archive, Progress.NONE)
                .checkingKeys(false)
                .into(new BucketAddress("s3://new", null), _ -> cluster.context.bucket(), Purpose.UNSTATED)
                .run(
                        cluster.context.on(new PrefixedBucket(cluster.context.bucket(), "new/")),
                        RiderPolicy.NONE_CUT_OFF,
                        Progress.NONE));

        assertThat(world.takeCalls()).noneMatch(call -> call.key().contains("s3://data"));
        assertThat(result.leftBuckets()).containsExactly("s3://data");
    }

    @Test
    void onlyARestoreMakesAnotherClustersBackupOnesOwn() {
        AppId id = cluster.routed(SHOP).app().id();
        backUp();
        var importer = new TestCluster(2, 2);
        importer.add(List.of(new Assignment(SHOP, SHOP, id)));
        assertThatThrownBy(() -> restoreShopIn(importer)).hasMessageContaining("--source-is-gone");

        var heir = new TestCluster(new TestWorld(3), UnaryOperator.identity());
        restore(heir);
        assertThat(restoreShopIn(heir).app()).isEqualTo(SHOP);
    }

    private AppRestore.Result restoreShopIn(TestCluster other) {
        return other.world.await(restoringApp(other.context, SHOP, SHOP));
    }
}
