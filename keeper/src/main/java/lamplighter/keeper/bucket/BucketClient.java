package lamplighter.keeper.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Events;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.s3.HttpBucket;
import lamplighter.s3.StoreConfig;
import lamplighter.volume.VolumeId;
import org.jspecify.annotations.Nullable;

/**
 * One client for all of a box's volumes. Heads have a thread and connections of their own, so a save never waits behind an object.
 * A small head is sent at once. Everything else takes turns in a {@link TransferQueue}: one for large heads, one for uploads, and one for the rest.
 */
public final class BucketClient implements Buckets, AutoCloseable {
    /** At 30 ms for each, objects of 1 MiB could then fill a link of 8 Gbit/s. */
    private static final int TRANSFERS_AT_ONCE = 32;

    /** A little more than one volume sends at once, so that a stalled call can be sent again. A slow link is found out before more are under way. */
    private static final int FIRST_UPLOADS = 10;

    private static final int FIRST_DOWNLOADS = 20;
    private static final int SMALL_HEAD_BYTES = 256 << 10;

    /** One native arena in chunks of 1 MiB, which are given back as they empty. Without it each byte is zeroed and copied twice more. */
    private static final ByteBufAllocator BUFFERS = new PooledByteBufAllocator(true, 0, 1, 8192, 7, 0, 0, false);

    private record Lane(EventLoop loop, HttpBucket bucket) {
        Lane(EventLoop loop, StoreConfig config) {
            this(loop, new HttpBucket(config, "lamplighter/keeper", Clock.systemUTC(), loop, loop, BUFFERS));
        }
    }

    private record Lanes(Lane heads, Lane transfers) {}

    private final EventLoopGroup threads =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("bucket", true), NioIoHandler.newFactory());
    private final SecureRandom random = new SecureRandom();
    private final TransferQueue largeHeads = newQueue(FIRST_UPLOADS, Lanes::heads, true);
    private final TransferQueue uploads = newQueue(FIRST_UPLOADS, Lanes::transfers, true);
    private final TransferQueue downloads = newQueue(FIRST_DOWNLOADS, Lanes::transfers, false);
    private final EventLoop headsLoop = threads.next();
    private final EventLoop transfersLoop = threads.next();
    private final Map<BucketAddress, Lanes> lanes = new ConcurrentHashMap<>();
    private final Events events;
    private StoreConfig own;

    public BucketClient(StoreConfig own, Events events) {
        this.own = own;
        this.events = events;
    }

    private TransferQueue newQueue(int first, Function<Lanes, Lane> lane, boolean upwards) {
        return new TransferQueue(new Window(
                first,
                TRANSFERS_AT_ONCE,
                () -> lanes.values().stream()
                        .anyMatch(each -> lane.apply(each).bucket().isLinkFull(upwards))));
    }

    /** The volume gets a fair share of the transfers. */
    @Override
    public synchronized Context context(@Nullable String bucket, Scheduler scheduler, Runnable throttled) {
        StoreConfig config = bucket == null ? own : at(bucket, own.bucket().endpoint());
        Lanes its = lanes.computeIfAbsent(
                config.bucket(), _ -> new Lanes(new Lane(headsLoop, config), new Lane(transfersLoop, config)));
        return new Context(scheduler, new Share(its, bucket, scheduler, throttled), random, events);
    }

    @Override
    public synchronized void moveTo(String bucket, @Nullable String endpoint) {
        own = at(bucket, endpoint);
    }

    private StoreConfig at(String bucket, @Nullable String endpoint) {
        return own.at(new BucketAddress(bucket, endpoint), System.getenv());
    }

    /** Calls that are under way get no answer. */
    @Override
    public void close() {
        var _ = threads.shutdownGracefully(0, 1, SECONDS);
    }

    private final class Share implements Bucket {
        private final Lane heads;
        private final Lane transfers;
        private final Executor replies;
        private final Runnable throttled;
        private final @Nullable String volumeBucket;

        Share(Lanes lanes, @Nullable String volumeBucket, Executor replies, Runnable throttled) {
            this.volumeBucket = volumeBucket;
            this.throttled = throttled;
            heads = lanes.heads();
            transfers = lanes.transfers();
            this.replies = replies;
        }

        @Override
        public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
            call(queueFor(key), "get", key, (bucket, done) -> bucket.get(key, known, done), reply, reply::accept);
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            TransferQueue queue = !VolumeId.isHeadKey(write.key())
                    ? uploads
                    : write.body().length > SMALL_HEAD_BYTES ? largeHeads : null;
            // A volume's heads share one key, and none may pass for a copy of another.
            call(
                    queue,
                    "put " + write.replaces(),
                    write.key(),
                    (bucket, done) -> bucket.put(write, done),
                    reply,
                    reply::accept);
        }

        @Override
        public void list(String prefix, @Nullable String from, Consumer<ListResult> reply) {
            call(
                    queueFor(prefix),
                    "list " + from,
                    prefix,
                    (bucket, done) -> bucket.list(prefix, from, done),
                    reply,
                    reply::accept);
        }

        @Override
        public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
            call(
                    queueFor(key),
                    "delete",
                    key,
                    (bucket, done) -> bucket.delete(key, version, done),
                    reply,
                    reply::accept);
        }

        private @Nullable TransferQueue queueFor(String key) {
            return VolumeId.isHeadKey(key) ? null : downloads;
        }

        /** @param queue null if it is to be sent at once */
        private <R> void call(
                @Nullable TransferQueue queue,
                String verb,
                String key,
                BiConsumer<Bucket, Consumer<R>> send,
                Consumer<R> reply,
                Consumer<Failure> failed) {
            Consumer<R> answer = result -> replies.execute(() -> {
                if (result instanceof Failure failure && failure.kind() == Failure.Kind.THROTTLED) {
                    throttled.run();
                }
                if (volumeBucket != null && result instanceof Failure failure) {
                    failed.accept(failure.atVolumeBucket(volumeBucket));
                } else {
                    reply.accept(result);
                }
            });
            try {
                Lane lane = VolumeId.isHeadKey(key) ? heads : transfers;
                if (queue == null) {
                    lane.loop().execute(() -> send.accept(lane.bucket(), answer));
                } else {
                    lane.loop()
                            .execute(() -> queue.<R>add(
                                    this,
                                    verb + " " + key,
                                    done -> send.accept(lane.bucket(), done),
                                    answer,
                                    why -> replies.execute(() -> failed.accept(why))));
                }
            } catch (RejectedExecutionException _) {
                // The client is closed.
            }
        }
    }
}
