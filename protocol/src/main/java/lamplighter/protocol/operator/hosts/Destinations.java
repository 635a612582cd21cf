package lamplighter.protocol.operator.hosts;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.operator.Orders;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.operator.Slots;
import lamplighter.protocol.ownership.Binding;

/**
 * The slots that a large change will move hostnames to. Opening thousands, and raising them above the slots that the
 * hostnames come from, takes longer than an edge holds a request. So it is done while the hostnames are still served.
 * It is a forecast, and a wrong one costs only time: the commit that makes a hostname live sees to its floor.
 */
record Destinations(SortedSet<Integer> from, SortedSet<Integer> to) {
    /** Room for the changes of owner that the hostnames' present slots may have meanwhile. */
    private static final long HEADROOM = 100;

    private static final int SLOTS_AT_ONCE = 1024;

    CompletableFuture<Void> prepare(Session session, Progress progress) {
        var slots = new Slots(session, progress);
        var others = new TreeSet<>(to);
        others.removeAll(from); // Raising one of those would raise what the rest must pass.
        long[] highest = {0};
        return session.roster()
                .thenCompose(_ -> slots.open(to.getLast() + 1))
                .thenCompose(_ -> session.each(
                        from,
                        "",
                        Progress.NONE,
                        slot -> slots.read(slot)
                                .thenAccept(stored -> highest[0] =
                                        Math.max(highest[0], stored.binding().generation()))))
                .thenCompose(_ -> raise(session, List.copyOf(others), 0, highest[0] + HEADROOM, progress));
    }

    private static CompletableFuture<Void> raise(
            Session session, List<Integer> slots, int done, long floor, Progress progress) {
        progress.update("Preparing slots", done, slots.size());
        int end = Math.min(slots.size(), done + SLOTS_AT_ONCE);
        return done == end
                ? Futures.done()
                : new Orders(session, Progress.NONE)
                        .give(slots.subList(done, end), new Binding.Order(floor, 0, new TreeMap<>()))
                        .thenCompose(_ -> raise(session, slots, end, floor, progress));
    }
}
