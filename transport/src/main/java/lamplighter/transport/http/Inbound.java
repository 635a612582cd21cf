package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * One incoming connection, which carries one {@link Exchange} at a time.
 *
 * <p>A box never just closes an idle connection, because an edge may be writing a request to it, and could not then
 * know whether an app saw that. It sends a refusal unasked and acts on nothing more. A request that crosses this
 * farewell takes it for its answer, which is true.
 */
final class Inbound extends Connection {
    private static final System.Logger LOG = System.getLogger(Inbound.class.getName());
    /** Pieces of pipelined requests. Beyond this the connection closes after the current reply. */
    private static final int MAX_BACKLOG = 256;
    /** How long input is still discarded after the last reply is delivered, since a reset could destroy that reply unread. */
    private static final Duration LINGER = Duration.ofSeconds(2);
    /** The same for a client that may send more before it reads to the end: the rest of an upload, or a WebSocket's frames. */
    private static final Duration SENDERS_LINGER = Duration.ofSeconds(30);
    /** While draining, a busy client is left time to send one more request, whose reply tells it to reconnect. */
    private static final Duration DRAINING_IDLE = Duration.ofSeconds(1);

    private final InetSocketAddress peer;
    private final Loop loop;
    private final RequestDecoder decoder;
    private final ArrayDeque<Object> backlog = new ArrayDeque<>(0);
    private @Nullable Exchange exchange;
    private Handler handler;
    private boolean headRequest;
    private boolean dispatching;
    private boolean takesRequests = true;
    private boolean closing;
    private boolean lingering;
    private long idleSince = System.nanoTime();
    private Duration linger = LINGER;
    private long deliveringAt = idleSince;

    Inbound(Channel channel, Loop loop) {
        super(channel);
        this.loop = loop;
        handler = loop.handler();
        peer = (InetSocketAddress) channel.remoteAddress();
        decoder = new RequestDecoder(loop.limits());
        var encoder = new HttpResponseEncoder() {
            @Override
            protected boolean isContentAlwaysEmpty(HttpResponse reply) {
                return !ReplyDecoder.mayHaveBody(headRequest, reply);
            }
        };
        channel.pipeline().addLast(encoder, decoder, this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object piece) {
        dispatching = true;
        if (backlog.isEmpty() && (!(piece instanceof HttpRequest) || isReadyForRequest())) {
            dispatch(piece);
        } else if (backlog.size() < MAX_BACKLOG) {
            backlog.add(piece);
        } else {
            ReferenceCountUtil.release(piece);
            stopTakingRequests();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        dispatching = false;
        advance();
    }

    /** In place of its relay's, for its requests alone. */
    void handleBy(Handler own) {
        handler = own;
    }

    private boolean isReadyForRequest() {
        return exchange == null && channel.isWritable();
    }

    private void dispatch(Object piece) {
        switch (piece) {
            case HttpRequest request when takesRequests -> begin(request);
            case HttpContent content when exchange != null && exchange.awaitsBody() -> exchange.received(content);
            case ByteBuf bytes when exchange != null -> exchange.receivedInTunnel(bytes);
            default -> ReferenceCountUtil.release(piece);
        }
    }

    private void begin(HttpRequest request) {
        loop.idleClients().remove(this);
        headRequest = request.method().equals(HttpMethod.HEAD);
        Rejection rejection = Rejection.of(request, loop.limits());
        if (rejection != null) {
            ReferenceCountUtil.release(request);
            lingerForSender();
            reject(rejection);
        } else {
            exchange = new Exchange(this, loop, request);
            handler.handle(exchange);
        }
    }

    /** Starts whatever pipelined requests can start, and sends on what has been read. */
    private void advance() {
        if (dispatching) {
            return;
        }
        dispatching = true;
        while (!backlog.isEmpty() && (!(backlog.getFirst() instanceof HttpRequest) || isReadyForRequest())) {
            dispatch(backlog.removeFirst());
        }
        dispatching = false;
        if (exchange != null) {
            exchange.flushUpstream();
        } else if (!takesRequests) {
            closeGently();
        }
        updateReading();
    }

    /** Within a read this waits for its end, so that a head and its body leave together. */
    void flushUpstreamSoon() {
        advance();
    }

    /** A box's reply leaves straight after the check of its lease. Within a read, the client's close could overtake a later flush. */
    void flushReply() {
        if (loop.isOnBox() || dispatching) {
            flush();
        } else {
            flushSoon();
        }
    }

    void updateReading() {
        setReading(backlog.isEmpty() && (exchange == null || exchange.wantsInput()));
    }

    void lingerForSender() {
        linger = SENDERS_LINGER;
    }

    void resetOnCloseUntilFlushed() {
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> resetOnClose(false));
    }

    void date(HttpHeaders reply) {
        loop.date(reply);
    }

    /** @param saidLast the client said that it would send nothing more */
    void replied(boolean keepAlive, boolean saidLast) {
        exchange = null;
        headRequest = false;
        idleSince = System.nanoTime();
        if (saidLast && backlog.isEmpty() && !decoder.isWithinHead()) {
            closeWhenFlushed();
        } else if (!keepAlive) {
            closeGently();
        } else {
            linger = LINGER;
            loop.idleClients().add(this);
        }
        advance();
    }

    void checkTimeouts(long now) {
        Limits limits = loop.limits();
        long idle = now - idleSince;
        if (exchange != null) {
            exchange.checkTimeouts(now);
        } else if (lingering && !isDelivering()) {
            if (now - deliveringAt > linger.toNanos()) {
                cutOff();
            }
        } else if (closing || !channel.isWritable()) {
            deliveringAt = now;
            if (idle > limits.stall().toNanos() && !tookBytesWithin(limits.stall())) {
                cutOff();
            }
        } else if (decoder.isWithinHead()) {
            if (Math.min(idle, now - decoder.headBeganAt()) > limits.head().toNanos()) {
                reject(Rejection.SLOW_HEAD);
            }
        } else if (loop.isOnBox() && (isDraining() || idle > limits.idle().toNanos())) {
            turnAway(Answers.CLOSING);
        } else if (idle > (loop.isDraining() || !takesRequests ? DRAINING_IDLE : limits.idle()).toNanos()) {
            closeGently();
        }
    }

    private void reject(Rejection rejection) {
        loop.handler().answerCounter().refused(rejection.reason());
        sayLast(Answers.refusal(rejection.status(), rejection.reason(), rejection.detail()));
    }

    /** Refuses whatever request comes next, without reading it. */
    void turnAway(String reason) {
        var refusal =
                Answers.refusal(SERVICE_UNAVAILABLE, reason, "This connection takes no requests: " + reason + ".");
        sayLast(loop.isOnBox() ? Answers.fromBox(refusal) : refusal);
    }

    private void sayLast(FullHttpResponse response) {
        var answer = new Tally();
        answer.replying(response);
        answer.sent(response);
        answer.completed();
        loop.handler().rejected(peer(), answer);
        HttpUtil.setKeepAlive(response, false);
        date(response.headers());
        write(response);
        closeGently();
    }

    /** With no input to come there is no reset to fear, and lingering would cost a wake-up and three system calls. */
    private void closeWhenFlushed() {
        closing = true;
        stopTakingRequests();
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> Sockets.closeNow(channel));
    }

