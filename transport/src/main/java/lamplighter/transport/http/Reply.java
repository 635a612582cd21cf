package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderValues.CHUNKED;
import static io.netty.handler.codec.http.HttpHeaderValues.CLOSE;
import static io.netty.handler.codec.http.HttpHeaderValues.KEEP_ALIVE;
import static io.netty.handler.codec.http.HttpResponseStatus.SWITCHING_PROTOCOLS;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reply on its way to the client, framed as that client needs. Each piece leaves only if the exchange's observer
 * allows it at that moment. While pieces are held the upstream is not read, so at most one read's worth waits here.
 */
final class Reply {
    /** Of a WebSocket's last frame: how much may wait in memory for a client that is behind. */
    private static final int MOST_READ_AHEAD = 1 << 20;

    private static final int MOST_EARLY = 256 << 10;

    private static final AsciiString UNFRAMED = AsciiString.cached("lamplighter-unframed");

    private final Exchange exchange;
    private final Inbound inbound;
    private final boolean toEdge;
    private final boolean oldClient;
    private final boolean headRequest;
    private boolean keepAlive;
    private @Nullable ArrayDeque<Object> held;

    /** The part of a reply that waits for the end of its upload. */
    private @Nullable List<Object> early;

    private int earlyBytes;
    private @Nullable HttpResponse waitingHead;
    private boolean begun;
    private boolean endsByClosing;
    private @Nullable WebSocketFrames frames;
    private boolean goingAway;

    Reply(Exchange exchange, Inbound inbound, HttpRequest request, boolean toEdge) {
        this.toEdge = toEdge;
        this.exchange = exchange;
        this.inbound = inbound;
        oldClient = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        headRequest = request.method().equals(HttpMethod.HEAD);
        keepAlive = HttpUtil.isKeepAlive(request);
    }

    /**
     * Takes ownership of a head, a piece of body, a whole response or a tunnel's bytes. A final head waits for the next piece
     * or flush, so that a short reply leaves whole or not at all, even as the lease ends.
     */
    void send(Object piece) {
        exchange.observer().replyCame();
        take(piece);
    }

    private void take(Object piece) {
        if (piece instanceof LastHttpContent last) {
            offer(withWaitingHead(last));
        } else if (piece instanceof HttpResponse first
                && first.status().code() >= 200
                && !(piece instanceof LastHttpContent)) {
            waitingHead = first;
        } else {
            offerHead();
            offer(piece);
        }
    }

    /** The whole reply, if nothing of it has been offered yet. */
    LastHttpContent withWaitingHead(LastHttpContent last) {
        HttpResponse head = waitingHead;
        waitingHead = null;
        return head == null ? last : whole(head, last);
    }

    private void offerHead() {
        HttpResponse head = waitingHead;
        if (head != null) {
            waitingHead = null;
            offer(head);
        }
    }

    private void offer(Object piece) {
        if (early == null
                && !begun
                && piece instanceof HttpResponse head
                && !(piece instanceof LastHttpContent)
                && exchange.awaitsUpload(head)) {
            early = new ArrayList<>(List.of(piece));
        } else if (early != null || waitsForSender(piece)) {
            if (early == null) {
                early = new ArrayList<>();
                exchange.whenSenderPauses(this::stopAwaitingUpload);
            }
            early.add(piece);
            earlyBytes += piece instanceof HttpContent part ? part.content().readableBytes() : 0;
            // The app is done, or can go on only once its reply is taken.
            if (piece instanceof LastHttpContent || earlyBytes > MOST_EARLY) {
                stopAwaitingUpload();
            }
        } else {
            pass(piece);
        }
    }

    /**
     * A sender may close on reading the status, with much of the body still in its own kernel. That goes on sending, unless it is
     * sent more of the reply, which it answers with a reset.
     */
    private boolean waitsForSender(Object piece) {
        return !toEdge
                && begun
                && piece instanceof HttpContent
                && !(piece instanceof LastHttpContent)
                && earlyBytes <= MOST_EARLY
                && exchange.senderMayBeAhead();
    }

    void stopAwaitingUpload() {
        List<Object> waiting = early;
        early = null;
        if (waiting != null) {
            earlyBytes = earlyBytes > MOST_EARLY ? earlyBytes : 0;
            waiting.forEach(this::pass);
            inbound.flush();
        }
    }

    private void pass(Object piece) {
        if (held == null && !exchange.awaitsRoom() && exchange.replyMayLeave()) {
            if (piece instanceof HttpResponse head && !isInterim(head)) {
                exchange.replying(head);
            }
            sendUnchecked(piece);
        } else if (exchange.isOpen()) {
            held = held == null ? new ArrayDeque<>() : held;
            held.add(piece);
        } else {
            ReferenceCountUtil.release(piece);
        }
    }

    void resume() {
        ArrayDeque<Object> waiting = held;
        held = null;
        if (waiting != null) {
            waiting.forEach(this::take);
            flush();
        }
    }

