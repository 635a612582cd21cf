package lamplighter.protocol.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Takes hostnames from their apps.
 *
 * <p>One that falls to a wildcard of another app is moved there (rule 10): it is taken and its slots are fenced, as in an
 * {@link Addition}, and then the wildcard's floor rises in the commit that lets it go. If somebody else finishes that
 * move, the name is an exact one of the wildcard's app, and removing it from there needs no fence.
 */
final class Removal {
    private final Context context;
    private final CatalogWriter writer;
    private final List<String> hostnames;
    private final @Nullable String app;
    private final Progress progress;
    private final Fences fences;
    private final Set<String> taken = new HashSet<>();

    /**
     * @param movingWildcards their moves are finished first, so that a stream of removals cannot keep one from ending
     * @param left the hostnames that need another round
     */
    private record Round(List<String> taken, List<Row> unfenced, List<Row> movingWildcards, List<String> left) {}

    /** @param app if given, a hostname that another app has is left alone */
    Removal(Context context, CatalogWriter writer, List<String> hostnames, @Nullable String app, Progress progress) {
        this.context = context;
        this.writer = writer;
        this.hostnames =
                hostnames.stream().sorted().toList(); // Wildcards first, so nothing falls to one that is going.
        this.app = app;
        this.progress = progress;
        fences = new Fences(context, progress);
    }

    /** Completes with how many were live or moving. */
    CompletableFuture<Integer> run() {
        return run(hostnames, app == null);
    }

    private CompletableFuture<Integer> run(List<String> due, boolean mustBeKnown) {
        var names = new HashSet<String>();
        due.forEach(hostname -> CatalogDraft.include(names, hostname));
        return writer.edit(names, progress, draft -> {
                    if (mustBeKnown) {
                        refuseUnknown(draft);
                    }
                    var round = new Round(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
                    due.forEach(hostname -> step(draft, hostname, round));
                    return round;
                })
                .thenCompose(round -> {
                    taken.addAll(round.taken());
                    return round.left().isEmpty()
                            ? completedFuture(taken.size())
                            : fences.fence(round.unfenced())
                                    .thenCompose(_ -> finish(round.movingWildcards()))
                                    .thenCompose(_ -> run(round.left(), false));
                });
    }

    private CompletableFuture<?> finish(List<Row> moving) {
        return moving.isEmpty()
                ? Futures.done()
                : Addition.finishing(context, writer, moving).run();
    }

    private void refuseUnknown(CatalogDraft draft) {
        var unknown = hostnames.stream()
                .filter(hostname -> draft.rowsOf(hostname).isEmpty())
                .map(hostname -> new OperatorException.Problem(hostname, "there is no hostname " + hostname))
                .toList();
        if (!unknown.isEmpty()) {
            throw new OperatorException(OperatorException.Kind.NOT_FOUND, unknown);
        }
    }

    private void step(CatalogDraft draft, String hostname, Round round) {
        Row row = draft.current(hostname);
        Row wildcard = draft.wildcardOver(hostname);
        if (row == null || !isOurs(row, wildcard)) {
            return;
        }
        if (wildcard != null && !wildcard.isLive()) {
            round.movingWildcards().add(wildcard);
            round.left().add(hostname);
            return;
        }
        round.taken().add(hostname);
        if (wildcard != null && row.isLive() && row.app().equals(wildcard.app())) {
            draft.raiseFloor(wildcard, row.floor());
        } else if (wildcard != null) {
            if (row.isLive()) {
                draft.beginMove(row, wildcard.app());
            }
            if (round.unfenced().addAll(fences.lacking(draft.rowsOf(hostname)))) {
                round.left().add(hostname);
                return;
            }
            draft.raiseFloor(wildcard, fences.floor(draft.rowsOf(hostname)));
        }
        if (row.isLive()) {
            draft.mark(row, Row.Status.REMOVED);
        }
        draft.endMove(hostname);
    }

    private boolean isOurs(Row row, @Nullable Row wildcard) {
        boolean begun = taken.contains(row.hostname());
        return app == null
                || (row.app().equals(app) && (row.isLive() || begun))
                || (begun && row.isLive() && wildcard != null && row.app().equals(wildcard.app()));
    }
}
