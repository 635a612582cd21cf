package lamplighter.operator.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.MovingBucket;
import org.junit.jupiter.api.Test;

/** The other buckets are prefixes of the first. */
class WhatAMoveLeavesAloneTest {
    private static final String FIRST = "s3://first";
    private static final String SECOND = "s3://second";
    private static final String THIRD = "s3://third";

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;
    private final Context context = world.context("mover");

    WhatAMoveLeavesAloneTest() {
        cluster.add("shop.example", null);
    }

    @Test
    void foreignObjectsInTheClustersFolders() {
        byte[] body = {1, 2, 3};
        var keys = List.of(
                "apps/logo.png",
                "apps/1/logo.png",
                "state/prod.tfstate",
                "state/0/notes",
                "catalog/spring.pdf",
                "catalog/pages/1.html",
                "rosters/2024-team.csv",
                "beats/jazz/1.wav");
        keys.forEach(key -> world.store(key, body));

        move(Sender.SELF, FIRST, SECOND);

        assertThat(keys).allSatisfy(key -> {
            assertThat(world.body(key)).isEqualTo(body);
            assertThat(world.keys(SECOND)).noneMatch(copy -> copy.endsWith(key));
        });
    }

    @Test
    void aClusterThatHasMovedBackSinceTheCommandWasGiven() {
        move(stalled(), FIRST, SECOND);
        Sender stalled = stalled();
        move(stalled(), SECOND, THIRD);
        world.keys(SECOND).forEach(world::erase);
        move(stalled(), THIRD, SECOND);
        world.keys(THIRD).forEach(world::erase);

        assertThatThrownBy(() -> move(stalled, SECOND, THIRD)).hasMessageContaining("since this command was given");
        assertThat(world.keys(THIRD)).isEmpty();
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aMoverThatStalledAtItsProposalDoesNotCallThatClusterDamaged() {
        world.await(Init.run(context.on(open(SECOND)), 4, CatalogHead.USUAL_PAGE_SIZE));
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("put " + SECOND + "/" + BucketMove.KEY);
        var late = new ClusterMove(
                        slow.context().on(new PrefixedBucket(slow, SECOND + "/")),
                        address -> open(address.bucket()),
                        new BucketAddress(SECOND, null),
                        new BucketAddress(THIRD, null),
                        Progress.NONE)
                .run();
        world.runUntil(slow::holdsAny);
        move(stalled(), SECOND, THIRD);
        world.keys(SECOND).forEach(world::erase);
        move(stalled(), THIRD, SECOND);
        world.keys(THIRD).forEach(world::erase);

        slow.release();
        world.runUntil(late::isDone);

        assertThat(late.exceptionNow()).hasMessageFindingMatch("held up for too long|since this command was given");
    }

    @Test
    void aNodeThatFollowsMovesKnowsWhereTheClusterIs() {
        var bucket = new MovingBucket(
                context.on(new ClusterBucket(context.bucket())), address -> open(address.bucket()), _ -> {});
        assertThat(bucket.destination()).isEmpty();

        move(Sender.SELF, FIRST, SECOND);
        move(Sender.SELF, SECOND, THIRD);
        world.await(Session.once(context.on(bucket), Session::roster));

        assertThat(bucket.destination()).contains(new BucketAddress(THIRD, null));
    }

    @Test
    void aRestoreIntoTheEmptiedFormerBucketIsRefused() {
        var first = new BucketAddress(FIRST, null);
        var archive = new ArchiveInMemory(new TreeMap<>());
        world.await(Backup.run(context, first, archive, Progress.NONE));
        move(Sender.SELF, FIRST, SECOND);
        world.keys("").stream().filter(key -> !key.startsWith(SECOND)).forEach(world::erase);

        assertThatThrownBy(() -> world.await(Restore.of(archive, Progress.NONE)
                        .into(first, address -> open(address.bucket()), Purpose.UNSTATED)
                        .run(context, RiderPolicy.NONE_CUT_OFF, Progress.NONE)))
                .hasMessageContaining("nothing was restored");
        assertThat(world.keys("")).allMatch(key -> key.startsWith(SECOND));
    }

    private Sender stalled() {
        LocalTick given = context.now();
        world.runFor(Duration.ofMinutes(1));
        return new Sender(() -> true, () -> context.now().since(given));
    }

    private void move(Sender sender, String from, String to) {
        world.await(new ClusterMove(
                        context.on(open(from)).sentBy(sender),
                        address -> open(address.bucket()),
                        new BucketAddress(from, null),
                        new BucketAddress(to, null),
                        Progress.NONE)
                .run());
    }

    private Bucket open(String bucket) {
        return bucket.equals(FIRST) ? context.bucket() : new PrefixedBucket(context.bucket(), bucket + "/");
    }
}
