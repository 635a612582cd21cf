package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static software.amazon.awssdk.http.SdkHttpMethod.GET;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import lamplighter.protocol.kernel.bucket.Failure;
import org.jspecify.annotations.Nullable;

/**
 * An operator's calls on the bucket itself. They are safe to repeat, so each is retried until the store gives a verdict.
 * They block, and so are not for the protocol thread.
 */
public final class BucketAdmin {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final Failure NO_REPLY = new Failure(Failure.Kind.UNAVAILABLE, "no reply");
    private static final byte[] NO_SETTING = "<None/>".getBytes(UTF_8);
    private static final Duration RESEND_AFTER = Duration.ofSeconds(2);

    /** As for any command's first answer. */
    private static final Duration TIME_LIMIT = Duration.ofSeconds(8);

    /** The store rejected a call, or kept failing it. */
    public static final class Failed extends RuntimeException {
        Failed(Failure failure) {
            super(failure.reason());
        }
    }

    private final StoreConfig config;
    private final Caller caller;
    private final Executor loop;
    private volatile boolean minio;
    private volatile boolean identified;

    BucketAdmin(StoreConfig config, Caller caller, Executor loop) {
        this.config = config;
        this.caller = caller;
        this.loop = loop;
    }

    /** It looks first, so that credentials without the right to make buckets work on one that is there. */
    public void createIfMissing() {
        Reply look = call(config.api().list(config.location().prefix() + "cluster", null));
        if (!look.saysNoSuchBucket()) {
            requireOk(look);
            return;
        }
        Reply made = call(config.api().createBucket());
        if (!isAlreadyOurs(made)) {
            requireOk(made);
        }
    }

    /** Whether MinIO has answered a put of this process. It makes no call, so any thread may ask. */
    public boolean isMinio() {
        return minio;
    }

    /** Whether some reply to a put has shown which store this is. Any thread may ask. */
    public boolean isIdentified() {
        return identified;
    }

    void notePut(Reply reply) {
        if (!identified && !reply.hidesItsStore()) {
            identified = true;
        }
        if (reply.isFromMinio()) {
            minio = true;
        }
    }

    /** What the bucket's versioning and lifecycle rules do to the cluster's objects. */
    public Retention retention() {
        if (config.location().service() == Location.Service.AZURE) {
            throw new Failed(
                    new Failure(
                            Failure.Kind.REJECTED,
                            "on Azure, check by hand that soft delete and versioning are off, and that no lifecycle rule covers the container"));
        }
        try {
            byte[] versioning = setting("versioning");
            boolean mayLock = "Enabled".equals(Xml.text(new String(versioning, UTF_8), "Status"));
            return Retention.parse(
                    versioning,
                    setting("lifecycle"),
                    mayLock ? setting("object-lock") : NO_SETTING,
                    config.location().prefix());
        } catch (Reply.Malformed e) {
            throw new Failed(e.failure());
        }
    }

    /** An empty document if the bucket has no such setting, or the store no such feature. */
    private byte[] setting(String name) {
        Reply reply = call(new Request(GET, "", Map.of(name, ""), Map.of()));
        if (reply.status() == 501
                || reply.code().equals("NoSuchLifecycleConfiguration")
                || reply.code().equals("ObjectLockConfigurationNotFoundError")) {
            return NO_SETTING;
        }
        requireOk(reply);
        return reply.body();
    }

    private static boolean isAlreadyOurs(Reply reply) {
        return reply.code().equals("BucketAlreadyOwnedByYou") || reply.code().equals("ContainerAlreadyExists");
    }

    private static void requireOk(Reply reply) {
        if (reply.status() != 200 && reply.status() != 201) {
            throw new Failed(reply.failure());
        }
    }

    private Reply call(Request request) {
        long began = System.nanoTime();
        var results = new LinkedBlockingQueue<Object>();
        for (int attempt = 1; ; attempt++) {
            loop.execute(() -> caller.call(request, results::add, results::add));
            Object result = Objects.requireNonNullElse(nextOf(results), NO_REPLY);
            if (result instanceof Reply reply
                    && (isAlreadyOurs(reply) || reply.failure().kind() == Failure.Kind.REJECTED)) {
                return reply;
            }
            Failure failure = result instanceof Reply reply ? reply.failure() : (Failure) result;
            if (failure.kind() == Failure.Kind.REJECTED) {
                throw new Failed(failure);
            } else if (System.nanoTime() - began > TIME_LIMIT.toNanos()) {
                throw new Failed(new Failure(
                        failure.kind(),
                        "the bucket has not answered for %d s: %s"
                                .formatted(TIME_LIMIT.toSeconds(), failure.reason())));
            } else if (!failure.equals(NO_REPLY)) {
                LockSupport.parkNanos(FIRST_PAUSE.toNanos() << Math.min(attempt - 1, 3));
            }
        }
    }

    /** The next result of any copy, or null if it is time for another. */
    private static @Nullable Object nextOf(BlockingQueue<Object> results) {
        try {
            return results.poll(RESEND_AFTER.toMillis(), MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the bucket", e);
        }
    }
}