    private void closeGently() {
        if (closing) {
            return;
        }
        closing = true;
        idleSince = System.nanoTime();
        stopTakingRequests();
        stopDecoding();
        updateReading();
        shutOutput(() -> {
            lingering = true;
            deliveringAt = System.nanoTime();
        });
    }

    /** From here on input arrives as plain bytes, and the decoder's buffers are free. */
    private void stopDecoding() {
        if (channel.pipeline().context(decoder) != null) {
            channel.pipeline().remove(decoder);
        }
    }

    private void stopTakingRequests() {
        takesRequests = false;
        loop.idleClients().remove(this);
        backlog.forEach(ReferenceCountUtil::release);
        backlog.clear();
    }

    /** Closes at once, so that a client sees a begun reply as incomplete. */
    void cutOff() {
        flush();
        stopTakingRequests();
        Sockets.closeNow(channel);
    }

    @Nullable
    Exchange exchange() {
        return exchange;
    }

    void becomeTunnel() {
        lingerForSender();
        channel.pipeline().remove(HttpResponseEncoder.class);
        stopDecoding();
        if (!backlog.isEmpty()) {
            cutOff(); // The client did not wait for the 101, and its first bytes were read as HTTP.
        }
    }

    Channel channel() {
        return channel;
    }

    InetSocketAddress peer() {
        return peer;
    }

    /** Whether this is called from within the reading of a request, which so has not been held. */
    boolean isDispatching() {
        return dispatching;
    }

    boolean isDraining() {
        return !loop.keepsConnections() || !takesRequests;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (exchange != null) {
            exchange.progressed();
            exchange.updateFlow();
        } else if (channel.isWritable()) {
            // Not from within a flush, where the last exchange may still be ending.
            channel.eventLoop().execute(this::advance);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stopTakingRequests();
        if (exchange != null) {
            exchange.end();
        }
        loop.remove(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        boolean peersFault = cause instanceof IOException || cause.getCause() instanceof IOException;
        LOG.log(peersFault ? Level.DEBUG : Level.ERROR, () -> "closing the connection from " + peer, cause);
        cutOff();
    }
}
