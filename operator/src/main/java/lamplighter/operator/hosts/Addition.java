package lamplighter.operator.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.packed.HashIndex;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.FormerLife;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * Decides an addition of hostnames, for all of them in one commit. No hostname gets an app that exists, and so its state,
 * unless the assignment has that app's id or the operator says so (rule 16).
 *
 * <p>There may be millions, so it keeps no object for an assignment, only its place in the list.
 */
final class Addition {
    /** @param isMade false if nothing has changed yet, because the work is that of deletions which must end first */
    record Decision(Settlement.Work work, HostChanges.Added result, boolean isMade) {}

    /** All of an app's rows are in memory when it is shown, moved or deleted. */
    private static final int MOST_FOR_ONE_APP = 1_000_000;

    private static final int BETWEEN_REPORTS = 10_000;

    private final Context context;
    private final List<Assignment> assignments;
    private final Permits permits;
    private final CatalogConditions conditions;
    private final FirstRead firstRead;

    private final Progress progress;

    /** As it was first read. An assignment that was true then is left alone, whatever has become of it since. */
    private @Nullable Catalog first;

    Addition(
            Context context,
            List<Assignment> assignments,
            Permits permits,
            CatalogConditions conditions,
            FirstRead firstRead,
            Progress progress) {
        this.conditions = conditions;
        this.progress = progress;
        this.context = context;
        this.assignments = assignments;
        this.permits = permits;
        this.firstRead = firstRead;
    }

    static CatalogConditions checking(Conditions conditions, List<Assignment> asked, Permits permits) {
        return new CatalogConditions(
                conditions, "hosts add", permits, conditions.requestId() == null ? "" : digestOf(asked));
    }

    private static String digestOf(List<Assignment> assignments) {
        Hasher hasher = Hashing.sha256().newHasher();
        assignments.forEach(one -> hasher.putString(
                one.hostname() + " " + Objects.toString(one.app(), "") + " " + Objects.toString(one.id(), "") + "\n",
                UTF_8));
        return hasher.hash().toString();
    }

    Stream<String> names() {
        return conditions.namesWith(assignments.stream()
                .flatMap(one ->
                        Stream.concat(CatalogDraft.withWildcard(one.hostname()), Stream.of(one.appOrDefault()))));
    }

    Decision decide(CatalogDraft draft, KnownIds ids) {
        List<String> hostnames = Lists.transform(assignments, Assignment::hostname);
        Optional<String> earlier = conditions.earlierResult(draft);
        if (earlier.isPresent()) {
            return new Decision(
                    Settlement.workOf(draft, hostnames, List.of()), HostChanges.Added.parse(earlier.get()), true);
        }
        conditions.checkHostnames(draft, hostnames);
        Decision decision = add(draft, ids);
        if (decision.isMade()) {
            conditions.record(draft, decision.result().stored());
        }
        return decision;
    }

    private Decision add(CatalogDraft draft, KnownIds ids) {
        draft.need(assignments.stream()
                .filter(assignment -> assignment.id() != null)
                .map(assignment -> HostRow.granted(draft.storedRows(assignment.hostname())))
                .filter(Objects::nonNull)
                .map(HostRow::app));
        if (firstRead.note(draft)) {
            first = draft.stored();
        }
        Function<String, List<Row>> atFirst =
                draft.stored().equals(first) ? draft::storedRows : requireNonNull(first)::named;
        var unsettled = new LinkedHashSet<String>();
        var due = new BitSet();
        due.set(0, assignments.size());
        var apps = new AppChoice(draft, permits, firstRead, atFirst, assignments);
        each(due, "Comparing", (one, index) -> {
            if (isTrue(one, atFirst) || isTrue(one, draft::rows)) {
                due.clear(index);
                noteIfLeaving(draft, one.hostname(), unsettled);
            } else {
                apps.note(one, index);
            }
        });
        apps.findIdsInUse(ids);
        var checks = new Checks(draft, apps, due);
        each(due, "Checking", checks::check);
        checks.refuseIfAny();
        int all = due.cardinality();
        var result = new HostChanges.Added(all - checks.taken, checks.taken, assignments.size() - all);
        if (!checks.deleting.isEmpty()) {
            return new Decision(Settlement.workOf(draft, List.of(), checks.deleting), result, false);
        }
        HoldLimit.check(draft.roster(), checks.served);
        make(draft, due, apps.ids(), unsettled);
        return new Decision(Settlement.workOf(draft, unsettled, List.of()), result, true);
    }

