package lamplighter.operator;

import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.binding.Binding;

/**
 * Finds the slots that have an object, for a command whose roster may be old or lost. A listing can end early and claim to be whole.
 * Slots are opened in order, so those that it lacks are read, in growing runs, until a run has none.
 */
public final class StoredSlots {
    private static final int FIRST_RUN = 4;
    private static final int LONGEST_RUN = 256;

    private final Session session;
    private final NavigableSet<Integer> slots = new TreeSet<>();
    private int next;
    private int run = FIRST_RUN;

    private StoredSlots(Session session, int known) {
        this.session = session;
        next = known;
        IntStream.range(0, known).forEach(slots::add);
    }

    /** Completes with the first {@code known} slots, and any other that has an object. */
    public static CompletableFuture<NavigableSet<Integer>> find(Session session, int known, ListResult.Page listing) {
        var search = new StoredSlots(session, known);
        listing.entries().stream()
                .map(entry -> entry.key().substring(Binding.PREFIX.length()))
                .filter(name -> name.matches("\\d{1,7}"))
                .forEach(name -> search.slots.add(Integer.parseInt(name)));
        return Futures.until(session.context(), Duration.ZERO, search::readRun).thenApply(_ -> search.slots);
    }

    /** Completes with whether it had none. */
    private CompletableFuture<Boolean> readRun() {
        int from = next;
        next += run;
        run = Math.min(2 * run, LONGEST_RUN);
        return session.each(
                        IntStream.range(from, next)
                                .filter(slot -> !slots.contains(slot))
                                .boxed()
                                .toList(),
                        slot -> Futures.object(session.context(), Binding.key(slot))
                                .thenAccept(found -> found.ifPresent(_ -> slots.add(slot))))
                .thenApply(_ -> slots.subSet(from, next).isEmpty());
    }
}
