package lamplighter.node;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.s3.StoreConfig;
import org.jspecify.annotations.Nullable;

/** The buckets that a node has had cause to reach beside its own, each with one pool of connections. For the protocol thread. */
final class OpenBuckets implements Buckets {
    private final StoreConfig own;
    private final Function<StoreConfig, Bucket> connect;
    private final Executor replies;
    private final Map<BucketAddress, Bucket> opened = new HashMap<>();

    OpenBuckets(StoreConfig own, Function<StoreConfig, Bucket> connect, Executor replies) {
        this.own = own;
        this.connect = connect;
        this.replies = replies;
    }

    @Override
    public Bucket open(BucketAddress address) {
        try {
            return opened.computeIfAbsent(address, _ -> connect.apply(own.at(address, System.getenv())));
        } catch (IllegalArgumentException e) {
            return new Unusable(new Failure(Failure.Kind.REJECTED, "for " + address + ": " + e.getMessage()), replies);
        }
    }

    private record Unusable(Failure why, Executor replies) implements Bucket {
        @Override
        public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
            replies.execute(() -> reply.accept(why));
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            replies.execute(() -> reply.accept(why));
        }

        @Override
        public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
            replies.execute(() -> reply.accept(why));
        }

        @Override
        public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
            replies.execute(() -> reply.accept(why));
        }
    }
}
