package lamplighter.transport.http;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Shares a relay's sockets between incoming and upstream connections. A request that waits needs only one, so upstream
 * connections get what the incoming ones leave, and idle ones give way as more come in. Any thread may call.
 */
final class Descriptors {
    /** Connections over the limit that are still told why. Further ones are closed at once. */
    private static final int OVERFLOW = 256;
    /** Of the sockets that incoming connections leave. The rest is for those that arrive while these are all busy. */
    private static final double UPSTREAMS_SHARE = 0.75;

    private final Limits limits;
    private final int loops;
    private final AtomicInteger incoming = new AtomicInteger();
    private final AtomicInteger upstream = new AtomicInteger();

    Descriptors(Limits limits, int loops) {
        this.limits = limits;
        this.loops = loops;
    }

    /** Counts an incoming connection until it closes. */
    void accepted(Channel channel) {
        incoming.incrementAndGet();
        var _ = channel.closeFuture().addListener(_ -> incoming.decrementAndGet());
    }

    void addUpstream(int change) {
        upstream.addAndGet(change);
    }

    int incoming() {
        return incoming.get();
    }

    int upstream() {
        return upstream.get();
    }

    /** How many upstream connections each loop may have now: dialling, lent and idle together. */
    int upstreamPerLoop() {
        return Math.max(1, (int) (UPSTREAMS_SHARE * (limits.sockets() - incoming()) / loops));
    }

    /**
     * The same when every incoming connection has an upstream one. Shares are cut from this, which is fixed, so that an
     * app cannot shrink what its neighbours get by queueing more requests.
     */
    int streamsPerLoop() {
        return Math.max(1, (int) (UPSTREAMS_SHARE / (1 + UPSTREAMS_SHARE) * limits.sockets() / loops));
    }

    int incomingPerLoop() {
        return Math.ceilDiv(limits.connections(), loops);
    }

    boolean isOverloaded() {
        return excess() > 0;
    }

    boolean isOverflowing() {
        return excess() > OVERFLOW;
    }

    private int excess() {
        return incoming() - Math.min(limits.connections(), limits.sockets() - upstream());
    }
}
