package lamplighter.box.apps;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.SWITCHING_PROTOCOLS;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.box.Gate;
import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.Upstream;

/** One admitted request. No part of its reply leaves unless the lease is running at that moment (rule 7). */
public final class AdmittedRequest implements Observer {
    private static final int MOST_DIALS = 3;

    private final Exchange exchange;
    private final Gate gate;
    private final Tenure tenure;
    private final HeldReplies held;
    private final List<Runnable> endings = new ArrayList<>(2);
    private Runnable unreachable = () -> {};
    private int dials;
    private Length length = Length.BOUNDED;

    /** How long a reply may go on. */
    enum Length {
        /** It has not begun, or it has stated its size. */
        BOUNDED,
        UNSTATED,
        /** A WebSocket or server-sent events: a stream, which its client is used to opening again. */
        ENDLESS
    }

    AdmittedRequest(Exchange exchange, Gate gate, Tenure tenure, HeldReplies held) {
        this.exchange = exchange;
        this.gate = gate;
        this.tenure = tenure;
        this.held = held;
        exchange.observe(this);
    }

    Exchange exchange() {
        return exchange;
    }

    Length length() {
        return length;
    }

    void whenEnded(Runnable action) {
        endings.add(action);
    }

    /** A wake takes time, so the lease is checked once more before the app sees a byte (rule 12). */
    void forward(Upstream app, Runnable ifUnreachable) {
        if (isAllowed()) {
            dials++;
            unreachable = ifUnreachable;
            exchange.forward(app);
        } else {
            refuse(Refusal.LEASE_LAPSED.text(), "The box's lease is not running.");
        }
    }

    /** Becomes a 502 if the app may have seen the request. */
    void refuse(String reason, String detail) {
        exchange.refuse(SERVICE_UNAVAILABLE, reason, detail);
    }

    void fail(HttpResponseStatus status, String why) {
        exchange.fail(status, "The app may have seen the request, but " + why + ".");
    }

    boolean isAllowed() {
        return gate.mayReply(tenure);
    }

    void failForLapse() {
        fail(GATEWAY_TIMEOUT, "the box's lease lapsed");
    }

    @Override
    public void replying(HttpResponse head) {
        if (head.status().code() == SWITCHING_PROTOCOLS.code()
                || head.headers().get(CONTENT_TYPE, "").startsWith("text/event-stream")) {
            length = Length.ENDLESS;
        } else if (!HttpUtil.isContentLengthSet(head)) {
            length = Length.UNSTATED;
        }
    }

    @Override
    public boolean replyMayLeave() {
        boolean allowed = isAllowed();
        if (!allowed) {
            held.add(this);
        }
        return allowed;
    }

    @Override
    public void unreachable(Exchange same, String why) {
        if (dials < MOST_DIALS) {
            unreachable.run();
        } else {
            refuse(OnDemandApp.APP_FAILED, "The app does not accept connections.");
        }
    }

    @Override
    public void ended() {
        held.remove(this);
        endings.forEach(Runnable::run);
    }
}
