package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpResponseStatus.CONTINUE;
import static io.netty.handler.codec.http.HttpResponseStatus.EARLY_HINTS;
import static io.netty.handler.codec.http.HttpResponseStatus.SWITCHING_PROTOCOLS;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One try at giving a request to an upstream. It decides the only thing that makes a second try safe: no app saw the
 * request if nothing was written, or if a box answered with a refusal. Every other failure may have reached an app.
 *
 * <p>A connection carries another request only if both ends surely agree where the last exchange ended. A box and an edge
 * do. An app may leave a body unread, write past its reply or close unannounced, each too late to be seen, so its owner must vouch for it.
 */
final class Attempt {
    private static final int AGE_PER_DIAL_DELAY = 16;
    private static final Duration LONGEST_DIAL_DELAY = Duration.ofMillis(500);
    /** How long the end of a chunked body is awaited, so that it can go on with its length. */
    private static final Duration GATHERING = Duration.ofMillis(50);

    /** The end of an app's reply waits for the rest of its upload until the app has let none pass for this long. */
    private static final Duration UPLOAD_STALL = Duration.ofSeconds(10);

    private static final Duration UPLOAD_POLL = Duration.ofMillis(10);

    /** Each interim reply costs a write. Further ones in the same read show no more of the app's work, and are dropped. */
    private static final int MOST_INTERIMS_AT_ONCE = 8;

    private enum State {
        CONNECTING,
        SENT,
        CONTINUED,
        REFUSED,
        REPLYING,
        /** The app has acknowledged an upload that it has yet to get. */
        DELIVERING,
        TUNNEL,
        OVER
    }

    private final Exchange exchange;
    private final Upload upload;
    private final Expectation expectation;
    private final Reply reply;
    private final Loop loop;
    private final Upstream upstream;
    private final long dialAt;
    private State state = State.CONNECTING;

    private @Nullable Outbound outbound;
    private String refusal = "";
    /** Whether the last head was marked as the box's own, so that it shows no work of the app's. */
    private boolean isBoxSpeaking;

    private @Nullable WebSocketFrames clientsFrames;
    private boolean borrowed;
    private int interimsInThisRead;
    private @Nullable HttpResponse headAlone;
    private @Nullable Object replysEnd;
    private boolean reusable;
    private boolean acceptsUpload;
    private long unreadByApp;
    private UploadRoom.@Nullable Claim room;

    private boolean endsByClosing;
    private boolean resetEndsReply;

    Attempt(
            Exchange exchange,
            Upload upload,
            Expectation expectation,
            Reply reply,
            Loop loop,
            Upstream upstream,
            long now) {
        this.exchange = exchange;
        this.upload = upload;
        this.expectation = expectation;
        this.reply = reply;
        this.loop = loop;
        this.upstream = upstream;
        long age = now - exchange.receivedAt();
        dialAt = upstream.isBox() ? now + Math.min(age / AGE_PER_DIAL_DELAY, LONGEST_DIAL_DELAY.toNanos()) : now;
    }

    void start() {
        if (upstream.isBox() && upload.mayEndSoon() && !expectation.isOpen()) {
            loop.after(GATHERING.toNanos(), this::borrow);
        } else {
            borrow();
        }
    }

    /** Asks for a connection, unless it has. */
    void borrow() {
        if (!borrowed && state == State.CONNECTING) {
            borrowed = true;
            loop.acquirer().borrow(this);
        }
    }

    void send(Outbound connection) {
        state = State.SENT;
        outbound = connection;
        connection.lendTo(this, isHead());
        if (upstream.isBox()) {
            expectation.writeForBox(upload.isSmall());
        }
        upload.sendTo(connection);
        exchange.sent(connection);
    }

    Upstream upstream() {
        return upstream;
    }

    String app() {
        return exchange.app();
    }

    boolean awaitsTurn() {
        return exchange.awaitsTurn();
    }

    BandwidthScheduler bandwidth() {
        return loop.bandwidth();
    }

    /** A request that has been held can wait a little longer for a busy connection, which spares a handshake. */
    long dialDelayLeft(long now) {
        return dialAt - now;
    }

    boolean mayHaveReachedApp() {
        return state != State.CONNECTING && state != State.REFUSED;
    }

    /** Whether an app has taken bytes of the request within this time. */
    boolean isReadByApp(Duration span) {
        return !upstream.isBox() && outbound != null && outbound.tookBytesWithin(span);
    }

    boolean isUnsent() {
        return state == State.CONNECTING;
    }

