package lamplighter.protocol.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.catalog.Hostname;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Progress;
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
 *
 * <p>An exact name's past includes that of the wildcard over it, and a wildcard's includes the removed names beneath it.
 * A name that a live wildcard serves has no row to take, so it is held by a tombstone in the app that it is going to.
 */
final class Addition {
    private final CatalogWriter writer;
    private final List<Assignment> assignments;
    private final Mode mode;
    private final Progress progress;
    private final Set<String> names = new HashSet<>();
    private final Set<String> moved = new HashSet<>();
    private final Fences fences;

    /** How many assignments were due when some began to arrive. An edge may finish those for us. */
    private int begun;

    enum Mode {
        ADD,
        /** A hostname may be taken from another app. */
        REPLACE,
        /** Only for hostnames that are still moving to the app given. */
        FINISH
    }

    /**
     * Either the tombstones that must be fenced first, or none and the result.
     *
     * @param unserved tombstones that this round made for arrivals
     */
    private record Round(Set<Row> unfenced, List<String> taken, List<Row> unserved, int added) {}

    Addition(Context context, CatalogWriter writer, List<Assignment> assignments, Mode mode, Progress progress) {
        this.writer = writer;
        this.assignments = assignments;
        this.mode = mode;
        this.progress = progress;
        fences = new Fences(context, progress);
        for (Assignment assignment : assignments) {
            CatalogDraft.include(names, assignment.hostname());
            names.add(assignment.appOrDefault());
            if (Hostname.isWildcard(assignment.hostname())) {
                names.add(CatalogDraft.beneath(assignment.hostname()));
            }
        }
    }

    /** Finishes the moves that these tombstones name, unless they have ended. */
    static Addition finishing(Context context, CatalogWriter writer, List<Row> moving) {
        List<Assignment> moves = moving.stream()
                .map(row -> new Assignment(row.hostname(), row.movingTo()))
                .toList();
        return new Addition(context, writer, moves, Mode.FINISH, Progress.NONE);
    }

    CompletableFuture<HostChanges.Added> run() {
        return writer.edit(names, progress, this::round).thenCompose(round -> {
            moved.addAll(round.taken());
            round.unserved().forEach(fences::waive);
            begun = Math.max(begun, round.unserved().isEmpty() ? 0 : round.added());
            return round.unfenced().isEmpty()
                    ? completedFuture(result(Math.max(begun, round.added()), moved.size()))
                    : fences.fence(fences.lacking(List.copyOf(round.unfenced())))
                            .thenCompose(_ -> run());
        });
    }

    /** What {@link #run} would do, or the refusal that it would meet. */
    CompletableFuture<HostChanges.Added> preview() {
        return writer.inspect(names, progress, draft -> {
            List<Assignment> due = due(draft);
            return result(due.size(), (int)
                    due.stream().filter(a -> draft.live(a.hostname()) != null).count());
        });
    }

    private HostChanges.Added result(int written, int taken) {
        int moves = Math.min(written, taken); // A rival may have finished a move that we began.
        return new HostChanges.Added(written - moves, moves, assignments.size() - written);
    }

    private Round round(CatalogDraft draft) {
        List<Assignment> due = due(draft);
        Map<String, List<Row>> beneath =
                due.stream().anyMatch(a -> Hostname.isWildcard(a.hostname())) ? draft.removedByWildcard() : Map.of();
        var round = new Round(new HashSet<>(), new ArrayList<>(), new ArrayList<>(), due.size());
        long[] floors = new long[due.size()];
        for (int i = 0; i < floors.length; i++) {
            Assignment assignment = due.get(i);
            List<Row> covered = beneath.getOrDefault(assignment.hostname(), List.of());
            if (covered.isEmpty() && !draft.knows(assignment.hostname())) {
                continue; // Most of a large import has no past.
            }
            take(draft, assignment, covered, round);
            List<Row> past = past(draft, assignment, covered);
            round.unfenced().addAll(fences.lacking(past));
            if (round.unfenced().isEmpty()) {
                Row wildcard = draft.wildcardOver(assignment.hostname());
                floors[i] = Math.max(fences.floor(past), wildcard == null ? 0 : wildcard.floor());
            }
        }
        for (int i = 0; i < floors.length && round.unfenced().isEmpty(); i++) {
            draft.add(due.get(i).hostname(), due.get(i).appOrDefault(), floors[i]);
        }
        return round;
    }