    void dropHeld() {
        waitingHead = null;
        if (early != null) {
            early.forEach(ReferenceCountUtil::release);
            early = null;
        }
        if (held != null) {
            held.forEach(ReferenceCountUtil::release);
            held = null;
        }
    }

    /** For what no app said: our own refusals and errors. */
    void sendUnchecked(Object piece) {
        if (!exchange.isOpen()) {
            ReferenceCountUtil.release(piece);
            return;
        }
        if (piece instanceof HttpResponse head) {
            head.setProtocolVersion(HttpVersion.HTTP_1_1);
            if (head.status().code() == SWITCHING_PROTOCOLS.code()) {
                exchange.tally().replying(head);
                exchange.observer().tallied();
                switchProtocols(head);
                return;
            }
            if (isInterim(head)) {
                sendInterim(head);
                return;
            }
            exchange.tally().replying(head);
            frame(head);
        }
        if (!headRequest) {
            exchange.tally().sent(piece);
        }
        exchange.observer().tallied();
        boolean last = piece instanceof LastHttpContent;
        if (frames == null) {
            inbound.write(piece);
        } else if (piece instanceof ByteBuf bytes) {
            frames.follow(bytes, goingAway);
            inbound.write(bytes);
        }
        if (last) {
            finish();
        } else if (goingAway) {
            goAway();
        }
    }

    /** Closes a WebSocket once its current frame has passed. False for other replies. */
    boolean goAway() {
        if (frames == null) {
            return false;
        }
        goingAway = true;
        if (frames.isBetweenFrames()) {
            if (frames.canClose()) {
                inbound.write(WebSocketFrames.closeForClient());
            }
            exchange.closeAppsWebSocket();
            finish();
        } else {
            exchange.updateFlow();
        }
        return true;
    }

    /** Whether a close frame waits for the rest of a frame, which is then read however far behind the client is. */
    boolean readsAhead() {
        return goingAway && frames != null && frames.payloadLeft() <= MOST_READ_AHEAD;
    }

    private void finish() {
        inbound.flushReply();
        if (endsByClosing) {
            inbound.resetOnCloseUntilFlushed();
        }
        exchange.finished(keepAlive);
    }

    static FullHttpResponse whole(HttpResponse head, LastHttpContent last) {
        return new DefaultFullHttpResponse(
                head.protocolVersion(), head.status(), last.content(), head.headers(), last.trailingHeaders());
    }

    static boolean isInterim(HttpResponse head) {
        return head.status().code() < 200 && head.status().code() != SWITCHING_PROTOCOLS.code();
    }

    private void sendInterim(HttpResponse interim) {
        if (oldClient) {
            ReferenceCountUtil.release(interim);
        } else {
            inbound.write(interim);
            flush();
        }
    }

    private void switchProtocols(HttpResponse head) {
        begun = true;
        frames = new WebSocketFrames();
        keepAlive = false;
        Headers.upgradeToWebSocket(head.headers());
        inbound.write(head);
        inbound.becomeTunnel();
    }

    private void frame(HttpResponse head) {
        begun = true;
        HttpHeaders headers = head.headers();
        keepAlive &= !inbound.isDraining() && exchange.requestCanFinish();
        inbound.date(headers);
        if (ReplyDecoder.mayHaveBody(headRequest, head) && !headers.contains(CONTENT_LENGTH)) {
            frameUnknownLength(headers);
        }
        if (!keepAlive) {
            headers.set(CONNECTION, CLOSE);
        } else if (oldClient) {
            headers.set(CONNECTION, KEEP_ALIVE);
        }
    }

    /**
     * An app that sends neither a length nor chunks closes alike when it has finished and when it has failed half way.
     * A last chunk would vouch for that reply, so its visitor gets none. Between box and edge it does go in chunks, marked,
     * which keeps their connection. A proxy gets chunks too, or it would vouch even for a reply that is known to be cut.
     */
    private void frameUnknownLength(HttpHeaders headers) {
        boolean unframed = !headers.contains(TRANSFER_ENCODING) || headers.contains(UNFRAMED);
        headers.remove(UNFRAMED);
        if (oldClient || (unframed && !toEdge && !exchange.client().isProxy())) {
            headers.remove(TRANSFER_ENCODING);
            keepAlive = false;
            // Only a reset can tell this client that the reply is incomplete.
            endsByClosing = true;
            inbound.resetOnClose(true);
        } else {
            headers.set(TRANSFER_ENCODING, CHUNKED);
            if (unframed && toEdge) {
                headers.set(UNFRAMED, "1");
            }
        }
    }

    void flush() {
        offerHead();
        inbound.flush();
    }

    boolean hasBegun() {
        return begun;
    }

    /** Whether its app has begun it, though it may wait here for the end of its upload. */
    boolean isUnderWay() {
        return begun || early != null;
    }

    boolean isHeld() {
        return held != null;
    }

    void closeAfterwards() {
        keepAlive = false;
    }
}