    private void make(CatalogDraft draft, BitSet due, AppChoice.Ids ids, Set<String> unsettled) {
        ObjIntConsumer<Assignment> grant = (one, _) -> {
            Grants.grant(draft, one.hostname(), requireNonNull(draft.app(one.appOrDefault())));
            noteIfLeaving(draft, one.hostname(), unsettled);
        };
        // Wildcards go last, so that no name has to leave one that has never been live.
        var wildcards = new BitSet();
        each(due, "Adding", (one, index) -> {
            String app = one.appOrDefault();
            if (draft.app(app) == null) {
                draft.createApp(
                        app, Objects.requireNonNullElseGet(ids.of(app), () -> AppId.random(context)), Constraint.NONE);
            }
            if (Hostname.isWildcard(one.hostname())) {
                wildcards.set(index);
            } else {
                grant.accept(one, index);
            }
        });
        each(wildcards, "Adding wildcards", grant);
    }

    private void each(BitSet which, String stage, ObjIntConsumer<Assignment> step) {
        for (int index = which.nextSetBit(0); index >= 0; index = which.nextSetBit(index + 1)) {
            step.accept(assignments.get(index), index);
            if ((index + 1) % BETWEEN_REPORTS == 0) {
                progress.update(stage, index + 1L, assignments.size());
            }
        }
    }

    private static void noteIfLeaving(CatalogDraft draft, String hostname, Set<String> unsettled) {
        for (Row row : draft.rows(hostname)) {
            if (row instanceof HostRow host && host.isLeaving()) {
                unsettled.add(hostname);
            }
        }
    }

    private boolean isTrue(Assignment assignment, Function<String, List<Row>> rows) {
        HostRow granted = HostRow.granted(rows.apply(assignment.hostname()));
        return granted != null
                && (assignment.app() == null || granted.app().equals(assignment.app()))
                && (assignment.id() == null
                        || permits.adopt()
                        || requireNonNull(AppRow.among(rows.apply(granted.app())))
                                .id()
                                .equals(assignment.id()));
    }

    /** What a look at each assignment that is not yet true finds. It leaves one for each hostname among those that are due. */
    private final class Checks {
        private final CatalogDraft draft;
        private final AppChoice apps;
        private final BitSet due;
        private final HashIndex<String> byHostname =
                new HashIndex<>(index -> assignments.get(index).hostname());
        private final HashIndex<String> byApp =
                new HashIndex<>(index -> assignments.get(index).appOrDefault());

        /** How many more hostnames each app that is named has room for, at the index of its first assignment. */
        private final int[] room = new int[assignments.size()];

        private final List<OperatorException.Problem> invalid = new ArrayList<>();
        private final List<OperatorException.Problem> conflicts = new ArrayList<>();
        private final Set<AppRef> deleting = new LinkedHashSet<>();

        /** The rows by which other apps serve the hostnames. */
        private final List<HostRow> served = new ArrayList<>();

        private int taken;

        Checks(CatalogDraft draft, AppChoice apps, BitSet due) {
            this.draft = draft;
            this.apps = apps;
            this.due = due;
        }