    void received(Object piece) {
        if (piece instanceof HttpResponse head) {
            isBoxSpeaking = upstream.isBox() && Answers.isFromBox(head);
        }
        if (!isBoxSpeaking) {
            exchange.progressed();
        }
        if (state == State.DELIVERING
                || (piece instanceof HttpObject http && http.decoderResult().isFailure())) {
            if (state == State.SENT && outbound != null && outbound.wasKept() && isNoReply(piece)) {
                upstream.reuse().strayBytesCame();
            }
            ReferenceCountUtil.release(piece);
            fail("the reply was malformed or cut short");
        } else if (piece instanceof HttpResponse head) {
            receivedHead(head);
        } else if (state == State.REPLYING && piece instanceof LastHttpContent last) {
            if (outbound != null && endsByClosing) {
                last.release();
                closedByUpstream(outbound);
                return;
            }
            if (!last.trailingHeaders().isEmpty()) {
                Headers.dropOurs(last.trailingHeaders());
            }
            exchange.upstreamFinished();
            replysEnd = headAlone == null ? reply.withWaitingHead(last) : Reply.whole(headAlone, last);
            if (acceptsUpload && !upstream.isBox() && isStillSending()) {
                state = State.DELIVERING;
                endReplyOnceSent(Duration.ZERO);
            } else {
                endReply();
            }
        } else if (state == State.REPLYING && piece instanceof HttpContent part) {
            exchange.moved(BandwidthScheduler.costOf(part));
            reply.send(piece);
        } else if (state == State.TUNNEL && piece instanceof ByteBuf bytes) {
            exchange.moved(bytes.readableBytes());
            reply.send(piece);
        } else {
            ReferenceCountUtil.release(piece);
            if (state == State.REFUSED && piece instanceof LastHttpContent) {
                release(true);
                exchange.refused(refusal, isBoxSpeaking);
            }
        }
    }

    /** And not merely a reply that is too long, or that a close has cut short. */
    private static boolean isNoReply(Object piece) {
        return piece instanceof HttpObject http && http.decoderResult().cause() instanceof IllegalArgumentException;
    }

    boolean acceptsUpload() {
        return acceptsUpload;
    }

    private boolean isStillSending() {
        return outbound != null && !outbound.isBroken() && !(upload.hasEnded() && outbound.hasSentAll());
    }

    /**
     * A reply's end stops its upload at every hop, and an app may acknowledge a body before it reads it. The app is not blamed while
     * it may be frozen, nor for a client that pauses before it has heard anything. Counting polls leaves out this process's pauses.
     */
    private void endReplyOnceSent(Duration still) {
        if (isStillSending() && still.compareTo(UPLOAD_STALL) < 0) {
            boolean excused = isReadByApp(Exchange.STILL_READING)
                    || emptiesItsSocket(still)
                    || !exchange.replyMayLeave()
                    || (outbound != null && outbound.hasSentAll() && !reply.hasBegun());
            Duration next = excused ? Duration.ZERO : still.plus(UPLOAD_POLL);
            loop.after(UPLOAD_POLL.toNanos(), () -> endReplyOnceSent(next));
        } else {
            endReply();
        }
    }

    /** TCP shows a slow reader only now and then. The kernel is asked once it has shown nothing for a second. */
    private boolean emptiesItsSocket(Duration still) {
        long before = unreadByApp;
        if (still.isPositive() && still.toMillisPart() == 0) {
            unreadByApp = exchange.observer().unreadBytes();
        }
        return unreadByApp < before;
    }

    private void endReply() {
        Object end = replysEnd;
        if (end != null) {
            replysEnd = null;
            release(true);
            reply.send(end);
        }
    }

    /** An app that has answered may turn the rest of the body down. One that died first must not seem to have taken it. */
    private void endReplyUnlessItsAppDied() {
        Object end = replysEnd;
        if (end != null) {
            replysEnd = null;
            release(true);
            exchange.confirmClose(byTheApp -> {
                if (byTheApp) {
                    reply.send(end);
                } else {
                    ReferenceCountUtil.release(end);
                    exchange.broken("it died before it had the whole upload");
                }
            });
        }
    }

    /** The decoder takes any close for the end of a body that states no length, be it a reset or the app's death. */
    private void closedByUpstream(Outbound connection) {
        if (connection.mayHaveLostInput() && !resetEndsReply) {
            fail("the connection broke");
            return;
        }
        exchange.upstreamFinished();
        release(true);
        reply.flush();
        exchange.confirmClose(byTheApp -> {
            if (byTheApp) {
                reply.send(LastHttpContent.EMPTY_LAST_CONTENT);
            } else {
                exchange.broken("it died before it had finished");
            }
        });
    }

