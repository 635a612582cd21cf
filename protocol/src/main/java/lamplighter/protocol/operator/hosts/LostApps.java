package lamplighter.protocol.operator.hosts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;

/**
 * The mark that a recovery leaves when it knows that rows are lost. Among them may be all that kept a former customer's app
 * from a new one, so while the mark stands no default app can be shown to be new, and none is given out.
 *
 * <p>It is stored as an app without hostnames, under a name that no app can have. Every release keeps such a row.
 */
public final class LostApps {
    static final String NAME = "-lost";

    public static final Row MARK = new Row(NAME, NAME, 0, Row.NEVER_LIVE, Row.Status.REMOVED, 0);

    public static final String ADVICE = "name each new hostname's app, with --app or the app column; or, once former"
            + " customers' apps have no data left outside the bucket, run 'lamplighter apps confirm-lost'";

    private LostApps() {}

    /** Removes the mark of the first read, and not one that a later recovery has left. Completes with whether it did. */
    static CompletableFuture<Boolean> confirm(CatalogWriter writer, FirstRead firstRead) {
        return writer.edit(List.of(NAME), Progress.NONE, draft -> {
            firstRead.fix(draft, List.of(NAME));
            boolean dropped = firstRead.rowsOf(NAME).stream().anyMatch(draft::drop);
            if (!draft.rowsOf(NAME).isEmpty()) {
                throw FirstRead.unclear("the catalog");
            }
            return dropped;
        });
    }
}
