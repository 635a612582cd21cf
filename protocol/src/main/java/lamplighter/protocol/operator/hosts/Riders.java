package lamplighter.protocol.operator.hosts;

import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.operator.Slots;
import lamplighter.protocol.roster.Roster;

/** Waits for unconfirmed boxes. One that is cut off with its edges hears of no change to the catalog, and serves on. */
final class Riders {
    /** Longer than an orphan may take to be rebound. */
    private static final Duration LIMIT = Duration.ofSeconds(90);

    private Riders() {}

    /** Completes once none of these slots may be served by one. */
    static CompletableFuture<Void> await(Context context, List<Integer> slots) {
        var waiting = new TreeSet<>(slots);
        return Session.once(
                context,
                session -> session.await(
                        LIMIT,
                        () -> ("the change is saved, but an unconfirmed box may still serve slot %d as before; see"
                                        + " 'lamplighter status', and try again")
                                .formatted(waiting.first()),
                        () -> session.roster()
                                .thenCompose(roster -> dropUnridden(session, roster, waiting))
                                .thenApply(_ -> waiting.isEmpty())));
    }

    private static CompletableFuture<Void> dropUnridden(Session session, Roster roster, SortedSet<Integer> waiting) {
        var slots = new Slots(session, Progress.NONE);
        return session.each(
                List.copyOf(waiting),
                "",
                Progress.NONE,
                slot -> slots.read(slot).thenAccept(stored -> {
                    if (stored.binding().rider(roster).isEmpty()) {
                        waiting.remove(slot);
                    }
                }));
    }
}
