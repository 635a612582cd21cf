package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply. It waits, with its body held back, until it is forwarded or answered. Call every method
 * but {@link #eventLoop} on that event loop. Once the exchange has ended, the calls that act on it do nothing.
 */
public final class Exchange {
    /** An abandoned upstream's reply may be whole, and wait in the buffers for a slow client. It is read until this silence. */
    private static final Duration LAST_BYTES = Duration.ofSeconds(1);

    /** Longer than the gap between two checks of the timeouts. */
    static final Duration STILL_READING = Duration.ofMillis(1500);

    /** A cut waits until a proxy has passed the reply's start on. A client that gets none of it would send its request again. */
    private static final Duration FOR_A_PROXY = Duration.ofMillis(500);

    /** Longer than a round trip, and than TCP takes to repeat one lost packet. */
    private static final Duration SENDERS_PAUSE = Duration.ofMillis(500);

    private final Inbound inbound;
    private final Loop loop;
    private final HttpRequest request;
    private final Upload upload;
    private final Reply reply;
    private final boolean upgrade;
    private final boolean saidLast;
    private final @Nullable Envelope envelope;
    private final Duration edgesReplyTimeout;
    private final Expectation expectation;
    private final Pace pace;
    private final Tally tally = new Tally();
    private String app;
    private Shares.@Nullable Place place;

    private ClientKind client = ClientKind.VISITOR;
    private boolean wasLost;
    private boolean hadReachedApp;
    private boolean abandoned;
    private Observer observer = Observer.NONE;
    private @Nullable Attempt attempt;
    private @Nullable InetSocketAddress sentFrom;
    private @Nullable Runnable whenGathered;
    private boolean open = true;
    private final long receivedAt = System.nanoTime();
    private long progressedAt = receivedAt;

    /** How many nanoseconds of the time for a reply were gone by {@link #progressedAt}. */
    private long spentBefore;

    private boolean wasRefusalMarked;

    Exchange(Inbound inbound, Loop loop, HttpRequest request) {
        this.inbound = inbound;
        this.loop = loop;
        this.request = request;
        pace = new Pace(loop.bandwidth(), this::updateFlow);
        upload = new Upload(request);
        reply = new Reply(this, inbound, request, loop.isOnBox());
        expectation = new Expectation(request, loop.isOnBox());
        upgrade = Headers.upgradesToWebSocket(request.headers())
                && request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && upload.isEmpty();
        saidLast = !HttpUtil.isKeepAlive(request) && upload.isEmpty() && !upgrade;
        envelope = loop.isOnBox() ? Envelope.of(request.headers()) : null;
        edgesReplyTimeout = loop.isOnBox()
                ? Envelope.replyTimeoutIn(request.headers())
                : loop.limits().reply();
        app = envelope == null ? "" : envelope.app();
        Headers.prepareForNextHop(request, upgrade, !loop.isOnBox());
    }

    /** The head, without hop-by-hop or Lamplighter-* headers. Changes made before forwarding are sent on. */
    public HttpRequest request() {
        return request;
    }

    /** On a box: what the edge says this request is for. Null if that is missing or malformed. */
    public @Nullable Envelope envelope() {
        return envelope;
    }

    /** For how long, at least, the edge awaits the start of a reply. */
    public Duration edgesReplyTimeout() {
        return edgesReplyTimeout;
    }

    public InetSocketAddress peer() {
        return inbound.peer();
    }

    /** On a box: its end of the connection on which an app was last sent the request. */
    public @Nullable InetSocketAddress sentFrom() {
        return sentFrom;
    }

    /** Of a WebSocket: how many bytes the app was sent after its client's last message. */
    public OptionalLong bytesSinceMessage() {
        return attempt == null ? OptionalLong.empty() : attempt.bytesSinceMessage();
    }

    public EventLoop eventLoop() {
        return inbound.channel().eventLoop();
    }

    public Tally tally() {
        return tally;
    }

    public boolean isOpen() {
        return open;
    }

    /** Replaces the observer. Set it while the exchange is open. */
    public void observe(Observer replacement) {
        observer = replacement;
    }

    /** On an edge, before the request is forwarded. */
    public void comesFrom(ClientKind kind) {
        client = kind;
    }

    ClientKind client() {
        return client;
    }

    /** Whether that head must wait, because the client would lose the rest of an upload that the app still takes. */
    boolean awaitsUpload(HttpResponse head) {
        return !client.isFullDuplex() && !upload.hasEnded() && head.status().codeClass() == HttpStatusClass.SUCCESS;
    }

    /**
     * Only for a GET, in case the client is an old nginx after all. That takes a 103 for the final reply. After a HEAD it would reuse
     * the connection, and give the real reply to its next visitor.
     */
    boolean takesEarlyHints() {
        return client.readsHints() && request.method().equals(HttpMethod.GET) && !upgrade;
    }

    /** Whether a try that is under way, or was lost, may have shown the request to an app. */
    public boolean hasReachedApp() {
        return open
                ? wasLost || upload.isCommitted() || (attempt != null && attempt.mayHaveReachedApp())
                : hadReachedApp;
    }

    /** Whether the request may be forwarded again after it was {@linkplain Observer#lost lost}: a plain GET or HEAD. */
    public boolean isRepeatable() {
        return (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD))
                && upload.isEmpty()
                && !upload.isCommitted();
    }

    /**
     * On an edge: charges the client's connection to a box and an app until the exchange ends. False if either has its
     * {@linkplain Shares share}. A request that has a place keeps it, and its account: those that waited for a dead box
     * must not use up its heir's share.
     */
    public boolean takePlace(String box, String forApp) {
        if (open) {
            place = place == null ? loop.places().take(box, forApp) : place;
            if (place == null) {
                reply.closeAfterwards(); // Or it would go on occupying the connection.
            }
        }
        return place != null;
    }

    /** On an edge: sends the request to a box in this envelope, or refuses it if it gets no {@link #takePlace place}. */
    public void forward(Upstream box, Envelope route) {
        app = route.app();

        if (!inbound.isDispatching()) {
            loop.shedder().resumed();
        }
        if (inbound.isDispatching() && !loop.shedder().admits(app)) {
            refuse(
                    SERVICE_UNAVAILABLE,
                    Answers.OVERLOADED,
                    "The edge is short of CPU, and this app has the most requests.");
        } else if (takePlace(box.id(), app)) {
            route.writeTo(request.headers());
            Envelope.writeReplyTimeout(edgesReplyTimeout, request.headers());
            forward(box);
        } else {
            refuse(SERVICE_UNAVAILABLE, Answers.OVERLOADED, "The app or its box has too many requests open.");
        }
    }

    /** Call it just after forwarding. The reply has this much less time to begin, unless the exchange makes progress. */
    public void countAgainstReplyTimeout(Duration spent) {
        spentBefore = spent.toNanos();
    }

    /** After a refusal: whether its box is of a release that knows that edges keep visitors in lines. */
    public boolean boxKnowsOfLines() {
        return wasRefusalMarked;
    }

    /** Sends the request upstream. It may be called again only from {@link Observer#refused} or after. */
    public void forward(Upstream upstream) {
        if (!open) {
            return;
        }
        if (attempt != null || (wasLost && !isRepeatable())) {
            throw new IllegalStateException("a request that may have reached an app is never sent again");
        }
        progressed();
        attempt = new Attempt(this, upload, expectation, reply, loop, upstream, progressedAt);
        attempt.start();
    }

    /** Whether the body comes in chunks and has not ended, so that it would be forwarded with no length. */
    public boolean lacksLength() {
        return upload.lacksLength();
    }

    /**
     * On a box: calls back once all of the body has been read, so that it has a length. Its edge can then no longer route the
     * request again. It is refused if the folder has no room for the body.
     */
    public void gatherBody(Path folder, Runnable then) {
        if (open && !lacksLength()) {
            then.run();
        } else if (open) {
            whenGathered = then;
            upload.gatherIn(new Spool(loop, folder, app, this::gathered, this::reject));
            askForBody();
        }
    }

    private void gathered() {
        updateFlow();
        Runnable then = whenGathered;
        if (open && then != null && upload.isGathered()) {
            whenGathered = null;
            then.run();
        }
    }

    /** Answers in an app's stead, so subject to {@link Observer#replyMayLeave}. The request's body is discarded. */
    public void respond(FullHttpResponse response) {
        HttpUtil.setContentLength(response, response.content().readableBytes());
        upstreamFinished();
        reply.send(response);
    }

    /** Says that no app saw the request. If one may have, the answer is 502 instead. */
    public void refuse(HttpResponseStatus status, String reason, String detail) {
        if (hasReachedApp()) {
            fail(status.code() < 500 ? status : BAD_GATEWAY, detail);
        } else if (open) {
            loop.handler().answerCounter().refused(reason);
            var refusal = Answers.refusal(status, reason, detail);
            answer(loop.isOnBox() ? Answers.fromBox(refusal) : refusal);
        }
    }

    /** Ends the exchange with our own error, dropping any held reply. A reply that has begun is cut off. */
    public void fail(HttpResponseStatus status, String detail) {
        if (open) {
            loop.handler().answerCounter().failed(status);
            answer(Answers.text(status, detail));
        }
    }

    /**
     * Ends a WebSocket so that its client opens it again. The client gets a close frame with code 1012, and the app one with
     * 1001, once the frame on its way to the client has passed; {@link #fail} it if that takes too long. False, and nothing
     * is done, if the reply has not begun, or is no WebSocket that {@linkplain Observer#isReopened is reopened}.
     */
    public boolean goAway() {
        return open && observer.isReopened() && reply.goAway();
    }

    void closeAppsWebSocket() {
        if (attempt != null) {
            attempt.closeWebSocket();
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
            cutOff();
        } else {
            reply.sendUnchecked(response);
        }
    }

    /** Ends the exchange as the death of this process would: its client sees a reply that is incomplete, or none. */
    public void cutOff() {
        if (open) {
            reply.flush();
            end();
            inbound.cutOff();
        }
    }

    void received(HttpContent piece) {
        progressed();
        int bytes = piece.content().readableBytes();
        boolean last = piece instanceof LastHttpContent;
        boolean malformed = piece.decoderResult().isFailure() || !upload.fits(bytes, last);
        if (malformed || upload.receivedBytes() + bytes > loop.limits().bodyBytes()) {
            piece.release();
            reject(malformed ? Rejection.BAD_BODY : Rejection.LARGE_BODY);
            return;
        }
        tally.received(bytes);
        observer.tallied();
        int cost = BandwidthScheduler.costOf(piece);
        upload.add(piece.content(), last);
        if (!last) {
            moved(cost);
        }
        if (whenGathered != null) {
            gathered();
        }
        if (attempt != null && !upload.mayEndSoon()) {
            attempt.borrow();
        }
        if (expectation.awaitsApp() && upload.isCommitted()) {
            askForBody(); // The client has stopped waiting, and the edge holds the rest back until it hears.
        }
        claimRoom();
        if (last) {
            reply.stopAwaitingUpload();
        }
    }

    UploadRoom.Claim newClaim() {
        return UploadRoom.OF_PROCESS.new Claim(inbound.channel(), app);
    }

    private void claimRoom() {
        if (attempt != null) {
            attempt.claimRoom();
        }
    }

    /** Whether the reply must wait, because the upload that it acknowledges could not be kept if its sender left. */
    boolean awaitsRoom() {
        return attempt != null && attempt.awaitsRoom();
    }

    void receivedInTunnel(ByteBuf bytes) {
        progressed();
        if (attempt != null) {
            tally.received(bytes.readableBytes());
            observer.tallied();
            moved(bytes.readableBytes());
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

    void sent(Outbound connection) {
        if (attempt != null && !attempt.upstream().isBox()) {
            sentFrom = (InetSocketAddress) connection.channel.localAddress();
            upload.commit();
            if (envelope != null && envelope.newlyWaiting() != null) {
                // Its edge holds the app's other requests until it hears this, and the answer may be a long poll's.
                reply.sendUnchecked(Answers.fromBox(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.PROCESSING)));
            }
            if (expectation.awaitsApp() && upload.receivedBytes() == 0) {
                loop.after(Expectation.APP_TIMEOUT.toNanos(), this::askForBody);
            } else {
                askForBody();
            }
        }
        inbound.flushUpstreamSoon();
    }

    /** An app has the request and wants the rest of the body. */
    void askForBody() {
        if (expectation.isOpen() && !reply.hasBegun()) {
            expectation.answered();
            reply.sendUnchecked(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        updateFlow();
    }

    void refused(String reason, boolean isMarked) {
        wasRefusalMarked = isMarked;
        attempt = null;
        observer.refused(this, reason);
    }

    void unreachable(String why) {
        attempt = null;
        observer.unreachable(this, why);
    }

    void lost(String why) {
        attempt = null;
        wasLost = true;
        observer.lost(this, why);
    }

    void recall(Set<Upstream> suspects) {
        if (attempt != null && attempt.isUnsent() && suspects.contains(attempt.upstream())) {
            attempt.cancel();
            attempt = null;
            observer.recalled(this);
        }
    }

    void replyEndsByClosing() {
        observer.replyEndsByClosing();
    }

    void confirmClose(Consumer<Boolean> byTheApp) {
        observer.confirmClose(byTheApp);
    }

    void broken(String why) {
        if (open && client.isProxy() && reply.hasBegun()) {
            loop.handler().answerCounter().failed(BAD_GATEWAY);
            reply.flush();
            loop.after(FOR_A_PROXY.toNanos(), this::cutOff);
        } else {
            fail(BAD_GATEWAY, "The app may have seen the request, but " + why + ".");
        }
    }

    void abandon(Set<Upstream> gone) {
        if (attempt != null && gone.contains(attempt.upstream())) {
            abandoned = true;
            checkTimeouts(System.nanoTime());
        }
    }

    /** Part of a body or an interim reply has passed, in either direction, and more is to come. */
    void moved(int cost) {
        pace.moved(app, cost);
    }

    boolean awaitsTurn() {
        return pace.awaitsTurn();
    }

    /** Back-pressure: each side is read only while the other can take more. */
    void updateFlow() {
        if (open) {
            if (attempt != null) {
                boolean hasRoom = inbound.channel().isWritable() && !pace.awaitsTurn();
                attempt.setReading((hasRoom || reply.readsAhead()) && !reply.isHeld());
            }
            inbound.updateReading();
        }
    }

    boolean awaitsBody() {
        return !upload.hasEnded();
    }

    boolean wantsInput() {
        return (upload.hasRoom() && !pace.awaitsTurn()) || (upload.hasEnded() && !upgrade);
    }

    /** While it waits to be forwarded, its handler keeps the time. */
    void checkTimeouts(long now) {
        if (attempt != null) {
            attempt.checkRoom();
        }
        reportReading(now);
        long still = now - progressedAt;
        Limits limits = loop.limits();
        boolean clientsTurn = !upload.hasEnded() && upload.hasRoom() && !expectation.isOpen();
        boolean writable = inbound.isWritable();
        if (abandoned
                && attempt != null
                && (!reply.hasBegun() || upgrade || (writable && still > LAST_BYTES.toNanos()))) {
            abandoned = false;
            attempt.fail("it is no longer served there");
        } else if (!writable || (clientsTurn && !reply.isUnderWay())) {
            if (still > limits.stall().toNanos() && (writable || !inbound.tookBytesWithin(limits.stall()))) {
                reply.closeAfterwards();
                fail(REQUEST_TIMEOUT, "The client stalled.");
            }
        } else if (attempt != null
                && spentBefore + still > (reply.isUnderWay() ? limits.quiet() : limits.reply()).toNanos()) {
            if (!attempt.mayHaveReachedApp()) {
                refuse(SERVICE_UNAVAILABLE, Answers.OVERLOADED, "No connection towards the app came free in time.");
            } else {
                fail(GATEWAY_TIMEOUT, "The app may have seen the request, but did not answer in time.");
            }
        }
    }

    /**
     * An app may still be reading a body long after the edge has sent the last of it, from a spool or the kernel's buffers.
     * A 100 tells the edge so. No release passes one on to a client that is not waiting for it.
     */
    private void reportReading(long now) {
        if (attempt != null
                && !upload.isEmpty()
                && !expectation.isOpen()
                && !reply.hasBegun()
                && !reply.isHeld()
                && now - receivedAt > STILL_READING.toNanos()
                && attempt.isReadByApp(STILL_READING)) {
            progressed();
            reply.send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    void progressed() {
        progressedAt = System.nanoTime();
        spentBefore = 0;
    }

    /** By {@link System#nanoTime}. */
    public long receivedAt() {
        return receivedAt;
    }

    String app() {
        return app;
    }

    void replied(HttpResponse head) {
        observer.replied(head);
    }

    void upstreamFinished() {
        observer.upstreamFinished();
    }

    Observer observer() {
        return observer;
    }

    /** Whether an app has acknowledged the upload, and more of it is to come. To end the exchange now would cut that short. */
    public boolean owesAcknowledgedBody() {
        return open && attempt != null && attempt.acceptsUpload() && !upload.hasEnded();
    }

    /** Whether the client may have written more of an acknowledged upload than has arrived. One in chunks may be a dialogue. */
    boolean senderMayBeAhead() {
        return owesAcknowledgedBody() && (!upload.lacksLength() || !upload.hasRoom());
    }

    /** Calls back once the client has sent nothing for a moment, though it could have. It may be waiting for the reply. */
    void whenSenderPauses(Runnable task) {
        long before = wantsInput() ? upload.receivedBytes() : -1;
        loop.after(SENDERS_PAUSE.toNanos(), () -> {
            if (wantsInput() && upload.receivedBytes() == before) {
                task.run();
            } else if (open && !upload.hasEnded()) {
                whenSenderPauses(task);
            }
        });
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
        return upload.hasEnded() || (upload.isSmall() && !expectation.isOpen());
    }

    void finished(boolean keepAlive) {
        tally.completed();
        if (!upload.hasEnded()) {
            inbound.lingerForSender();
        }
        end();
        inbound.replied(keepAlive, saidLast);
    }

    void end() {
        if (open) {
            hadReachedApp = hasReachedApp();
            open = false;
            if (attempt != null) {
                attempt.cancel();
            }
            upload.close();
            reply.dropHeld();
            if (place != null) {
                place.release();
                place = null;
            }
            observer.ended();
        }
    }
}
