package lamplighter.transport.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One event loop's idle upstream connections. The newest is used first, so that spare ones age out. */
final class Pool {
    private final Map<Upstream, ArrayDeque<Outbound>> byUpstream = new HashMap<>();
    private final LinkedHashSet<Outbound> oldestFirst = new LinkedHashSet<>();
    private final long idleNanos;

    Pool(Duration longestIdle) {
        idleNanos = longestIdle.toNanos();
    }

    @Nullable
    Outbound take(Upstream upstream, long now) {
        ArrayDeque<Outbound> idle = byUpstream.get(upstream);
        while (idle != null && !idle.isEmpty()) {
            Outbound outbound = idle.removeLast();
            oldestFirst.remove(outbound);
            if (outbound.isOpen() && !isStale(outbound, now)) {
                return outbound;
            }
            outbound.close();
        }
        return null;
    }

    void put(Outbound outbound) {
        oldestFirst.add(outbound);
        byUpstream.computeIfAbsent(outbound.upstream(), _ -> new ArrayDeque<>()).addLast(outbound);
    }

    void remove(Outbound outbound) {
        ArrayDeque<Outbound> idle = byUpstream.get(outbound.upstream());
        if (oldestFirst.remove(outbound) && idle != null) {
            idle.remove(outbound);
        }
    }

    /** Closes the connection that has been idle longest. False if there is none. */
    boolean closeOldest() {
        if (oldestFirst.isEmpty()) {
            return false;
        }
        close(oldestFirst.getFirst());
        return true;
    }

    void closeAll(Upstream upstream) {
        ArrayDeque<Outbound> idle = byUpstream.get(upstream);
        if (idle != null) {
            List.copyOf(idle).forEach(this::close);
        }
    }

    void closeAll() {
        List.copyOf(oldestFirst).forEach(this::close);
    }

    void closeStale(long now) {
        while (!oldestFirst.isEmpty() && isStale(oldestFirst.getFirst(), now)) {
            closeOldest();
        }
        byUpstream.values().removeIf(ArrayDeque::isEmpty);
    }

    private void close(Outbound outbound) {
        remove(outbound);
        outbound.close();
    }

    private boolean isStale(Outbound outbound, long now) {
        return now - outbound.idleSince() > idleNanos || !outbound.upstream().mayReuse();
    }
}
