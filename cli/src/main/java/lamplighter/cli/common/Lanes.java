package lamplighter.cli.common;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.node.Node;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A command's bucket, in which volumes' objects are spread over other threads. Each put is hashed twice and perhaps encrypted, which holds one
 * thread to about a gigabit a second. Retries and deadlines stay above this, on the command's own thread.
 */
final class Lanes implements Bucket, AutoCloseable {
    private static final int COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

    /** Each way. At 60 ms for a call, they fill a link of 8 Gbit/s. */
    private static final int AT_ONCE = 64;

    private final Context own;
    private final Supplier<Node> connect;
    private final Map<Integer, Node> lanes = new ConcurrentHashMap<>();

    private final Transfers<GetResult> gets = new Transfers<>(AT_ONCE);
    private final Transfers<PutResult> puts = new Transfers<>(AT_ONCE);

    Lanes(Context own, Supplier<Node> connect) {
        this.own = own;
        this.connect = connect;
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        this.<GetResult>call(key, gets, (bucket, done) -> bucket.get(key, known, done), reply);
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        this.<PutResult>call(write.key(), puts, (bucket, done) -> bucket.put(write, done), reply);
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        own.bucket().list(prefix, continuation, reply);
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        own.bucket().delete(key, version, reply);
    }

    private <R> void call(String key, Transfers<R> kind, BiConsumer<Bucket, Consumer<R>> send, Consumer<R> reply) {
        if (!key.contains(AppVolume.KEYS) || ObjectId.parse(key.substring(key.lastIndexOf('/') + 1)) == null) {
            send.accept(own.bucket(), reply);
            return;
        }
        // Copies of a call share a lane, which sends no second one while the first is moving.
        Context lane = lanes.computeIfAbsent(Math.floorMod(Hashes.of(key), COUNT), _ -> connect.get())
                .context();
        kind.call(
                key,
                done -> lane.scheduler()
                        .execute(() -> send.accept(
                                lane.bucket(), result -> own.scheduler().execute(() -> done.accept(result)))),
                reply);
    }

    @Override
    public void close() {
        lanes.values().forEach(Node::close);
    }
}
