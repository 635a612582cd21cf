package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static software.amazon.awssdk.http.SdkHttpMethod.GET;
import static software.amazon.awssdk.http.SdkHttpMethod.PUT;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import lamplighter.protocol.bucket.Failure;

/**
 * An operator's calls on the bucket itself. They are safe to repeat, so each is retried until the store gives a verdict.
 * They block, and so are not for the protocol thread.
 */
public final class BucketAdmin {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final int ATTEMPTS = 6;
    private static final Duration TIME_LIMIT = Duration.ofSeconds(15);

    /** The store rejected a call, or kept failing it. */
    public static final class Failed extends RuntimeException {
        Failed(Failure failure) {
            super(failure.reason());
        }
    }

    private final S3Config config;
    private final Caller caller;
    private final Executor loop;

    BucketAdmin(S3Config config, Caller caller, Executor loop) {
        this.config = config;
        this.caller = caller;
        this.loop = loop;
    }

    /** It looks first, so that credentials without the right to make buckets work on one that is there. */
    public void createIfMissing() {
        Reply look = get(Map.of(
                "list-type", "2", "max-keys", "1", "prefix", config.location().prefix()));
        if (!look.saysNoSuchBucket()) {
            requireOk(look);
            return;
        }
        // AWS refuses its default region as a constraint, and R2's "auto" is no place.
        String body = config.region().equals(AwsEnvironment.DEFAULT_REGION)
                        || config.region().equals("auto")
                ? ""
                : "<CreateBucketConfiguration xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><LocationConstraint>"
                        + config.region() + "</LocationConstraint></CreateBucketConfiguration>";
        Reply made = call(new Request(PUT, "", Map.of(), Map.of(), body.getBytes(UTF_8)));
        if (!isAlreadyOurs(made)) {
            requireOk(made);
        }
    }

    /** What the bucket's versioning and lifecycle rules do to the cluster's objects. */
    public Retention retention() {
        try {
            return Retention.parse(
                    setting("versioning"),
                    setting("lifecycle"),
                    config.location().prefix());
        } catch (Reply.Malformed e) {
            throw new Failed(e.failure());
        }
    }

    /** An empty document if the bucket has no such setting, or the store no such feature. */
    private byte[] setting(String name) {
        Reply reply = get(Map.of(name, ""));
        if (reply.status() == 501 || reply.code().equals("NoSuchLifecycleConfiguration")) {
            return "<None/>".getBytes(UTF_8);
        }
        requireOk(reply);
        return reply.body();
    }

    private static boolean isAlreadyOurs(Reply reply) {
        return reply.code().equals("BucketAlreadyOwnedByYou");
    }

    private static void requireOk(Reply reply) {
        if (reply.status() != 200) {
            throw new Failed(reply.failure());
        }
    }

    private Reply get(Map<String, String> query) {
        return call(new Request(GET, "", query, Map.of()));
    }

    private Reply call(Request request) {
        long began = System.nanoTime();
        for (int attempt = 1; ; attempt++) {
            var answer = new CompletableFuture<Object>();
            loop.execute(() -> caller.call(request, answer::complete, answer::complete));
            Object result = answer.join();
            if (result instanceof Reply reply
                    && (isAlreadyOurs(reply) || reply.failure().kind() == Failure.Kind.REJECTED)) {
                return reply;
            }
            Failure failure = result instanceof Reply reply ? reply.failure() : (Failure) result;
            if (failure.kind() == Failure.Kind.REJECTED
                    || attempt == ATTEMPTS
                    || System.nanoTime() - began > TIME_LIMIT.toNanos()) {
                throw new Failed(failure);
            }
            LockSupport.parkNanos(FIRST_PAUSE.toNanos() << (attempt - 1));
        }
    }
}