    private void receivedHead(HttpResponse head) {
        int status = head.status().code();
        boolean switching = status == SWITCHING_PROTOCOLS.code();
        if (status < 100
                || status > 999
                || !Headers.hasPlainFraming(head.headers())
                || (switching && !exchange.isUpgrade())) {
            fail("the reply was malformed");
            return;
        }

        reusable = HttpUtil.isKeepAlive(head) && (upstream.isBox() || !mayHaveIgnoredUpload(head));
        // An app's request is committed once it is sent, so only a box is ever believed here.
        String reason = upload.isCommitted() ? null : Answers.refusalIn(head);
        if (reason != null) {
            state = State.REFUSED;
            refusal = reason;
            return;
        }
        if (status < 200 && !switching) {
            exchange.moved(BandwidthScheduler.costOf(head));
            if (++interimsInThisRead > MOST_INTERIMS_AT_ONCE
                    && (status != CONTINUE.code() || state == State.CONTINUED)) {
                return;
            }
        }
        exchange.replied(head);
        Headers.dropHopByHop(head.headers());
        if (!upstream.isBox()) {
            Headers.dropOurs(head.headers());
        }
        if (switching) {
            state = State.TUNNEL;
            clientsFrames = new WebSocketFrames();
            upload.commit();
            if (outbound != null) {
                outbound.becomeTunnel();
            }
            reply.send(head);
        } else if (status == CONTINUE.code()) {
            state = State.CONTINUED;
            upload.commit();
            exchange.askForBody();
        } else if (status < 200) {
            passOn(head);
        } else {
            state = State.REPLYING;
            // An app that turns an upload down and closes with the body unread causes a reset.
            resetEndsReply = !upload.isEmpty() && head.status().code() >= 300;
            acceptsUpload = !upload.isEmpty() && status < 300 && !expectation.isOpen();
            upload.commit();
            if (ReplyDecoder.mayHaveBody(isHead(), head) && HttpUtil.getContentLength(head, -1L) != 0) {
                endsByClosing = !HttpUtil.isContentLengthSet(head) && !HttpUtil.isTransferEncodingChunked(head);
                if (endsByClosing) {
                    exchange.replyEndsByClosing();
                }
                if (acceptsUpload && !upload.hasEnded() && !upload.isSmall()) {
                    room = exchange.newClaim();
                    claimRoom();
                }
                reply.send(head);
            } else {
                // It leaves with its end, or the next hop could reuse a connection that is still busy.
                headAlone = head;
            }
            exchange.updateFlow();
        }
    }

    /** Keeps the claim of an acknowledged upload up to date, and lets its reply go once it has room. */
    void claimRoom() {
        if (room != null && outbound != null) {
            boolean waited = awaitsRoom();
            room.update(outbound.unsentBytes(), upload.unreadBytes());
            if (waited && !awaitsRoom()) {
                exchange.resumeReply();
            }
        }
    }

    /** Once a second. */
    void checkRoom() {
        if (room != null) {
            room.shrinkEmptyBuffer();
            claimRoom();
        }
    }

    boolean awaitsRoom() {
        return room != null && !room.isGranted();
    }

    /** A server that leaves a body unread may take it for another request, and answer that. */
    private boolean mayHaveIgnoredUpload(HttpResponse head) {
        return !upload.isEmpty()
                && (head.status().code() >= 300 || exchange.request().method().equals(HttpMethod.GET));
    }

