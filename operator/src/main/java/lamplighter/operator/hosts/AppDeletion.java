package lamplighter.operator.hosts;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import org.jspecify.annotations.Nullable;

/** Decides the deletion of the app that had a name at the {@link FirstRead}. A later app of that name is left alone. */
final class AppDeletion {
    /** Hostnames that fall to another app's wildcard are held meanwhile. So many take a few seconds. */
    private static final int MOST_HELD = 20_000;

    /** @param parts hostnames to remove first, one part after another, before it is decided again */
    record Decision(Removal.Decision last, List<Removal> parts) {}

    private final String name;
    private final CatalogConditions conditions;
    private final FirstRead firstRead;

    private @Nullable AppRow target;
    private @Nullable AppRow lastKnown;

    AppDeletion(String name, Conditions conditions, FirstRead firstRead) {
        this.conditions = new CatalogConditions(conditions, HostChanges.DELETION, name);
        this.name = name;
        this.firstRead = firstRead;
    }

    Stream<String> names() {
        return conditions.namesWith(CatalogDraft.withWildcard(name));
    }

    /** Once it has been decided: the app. A repeat finds it by the row that it has left. */
    Optional<AppId> target() {
        return Optional.ofNullable(lastKnown).map(AppRow::id);
    }

    /** Nothing is changed yet if there are parts. */
    Decision decide(CatalogDraft draft) {
        Optional<String> earlier = conditions.earlierResult(draft);
        if (earlier.isPresent()) {
            List<AppRef> unfinished = Stream.ofNullable(draft.app(name))
                    .filter(AppRow::isDeleting)
                    .map(AppRow::ref)
                    .toList();
            Settlement.Work work = Settlement.workOf(draft, List.of(), unfinished);
            return new Decision(new Removal.Decision(work, Integer.parseInt(earlier.get())), List.of());
        }
        conditions.checkApp(draft, name);
        Decision decision = conditions.removing(draft, () -> begin(draft));
        if (decision.parts().isEmpty()) {
            conditions.record(draft, decision.last().taken());
        }
        return decision;
    }

    private Decision begin(CatalogDraft draft) {
        if (firstRead.note(draft)) {
            target = draft.stored().app(name);
            lastKnown = target != null
                    ? target
                    : draft.storedRows(name).stream()
                            .filter(AppRow.class::isInstance)
                            .map(AppRow.class::cast)
                            .max(Comparator.comparingLong(AppRow::version))
                            .orElse(null);
        }
        if (lastKnown == null) {
            throw OperatorException.notFound("there is no app " + name);
        }
        AppRow app = target == null ? null : draft.app(target.ref());
        if (app != null
                && !app.isDeleting()
                && (mayBeImportedAgain(draft, app) || firstRead.mayHavePassedOn(draft, target))) {
            throw OperatorException.conflict(
                    "app %s has changed while this ran, and is left as it is; look, and try again if it is still wanted"
                            .formatted(name));
        }
        List<Removal> parts = app == null || app.isDeleting() ? List.of() : parts(draft);
        boolean begins = app != null && !app.isDeleting() && parts.isEmpty();
        int hostnames = app != null && begins ? AppSteps.beginDeletion(draft, app) : 0;
        Settlement.Work work =
                Settlement.workOf(draft, List.of(), app == null || !parts.isEmpty() ? List.of() : List.of(app.ref()));
        return new Decision(new Removal.Decision(work, hostnames), parts);
    }

    /** The last part goes with the app. */
    private List<Removal> parts(CatalogDraft draft) {
        List<String> held = draft.hostsOf(name).stream()
                .filter(host -> host.isGranted() && !firstRead.isLater(host) && Grants.fallsToAnother(draft, host))
                .map(HostRow::name)
                .toList();
        return Lists.partition(held, MOST_HELD).stream()
                .skip(1)
                .map(part -> new Removal(part, Conditions.NONE, firstRead))
                .toList();
    }

    /** An import can give a deleted app's id again. No hostname outlives a deletion, so an earlier one shows that there was none. */
    private boolean mayBeImportedAgain(CatalogDraft draft, AppRow app) {
        return firstRead.isLater(app) && draft.hostsOf(name).stream().allMatch(firstRead::isLater);
    }
}
