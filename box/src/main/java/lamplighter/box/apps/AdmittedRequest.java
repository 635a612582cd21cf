package lamplighter.box.apps;

import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.SWITCHING_PROTOCOLS;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import lamplighter.apps.AppRequest;
import lamplighter.box.usage.UsageMeter;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.runner.sockets.HeldSockets;
import lamplighter.runner.sockets.ReplyWriter;
import lamplighter.runner.sockets.UnreadBytes;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Headers;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.Shares;
import lamplighter.transport.http.Tally;
import lamplighter.transport.http.Target;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.http.VersionHeader;
import org.jspecify.annotations.Nullable;

/** An {@link AppRequest} that came over HTTP. It outlasts its exchange while its app has yet to read what the client sent. */
final class AdmittedRequest extends AppRequest implements Observer {
    private static final Duration LAPSE_POLL = Duration.ofMillis(100);

    /** Most replies end sooner, and are spared the search for their writer. */
    private static final Duration FIND_WRITER_AFTER = Duration.ofMillis(20);

    /** The query, and each part of a path that has a digit: what differs between requests of one kind. */
    private static final Pattern PARTICULARS = Pattern.compile("\\?.*|(?<=/)[^/?0-9]*+[0-9][^/?]*+");

    private final Exchange exchange;
    private final Gate gate;
    private final RequestPlaces places;
    private final AppMetrics metrics;
    private final Duration drain;
    private Shares.@Nullable Place place;
    private boolean counted;
    private @Nullable RunFate fate;
    private @Nullable ReplyWriter writer;
    private @Nullable HeldSockets webSockets;
    private Consumer<Symptoms.Kind> symptoms = _ -> {};
    private long webSocket;
    private String appsAddress = "";
    private boolean gathering;
    private boolean badGateway;
    private boolean mayHaveLeftEdge;
    private boolean isMetered;
    private long meteredIn;
    private long meteredOut;

    /** Null unless a delivery is awaited. */
    private @Nullable Runnable hangUp;

    private boolean outlastsExchange;
    private Runnable atEnd = () -> {};

    AdmittedRequest(
            Exchange exchange,
            Gate gate,
            AppTenure tenure,
            Route route,
            RequestPlaces places,
            AppMetrics metrics,
            Duration drain) {
        super(gate, tenure, route);
        this.exchange = exchange;
        this.gate = gate;
        this.places = places;
        this.metrics = metrics;
        this.drain = drain;
        exchange.observe(this);
    }

    Exchange exchange() {
        return exchange;
    }

    /** The inode of the app's end of its WebSocket, or 0. */
    long webSocket() {
        return webSocket;
    }

    String host() {
        return exchange.request().headers().get(HOST, route().hostname());
    }

    Duration leaseLeft() {
        return gate.leaseLeft();
    }

    /** May read all of its body for the app. Meanwhile a move waits for it, as for any upload. */
    void prepareBody(ChunkedUploads uploads, Upstream app) {
        gathering = true;
        mayHaveLeftEdge = true;
        uploads.prepare(this, app, this::serveOnceAllowed);
    }

