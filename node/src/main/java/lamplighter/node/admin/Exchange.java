package lamplighter.node.admin;

import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static io.netty.handler.codec.http.HttpHeaderValues.WEBSOCKET;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** One admin request and its answer. It may be answered later, from any thread; only the first answer counts. */
public final class Exchange {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Channel channel;
    private final LocalTick arrivedAt;
    private final byte[] body;
    private final @Nullable StreamedBody streamed;
    private final String rest;
    private final Map<String, List<String>> query;
    private final HttpHeaders requestHeaders;
    private final boolean isRead;
    private final Runnable finished;
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final AtomicBoolean answered = new AtomicBoolean();

    Exchange(
            Channel channel,
            FullHttpRequest request,
            LocalTick arrivedAt,
            String rest,
            Map<String, List<String>> query,
            Runnable finished) {
        this.channel = channel;
        this.arrivedAt = arrivedAt;
        this.rest = rest;
        this.query = query;
        this.finished = finished;
        requestHeaders = request.headers();
        isRead = isRead(request);
        body = ByteBufUtil.getBytes(request.content());
        streamed = request instanceof StreamedRequests.Head head ? head.body : null;
        headers.set(CACHE_CONTROL, "no-store").set("x-content-type-options", "nosniff");
    }

    /** A WebSocket is none. Any page can have a browser open one, with the password that it has kept. */
    static boolean isRead(FullHttpRequest request) {
        return (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD))
                && !request.headers().containsValue(UPGRADE, WEBSOCKET, true);
    }

    /** When it reached this machine, which may be long before it was read. */
    public LocalTick arrivedAt() {
        return arrivedAt;
    }

    /** What the route's {@code *} matched, decoded. */
    public String rest() {
        return rest;
    }

    public @Nullable String query(String name) {
        List<String> values = query.get(name);
        return values == null ? null : values.getFirst();
    }

    public Set<String> queryNames() {
        return query.keySet();
    }

    /** Each line of that header of the request. */
    public List<String> requestHeader(String name) {
        return requestHeaders.getAll(name);
    }

    public boolean isRead() {
        return isRead;
    }

    public byte[] body() {
        return body;
    }

    /** For one thread, which may block. It may be of any size if its route {@linkplain Route#streams streams} it. */
    public InputStream bodyAsItComes() {
        return streamed != null ? streamed : new ByteArrayInputStream(body);
    }

    /** False once the client has gone, so that a long wait can be given up. */
    public boolean isOpen() {
        return channel.isActive();
    }

    /** Sets a header of the answer to come. */
    public Exchange header(String name, String value) {
        headers.set(name, value);
        return this;
    }

    public void json(int status, Object value) {
        try {
            reply(status, "application/json", (JSON.writeValueAsString(value) + "\n").getBytes(UTF_8));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Answers {@code {"error": message}}. */
    public void error(int status, String message) {
        json(status, Map.of("error", message));
    }

    public void text(int status, String line) {
        reply(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }

    public void reply(int status, String contentType, byte[] content) {
        if (answered.getAndSet(true)) {
            return;
        }
        var response = new DefaultFullHttpResponse(
                HTTP_1_1,
                HttpResponseStatus.valueOf(status),
                Unpooled.wrappedBuffer(content),
                headers.set(CONTENT_TYPE, contentType),
                EmptyHttpHeaders.INSTANCE);
        HttpUtil.setContentLength(response, content.length);
        if (streamed != null && !streamed.dropRest()) {
            HttpUtil.setKeepAlive(response, false);
        }
        // The listener comes first. Added after the write, from another thread, it could run after the client's next
        // request had come, which would then look pipelined.
        var _ = channel.writeAndFlush(response, channel.newPromise().addListener(_ -> finished.run()));
    }

    /** In place of an answer, gives the connection away, unread and with an empty pipeline. It still closes with the server. */
    public void handOver(Consumer<Channel> taker) {
        if (answered.getAndSet(true)) {
            throw new IllegalStateException("the request was already answered");
        }
        channel.config().setAutoRead(false);
        channel.eventLoop().execute(() -> {
            if (channel.isActive()) {
                channel.pipeline().toMap().values().forEach(channel.pipeline()::remove);
                taker.accept(channel);
            }
        });
    }

    /** Answers 200 with a body that goes on until either side closes it. */
    public Stream stream(String contentType) {
        beginChunks(contentType);
        return new Stream(channel);
    }

    /** Answers 200 with a body of any size. */
    public Download download(String contentType) {
        beginChunks(contentType);
        return new Download(channel);
    }

    private void beginChunks(String contentType) {
        if (answered.getAndSet(true)) {
            throw new IllegalStateException("the request was already answered");
        }
        var response = new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.OK, headers.set(CONTENT_TYPE, contentType));
        HttpUtil.setTransferEncodingChunked(response, true);
        HttpUtil.setKeepAlive(response, false);
        var _ = channel.writeAndFlush(response);
    }
}
