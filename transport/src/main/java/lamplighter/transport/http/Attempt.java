package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpResponseStatus.CONTINUE;
import static io.netty.handler.codec.http.HttpResponseStatus.SWITCHING_PROTOCOLS;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One try at giving a request to an upstream. It decides the only thing that makes a second try safe: no app saw the
 * request if nothing was written, or if a box answered with a refusal. Every other failure may have reached an app.
 */
final class Attempt {
    private static final int AGE_PER_PATIENCE = 16;
    private static final Duration MOST_PATIENCE = Duration.ofMillis(500);

    private enum State {
        CONNECTING,
        SENT,
        INTERIM,
        REFUSED,
        REPLYING,
        TUNNEL,
        OVER
    }

    private final Exchange exchange;
    private final Upload upload;
    private final Reply reply;
    private final Loop loop;
    private final Upstream upstream;
    private final long patientUntil;
    private State state = State.CONNECTING;

    private @Nullable Outbound outbound;
    private String refusal = "";
    private boolean reusable;

    Attempt(Exchange exchange, Upload upload, Reply reply, Loop loop, Upstream upstream, long now) {
        this.exchange = exchange;
        this.upload = upload;
        this.reply = reply;
        this.loop = loop;
        this.upstream = upstream;
        long age = now - exchange.receivedAt();
        patientUntil = upstream.isBox() ? now + Math.min(age / AGE_PER_PATIENCE, MOST_PATIENCE.toNanos()) : now;
    }

    void start() {
        loop.acquirer().borrow(this);
    }

    void send(Outbound connection) {
        state = State.SENT;
        outbound = connection;
        connection.lendTo(this, exchange.request().method().equals(HttpMethod.HEAD));
        upload.sendTo(connection);
        exchange.sent();
    }

    Upstream upstream() {
        return upstream;
    }

    /** A request that has been held can wait a little longer for a busy connection, which spares a handshake. */
    long patienceLeft(long now) {
        return patientUntil - now;
    }

    boolean mayHaveReachedApp() {
        return state != State.CONNECTING && state != State.REFUSED;
    }

    void received(Object piece) {
        exchange.progressed();
        if (piece instanceof HttpObject http && http.decoderResult().isFailure()) {
            ReferenceCountUtil.release(piece);
            fail("the reply was malformed or cut short");
        } else if (piece instanceof HttpResponse head) {
            receivedHead(head);
        } else if (state == State.REPLYING && piece instanceof LastHttpContent last) {
            if (!last.trailingHeaders().isEmpty()) {
                Headers.dropOurs(last.trailingHeaders());
            }
            release();
            reply.send(last);
        } else if (state == State.REPLYING || (state == State.TUNNEL && piece instanceof ByteBuf)) {
            reply.send(piece);
        } else {
            ReferenceCountUtil.release(piece);
            if (state == State.REFUSED && piece instanceof LastHttpContent) {
                release();
                exchange.refused(refusal);
            }
        }
    }

    private void receivedHead(HttpResponse head) {
        boolean switching = head.status().code() == SWITCHING_PROTOCOLS.code();
        if (!Headers.hasPlainFraming(head.headers()) || (switching && !exchange.isUpgrade())) {
            fail("the reply was malformed");
            return;
        }
        reusable = HttpUtil.isKeepAlive(head);
        // An app's request is committed once it is sent, so only a box is ever believed here.
        String reason = upload.isCommitted() ? null : Answers.refusalIn(head);
        if (reason != null) {
            state = State.REFUSED;
            refusal = reason;
            return;
        }
        Headers.dropHopByHop(head.headers());
        if (!upstream.isBox()) {
            Headers.dropOurs(head.headers());
        }
        if (switching) {
            state = State.TUNNEL;
            exchange.commit();
            if (outbound != null) {
                outbound.becomeTunnel();
            }
            reply.send(head);
        } else if (head.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
            state = State.INTERIM;
            exchange.commit();
            if (head.status().code() != CONTINUE.code()) {
                var interim = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, head.status());
                interim.headers().set(head.headers());
                reply.send(interim);
            }
        } else {
            state = State.REPLYING;
            upload.commit();
            reply.send(head);
            exchange.updateFlow();
        }
    }

    void receivedAllForNow() {
        reply.flush();
        exchange.updateFlow();
    }

    void writabilityChanged() {
        exchange.progressed();
        exchange.updateFlow();
    }

    /** Takes ownership of bytes that the client sent into the tunnel. */
    void tunnel(ByteBuf bytes) {
        if (outbound != null) {
            outbound.write(bytes);
        } else {
            bytes.release();
        }
    }

    void flush() {
        if (outbound != null) {
            outbound.flush();
        }
    }

    void setReading(boolean reading) {
        if (outbound != null) {
            outbound.setReading(reading);
        }
    }

    /** The upstream is lost: tells the exchange what may be made of that. */
    void fail(String why) {
        State was = state;
        cancel();
        switch (was) {
            case CONNECTING -> exchange.unreachable(why);
            case REFUSED -> exchange.refused(refusal);
            case SENT, INTERIM, REPLYING -> exchange.broken(why);
            case TUNNEL -> reply.send(LastHttpContent.EMPTY_LAST_CONTENT);
            case OVER -> {}
        }
    }

    void cancel() {
        reusable = false;
        release();
    }

    private void release() {
        state = State.OVER;
        upload.stopSending();
        Outbound connection = outbound;
        outbound = null;
        if (connection != null && reusable && upload.hasEnded() && connection.isOpen()) {
            loop.acquirer().giveBack(connection);
        } else if (connection != null) {
            connection.close();
        } else {
            loop.acquirer().forget(this);
        }
    }
}
