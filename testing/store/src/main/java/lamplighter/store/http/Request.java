package lamplighter.store.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import lamplighter.store.s3.S3Error;
import lamplighter.store.s3.S3Exception;
import org.jspecify.annotations.Nullable;

/** One request from its head to its reply. It takes from the memory budget before it buffers anything. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and steps catch their own errors.
final class Request implements Exchange {
    private static final System.Logger LOG = System.getLogger(Request.class.getName());

    /** A refused request's body is skipped up to this size, which keeps the connection usable. */
    private static final int MAX_SKIPPED_BYTES = 1 << 20;

    /** Roughly what a request holds besides its bodies. */
    private static final int OVERHEAD_BYTES = 4 << 10;

    private final Connection connection;
    private final Channel channel;
    private final Shared shared;
    private final boolean headOnly;
    private boolean last;
    private long heldBytes;
    private Handler.@Nullable Call call;
    private @Nullable S3Exception refusal;
    private byte[] body = {};
    private int received;

    Request(Connection connection, Channel channel, Shared shared, HttpRequest head) {
        this.connection = connection;
        this.channel = channel;
        this.shared = shared;
        this.headOnly = head.method().equals(HttpMethod.HEAD);
        this.last = !HttpUtil.isKeepAlive(head) || !head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    }

    void begin(HttpRequest head) {
        try {
            RequestDecoder.check(head);
        } catch (S3Exception malformed) {
            abort(malformed);
            return;
        }
        boolean waiting = HttpUtil.is100ContinueExpected(head);
        long stated = HttpUtil.getContentLength(head, HttpUtil.isTransferEncodingChunked(head) ? -1L : 0L);
        try {
            admit(shared.handler().accept(head), stated);
        } catch (S3Exception refused) {
            if (waiting || stated < 0 || stated > MAX_SKIPPED_BYTES) {
                abort(refused);
            } else {
                refusal = refused;
            }
            return;
        }
        if (waiting) {
            channel.writeAndFlush(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
        }
    }

    private void admit(Handler.Call accepted, long statedLength) {
        if (statedLength > accepted.bodyLimit()) {
            throw tooLong(accepted.bodyLimit());
        }
        int capacity = statedLength < 0 ? accepted.bodyLimit() : (int) statedLength;
        reserve(OVERHEAD_BYTES + 2 * capacity); // As received, and once more decoded or on its way to the disk.
        body = new byte[capacity];
        call = accepted;
    }

    void receive(HttpContent content) {
        try {
            RequestDecoder.check(content);
            if (refusal == null) {
                keep(content.content());
            }
        } catch (S3Exception malformed) {
            abort(malformed);
        }
    }

    private void keep(ByteBuf bytes) {
        int length = bytes.readableBytes();
        if (length > body.length - received) {
            throw tooLong(body.length);
        }
        bytes.readBytes(body, received, length);
        received += length;
    }

    void run() {
        if (refusal != null) {
            send(refusal.response());
        } else if (call != null) {
            var action = call.action();
            byte[] whole = received == body.length ? body : Arrays.copyOf(body, received);
            body = new byte[0];
            guarded(() -> action.accept(whole, this));
        }
    }

    boolean isRefused() {
        return refusal != null;
    }

    /** The connection ends after this request's reply. */
    void makeLast() {
        last = true;
    }

    void release() {
        shared.buffers().giveBack(heldBytes);
        heldBytes = 0;
    }

    @Override
    public void later(long delayNanos, Runnable step) {
        if (delayNanos > 0) {
            channel.eventLoop().schedule(() -> guarded(step), delayNanos, TimeUnit.NANOSECONDS);
        } else if (channel.eventLoop().inEventLoop()) {
            guarded(step);
        } else {
            channel.eventLoop().execute(() -> guarded(step));
        }
    }

    @Override
    public void reserve(int bytes) {
        if (!shared.buffers().tryTake(bytes)) {
            throw S3Error.SLOW_DOWN.because("The store's buffers are full. Please reduce your request rate.");
        }
        heldBytes += bytes;
    }

    @Override
    public void send(FullHttpResponse response) {
        response.headers()
                .set("Server", "Lamplighter")
                .set("Date", DateFormatter.format(Date.from(shared.clock().instant())))
                .set(
                        "x-amz-request-id",
                        HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()));
        if (!response.status().equals(HttpResponseStatus.NOT_MODIFIED)) {
            response.headers().setInt("Content-Length", response.content().readableBytes());
        }
        if (last) {
            response.headers().set("Connection", "close");
        }
        connection.replying();
        // Queued, so that whatever else came in the same read is seen to be out of turn first.
        channel.eventLoop()
                .execute(() -> channel.writeAndFlush(headOnly ? response.replace(Unpooled.EMPTY_BUFFER) : response)
                        .addListener(written -> sent(written.isSuccess())));
    }

    private void sent(boolean whole) {
        if (!whole) {
            hangUp();
            return;
        }
        release();
        if (last) {
            connection.finish();
        } else {
            connection.awaitRequest();
        }
    }

    @Override
    public void hangUp() {
        release();
        channel.close();
    }

    @Override
    public void fallSilent() {
        release();
        connection.fallSilent();
    }

    /** Answers without reading the rest, after which nothing on this connection can be trusted to start a request. */
    private void abort(S3Exception reason) {
        makeLast();
        send(reason.response());
    }

    private void guarded(Runnable step) {
        try {
            step.run();
        } catch (S3Exception refused) {
            send(refused.response());
        } catch (RuntimeException e) {
            LOG.log(Level.ERROR, "a request failed", e);
            send(S3Error.INTERNAL_ERROR
                    .because("The store failed; its log says why.")
                    .response());
        }
    }

    private static S3Exception tooLong(int limit) {
        return S3Error.ENTITY_TOO_LARGE.because("This request's body can have at most " + limit + " bytes.");
    }
}
