package lamplighter.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ProgressivePromise;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.time.Clock;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.Failure.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Signs a request and sends it once. It never retries: a resent create whose first copy landed would be told 412, and
 * its caller would take its own success for a defeat (rule 2).
 */
final class Caller {
    /** Just inside the 10 s that {@link lamplighter.protocol.kernel.bucket.Bucket} promises. See {@link Transfers} for large calls. */
    static final Duration TIMEOUT = Duration.ofMillis(9500);

    /** Credentials are renewed only when they are asked for. */
    private static final Duration CREDENTIALS_FRESH = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final Address address;

    private final String userAgent;
    private final Clock clock;
    private final Connections connections;
    private final Copies copies;
    private final Transfers transfers;
    private final RenewedCredentials renewed;
    private final Lookup<Credentials> credentials;
    private @Nullable String urgentKey;

    Caller(EventLoop loop, StoreConfig config, String userAgent, Clock clock, ByteBufAllocator buffers) {
        this.loop = loop;
        this.userAgent = userAgent;
        this.clock = clock;

        address = config.address();
        transfers = new Transfers(loop);
        connections = new Connections(loop, config, InetAddress::getAllByName, buffers);
        copies = new Copies(loop, connections::isStoreSlow);
        renewed = new RenewedCredentials(config.api()::credentials, clock);
        credentials = new Lookup<>(loop, CREDENTIALS_FRESH, renewed::resolve);
        // On a timer, since a guard makes no call for weeks and then needs its one call to work.
        var _ = loop.scheduleWithFixedDelay(
                () -> {
                    var _ = credentials.get();
                },
                0,
                CREDENTIALS_FRESH.toMillis(),
                MILLISECONDS);
    }

    void favour(String key) {
        urgentKey = key;
    }

    int callsWaiting() {
        return connections.callsWaiting();
    }

    boolean isLinkFull(boolean upwards) {
        return transfers.isLinkFull(upwards);
    }

    /** Exactly one of the two is called, on the loop. */
    void call(Request request, Consumer<Reply> answered, Consumer<Failure> failed) {
        call(request, TIMEOUT, answered, failed);
    }

    /** @param timeLeft what an earlier request of the same call has left of {@link #TIMEOUT} */
    void call(Request request, Duration timeLeft, Consumer<Reply> answered, Consumer<Failure> failed) {
        String subject = request.method() + " " + request.key() + request.query();
        if (transfers.isMoving(subject)) {
            failed.accept(new Failure(Kind.UNAVAILABLE, address + ": an earlier copy of the call is still moving"));
            return;
        }
        Future<Credentials> identity = credentials.get();
        ProgressivePromise<Reply> reply = loop.newProgressivePromise();
        transfers.watch(subject, request.body().length > 0, timeLeft, reply);
        var _ = reply.addListener(_ -> {
            if (!reply.isSuccess()) {
                failed.accept(describe(reply.cause()));
                return;
            }
            if (reply.getNow().mayBlameCredentials()) {
                renewed.rejected(identity.getNow());
                credentials.doubt();
            }
            answered.accept(reply.getNow());
        });
        copies.add(subject, reply);

        var _ = identity.addListener(_ -> {
            if (!identity.isSuccess()) {
                reply.tryFailure(identity.cause());
            } else if (!reply.isDone()) {
                send(request, identity.getNow(), reply);
            }
        });
    }

    private void send(Request request, Credentials identity, Promise<Reply> reply) {
        try {
            FullHttpRequest signed = identity.sign(request, address, clock);
            signed.headers().set(HttpHeaderNames.USER_AGENT, userAgent);
            connections.send(signed, urgentKey != null && request.key().endsWith(urgentKey), reply);
        } catch (RuntimeException e) {
            reply.tryFailure(e);
        }
    }

    private Failure describe(Throwable thrown) {
        if (thrown instanceof Request.Unsendable) {
            return new Failure(Kind.REJECTED, String.valueOf(thrown.getMessage()));
        }
        Throwable cause = thrown instanceof DecoderException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof NotSslRecordException) {
            return new Failure(Kind.REJECTED, address + " does not speak TLS; try http://");
        }
        if (cause instanceof TooLongFrameException) {
            return new Failure(Kind.REJECTED, "the reply is over " + (Connections.MAX_REPLY_BYTES >> 20) + " MiB");
        }
        if (cause.getCause() instanceof CertificateException refusal) {
            return new Failure(
                    Kind.REJECTED,
                    "%s: its certificate is refused: %s (AWS_CA_BUNDLE names a private authority)"
                            .formatted(address, Throwables.getRootCause(refusal).getMessage()));
        }
        return new Failure(
                Kind.UNAVAILABLE, address + ": " + Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }
}
