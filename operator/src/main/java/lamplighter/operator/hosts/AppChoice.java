package lamplighter.operator.hosts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.packed.HashIndex;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** Says whether an assignment may have the app that it names. A name is only a label, and may have been another customer's (rule 16). */
final class AppChoice {
    /** Among more ids, some would be taken for known, and one walk of the catalog serves them all. */
    private static final int MOST_TO_LOOK_UP = 2000;

    private final CatalogDraft draft;
    private final Permits permits;
    private final FirstRead firstRead;
    private final Function<String, List<Row>> atFirst;
    private final List<Assignment> assignments;
    private final Ids given;
    private final boolean needsDefinitions;
    private final Map<String, Boolean> passedOn = new HashMap<>();

    /** For each id that is given to a new app, the first such assignment. */
    private final HashIndex<AppId> newApps;

    /** The catalog's rows that have those ids already. */
    private final Map<AppId, AppRow> inUse = new HashMap<>();

    /** The first id that the command gives for each app. */
    record Ids(List<Assignment> assignments, HashIndex<String> byApp) {
        @Nullable
        AppId of(String app) {
            int index = byApp.find(app);
            return index < 0 ? null : assignments.get(index).id();
        }
    }

    /** @param atFirst each name's rows at the command's first read. It means the apps that had the names then. */
    AppChoice(
            CatalogDraft draft,
            Permits permits,
            FirstRead firstRead,
            Function<String, List<Row>> atFirst,
            List<Assignment> assignments) {
        this.draft = draft;
        this.permits = permits;
        this.firstRead = firstRead;
        this.atFirst = atFirst;
        this.assignments = assignments;
        List<Member> boxes = draft.roster().members();
        needsDefinitions = !boxes.isEmpty()
                && boxes.stream().noneMatch(box -> box.profile().hasDefaultApp());
        given = new Ids(
                assignments, new HashIndex<>(index -> assignments.get(index).appOrDefault()));
        newApps = new HashIndex<>(
                index -> Objects.requireNonNull(assignments.get(index).id()));
    }

    /** First for each assignment that is not yet true, in order. */
    void note(Assignment assignment, int index) {
        AppId id = assignment.id();
        if (id != null
                && given.byApp().putIfAbsent(assignment.appOrDefault(), index) == index
                && staying(draft.app(assignment.appOrDefault())) == null) {
            var _ = newApps.putIfAbsent(id, index);
        }
    }

    /** And then once. */
    void findIdsInUse(KnownIds known) {
        if (!newApps.isEmpty()) {
            draft.need(List.of(Range.NAMES));
            boolean areAllNew = assignments.size() <= MOST_TO_LOOK_UP
                    && assignments.stream()
                            .map(Assignment::id)
                            .noneMatch(id -> id != null && newApps.find(id) >= 0 && known.mayHave(draft.stored(), id));
            Stream.concat(
                            areAllNew ? Stream.empty() : draft.stored().rows(),
                            draft.changed().rows())
                    .forEach(row -> {
                        if (row instanceof AppRow app && newApps.find(app.id()) >= 0) {
                            inUse.merge(app.id(), app, (one, other) -> one.isGone() ? other : one);
                        }
                    });
        }
    }

    Ids ids() {
        return given;
    }

    private static @Nullable AppRow staying(@Nullable AppRow app) {
        return app == null || app.isDeleting() ? null : app;
    }

    /** Null if it may. */
    @Nullable
    String objectionTo(Assignment assignment) {
        String name = assignment.appOrDefault();
        AppId id = assignment.id();
        AppRow app = staying(draft.app(name));
        AppRow meant = staying(AppRow.among(atFirst.apply(name)));
        if (id != null && !id.equals(given.of(name))) {
            return "app %s is given two ids, %s and %s".formatted(name, given.of(name), id);
        } else if (meant != null && (app == null || !app.id().equals(meant.id()))) {
            return "app %s was deleted while this ran; try again to make a new app of that name".formatted(name);
        } else if (meant != null
                && firstRead.wasMissed(meant.version())
                && passedOn.computeIfAbsent(name, _ -> firstRead.mayHavePassedOn(draft, meant))) {
            return FirstRead.passedOn("app " + name);
        } else if (app != null && app.isBeingCreated()) {
            return AppRegistry.unfinished(app);
        } else if (app != null) {
            return app.id().equals(id) ? null : objectionToJoining(assignment, app);
        }
        if (permits.newApps() == Permits.NewApps.NEVER) {
            return "there is no app %s with id %s".formatted(name, id);
        }
        return id == null ? objectionToMaking(assignment) : objectionToId(name, id);
    }

    private @Nullable String objectionToMaking(Assignment assignment) {
        if (assignment.app() == null || permits.newApps() == Permits.NewApps.ALWAYS) {
            return null;
        }
        String refusal = "there is no app %s, and %s. Check its name, create it first, or use --create-app";
        if (Grants.taker(draft, assignment.hostname()) != null) {
            return refusal.formatted(assignment.app(), "an empty one would take " + assignment.hostname() + " down");
        }
        return permits.newApps() == Permits.NewApps.IF_THEY_CAN_RUN && needsDefinitions
                ? refusal.formatted(assignment.app(), "no box runs an app that has no definition")
                : null;
    }

    private @Nullable String objectionToJoining(Assignment assignment, AppRow app) {
        String hostname = assignment.hostname();
        if (assignment.app() == null) {
            return draft.hostsOf(app.name()).stream().anyMatch(HostRow::isGranted)
                    ? "app %s exists, and has other hostnames; name it with --app to add %s to it, or name a new app"
                            .formatted(app.name(), hostname)
                    : ("app %s has no hostname, but keeps its state; name it with --app to bring it back,"
                                    + " or run 'lamplighter apps delete %s' to start afresh")
                            .formatted(app.name(), app.name());
        }
        HostRow serving = Grants.taker(draft, hostname);
        if (permits.adopt()
                || (assignment.id() == null && serving != null && serving.app().equals(app.name()))) {
            return null; // In the second case, the app has the hostname's requests already, by its wildcard.
        }
        if (permits.newApps() == Permits.NewApps.NEVER) {
            return "app %s has the id %s, and not %s".formatted(app.name(), app.id(), assignment.id());
        }
        return ("app %s exists with id %s, and the row of %s has %s, so it may mean another customer's app. Give the row"
                        + " that app_id or another app, delete the app, or use --adopt to give the hostname its state")
                .formatted(app.name(), app.id(), hostname, assignment.id() == null ? "no app_id" : assignment.id());
    }

    private @Nullable String objectionToId(String name, AppId id) {
        AppRow other = inUse.get(id);
        String firstApp = assignments.get(newApps.find(id)).appOrDefault();
        if (!name.equals(firstApp)) {
            return "apps %s and %s are both given the id %s".formatted(firstApp, name, id);
        } else if (other == null) {
            return permits.startEmpty()
                            || permits.adopt()
                            || !draft.stored().head().mayLackApps()
                    ? null
                    : ("the app with id %s was not in the backup or the damaged bucket that this cluster was rebuilt from, so it has no state or"
                                    + " definition; leave app_id empty to make %s a new app, or use --start-empty to start it under that id")
                            .formatted(id, name);
        } else if (!other.isGone() && !(other.isDeleting() && other.name().equals(name))) {
            return "the id %s is that of app %s; leave app_id empty to make %s a new app"
                    .formatted(id, other.name(), name);
        }
        return "the app with id %s was deleted, and an id is never used again; leave app_id empty to make %s a new app"
                .formatted(id, name);
    }
}