    /** Ends whatever would go on adding to the hostname's past while that is fenced. */
    private void take(CatalogDraft draft, Assignment assignment, List<Row> covered, Round round) {
        Row row = draft.current(assignment.hostname());
        if (row != null && row.isLive()) {
            draft.beginMove(row, assignment.appOrDefault());
            round.taken().add(assignment.hostname());
        } else if (row == null
                && (rivalWildcard(draft, assignment) != null
                        || !fences.lacking(covered).isEmpty())) {
            Row unserved = draft.beginArrival(assignment.hostname(), assignment.appOrDefault());
            if (unserved != null) {
                round.unserved().add(unserved);
            }
        }
    }

    /** A tombstone for each place where a request for the hostname may have been served. */
    private static List<Row> past(CatalogDraft draft, Assignment assignment, List<Row> covered) {
        var past = new ArrayList<>(draft.rowsOf(assignment.hostname()));
        past.addAll(covered);
        Row held = draft.moving(assignment.hostname());
        String wildcard = Hostname.wildcardOver(assignment.hostname());
        if (wildcard == null || (held != null && !held.isArriving())) {
            return past; // It comes from an exact row, whose floor allows for the wildcard.
        }
        Row rival = rivalWildcard(draft, assignment);
        if (rival != null && held != null) {
            past.add(new Row(wildcard, rival.app(), rival.slot(), 0, Row.Status.REMOVED, held.version()));
        } else if (draft.live(wildcard) == null) {
            past.addAll(draft.rowsOf(wildcard));
        }
        return past;
    }

    /** The live wildcard that would give the hostname to another app. */
    private static @Nullable Row rivalWildcard(CatalogDraft draft, Assignment assignment) {
        Row wildcard = draft.wildcardOver(assignment.hostname());
        return wildcard != null && wildcard.isLive() && !wildcard.app().equals(assignment.appOrDefault())
                ? wildcard
                : null;
    }

    /** The assignments that are not yet true. Throws if any of them may not be made. */
    private List<Assignment> due(CatalogDraft draft) {
        var due = new LinkedHashMap<String, Assignment>();
        var invalid = new ArrayList<OperatorException.Problem>();
        var conflicts = new ArrayList<OperatorException.Problem>();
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
                String fault = holder == null ? fault(assignment) : null;
                String conflict = conflict(assignment, holder, due.putIfAbsent(hostname, assignment), draft);
                if (fault != null) {
                    invalid.add(new OperatorException.Problem(hostname, fault));
                } else if (conflict != null) {
                    conflicts.add(new OperatorException.Problem(hostname, conflict));
                }
            }
        }
        if (!invalid.isEmpty()) {
            invalid.addAll(conflicts);
            throw new OperatorException(OperatorException.Kind.INVALID, invalid);
        } else if (!conflicts.isEmpty()) {
            throw new OperatorException(OperatorException.Kind.CONFLICT, conflicts);
        }
        return List.copyOf(due.values());
    }

    /** Only for new hostnames, so that one that is in the catalog can always be exported, imported and moved. */
    private static @Nullable String fault(Assignment assignment) {
        String hostname = assignment.hostname();
        if (Hostname.coversPublicSuffix(hostname)) {
            return "%s would cover everybody's domains, since %s is a public suffix"
                    .formatted(hostname, hostname.substring(2));
        }
        if (assignment.app() == null && hostname.startsWith("_.")) {
            return "%s would share its default app with the wildcard *%s; name its app with --app"
                    .formatted(hostname, hostname.substring(1));
        }
        return null;
    }

    private @Nullable String conflict(
            Assignment assignment, @Nullable String holder, @Nullable Assignment twin, CatalogDraft draft) {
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
}
