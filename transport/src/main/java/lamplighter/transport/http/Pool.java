package lamplighter.transport.http;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One event loop's idle upstream connections. The newest is used first, so that spare ones age out. */
final class Pool {
    private final Map<Upstream, ArrayDeque<Outbound>> idle = new HashMap<>();
    private final long idleNanos;
    private final int capacity;
    private int size;

    /** The loops together keep no more idle connections than the relay takes incoming ones. */
    Pool(Limits limits, int loops) {
        capacity = Math.ceilDiv(limits.connections(), loops);
        idleNanos = limits.upstreamIdle().toNanos();
    }

    @Nullable
    Outbound take(Upstream upstream, long now) {
        ArrayDeque<Outbound> waiting = idle.get(upstream);
        while (waiting != null && !waiting.isEmpty()) {
            Outbound outbound = waiting.removeLast();
            size--;
            if (outbound.isOpen() && !isStale(outbound, now)) {
                return outbound;
            }
            outbound.close();
        }
        return null;
    }

    void put(Outbound outbound) {
        if (size == capacity) {
            outbound.close();
            return;
        }
        size++;
        idle.computeIfAbsent(outbound.upstream(), _ -> new ArrayDeque<>()).addLast(outbound);
    }

    void remove(Outbound outbound) {
        ArrayDeque<Outbound> waiting = idle.get(outbound.upstream());
        if (waiting != null && waiting.remove(outbound)) {
            size--;
        }
    }

    void closeAll(Upstream upstream) {
        ArrayDeque<Outbound> waiting = idle.get(upstream);
        if (waiting != null) {
            closeOldest(waiting, _ -> true);
        }
    }

    void closeStale(long now) {
        for (ArrayDeque<Outbound> waiting : List.copyOf(idle.values())) {
            closeOldest(waiting, outbound -> isStale(outbound, now));
        }
        idle.values().removeIf(ArrayDeque::isEmpty);
    }

    private void closeOldest(ArrayDeque<Outbound> waiting, Predicate<Outbound> unwanted) {
        while (!waiting.isEmpty() && unwanted.test(waiting.getFirst())) {
            size--;
            waiting.removeFirst().close();
        }
    }

    private boolean isStale(Outbound outbound, long now) {
        return now - outbound.idleSince() > idleNanos;
    }
}
