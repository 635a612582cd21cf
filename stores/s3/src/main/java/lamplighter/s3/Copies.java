package lamplighter.s3;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Bounds the connections that a silent store costs. A stalled call is sent again and again, and if every copy hung until
 * its timeout, 3,000 boxes would want 45,000 connections of the store or of a gateway before it. So a new copy ends the one
 * before it, once that has had the round trips to connect, shake hands and call. The first is kept, since it has the best
 * chance with a store that is only slow. All are kept if it is known to be, since ending one costs it another handshake.
 */
final class Copies {
    /** Calls that come closer together than this are no resends. */
    static final Duration STALLED = Duration.ofMillis(400);

    /** Twice what a call on a new connection takes with TLS 1.2. */
    private static final int ROUND_TRIPS = 8;

    private record Sent(Promise<Reply> reply, long nanos) {}

    private final Map<String, Deque<Sent>> unanswered = new HashMap<>();

    private final EventExecutor loop;
    private final BooleanSupplier isStoreSlow;

    /** Only distance slows even the quickest reply. */
    private long quickestNanos = STALLED.toNanos();

    Copies(EventExecutor loop, BooleanSupplier isStoreSlow) {
        this.isStoreSlow = isStoreSlow;
        this.loop = loop;
    }

    /** @param subject the same for all copies of a call */
    void add(String subject, Promise<Reply> reply) {
        Deque<Sent> copies = unanswered.computeIfAbsent(subject, _ -> new ArrayDeque<>());
        Sent previous = copies.size() > 1 ? copies.getLast() : null;
        var sent = new Sent(reply, loop.ticker().nanoTime());
        copies.addLast(sent);
        var _ = reply.addListener(_ -> {
            if (reply.isSuccess()) {
                quickestNanos = Math.min(quickestNanos, loop.ticker().nanoTime() - sent.nanos());
            }
            copies.remove(sent);
            if (copies.isEmpty()) {
                unanswered.remove(subject);
            }
        });
        if (previous != null && sent.nanos() - previous.nanos() > STALLED.toNanos() && !isStoreSlow.getAsBoolean()) {
            var _ = loop.schedule(
                    () -> previous.reply().tryFailure(new TimeoutException("no reply before the call was sent again")),
                    previous.nanos() + ROUND_TRIPS * quickestNanos - sent.nanos(),
                    TimeUnit.NANOSECONDS);
        }
    }
}
