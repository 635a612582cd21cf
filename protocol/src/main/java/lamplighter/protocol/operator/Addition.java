package lamplighter.protocol.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * Adds hostnames, all in one commit or none of them.
 *
 * <p>A hostname with a past takes more rounds (rule 10). It is first taken from its old app; then each slot where it
 * has been is fenced, which yields the last generation that it had; then it goes live above that generation, provided
 * its tombstones are still the ones that were fenced. Each round starts from the stored state, so an addition that was
 * interrupted can simply be repeated.
 *
 * <p>The tombstone of a hostname that is taken names the app that it is going to. So edges hold its requests meanwhile,
 * and anybody can finish the move.
 */
final class Addition {
    private final Context context;
    private final CatalogWriter writer;
    private final List<Assignment> assignments;
    private final Mode mode;
    private final Progress progress;
    private final Set<String> names = new HashSet<>();
    private final Set<String> moved = new HashSet<>();

    /** For each fenced tombstone, the last generation that may have served its hostname. */
    private final Map<Row, Long> fenced = new HashMap<>();

    enum Mode {
        ADD,
        /** A hostname may be taken from another app. */
        REPLACE,
        /** Only for hostnames that are still moving to the app given. */
        FINISH
    }

    /** Either the tombstones that must be fenced first, or none and the result. */
    private record Round(List<Row> unfenced, List<String> taken, int added) {}

    Addition(Context context, CatalogWriter writer, List<Assignment> assignments, Mode mode, Progress progress) {
        this.context = context;
        this.writer = writer;
        this.assignments = assignments;
        this.mode = mode;
        this.progress = progress;
        for (Assignment assignment : assignments) {
            names.add(assignment.hostname());
            names.add(assignment.appOrDefault());
        }
    }

    CompletableFuture<HostChanges.Added> run() {
        return writer.edit(names, progress, this::round).thenCompose(round -> {
            moved.addAll(round.taken());
            return round.unfenced().isEmpty()
                    ? completedFuture(result(round.added(), moved.size()))
                    : fence(round.unfenced()).thenCompose(_ -> run());
        });
    }

    /** What {@link #run} would do, or the refusal that it would meet. */
    CompletableFuture<HostChanges.Added> preview() {
        return writer.edit(names, progress, draft -> {
            List<Assignment> due = due(draft);
            return result(due.size(), (int)
                    due.stream().filter(a -> draft.live(a.hostname()) != null).count());
        });
    }

    private HostChanges.Added result(int written, int taken) {
        int moves = Math.min(written, taken); // A rival may have finished a move that we began.
        return new HostChanges.Added(written - moves, moves, assignments.size() - written);
    }

    private Round round(Draft draft) {
        List<Assignment> due = due(draft);
        var taken = new ArrayList<String>();
        var unfenced = new ArrayList<Row>();
        for (Assignment assignment : due) {
            Row live = draft.live(assignment.hostname());
            if (live != null) {
                draft.beginMove(live, assignment.appOrDefault());
                taken.add(assignment.hostname());
            }
            draft.rowsOf(assignment.hostname()).stream()
                    .filter(tombstone -> !fenced.containsKey(tombstone))
                    .forEach(unfenced::add);
        }
        if (unfenced.isEmpty()) {
            for (Assignment assignment : due) {
                long floor = draft.rowsOf(assignment.hostname()).stream()
                        .mapToLong(tombstone -> Math.max(tombstone.floor(), requireNonNull(fenced.get(tombstone))))
                        .max()
                        .orElse(0);
                draft.add(assignment.hostname(), assignment.appOrDefault(), floor);
            }
        }
        return new Round(unfenced, taken, due.size());
    }

    /** The assignments that are not yet true. Throws if any of them may not be made. */
    private List<Assignment> due(Draft draft) {
        var due = new LinkedHashMap<String, Assignment>();
        var problems = new ArrayList<OperatorException.Problem>();
        for (Assignment assignment : assignments) {
            String hostname = assignment.hostname();
            Row live = draft.live(hostname);
            Row moving = draft.moving(hostname);
            String holder = live != null ? live.app() : moving != null ? moving.movingTo() : null;
            boolean anyAppWillDo = assignment.app() == null && mode == Mode.ADD;
            boolean held = holder != null && (anyAppWillDo || holder.equals(assignment.appOrDefault()));
            if (held && live == null) {
                due.putIfAbsent(hostname, new Assignment(hostname, holder));
            } else if (!held && mode != Mode.FINISH) {
                String objection = objection(assignment, holder, due.putIfAbsent(hostname, assignment), draft);
                if (objection != null) {
                    problems.add(new OperatorException.Problem(hostname, objection));
                }
            }
        }
        if (!problems.isEmpty()) {
            throw new OperatorException(OperatorException.Kind.CONFLICT, problems);
        }
        return List.copyOf(due.values());
    }

    private @Nullable String objection(
            Assignment assignment, @Nullable String holder, @Nullable Assignment twin, Draft draft) {
        String hostname = assignment.hostname();
        String app = assignment.appOrDefault();
        if (twin != null && !twin.appOrDefault().equals(app)) {
            return "%s is given to both %s and %s".formatted(hostname, twin.appOrDefault(), app);
        }
        if (holder != null && mode != Mode.REPLACE) {
            return "%s belongs to app %s; use --replace to give it to %s".formatted(hostname, holder, app);
        }
        if (assignment.app() == null && draft.isDormant(app)) {
            return ("app %s has no hostname, but keeps its state; name it with --app to bring it back,"
                            + " or run 'lamplighter apps delete %s' to start afresh")
                    .formatted(app, app);
        }
        return null;
    }

    private CompletableFuture<Void> fence(List<Row> tombstones) {
        var versions = new TreeMap<Integer, Long>();
        tombstones.forEach(row -> versions.merge(row.slot(), row.version(), Math::max));
        return Session.once(
                        context,
                        session -> session.roster().thenCompose(_ -> new Orders(session, progress).fence(versions)))
                .thenAccept(last -> tombstones.forEach(row -> fenced.put(row, requireNonNull(last.get(row.slot())))));
    }
}
