package lamplighter.protocol.operator.hosts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;

/**
 * Every change to the catalog. Keep one per process, and call it on the protocol thread: calls that overlap share
 * commits. Each is safe beside other processes, and safe to interrupt and repeat. Names must be normalised already.
 * Futures fail with an {@link OperatorException}.
 */
public final class HostChanges {
    private final Context context;
    private final CatalogWriter writer;

    /** @param moved taken from another app */
    public record Added(int added, int moved, int unchanged) {}

    /** @param kept tombstones that are still needed, or that came too late */
    public record Collected(long forgotten, long kept) {}

    public HostChanges(Context context) {
        this.context = context;
        this.writer = new CatalogWriter(context);
    }

    /**
     * Adds all of the hostnames, or refuses and changes nothing. One that exists, and is given no app, stays with the
     * app that it has.
     *
     * @param replace whether a hostname may be taken from another app
     */
    public CompletableFuture<Added> add(List<Assignment> assignments, boolean replace, Progress progress) {
        return new Addition(context, writer, assignments, mode(replace), progress).run();
    }

    /** What {@link #add} would do, with no write. */
    public CompletableFuture<Added> preview(List<Assignment> assignments, boolean replace) {
        return new Addition(context, writer, assignments, mode(replace), Progress.NONE).preview();
    }

    private static Addition.Mode mode(boolean replace) {
        return replace ? Addition.Mode.REPLACE : Addition.Mode.ADD;
    }

    /** Finishes the moves that these tombstones name, unless they have ended. */
    CompletableFuture<Added> finishMoves(List<Row> moving) {
        return Addition.finishing(context, writer, moving).run();
    }

    /**
     * Forgets removed hostnames, which hands over every slot once.
     *
     * @param least does nothing unless that many can be forgotten, or an earlier collection is unfinished
     */
    public CompletableFuture<Collected> collect(long least, Progress progress) {
        return Session.once(context, session -> new TombstoneCollector(session, writer, progress).run(least));
    }

    /**
     * Takes the hostnames from their apps, which keep their state, and completes with how many were live. A name that
     * the catalog does not know is most likely misspelt, and refuses them all with {@code NOT_FOUND}.
     */
    public CompletableFuture<Integer> remove(List<String> hostnames, Progress progress) {
        return new Removal(context, writer, hostnames, null, progress).run();
    }

    /** Removes the app's hostnames and its state, and completes with how many hostnames it had. */
    public CompletableFuture<Integer> deleteApp(String app) {
        return new AppDeletion(context, writer, app).run();
    }

    /** Lets new apps spread over more slots. Existing apps stay where they are. */
    public CompletableFuture<Integer> raiseSlotLimit(int limit) {
        return writer.edit(List.of(), Progress.NONE, draft -> {
            if (limit < draft.slotLimit()) {
                throw new OperatorException(
                        OperatorException.Kind.CONFLICT,
                        "slots is %d, and can only be raised".formatted(draft.slotLimit()));
            }
            draft.setSlotLimit(limit);
            return limit;
        });
    }

    /** Completes once replaced pages are deleted. A process that is about to exit should wait for this. */
    public CompletableFuture<Void> tidied() {
        return writer.tidied();
    }
}
