package lamplighter.protocol.state.move;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.CheckedGet;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A mover has left a probe under a key that was deleted and still listed. The policy lets nobody delete it. */
class CrossingTest {
    private static final String KEY = "beats/a";

    private final TestWorld world = new TestWorld(1);
    private final BucketMove move = new BucketMove(
            "m", new BucketAddress("s3://to", null), BucketMove.Stage.BEGUN, new StoreTime(0), 0, 3_600_000, List.of());
    private final List<Object> replies = new ArrayList<>();
    private final Context context = new HeldCalls(world.context("node")) {
        @Override
        public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
            reply.accept(new Failure(Failure.Kind.REJECTED, "access denied"));
        }
    }.context();
    private final Crossing crossing;

    CrossingTest() {
        crossing = crossingFrom(context);
        world.store("to/" + Cluster.KEY, Json.encode(new Cluster(Format.NEWEST, "c", false, move.root(), true, null)));
        world.store(BucketMove.KEY, Json.encode(move));
        world.store(KEY, Frozen.newborn(new byte[0]).inSource(move, KEY, null).body());
    }

    @Test
    void itIsNotCopied() {
        crossing.carry(KEY, replies::add, replies::add, () -> {});
        world.runFor(Duration.ofSeconds(10));

        assertThat(replies).containsExactly(false);
        assertThat(world.keys("to/" + move.root())).isEmpty();
    }

    @Test
    void itReadsAsMissing() {
        crossing.get(KEY, null, replies::add);
        world.runFor(Duration.ofSeconds(10));

        assertThat(replies).singleElement().isInstanceOf(GetResult.Missing.class);
    }

    @Test
    void noListingBeliesThat() {
        CheckedGet.send(crossing, KEY, null, replies::add);
        world.runFor(Duration.ofSeconds(10));

        assertThat(replies).singleElement().isInstanceOf(GetResult.Missing.class);
    }

    @Test
    void errorsAloneLeaveNone() {
        var source = new HeldCalls(context) {
            @Override
            public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
                reply.accept(new Failure(Failure.Kind.UNAVAILABLE, "500"));
            }
        };

        crossingFrom(source.context()).carry("apps/7", replies::add, replies::add, () -> {});
        world.runFor(Duration.ofSeconds(10));

        assertThat(replies).singleElement().isInstanceOf(Failure.class);
        assertThat(world.keys("apps/")).isEmpty();
    }

    @Test
    void itGivesWayToACreate() {
        byte[] body = {1};
        ConditionalWrite.start(context.on(crossing), new Write(KEY, null, body), replies::add);
        world.runFor(Duration.ofSeconds(10));

        assertThat(replies).singleElement().isInstanceOf(ConditionalWrite.Landed.class);
        assertThat(world.body("to/" + move.root() + KEY)).isEqualTo(body);
    }

    @Test
    void aFrozenBeatThatWasReadIsReplacedInTheTargetEvenBeforeItsWritersTurn() {
        String key = "beats/b";
        var version = new Frozen(new ETag("old"), new StoreTime(0), new byte[] {1}, null);
        world.store(key, version.inSource(move, key, null).body());
        byte[] next = {2};

        crossing.get(
                key, null, read -> crossing.put(new Write(key, ((GetResult.Found) read).tag(), next), replies::add));
        world.runFor(Duration.ofSeconds(10));

        assertThat(replies).singleElement().isInstanceOf(PutResult.Applied.class);
        assertThat(Frozen.isOne(world.body(key))).isTrue();
        assertThat(world.body("to/" + move.root() + key)).isEqualTo(next);
    }

    @Test
    void aWriterDoesNotReadItsWriteBackBeforeTheFrozenVersionIsOutdated() {
        String key = "rosters/choices";
        var version = new Frozen(new ETag("old"), new StoreTime(0), new byte[] {1}, null);
        world.store(key, version.inSource(move, key, null).body());
        var isWritable = new AtomicBoolean();
        Crossing writer = crossingFrom(
                new HeldCalls(context) {
                    @Override
                    public void put(Write write, Consumer<PutResult> reply) {
                        if (isWritable.get() || !Frozen.isOne(write.body())) {
                            context.bucket().put(write, reply);
                        } else {
                            reply.accept(new Failure(Failure.Kind.UNAVAILABLE, "500"));
                        }
                    }
                }.context());
        writer.put(new Write(key, new ETag("old"), new byte[] {2}), replies::add);
        world.runFor(Duration.ofSeconds(10));
        assertThat(world.body("to/" + move.root() + key)).containsExactly(2);

        writer.get(key, null, replies::add);
        world.runFor(Duration.ofSeconds(10));
        assertThat(replies).hasSize(2).hasOnlyElementsOfType(Failure.class);

        isWritable.set(true);
        writer.get(key, null, replies::add);
        world.runFor(Duration.ofSeconds(10));
        assertThat(replies.getLast()).isInstanceOf(GetResult.Found.class);
        assertThat(Frozen.decode(world.body(key)).orElseThrow().outdatedBy()).isEqualTo(move.id());
    }

    /** A read asks the target, the source, and the target again. */
    @Test
    void norIfItsWriteLandsInTheMiddleOfTheRead() {
        String key = "rosters/choices";
        var version = new Frozen(new ETag("old"), new StoreTime(0), new byte[] {1}, null);
        world.store(key, version.inSource(move, key, null).body());
        var source = new HeldCalls(context);
        var target = new HeldCalls(context);
        var whole = new PrefixedBucket(target, "to/");
        var writer = new Crossing(source.context(), move, new PrefixedBucket(whole, move.root()), whole, () -> {});
        target.hold("put to/" + move.root() + key);
        writer.put(new Write(key, null, new byte[] {1}), _ -> {});
        world.runUntil(target::holdsAny);
        source.hold("get " + key);
        writer.get(key, null, replies::add);
        world.runUntil(source::holdsAny);
        world.store("to/" + move.root() + key, new byte[] {2});

        source.release();
        world.runUntil(() -> !replies.isEmpty());

        assertThat(replies).singleElement().isInstanceOf(GetResult.Found.class);
        assertThat(Frozen.decode(world.body(key)).orElseThrow().outdatedBy()).isEqualTo(move.id());
    }

    private Crossing crossingFrom(Context source) {
        var whole = new PrefixedBucket(context.bucket(), "to/");
        return new Crossing(source, move, new PrefixedBucket(whole, move.root()), whole, () -> {});
    }
}