    /** Its edge may no longer have the body, so it waits out a lapse here, for as long as that edge waits for a reply. */
    private void serveOnceAllowed() {
        if (hasEnded()) {
            return;
        }
        if (isAllowed()) {
            gathering = false;
            serveAgain();
        } else {
            var _ = exchange.eventLoop().schedule(this::serveOnceAllowed, LAPSE_POLL.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    void forward(
            Upstream upstream,
            @Nullable String key,
            RunFate ofRun,
            @Nullable HeldSockets runsWebSockets,
            Consumer<Symptoms.Kind> ofItsApp) {
        symptoms = ofItsApp;
        webSockets = runsWebSockets;
        fate = ofRun;
        appsAddress = upstream.address();
        if (key != null) { // Only the library's runs have one, and their server is the JDK's.
            Target.fitToJavaUri(exchange.request());
            exchange.request().headers().set(Launcher.KEY_HEADER, key);
        }
        exchange.forward(upstream);
    }

    /** To the {@link ExecSession} that answers it. */
    void forwardToSession(Upstream session, String key, RunFate ofRun) {
        fate = ofRun;
        exchange.request().headers().set(Launcher.KEY_HEADER, key);
        exchange.forward(session);
    }

    void alsoAtEnd(Runnable task) {
        Runnable earlier = atEnd;
        atEnd = () -> {
            earlier.run();
            task.run();
        };
    }

    @Override
    protected boolean isExec() {
        return requireNonNull(exchange.envelope()).isExec();
    }

    @Override
    public boolean keepsUnreadMessages() {
        return !isExec();
    }

    @Override
    protected String kind() {
        var head = exchange.request();
        return head.method() + " " + PARTICULARS.matcher(head.uri()).replaceAll("");
    }

    @Override
    protected boolean isPatient() {
        return requireNonNull(exchange.envelope()).patient();
    }

    @Override
    protected @Nullable Integer newlyWaiting() {
        return requireNonNull(exchange.envelope()).newlyWaiting();
    }

    @Override
    protected boolean takePlace(boolean toWait) {
        releasePlace();
        place = places.take(route().app().id().text(), toWait);
        if (place != null && !counted) {
            counted = true;
            metrics.admitted();
        }
        return place != null;
    }

    private void releasePlace() {
        if (place != null) {
            place.release();
            place = null;
        }
    }

    @Override
    protected Duration edgesReplyTimeout() {
        return exchange.edgesReplyTimeout();
    }

    @Override
    protected boolean hasEnded() {
        return !exchange.isOpen() && !outlastsExchange;
    }

    /** An app inside the agent needs no connection. */
    @Override
    protected boolean hasReachedApp() {
        return fate == null ? super.hasReachedApp() && !gathering : exchange.hasReachedApp();
    }

    @Override
    protected boolean isBadGateway() {
        return badGateway;
    }

    @Override
    protected boolean mayGoBack() {
        return !mayHaveLeftEdge && super.mayGoBack();
    }

    @Override
    protected void refuse(Refusal why, String detail) {
        exchange.refuse(SERVICE_UNAVAILABLE, why.text(), detail);
    }

    @Override
    protected void refuseForApp(String reason, String detail) {
        exchange.refuse(SERVICE_UNAVAILABLE, reason, detail);
    }

    @Override
    protected void fail(String why) {
        fail(GATEWAY_TIMEOUT, why);
    }

    void fail(HttpResponseStatus status, String why) {
        exchange.fail(status, "The app may have seen the request, but " + why + ".");
        stopAwaitingDelivery();
    }

    /** A lapse ends only the reply. A frozen app may yet thaw, and read what it has acknowledged. */
    @Override
    protected void failForLapse() {
        if (!exchange.owesAcknowledgedBody()) {
            exchange.fail(GATEWAY_TIMEOUT, "The app may have seen the request, but the box's lease lapsed.");
        }
    }

    /** As with a lapse, only the reply ends, and not before the app has all that it has acknowledged. */
    @Override
    protected void failUnsaved(String why) {
        if (exchange.owesAcknowledgedBody()) {
            var _ = exchange.eventLoop().schedule(this::resumeReply, LAPSE_POLL.toMillis(), TimeUnit.MILLISECONDS);
        } else {
            exchange.fail(SERVICE_UNAVAILABLE, "The app may have seen the request, but " + why + ".");
        }
    }

    @Override
    protected boolean isRead() {
        HttpMethod method = exchange.request().method();
        return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD) || method.equals(HttpMethod.OPTIONS);
    }

    @Override
    protected void cutOff() {
        exchange.cutOff();
        stopAwaitingDelivery();
    }

    @Override
    protected void goAway() {
        exchange.goAway();
    }

    @Override
    protected void resumeReply() {
        exchange.resumeReply();
    }

    /** A handler that is interrupted may end its reply in order, and half of it would then look whole. */
    @Override
    public boolean replyMayLeave() {
        if (fate != null && fate.wasKilled()) {
            fail(BAD_GATEWAY, "it had to stop");
            return false;
        }
        return super.replyMayLeave();
    }

    @Override
    public void replying(HttpResponse head) {
        VersionHeader.write(bindingVersion(), head.headers());
        badGateway = head.status().code() == BAD_GATEWAY.code();
        if (isExec()) {
            noteReply(ReplyKind.PLAIN); // Nobody opens it again, so a move gives it the drain timeout.
        } else if (head.status().code() == SWITCHING_PROTOCOLS.code()) {
            webSocket = webSockets == null ? 0 : webSockets.note(appsAddress, requireNonNull(exchange.sentFrom()));
            noteReply(ReplyKind.WEBSOCKET);
        } else {
            // A browser opens an event stream again only if it asked for it with GET.
            boolean reopened = Headers.isEventStream(head.headers())
                    && exchange.request().method().equals(HttpMethod.GET);
            noteReply(reopened ? ReplyKind.EVENTS : ReplyKind.PLAIN);
        }
    }

    @Override
    public void upstreamFinished() {
        noteFinished();
    }

    @Override
    public void replyEndsByClosing() {
        symptoms.accept(Symptoms.Kind.UNFRAMED_REPLY);
        var _ = exchange.eventLoop().schedule(this::findWriter, FIND_WRITER_AFTER.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void findWriter() {
        if (exchange.isOpen()) {
            writer = requireNonNull(fate).writerTo(appsAddress, requireNonNull(exchange.sentFrom()));
        }
    }

    @Override
    public void confirmClose(Consumer<Boolean> byTheApp) {
        boolean killed = writer != null && writer.wasKilled();
        requireNonNull(fate).meantToClose(meant -> byTheApp.accept(meant && !killed));
    }

    /** If the app died with its guard, the request is cut off before any answer, so that a read may go to the next owner. */
    @Override
    public void lost(Exchange same, String why) {
        confirmClose(_ -> fail(BAD_GATEWAY, why));
    }

    @Override
    public void unreachable(Exchange same, String why) {
        noteUnreachable();
    }

    /** A stream is counted as it goes. Until its reply begins, a request may still be refused, and sent to another box. */
    @Override
    public void tallied() {
        if (exchange.tally().status() != 0) {
            meter();
        }
    }

    private void meter() {
        Tally tally = exchange.tally();
        UsageMeter usage = metrics.usage();
        if (usage == null) {
            return;
        }
        if (!isMetered && tally.refusal() == null && hasReachedApp()) {
            isMetered = true;
            usage.answered(route().app(), tally.status(), System.nanoTime() - exchange.receivedAt());
        }
        if (isMetered && tally.bytesIn() + tally.bytesOut() > meteredIn + meteredOut) {
            usage.carried(route().app(), tally.bytesIn() - meteredIn, tally.bytesOut() - meteredOut);
            meteredIn = tally.bytesIn();
            meteredOut = tally.bytesOut();
        }
    }

    @Override
    public void ended() {
        meter();
        atEnd.run();
        if (writer != null) {
            writer.close();
        }
        releasePlace();
        if (counted) {
            metrics.ended();
        }
        outlastsExchange = hangUp != null;
        if (!outlastsExchange) {
            noteEnded();
        }
    }

    @Override
    public void deliveryBegan(Runnable itsHangUp) {
        hangUp = itsHangUp;
    }

    @Override
    public long unreadBytes() {
        long spare = exchange.bytesSinceMessage().orElse(0);
        return new UnreadBytes(() -> appsAddress, spare, requireNonNull(exchange.sentFrom())).getAsLong();
    }

    @Override
    public boolean isFrozen() {
        return !isAllowed();
    }

    @Override
    public Duration grace() {
        return drain;
    }

    @Override
    public void deliveryCut() {
        symptoms.accept(Symptoms.Kind.CUT_UPLOAD);
    }

    @Override
    public void deliveryEnded() {
        hangUp = null;
        if (outlastsExchange) {
            outlastsExchange = false;
            noteEnded();
        }
    }

    /** The delivery itself is not cut, since the app may live to read it. A server that is stopping may wait for the hang-up. */
    private void stopAwaitingDelivery() {
        if (hangUp != null) {
            deliveryCut();
            hangUp.run();
        }
        deliveryEnded();
    }
}
