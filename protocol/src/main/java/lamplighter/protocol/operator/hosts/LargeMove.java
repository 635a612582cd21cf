package lamplighter.protocol.operator.hosts;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Orders;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.operator.Slots;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.roster.Roster;

/**
 * A large change that takes hostnames which are being served. Edges hold their requests from its first commit to its
 * second, so what lies between those must fit a hold. The slots that they go to are therefore opened and raised first.
 * That is a forecast, and a wrong one costs only time: the commit that makes a hostname live sees to its floor.
 *
 * @param from the slots that serve them now
 * @param to the slots that they go to
 */
record LargeMove(int hostnames, SortedSet<Integer> from, SortedSet<Integer> to) {
    /** A change that touches fewer slots and hostnames than this is done well within a hold. */
    private static final int LARGE = 256;

    /** Each commit writes them all, and each edge reads them all. */
    private static final int MOST_HOSTNAMES = 100_000;

    /** Room for the changes of owner that the hostnames' present slots may have meanwhile. */
    private static final long HEADROOM = 100;

    boolean isLarge() {
        return from.size() >= LARGE || to.size() >= LARGE || hostnames > MOST_HOSTNAMES;
    }

    /** Refuses a change that cannot fit a hold. With no box, nothing is being served. */
    void check(Roster roster) {
        int mostSlots = Orders.atOnce(roster);
        if (!roster.members().isEmpty() && (hostnames > MOST_HOSTNAMES || from.size() > mostSlots)) {
            throw new OperatorException(
                    OperatorException.Kind.CONFLICT,
                    ("this would take %d hostnames from %d slots that serve them, and their requests would fail before it"
                                    + " was done; nothing was changed. Split it into parts of at most %d such hostnames")
                            .formatted(hostnames, from.size(), from.size() > mostSlots ? mostSlots : MOST_HOSTNAMES));
        }
    }

    /** A round number, so that the next part of a split file finds the slots high enough. */
    private static long floorAbove(long generation) {
        return (generation / HEADROOM + 2) * HEADROOM;
    }

    CompletableFuture<Void> prepare(Session session, CatalogWriter writer, Progress progress) {
        var slots = new Slots(session, progress);
        var others = new TreeSet<>(to);
        others.removeAll(from); // Raising one of those would raise what the rest must pass.
        long[] floor = {0};
        return session.roster()
                .thenAccept(this::check)
                .thenCompose(_ -> slots.open(to.getLast() + 1))
                .thenCompose(_ -> session.each(
                        from,
                        "",
                        Progress.NONE,
                        slot -> slots.read(slot)
                                .thenAccept(stored -> floor[0] = Math.max(
                                        floor[0], floorAbove(stored.binding().generation())))))
                .thenCompose(_ -> new Orders(session, progress)
                        .give(List.copyOf(others), new Binding.Order(floor[0], 0, new TreeMap<>())))
                .thenRun(() -> writer.noteRaised(others, floor[0]));
    }
}