        void check(Assignment assignment, int index) {
            String hostname = assignment.hostname();
            int twin = byHostname.putIfAbsent(hostname, index);
            String fault =
                    draft.granted(hostname) == null ? fault(assignment, draft.app(assignment.appOrDefault())) : null;
            String conflict = conflict(draft, assignment, twin == index ? null : assignments.get(twin));
            conflict = conflict != null ? conflict : apps.objectionTo(assignment);
            if (fault != null) {
                invalid.add(new OperatorException.Problem(hostname, fault));
            } else if (conflict != null) {
                conflicts.add(new OperatorException.Problem(hostname, conflict));
            } else if (twin != index) {
                due.clear(index);
            } else {
                count(assignment, index);
            }
        }

        private void count(Assignment assignment, int index) {
            String name = assignment.appOrDefault();
            HostRow serving = Grants.taker(draft, assignment.hostname());
            taken += serving != null && serving.name().equals(assignment.hostname()) ? 1 : 0;
            if (serving != null && serving.isLive() && !serving.app().equals(name)) {
                served.add(serving);
            }
            AppRow app = draft.app(name);
            if (app != null && app.isDeleting()) {
                deleting.add(app.ref());
            } else if (assignment.app() != null) {
                int firstOfApp = byApp.putIfAbsent(name, index);
                if (firstOfApp == index) {
                    room[index] = Math.max(0, MOST_FOR_ONE_APP - draft.stored().leastNamesIn(Range.ofName(name)));
                }
                if (room[firstOfApp]-- == 0) {
                    throw OperatorException.conflict(
                            "app %s has no room for over a million hostnames, and nothing was changed; use a wildcard or more apps"
                                    .formatted(name));
                }
            }
        }

        void refuseIfAny() {
            if (!invalid.isEmpty()) {
                invalid.addAll(conflicts);
                throw new OperatorException(OperatorException.Kind.INVALID, invalid);
            } else if (!conflicts.isEmpty()) {
                throw new OperatorException(OperatorException.Kind.CONFLICT, conflicts);
            }
        }
    }

    /** Only for new hostnames, so that one that is in the catalog can always be exported, imported and moved. */
    private static @Nullable String fault(Assignment assignment, @Nullable AppRow app) {
        String hostname = assignment.hostname();
        if (Hostname.coversPublicSuffix(hostname) && !(app == null && isFromAnOldRelease(assignment))) {
            return "%s would cover everybody's domains, since %s is a public suffix"
                    .formatted(hostname, hostname.substring(2));
        }
        if (assignment.app() == null && hostname.startsWith("_.")) {
            return "%s would share its default app with the wildcard *%s; name its app with --app"
                    .formatted(hostname, hostname.substring(1));
        }
        return null;
    }

    /** Releases up to 0.3.0 took such wildcards. Only the conversion of a bucket gives an app an id of this kind. */
    private static boolean isFromAnOldRelease(Assignment assignment) {
        AppId id = assignment.id();
        return id != null && FormerLife.in(id.text(), assignment.appOrDefault()).isPresent();
    }

    private @Nullable String conflict(CatalogDraft draft, Assignment assignment, @Nullable Assignment twin) {
        String hostname = assignment.hostname();
        String app = assignment.appOrDefault();
        HostRow granted = draft.granted(hostname);
        if (twin != null && !twin.appOrDefault().equals(app)) {
            return "%s is given to both %s and %s".formatted(hostname, twin.appOrDefault(), app);
        } else if (granted != null && !granted.app().equals(app) && !permits.replace()) {
            return "%s belongs to app %s; use --replace to give it to %s".formatted(hostname, granted.app(), app);
        }
        for (Row row : draft.rows(hostname)) {
            if (row instanceof HostRow host && firstRead.isLater(host)) {
                return "%s was given to %s while this ran, and is left as it is"
                        .formatted(hostname, granted == null ? "an app and removed" : "app " + granted.app());
            } else if (row instanceof HostRow host && firstRead.mayHavePassedOn(host)) {
                return FirstRead.passedOn(hostname);
            }
        }
        return null;
    }
}
