package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply. It waits, with its body held back, until it is forwarded or answered. Call every method
 * but {@link #eventLoop} on that event loop. Once the exchange has ended, the calls that act on it do nothing.
 */
public final class Exchange {
    private final Inbound inbound;
    private final Loop loop;
    private final HttpRequest request;
    private final Upload upload;
    private final Reply reply;
    private final boolean upgrade;
    private final @Nullable Envelope envelope;
    private boolean owesContinue;
    private Observer observer = Observer.NONE;
    private @Nullable Attempt attempt;
    private boolean open = true;
    private final long receivedAt = System.nanoTime();
    private long progressedAt = receivedAt;

    Exchange(Inbound inbound, Loop loop, HttpRequest request) {
        this.inbound = inbound;
        this.loop = loop;
        this.request = request;
        upload = new Upload(request);
        reply = new Reply(this, inbound, request);
        owesContinue = HttpUtil.is100ContinueExpected(request);
        upgrade = Headers.upgradesToWebSocket(request.headers())
                && request.protocolVersion().equals(HttpVersion.HTTP_1_1);
        envelope = loop.isOnBox() ? Envelope.of(request.headers()) : null;
        Headers.dropHopByHop(request.headers());
        Headers.dropOurs(request.headers());
        request.headers().remove(EXPECT);
        request.setProtocolVersion(HttpVersion.HTTP_1_1);
        if (upgrade) {
            Headers.upgradeToWebSocket(request.headers());
        }
    }

    /** The head, without hop-by-hop or Lamplighter-* headers. Changes made before forwarding are sent on. */
    public HttpRequest request() {
        return request;
    }

    /** On a box: what the edge says this request is for. Null if that is missing or malformed. */
    public @Nullable Envelope envelope() {
        return envelope;
    }

    public InetSocketAddress peer() {
        return inbound.peer();
    }

    public EventLoop eventLoop() {
        return inbound.channel().eventLoop();
    }

    public boolean isOpen() {
        return open;
    }

    /** Replaces the observer. Set it while the exchange is open. */
    public void observe(Observer replacement) {
        observer = replacement;
    }

    /** Sends the request upstream. It may be called again only from {@link Observer#refused} or after. */
    public void forward(Upstream upstream) {
        if (!open) {
            return;
        }
        if (attempt != null) {
            throw new IllegalStateException("a request that may have reached an app is never sent again");
        }
        // A body too large to keep waits for the box's 100, which says that it will not be refused.
        if (upstream.isBox() && (owesContinue || !upload.isSmall())) {
            request.headers().set(EXPECT, HttpHeaderValues.CONTINUE);
        }
        progressed();
        attempt = new Attempt(this, upload, reply, loop, upstream, progressedAt);
        attempt.start();
    }

    /** Answers in an app's stead, so subject to {@link Observer#replyMayLeave}. The request's body is discarded. */
    public void respond(FullHttpResponse response) {
        HttpUtil.setContentLength(response, response.content().readableBytes());
        reply.send(response);
    }

    /** Says that no app saw the request. If one may have, the answer is 502 instead. */
    public void refuse(HttpResponseStatus status, String reason, String detail) {
        if (upload.isCommitted() || (attempt != null && attempt.mayHaveReachedApp())) {
            fail(status.code() < 500 ? status : BAD_GATEWAY, detail);
        } else if (open) {
            loop.handler().tally().refused(reason);
            answer(Answers.refusal(status, reason, detail));
        }
    }

    /** Ends the exchange with our own error, dropping any held reply. A reply that has begun is cut off. */
    public void fail(HttpResponseStatus status, String detail) {
        if (open) {
            loop.handler().tally().failed(status);
            answer(Answers.text(status, detail));
        }
    }

    /** Offers a held reply to {@link Observer#replyMayLeave} again. */
    public void resumeReply() {
        reply.resume();
        updateFlow();
    }

    private void answer(FullHttpResponse response) {
        reply.dropHeld();
        if (reply.hasBegun()) {
            response.release();
            reply.flush();
            end();
            inbound.cutOff();
        } else {
            reply.sendUnchecked(response);
        }
    }

    void received(HttpContent piece) {
        progressed();
        long total = upload.receivedBytes() + piece.content().readableBytes();
        if (piece.decoderResult().isFailure() || total > loop.limits().bodyBytes()) {
            piece.release();
            reject(piece.decoderResult().isFailure() ? Rejection.BAD_BODY : Rejection.LARGE_BODY);
            return;
        }
        upload.add(piece.content(), piece instanceof LastHttpContent);
    }

    void receivedInTunnel(ByteBuf bytes) {
        progressed();
        if (attempt != null) {
            attempt.tunnel(bytes);
        } else {
            bytes.release();
        }
    }

    /** Refuses a request after which the connection cannot be trusted to be at the start of another. */
    void reject(Rejection rejection) {
        reply.closeAfterwards();
        refuse(rejection.status(), rejection.reason(), rejection.detail());
    }

    void flushUpstream() {
        if (attempt != null) {
            attempt.flush();
        }
    }

    void sent() {
        if (attempt != null && !attempt.upstream().isBox()) {
            commit();
        }
        inbound.flushUpstreamSoon();
    }

    /** An app has the request, so the rest of the body may flow. */
    void commit() {
        upload.commit();
        if (owesContinue) {
            owesContinue = false;
            reply.sendUnchecked(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        updateFlow();
    }

    void refused(String reason) {
        attempt = null;
        observer.refused(this, reason);
    }

    void unreachable(String why) {
        attempt = null;
        observer.unreachable(this, why);
    }

    void broken(String why) {
        fail(BAD_GATEWAY, "The app may have seen the request, but " + why + ".");
    }

    void abandon(Upstream gone) {
        if (attempt != null && attempt.upstream().equals(gone)) {
            attempt.fail("it is no longer served there");
        }
    }

    /** Back-pressure: each side is read only while the other can take more. */
    void updateFlow() {
        if (open) {
            if (attempt != null) {
                attempt.setReading(inbound.channel().isWritable() && !reply.isHeld());
            }
            inbound.updateReading();
        }
    }

    boolean awaitsBody() {
        return !upload.hasEnded();
    }

    boolean wantsInput() {
        return upload.hasRoom() || (upload.hasEnded() && !upgrade);
    }

    void checkTimeouts(long now) {
        long still = now - progressedAt;
        Limits limits = loop.limits();
        boolean clientsTurn = !upload.hasEnded() && upload.hasRoom() && !owesContinue;
        if (!inbound.channel().isWritable() || (clientsTurn && !reply.hasBegun())) {
            if (still > limits.stall().toNanos()) {
                reply.closeAfterwards();
                fail(REQUEST_TIMEOUT, "The client stalled.");
            }
        } else if (still > (reply.hasBegun() ? limits.quiet() : limits.reply()).toNanos()) {
            if (attempt != null && !attempt.mayHaveReachedApp()) {
                refuse(SERVICE_UNAVAILABLE, Answers.OVERLOADED, "No connection towards the app came free in time.");
            } else {
                fail(GATEWAY_TIMEOUT, "The app may have seen the request, but did not answer in time.");
            }
        }
    }

    void progressed() {
        progressedAt = System.nanoTime();
    }

    long receivedAt() {
        return receivedAt;
    }

    boolean isUpgrade() {
        return upgrade;
    }

    void replying(HttpResponse head) {
        observer.replying(head);
    }

    boolean replyMayLeave() {
        return open && observer.replyMayLeave();
    }

    /** Whether the connection will reach the next request soon, if this one is answered now. */
    boolean requestCanFinish() {
        return upload.hasEnded() || (upload.isSmall() && !owesContinue);
    }

    void replied(boolean keepAlive) {
        end();
        inbound.replied(keepAlive);
    }

    void end() {
        if (open) {
            open = false;
            if (attempt != null) {
                attempt.cancel();
            }
            upload.commit();
            reply.dropHeld();
            observer.ended();
        }
    }
}
