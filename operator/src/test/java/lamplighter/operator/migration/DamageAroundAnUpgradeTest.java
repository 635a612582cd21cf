package lamplighter.operator.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.operator.migration.OldBucket.LOST;
import static lamplighter.operator.migration.OldBucket.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.lease.OwnSeal;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.FormerLife;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups, restores and recoveries of a bucket that has, or had, an older format. */
class DamageAroundAnUpgradeTest {
    private static final String REBORN = "reborn.example";

    private final OldBucket old = new OldBucket("0.5.0");
    private final TestWorld world = old.world;

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "cluster|apps/.*", "cluster|apps/.*|catalog/head", "(?!apps/3).*"})
    void noCommandWritesToAnOldBucketThatHasLostItsClusterObject(String lostKeys) {
        for (String release : List.of("0.4.0", "0.5.0")) {
            var bucket = new OldBucket(release);
            bucket.backUp();
            bucket.world.keys("").stream().filter(key -> key.matches(lostKeys)).forEach(bucket.world::erase);

            assertAllRefuse(bucket, "'lamplighter recover' of that release");
        }
    }

    @Test
    void norIfTheListingOfItsBindingsBeginsWithAnEmptyPage() {
        old.backUp();
        world.keys("").stream().filter(key -> !key.equals("apps/3")).forEach(world::erase);
        world.beginListingsEmpty();

        assertAllRefuse(old, "'lamplighter recover' of that release");
    }

    @Test
    void norIfThatObjectIsCorrupt() {
        var bucket = new OldBucket("0.1.0");
        bucket.backUp();
        assertAllRefuse(bucket, "has format 1");

        Stream.of("cluster", "catalog/head", "apps/0").forEach(key -> bucket.world.store(key, new byte[9]));

        assertAllRefuse(bucket, "'lamplighter recover' of that release");
    }

    @Test
    void eitherCopyOfTheRootWillDoAndWithNeitherNothingIsWritten() {
        old.backUp();
        old.upgrade();
        OldBucket.Contents expected = old.contents();
        world.erase(Cluster.KEY);
        assertThat(old.contents()).isEqualTo(expected);
        old.upgrade();
        world.erase(Cluster.COPY_KEY);
        assertThat(old.contents()).isEqualTo(expected);

        world.erase(Cluster.KEY);

        assertAllRefuse(old, "put that back");
    }

    @Test
    void whatWasIdleThroughARestoreOntoAnEmptyDiskFindsTheClusterAtItsFirstTry() {
        old.backUp();
        old.upgrade();
        Context guard = old.command();
        Context api = old.command();
        OwnSeal.prepare(guard, "b0");
        world.await(Futures.object(api, CatalogHead.KEY));
        world.runFor(Duration.ofSeconds(5));
        world.keys("").forEach(world::erase);
        old.restore();
        old.fleet().startBoxes("b0");
        Supplier<Beat> beat = () -> Beat.decode(world.body(Beat.key("b0"))).orElseThrow();

        OwnSeal.prepare(guard, "b0");
        world.runFor(Duration.ofSeconds(1));
        var sealed = new CompletableFuture<Boolean>();
        OwnSeal.seal(
                guard,
                "b0",
                beat.get().incarnation(),
                "killed",
                () -> sealed.complete(beat.get().isSealed()));

        assertThat(world.await(sealed)).isTrue();
        assertThat(world.await(Futures.object(api, CatalogHead.KEY))).isPresent();
    }

    /** Only the root is left, as after a move. */
    @ParameterizedTest
    @ValueSource(strings = {"nothing", "roster", "roster|cluster", "cluster|catalog/.*"})
    void norBesideARootThatNothingNames(String lostUnderIt) {
        old.backUp();
        old.upgrade();
        String root = old.tree(Cluster.KEY).path("root").asText();
        world.keys("").stream()
                .filter(key -> !key.startsWith(root) || key.matches(root + "(" + lostUnderIt + ")"))
                .forEach(world::erase);

        assertAllRefuse(old, "holds a cluster under " + root);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBoxesOfAConvertedClusterRejoinASnapshotOfIt(boolean isRestoredFirst) {
        old.backUp();
        old.upgrade();
        TestCluster fleet = old.fleet();
        fleet.startBoxes("b0");
        long generation = fleet.serving("shop.example").generation();
        var snapshot = new TreeMap<String, byte[]>();
        world.keys("").forEach(key -> snapshot.put(key, world.body(key)));
        world.keys("").forEach(world::erase);
        world.runUntil(() -> fleet.tenuresOf("b0").isEmpty());
        world.runFor(Duration.ofSeconds(10));
        if (isRestoredFirst) {
            old.restore();
            world.runFor(Duration.ofSeconds(60));
        }
        world.keys("").forEach(world::erase);
        snapshot.forEach(world::store);

        world.await(Recovery.run(old.command(), RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        world.runFor(Duration.ofSeconds(60));

        assertThat(fleet.tenuresOf("b0")).hasSize(OldBucket.SLOTS).allMatch(tenure -> tenure.generation() > generation);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "cluster|catalog/.*"})
    void aBucketOfTodaysFormatIsStillRecovered(String lostKeys) {
        old.backUp();
        world.keys("").forEach(world::erase);
        old.restore();
        world.keys("").stream().filter(key -> key.matches(lostKeys)).forEach(world::erase);

        world.await(Recovery.run(old.command(), RiderPolicy.NONE_CUT_OFF, Progress.NONE));

        assertThat(old.contents().states()).containsEntry("shop", count(3));
    }

    @Test
    void aConvertedClusterIsBackedUpAndRestored() {
        old.upgrade();
        OldBucket.Contents expected = old.contents();

        world.await(Backup.run(old.command(), old.archive, Progress.NONE));
        world.await(old.fleet().changes.deleteApp("shop"));
        old.restore();

        assertThat(old.contents()).isEqualTo(expected);
    }

    @Test
    void theBoxesOfAConvertedClusterRejoinARestoreOntoAnEmptyDisk() {
        old.backUp();
        old.upgrade();
        OldBucket.Contents before = old.contents();
        TestCluster fleet = old.fleet();
        // The cluster gets a new id, and remembers its former one.
        String former = world.await(ClusterSettings.show(fleet.context)).id();
        var expected = new OldBucket.Contents(
                before.hostnames(),
                before.ids(),
                before.states(),
                before.settings().withAncestor(former),
                before.drained());
        fleet.startBoxes("b0");
        long generation = fleet.serving("shop.example").generation();
        world.keys("").forEach(world::erase);
        world.runUntil(() -> fleet.tenuresOf("b0").isEmpty());

        old.restore();
        world.runFor(Duration.ofSeconds(60));

        assertThat(fleet.tenuresOf("b0")).hasSize(OldBucket.SLOTS).allMatch(tenure -> tenure.generation() > generation);
        assertThat(old.contents()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameThatChangesHandsUnderABackupJoinsNoTwoCustomers(boolean isForgotten) {
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("get apps/3");
        var backup = OldBackup.run(slow.context(), null, old.archive, Progress.NONE);
        world.runUntil(slow::holdsAny);
        giveTheNameToBob();
        if (isForgotten) {
            old.edit("apps/3", binding -> {
                binding.putObject("purged");
                binding.withObjectProperty("purgeHistory").put("forgotten", 18);
            });
        }
        slow.release();
        assertThat(world.await(backup).orElseThrow().lostApps()).contains(REBORN);
        old.upgrade();
        AppId bobs = old.contents().ids().get(REBORN);
        var bobsRun = new FormerLife.Mark(3, 18, 18, 1);
        assertThat(FormerLife.in(bobs.text(), REBORN).orElseThrow().continues(bobsRun))
                .isTrue();

        old.restore();

        OldBucket.Contents restored = old.contents();
        AppId alices = restored.ids().get(restored.hostnames().get(REBORN));
        assertThat(alices).isNotEqualTo(bobs);
        assertThat(FormerLife.in(alices.text(), REBORN).orElseThrow().continues(bobsRun))
                .isFalse();
        assertThat(restored.states()).containsEntry(REBORN, LOST).containsEntry(REBORN + ".slot-3", "Bob's");
    }

    @Test
    void aBackupFromBeforeTheUpgradeMendsTheAppsOfALostBinding() {
        old.backUp();
        log(18, "later.example shop 0 0 L 18");
        Stream.of("apps/0", "apps/1", "apps/3").forEach(world::erase);
        old.upgrade();

        assertThat(restoreLost().stillLost()).as("it never had state").containsExactly("site0.example");

        assertThat(old.contents().states())
                .containsEntry("shop", count(3))
                .containsEntry("dormant.example", count(2))
                .containsEntry(REBORN, count(4));
    }

    @Test
    void butGivesALaterCustomerOfTheNameNothing() {
        old.backUp();
        giveTheNameToBob();
        world.erase("apps/3");
        old.upgrade();

        assertThat(restoreLost().restored()).containsExactly("leaving.shop.example");

        assertThat(old.contents().states()).containsEntry(REBORN, LOST);
    }

    private LostStateRestore.Result restoreLost() {
        return world.await(LostStateRestore.run(old.command(), old.archive, Progress.NONE));
    }

    private void giveTheNameToBob() {
        log(19, "reborn.example = 3 0 D 19");
        log(20, "bob.example reborn.example 3 0 L 20");
        old.edit("apps/3", binding -> {
            binding.withObjectProperty("purged").put(REBORN, 18);
            binding.withObjectProperty("states").put(REBORN, "Bob's".getBytes(UTF_8));
        });
    }

    private void log(long version, String row) {
        old.edit(
                "catalog/head",
                head -> head.put("version", version).withArrayProperty("log").add(row));
    }

    private static void assertAllRefuse(OldBucket bucket, String advice) {
        TestWorld world = bucket.world;
        world.takeCalls();
        assertThatThrownBy(() -> world.await(Recovery.run(bucket.command(), RiderPolicy.NONE_CUT_OFF, Progress.NONE)))
                .hasMessageContaining(advice);
        assertThatThrownBy(bucket::restore).hasMessageContaining(advice);
        assertThatThrownBy(() -> world.await(Init.run(bucket.command(), 4))).hasMessageContaining(advice);
        assertThatThrownBy(bucket.fleet()::status).hasMessageContaining(advice);
        assertThat(world.takeCalls()).extracting(TestWorld.Call::kind).isSubsetOf("get", "list");
    }
}