    /** Any interim reply shows the edge that the app is at work. Only hints go further, and only where they are safe. */
    private void passOn(HttpResponse interim) {
        boolean hints = interim.status().code() == EARLY_HINTS.code();
        if (!upstream.isBox() || (hints && exchange.takesEarlyHints())) {
            var copy = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, hints ? EARLY_HINTS : HttpResponseStatus.PROCESSING);
            // With a length, it would be a whole reply to a proxy that mistakes it for the final one.
            copy.headers()
                    .set(interim.headers())
                    .remove(HttpHeaderNames.CONTENT_LENGTH)
                    .remove(HttpHeaderNames.TRANSFER_ENCODING);
            reply.send(copy);
        }
    }

    private boolean isHead() {
        return exchange.request().method().equals(HttpMethod.HEAD);
    }

    /** The upstream takes no more of the body, which is discarded from here on. Its reply may still be read. */
    void stoppedListening() {
        upload.stopSending();
        exchange.updateFlow();
    }

    void receivedAllForNow() {
        interimsInThisRead = 0;
        reply.flush();
        exchange.updateFlow();
    }

    void writabilityChanged() {
        exchange.progressed();
        exchange.updateFlow();
    }

    /** Takes ownership of bytes that the client sent into the tunnel. */
    void tunnel(ByteBuf bytes) {
        if (outbound != null && !outbound.isBroken() && clientsFrames != null) {
            clientsFrames.follow(bytes, false);
            outbound.write(bytes);
        } else {
            bytes.release();
        }
    }

    OptionalLong bytesSinceMessage() {
        return clientsFrames == null ? OptionalLong.empty() : OptionalLong.of(clientsFrames.sinceMessage());
    }

    /** Tells the app that its client has gone, unless a frame of the client's is half sent. */
    void closeWebSocket() {
        if (clientsFrames != null && clientsFrames.canClose()) {
            tunnel(WebSocketFrames.closeForApp());
            flush();
        }
    }

    /** An app's bytes go at once. Put off, they cost some early answers to uploads (journal/request-path.md). */
    void flush() {
        if (outbound != null && upstream.isBox()) {
            outbound.flushSoon();
        } else if (outbound != null) {
            outbound.flush();
        }
    }

    void setReading(boolean reading) {
        if (outbound != null) {
            outbound.setPaused(!reading);
        }
    }

    /** The upstream is lost: tells the exchange what may be made of that. */
    void fail(String why) {
        State was = state;
        endReplyUnlessItsAppDied();
        cancel();
        switch (was) {
            case CONNECTING -> exchange.unreachable(why);
            case REFUSED -> exchange.refused(refusal, isBoxSpeaking);
            case SENT -> exchange.lost(why);
            case CONTINUED, REPLYING -> exchange.broken(why);
            case TUNNEL -> reply.send(LastHttpContent.EMPTY_LAST_CONTENT);
            case DELIVERING, OVER -> {}
        }
    }

    void cancel() {
        ReferenceCountUtil.release(replysEnd);
        replysEnd = null;
        release(false);
    }

    private void release(boolean replied) {
        if (state == State.OVER) {
            return;
        }
        if (replied && awaitsRoom()) {
            loop.execute(exchange::resumeReply);
        }
        State was = state;
        boolean wasUnanswered = state == State.SENT || state == State.CONTINUED;
        state = State.OVER;
        upload.stopSending();
        Outbound connection = outbound;
        outbound = null;
        if (connection != null && wasUnanswered && !upstream.isBox() && !exchange.isOpen() && connection.hasSentAll()) {
            // It keeps its place among the app's sockets until then.
            connection.hangUp(exchange::upstreamFinished, () -> loop.acquirer().forget(this));
            return;
        }
        if (connection == null) {
            loop.acquirer().forget(this);
            return;
        }
        boolean mayKeep = replied && reusable && upload.hasEnded() && upstream.mayReuse();
        if (mayKeep && connection.hasLeftovers()) {
            upstream.reuse().strayBytesCame();
        }
        boolean keeps = mayKeep && connection.isClean();
        if (!keeps && acceptsUpload && upload.hasEnded() && !(replied && upload.isSmall())) {
            deliver(connection, kindOfUpload(), replied || was == State.DELIVERING);
            return;
        }
        if (was == State.TUNNEL && !exchange.observer().keepsUnreadMessages()) {
            loop.acquirer().forget(this);
            connection.close();
            return;
        }
        if (was == State.TUNNEL && !exchange.isOpen() && mayHaveUnreadMessages(connection)) {
            loop.acquirer()
                    .forget(this); // Or visitors who send and leave would fill the places of an app that never reads.
            deliver(connection, Delivery.Kind.MESSAGES, true);
            return;
        }
        if (room != null) {
            room.release();
        }
        loop.acquirer().forget(this);
        // Not with part of a spool unsent: see Outbound.isClean.
        if (was == State.TUNNEL || (was == State.DELIVERING && connection.hasSentAll())) {
            connection.closeGently();
        } else if (!replied) {
            connection.close();
        } else if (keeps) {
            loop.acquirer().giveBack(connection);
        } else {
            connection.retire();
        }
    }

    private Delivery.Kind kindOfUpload() {
        return upload.isSmall() ? Delivery.Kind.SMALL_UPLOAD : Delivery.Kind.UPLOAD;
    }

    private boolean mayHaveUnreadMessages(Outbound connection) {
        return upstream.isBox()
                || connection.unsentBytes() > 0
                || exchange.observer().unreadBytes() > 0;
    }

    /** Its sender may have left on hearing the status, with the body unread, or megabytes of it still on their way. */
    private void deliver(Outbound connection, Delivery.Kind kind, boolean replyIsOver) {
        UploadRoom.Claim claim = room == null ? exchange.newClaim() : room;
        claim.update(connection.unsentBytes(), 0);
        Runnable closeSpool = upload.handOverSpool();
        Observer observer = exchange.observer();
        observer.deliveryBegan(connection::endOutput);
        loop.awaitDelivery(connection, () -> {
            claim.release();
            closeSpool.run();
            loop.acquirer().forget(this);
            observer.deliveryEnded();
        });
        // With no room, the sender of an upload has heard nothing.
        if (connection.isBroken() || !claim.isGranted()) {
            connection.close();
            return;
        }
        new Delivery(connection, kind, observer, loop.limits().quiet(), () -> {
                    loop.acquirer().forget(this);
                    loop.setAside(app(), connection);
                })
                .begin(replyIsOver);
    }
}
