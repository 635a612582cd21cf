package lamplighter.protocol.routing;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/**
 * The {@link Line lines} of some of an edge's boxes, and the lock that guards them. A line exists while a request has its ticket,
 * and a {@link Ceiling} for a few seconds. Any thread may call.
 */
final class Lines {
    /** @param box an incarnation */
    record Key(String box, String app) {}

    private final Map<Key, Line> lines = new HashMap<>();
    private final Map<String, Integer> openByBox = new HashMap<>();

    /** Oldest first. */
    private final LinkedHashMap<Key, Ceiling> ceilings = new LinkedHashMap<>();

    /**
     * @param arrived the oldest requests leave a line first
     * @param called runs on that scheduler once the request need wait no longer
     */
    synchronized Line.Ticket ticket(Key key, LocalTick arrived, Scheduler scheduler, Runnable called) {
        return lines.computeIfAbsent(key, _ -> new Line(this, key)).new Ticket(arrived, scheduler, called);
    }

    // The rest is for a line, which holds the lock.

    void forget(Key key) {
        lines.remove(key);
    }

    void countOpen(Key key, int change) {
        openByBox.merge(key.box(), change, (before, more) -> before + more == 0 ? null : before + more);
    }

    Ceiling refused(Key key, int ofApp, LocalTick now) {
        var ceiling = new Ceiling(now, ofApp, openAt(key));
        ceilings.putLast(key, ceiling);
        return ceiling;
    }

    boolean hasRoom(Key key, int ofApp, LocalTick now) {
        while (!ceilings.isEmpty() && ceilings.firstEntry().getValue().hasLapsed(now)) {
            ceilings.pollFirstEntry();
        }
        Ceiling ceiling = ceilings.isEmpty() ? null : ceilings.get(key);
        return ceiling == null || ceiling.admits(ofApp, openAt(key), now);
    }

    private int openAt(Key key) {
        return openByBox.getOrDefault(key.box(), 0);
    }
}
