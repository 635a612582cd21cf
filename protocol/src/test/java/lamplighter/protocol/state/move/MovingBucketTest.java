package lamplighter.protocol.state.move;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node creates a page, and hears of a move only once it is over. No listing has shown that page to the mover. */
class MovingBucketTest {
    private static final String ID = "0123456789abcdef";

    private final TestWorld world = new TestWorld(1);
    private final BucketMove move = new BucketMove(
            "m", new BucketAddress("s3://to", null), BucketMove.Stage.BEGUN, new StoreTime(0), 0, 0, List.of());
    private final Context context = world.context("node");
    private final MovingBucket bucket =
            new MovingBucket(context, _ -> new PrefixedBucket(context.bucket(), "to/"), _ -> {});
    private ETag tag;

    @ParameterizedTest
    @CsvSource({
        "state/1/5-2-, apps/1, nothing, true",
        "state/1/5-2-, apps/2, " + ID + ", true",
        "state/1/5-2-, apps/1, " + ID + ", false",
        "catalog/pages/1-0-7-, catalog/head, nothing, true",
        "catalog/pages/1-0-7-, catalog/head, " + ID + ", false",
        "rosters/9-, roster, nothing, true",
        "rosters/9-, roster, " + ID + ", false"
    })
    void itTakesThePageAlongUnlessTheSourceNamesIt(String page, String written, String naming, boolean taken) {
        world.store(RosterHead.KEY, new byte[] {1});
        world.store(written, new byte[] {1});
        bucket.put(new Write(page + ID, null, new byte[] {2}), _ -> {});
        settle();
        bucket.get(RosterHead.KEY, null, _ -> {});
        bucket.get(written, null, result -> tag = ((GetResult.Found) result).tag());
        settle();
        bucket.put(new Write(written, tag, naming.getBytes(US_ASCII)), _ -> {});
        settle();
        world.store("to/" + Cluster.KEY, Json.encode(new Cluster(Format.NEWEST, "c", false, move.root())));

        bucket.follow(move);
        settle();

        assertThat(world.keys("to/" + move.root())).hasSize(taken ? 1 : 0);
    }

    private void settle() {
        world.runFor(Duration.ofSeconds(10));
    }
}
