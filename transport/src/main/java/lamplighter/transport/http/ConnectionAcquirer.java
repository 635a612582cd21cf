package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * Finds each attempt a connection: an idle one, the next to be given back, or a new one, whichever comes first.
 *
 * <p>If each attempt dialled for itself, the requests released after an outage would start thousands of TLS handshakes,
 * and the delay of those would start more. So attempts that {@linkplain Attempt#dialDelayLeft may wait} share the
 * connections that there are, and otherwise dials start two at a time and double while attempts still wait. At the
 * loop's share of descriptors, a dial takes the place of the longest idle connection, or waits its turn for one.
 *
 * <p>A dial belongs to no attempt, so its failure fails them only if nothing else can serve them.
 */
final class ConnectionAcquirer {
    private static final int FIRST_DIALS = 2;
    private static final int MOST_DIALS = 16;

    private static final int WAITERS_PER_CONNECTION = 16;
    /** Failed rounds of dials, with no attempt served between them, after which open connections are not waited for. */
    private static final int MOST_FAILURES = 4;

    private static final Duration REDIAL_PAUSE = Duration.ofMillis(100);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    /** A full listen queue drops the SYN, which the kernel would repeat only after a second. It doubles on each miss. */
    private static final Duration FIRST_APP_CONNECT_TIMEOUT = Duration.ofMillis(25);

    /** The attempts that wait for one upstream, and the dials made for them. */
    private static final class Line {
        final Turns waiting = new Turns();
        int dialing;
        int mayDial = FIRST_DIALS;
        int failures;
        boolean pausing;
        boolean reminded;

        void serveNext(Outbound outbound) {
            failures = 0;
            waiting.removeNext().send(outbound);
        }
    }

    private final Loop loop;
    private final Pool pool;
    private final Descriptors descriptors;
    private final SocketQueue queue;
    private final Map<Upstream, Line> lines = new HashMap<>();
    private final LinkedHashSet<Upstream> awaitingRoom = new LinkedHashSet<>();
    private final Map<Upstream, Integer> connections = new HashMap<>();
    private int sockets;
    private boolean sharingSoon;

    ConnectionAcquirer(Loop loop, Pool pool, Descriptors descriptors) {
        this.loop = loop;
        this.pool = pool;
        this.descriptors = descriptors;
        queue = new SocketQueue(new Shares(Loop.SHARE_FACTOR, descriptors::streamsPerLoop), this::connect);
    }

    void borrow(Attempt attempt) {
        queue.enter(attempt);
    }

    private void connect(Attempt attempt) {
        Line line = lines.get(attempt.upstream());
        Outbound idle =
                line == null || line.waiting.isEmpty() ? pool.take(attempt.upstream(), System.nanoTime()) : null;
        if (idle != null) {
            attempt.send(idle);
        } else {
            lines.computeIfAbsent(attempt.upstream(), _ -> new Line()).waiting.add(attempt);
            serve(attempt.upstream());
        }
    }

    /** The attempt is over, whether or not it got a connection. */
    void forget(Attempt attempt) {
        Line line = lines.get(attempt.upstream());
        if (line != null) {
            line.waiting.remove(attempt);
        }
        queue.leave(attempt);
        shareRoomSoon();
    }

    void giveBack(Outbound outbound) {
        outbound.giveBack();
        if (lines.containsKey(outbound.upstream())) {
            loop.execute(() -> serve(outbound.upstream())); // Not from within the read that ended its last reply.
        }
        shareRoomSoon();
    }

    /** Closes idle connections until that many more fit in the loop's share. False if they do not. */
    boolean makeRoom(int more) {
        while (sockets + more > descriptors.upstreamPerLoop()) {
            if (!pool.closeOldest()) {
                return false;
            }
        }
        return true;
    }

    /** Serves those that found no room: attempts over their share, then upstreams that could not dial. */
    void shareRoom() {
        sharingSoon = false;
        queue.advance();
        for (int bandwidth = awaitingRoom.size();
                bandwidth > 0 && !awaitingRoom.isEmpty() && makeRoom(1);
                bandwidth--) {
            serve(awaitingRoom.removeFirst());
        }
    }

    private void shareRoomSoon() {
        if (!sharingSoon && !(awaitingRoom.isEmpty() && queue.isEmpty())) {
            sharingSoon = true;
            loop.execute(this::shareRoom);
        }
    }

    private void serve(Upstream upstream) {
        Line line = lines.get(upstream);
        if (line == null) {
            return;
        }
        Outbound idle;
        while (!line.waiting.isEmpty() && (idle = pool.take(upstream, System.nanoTime())) != null) {
            line.serveNext(idle);
        }
        // Requests that wait for CPU gain nothing by more connections, whose handshakes take more of it.
        int atOnce = loop.shedder().isLate() ? 1 : line.mayDial;
        while (!line.pausing && line.dialing < Math.min(atOnce, dialsWanted(upstream, line))) {
            if (!makeRoom(1)) {
                awaitingRoom.add(upstream);
                break;
            }

            line.dialing++;
            Future<Channel> dial = loop.dial(upstream, connectTimeout(upstream, line));
            count(1);
            dial.addListener(_ -> dialled(upstream, line, dial));
        }
        if (line.dialing == 0 && line.waiting.isEmpty()) {
            lines.remove(upstream, line);
        }
    }

    private static Duration connectTimeout(Upstream upstream, Line line) {
        return upstream.isBox()
                ? CONNECT_TIMEOUT
                : FIRST_APP_CONNECT_TIMEOUT.multipliedBy(1L << Math.min(line.failures, MOST_FAILURES));
    }

    private int dialsWanted(Upstream upstream, Line line) {
        long delay = line.waiting.isEmpty() ? 0 : line.waiting.oldest().dialDelayLeft(System.nanoTime());
        if (delay <= 0) {
            return line.waiting.size();
        }
        if (!line.reminded) {
            line.reminded = true;
            loop.after(delay, () -> {
                line.reminded = false;
                serve(upstream);
            });
        }
        return Math.ceilDiv(line.waiting.size(), WAITERS_PER_CONNECTION) - connections.getOrDefault(upstream, 0);
    }

    private void dialled(Upstream upstream, Line line, Future<Channel> dial) {
        line.dialing--;
        loop.handler().dialled(upstream, dial.isSuccess());
        if (dial.isSuccess()) {
            connected(upstream, line, dial.getNow());
        } else {
            closed();
            failed(upstream, line, dial.cause());
        }
        serve(upstream);
    }

    private void connected(Upstream upstream, Line line, Channel channel) {

        if (upstream.isBox()) {
            loop.shedder().shookHands();
        }
        connections.merge(upstream, 1, Integer::sum);
        var _ = channel.closeFuture().addListener(_ -> {
            connections.computeIfPresent(upstream, (_, open) -> open == 1 ? null : open - 1);
            closed();
        });
        line.mayDial = Math.min(MOST_DIALS, line.mayDial + 1);
        var outbound = new Outbound(channel, upstream, pool, loop.limits());
        if (!line.waiting.isEmpty()) {
            line.serveNext(outbound);
        } else if (upstream.isBox()) {
            giveBack(outbound);
        } else {
            outbound.retire();
        }
    }

    private void failed(Upstream upstream, Line line, Throwable cause) {
        line.mayDial = 1;
        if (line.dialing == 0) {
            line.failures++;
        }
        if (!upstream.isBox() && cause instanceof ConnectTimeoutException) {
            return; // The app listens, and its queue is full.
        }
        if (upstream.isBox() && connections.containsKey(upstream) && line.failures < MOST_FAILURES) {
            line.pausing = true;
            loop.after(REDIAL_PAUSE.toNanos(), () -> {
                line.pausing = false;
                serve(upstream);
            });
            return;
        }
        line.waiting.all().forEach(attempt -> attempt.fail(String.valueOf(cause.getMessage())));
    }

    private void closed() {
        count(-1);
        shareRoomSoon();
    }

    private void count(int change) {
        sockets += change;
        descriptors.addUpstream(change);
    }
}
