package lamplighter.s3;

import static software.amazon.awssdk.http.SdkHttpMethod.DELETE;
import static software.amazon.awssdk.http.SdkHttpMethod.GET;
import static software.amazon.awssdk.http.SdkHttpMethod.PUT;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.PreferHeapByteBufAllocator;
import java.time.Clock;
import java.util.Base64;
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
import org.jspecify.annotations.Nullable;

/** The bucket's calls as HTTP requests, and the store's replies as the protocol's results. Whatever is unclear is a failure. */
public final class HttpBucket implements Bucket {
    /** Replies end up on the heap anyway, and a pool would hold its arenas in every idle agent. */
    static final ByteBufAllocator UNPOOLED = new PreferHeapByteBufAllocator(new UnpooledByteBufAllocator(false));

    private static final String WRONG_MD5 = Base64.getEncoder().encodeToString(new byte[16]);

    private final Api api;
    private final String prefix;
    private final Caller caller;
    private final Executor replies;
    private final BucketAdmin admin;

    /** The store has answered that it does not implement a delete's condition. */
    private boolean deletesBlindly;

    /**
     * @param loop an NIO loop, on which every call is made
     * @param replies runs each reply as a task of its own
     * @param clock dates the signatures, and nothing else
     */
    public HttpBucket(StoreConfig config, String userAgent, Clock clock, EventLoop loop, Executor replies) {
        this(config, userAgent, clock, loop, replies, UNPOOLED);
    }

    /** @param buffers for bytes on their way through the network and TLS */
    public HttpBucket(
            StoreConfig config,
            String userAgent,
            Clock clock,
            EventLoop loop,
            Executor replies,
            ByteBufAllocator buffers) {
        api = config.api();
        this.replies = replies;
        prefix = config.location().prefix();
        caller = new Caller(loop, config, userAgent, clock, buffers);
        admin = new BucketAdmin(config, caller, loop);
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        Map<String, String> headers = known == null ? Map.of() : Map.of("If-None-Match", api.quote(known));
        Consumer<GetResult> done = result -> replies.execute(() -> reply.accept(result));
        long began = System.nanoTime();
        caller.call(
                new Request(GET, prefix + key, Map.of(), headers),
                got -> {
                    if (got.isPageFromABucket()) {
                        believeIfListed(key, got, null, began, done);
                    } else {
                        replies.execute(() -> reply.accept(readOrFail(got, HttpBucket::object, failure -> failure)));
                    }
                },
                done::accept);
    }

    private static GetResult object(Reply got) {
        return switch (got.status()) {
            case 200 -> new GetResult.Found(got.body(), got.tag(), got.modified(), got.now());
            case 304 -> new GetResult.Unchanged(got.now());
            default -> got.saysNoSuchKey() ? new GetResult.Missing(got.now()) : got.failure();
        };
    }

    /** An object that was overwritten with HTML is corrupt, and must not pass for an outage that never ends. */
    private void believeIfListed(String key, Reply page, @Nullable String from, long began, Consumer<GetResult> done) {
        caller.call(
                api.list(prefix + key, from),
                Caller.TIMEOUT.minusNanos(System.nanoTime() - began),
                got -> {
                    switch (readOrFail(got, this::listing, failure -> failure)) {
                        case ListResult.Page listed
                        when listed.entries().stream()
                                .anyMatch(entry ->
                                        entry.key().equals(key) && entry.tag().equals(page.tag())) ->
                            done.accept(readOrFail(got, _ -> object(page), _ -> page.failure()));
                        case ListResult.Page listed
                        when listed.continuation() != null ->
                            believeIfListed(key, page, listed.continuation(), began, done);
                        case ListResult.Page _, Failure _ -> done.accept(page.failure());
                    }
                },
                _ -> done.accept(page.failure()));
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        Map<String, String> headers = new HashMap<>(api.putHeaders(write));
        if (write.replaces() == null) {
            headers.put("If-None-Match", "*");
        } else {
            headers.put("If-Match", api.quote(write.replaces()));
        }

        boolean isTest = Write.NEVER_LANDS.equals(write.replaces());
        if (isTest) {
            headers.put("Content-MD5", WRONG_MD5);
        }
        var request = new Request(PUT, prefix + write.key(), Map.of(), headers, write.body());
        call(request, reply, failure -> failure, got -> {
            admin.notePut(got);
            if (got.status() == api.applied()) {
                return new PutResult.Applied(got.tag(), got.now());
            }
            return got.isRefusal() || got.saysNoSuchKey() || (isTest && got.saysWrongChecksum())
                    ? new PutResult.Refused()
                    : got.failure();
        });
    }

    @Override
    public void list(String keyPrefix, @Nullable String continuation, Consumer<ListResult> reply) {
        call(api.list(prefix + keyPrefix, continuation), reply, failure -> failure, this::listing);
    }

    private ListResult listing(Reply got) {
        return got.status() == 200 ? Listing.parse(api.listing(), got.text(), prefix, got.now()) : got.failure();
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        Map<String, String> headers =
                version == null || deletesBlindly ? Map.of() : Map.of("If-Match", api.quote(version));
        call(new Request(DELETE, prefix + key, Map.of(), headers), reply, failure -> failure, got -> {
            deletesBlindly |= got.status() == 501;
            boolean replaced = version != null && got.isRefusal();
            return got.status() / 100 == 2 || got.saysNoSuchKey() || replaced
                    ? new DeleteResult.Deleted()
                    : got.failure();
        });
    }

    /** From now on, a call for that key, under whatever prefix, waits behind no other for a connection. */
    public void favour(String key) {
        caller.favour(key);
    }

    /** How many calls wait for a connection. For the loop's thread. */
    public int callsWaiting() {
        return caller.callsWaiting();
    }

    /** Whether the link has lately held a large body up, on its way to the store or from it. For the loop's thread. */
    public boolean isLinkFull(boolean upwards) {
        return caller.isLinkFull(upwards);
    }

    public BucketAdmin admin() {
        return admin;
    }

    private <R> void call(Request request, Consumer<R> reply, Function<Failure, R> failed, Function<Reply, R> read) {
        caller.call(
                request,
                got -> replies.execute(() -> reply.accept(readOrFail(got, read, failed))),
                failure -> replies.execute(() -> reply.accept(failed.apply(failure))));
    }

    private static <R> R readOrFail(Reply reply, Function<Reply, R> read, Function<Failure, R> failed) {
        try {
            return reply.isPage() ? failed.apply(reply.failure()) : read.apply(reply);
        } catch (Reply.Malformed e) {
            return failed.apply(e.failure());
        }
    }
}
