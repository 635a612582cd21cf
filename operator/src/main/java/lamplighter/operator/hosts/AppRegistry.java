package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.RequestRow;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** One command's dealings with the catalog over the app of one name. They share reads and commits with the process's other changes. */
public final class AppRegistry {
    /**
     * @param catalog the version that was read
     * @param recovered the version at which the catalog was last rebuilt, or 0
     */
    public record Read(@Nullable AppRow app, long catalog, long recovered, Roster roster) {}

    private final HostChanges changes;
    private final CatalogWriter writer;
    private final FirstRead firstRead;
    private final BooleanSupplier awaited;
    private final String name;
    private @Nullable AppRow atFirst;
    private @Nullable AppId requested;

    /** The request of {@link #readFor}, until the catalog says that it is used. */
    private @Nullable CatalogConditions unused;

    private CatalogConditions creation = new CatalogConditions(Conditions.NONE);

    AppRegistry(HostChanges changes, CatalogWriter writer, FirstRead firstRead, BooleanSupplier awaited, String name) {
        this.changes = changes;
        this.writer = writer;
        this.firstRead = firstRead;
        this.awaited = awaited;
        this.name = name;
    }

    /** Why nothing else may be done with an app that {@link AppRow#isBeingCreated}. */
    public static String unfinished(AppRow app) {
        return app.isBeingRestored()
                ? beingRestored(app.name())
                : "app %s is still being created; if that was interrupted, create it again or delete it"
                        .formatted(app.name());
    }

    public static String beingRestored(String app) {
        return "app %s is being restored; if that was interrupted, restore it again or delete it".formatted(app);
    }

    /** Whether whoever gave the command still waits for its answer. */
    public boolean isAwaited() {
        return awaited.getAsBoolean();
    }

    /** What to place beside a change that starts the app's schedule now, so that no box makes up for an earlier time. */
    public List<DefinitionEdit> startOfSchedule(AppRef app) {
        return writer.roster().format() < Format.V5
                ? List.of()
                : List.of(new DefinitionEdit.Scheduled(app, writer.storeClock()));
    }

    /** The app, once any move or deletion of it that was under way is over. */
    public CompletableFuture<Read> read() {
        return edit(draft -> found(draft.stored().app(name), draft))
                .thenCompose(read -> read.app() != null && read.app().isUnsettled()
                        ? changes.settle(List.of(read.app())).thenCompose(_ -> read())
                        : completedFuture(read));
    }

    /**
     * The first {@link #read} of a change to a definition. Under a request id, it is of the app that the first call with that id found.
     *
     * @param command see {@link Conditions#request}
     */
    public CompletableFuture<Read> readFor(Object... command) {
        var checks = new CatalogConditions(changes.conditions(), command);
        if (checks.request() == null) {
            return read();
        }
        return edit(checks.namesWith(Stream.of(name)), draft -> {
                    Optional<String> used = checks.earlierResult(draft);
                    unused = used.isEmpty() ? checks : null;
                    Optional<AppId> meant = used.map(AppId::new).or(() -> checks.aimedAt(draft));
                    AppRow app = draft.app(name);
                    if (meant.isPresent()) {
                        return meant.get();
                    } else if (app == null) {
                        throw OperatorException.notFound("there is no app " + name);
                    }
                    checks.aim(draft, app.id());
                    return app.id();
                })
                .thenCompose(meant -> read().thenApply(read -> {
                    if (read.app() != null && !read.app().id().equals(meant)) {
                        throw deletedSince();
                    }
                    return read;
                }));
    }

    /** Whether {@link #useRequestId} must come before the change. A release of format 4 would take its record for none, and aim a repeat afresh. */
    public boolean hasUnusedRequestId() {
        return unused != null && writer.roster().format() >= Format.V5;
    }

    /**
     * Comes once nothing refuses the change, and before its first write. From then on the id serves no other change, however this one ends. The
     * app's binding will know the id too, but other commands look only in the catalog.
     */
    public CompletableFuture<?> useRequestId(AppId app) {
        CatalogConditions checks = requireNonNull(unused);
        return edit(checks.namesWith(Stream.of(name)), draft -> {
                    if (checks.earlierResult(draft).isEmpty()) {
                        checks.record(draft, app);
                    }
                    return true;
                })
                .thenRun(() -> unused = null);
    }

    private Read found(@Nullable AppRow app, CatalogDraft draft) {
        return new Read(
                app, draft.stored().head().version(), draft.stored().head().recovered(), writer.roster());
    }

    private OperatorException deletedSince() {
        return OperatorException.conflict(
                "this request was for an app %s which has been deleted since".formatted(name));
    }

    /**
     * Completes with the app that has the name. That has this id, unless there was one already.
     *
     * @param defined whether it is to take no hostname until {@link #markDefined}
     * @param constraint is asked before anything is changed, and may refuse
     * @param keys to tell a repeat by
     */
    public CompletableFuture<Read> create(
            AppId id, boolean defined, Function<Roster, Constraint> constraint, Map<String, String> keys) {
        creation = new CatalogConditions(changes.conditions(), "apps create", name, new TreeMap<>(keys));
        return writer.edit(creation.namesWith(Stream.of(name)), Progress.NONE, draft -> {
                    requested = creation.earlierResult(draft).map(AppId::new).orElse(null);
                    AppId meant = creation.aimedAt(draft).orElse(requested);
                    if (meant != null) {
                        AppRow made = draft.app(new AppRef(meant, name));
                        if (made == null || made.isDeleting()) {
                            throw deletedSince();
                        }
                        return found(made, draft);
                    }
                    creation.checkApp(draft, name);
                    refuseIfMadeAndDeleted(draft);
                    if (draft.app(name) == null) {
                        draft.createApp(name, id, constraint.apply(writer.roster()));
                        draft.put(requireNonNull(draft.app(name)).withDefined(defined));
                        if (defined) {
                            creation.aim(draft, id); // A rival's definition may yet be the first to reach its slot.
                        } else {
                            creation.record(draft, id);
                        }
                    }
                    return found(draft.app(name), draft);
                })
                .thenCompose(read -> requireNonNull(read.app()).isDeleting()
                        ? changes.settle(List.of(read.app())).thenCompose(_ -> create(id, defined, constraint, keys))
                        : completedFuture(read));
    }

    /**
     * For a restore: completes with the app that has this id, under whatever name. If there is none, it is made as one that is being restored,
     * with a generation above all that it has had.
     *
     * @param needsTheName whether to refuse if the app lives under another name
     */
    public CompletableFuture<AppRow> revive(AppId id, Constraint constraint, boolean needsTheName) {
        return edit(draft -> {
                    draft.need(List.of(Range.NAMES));
                    Optional<AppRow> living = draft.stored()
                            .rows()
                            .filter(AppRow.class::isInstance)
                            .map(AppRow.class::cast)
                            .filter(app -> app.id().equals(id) && !app.isGone())
                            .findAny();
                    AppRow named = living.orElse(draft.app(name));
                    if (needsTheName
                            && named != null
                            && !named.isDeleting()
                            && !named.name().equals(name)) {
                        throw OperatorException.conflict(
                                "nothing was restored: the app lives, as %s, and --as only renames one that was deleted. Leave --as out to put the backup in its place"
                                        .formatted(named.name()));
                    } else if (living.isPresent() || (named != null && named.isDeleting())) {
                        return requireNonNull(named);
                    } else if (named != null) {
                        throw OperatorException.conflict(
                                "nothing was restored: the name %s is now another app's. Give this one a new name with --as"
                                        .formatted(name));
                    }
                    FormatCheck.require(draft.roster(), Format.V5, "restoring a deleted app");
                    draft.createApp(name, id, constraint);
                    draft.put(requireNonNull(draft.app(name))
                            .with(AppRow.Status.RESTORING, draft.version())
                            .withDefined(true));
                    draft.raise(name);
                    return requireNonNull(draft.app(name));
                })
                .thenCompose(app -> app.isDeleting()
                        ? changes.settle(List.of(app)).thenCompose(_ -> revive(id, constraint, needsTheName))
                        : completedFuture(app));
    }

    /** The restore that has {@linkplain #revive revived} the app has given it all that the backup has. */
    public CompletableFuture<?> markRestored(AppRef ref) {
        return edit(draft -> {
                    AppRow app = draft.app(ref);
                    if (app != null && app.isBeingRestored()) {
                        draft.put(app.with(AppRow.Status.LIVE, draft.version()));
                    }
                    return true;
                })
                .thenCompose(_ -> markDefined(ref, null));
    }

    /** The caller's request id, once it has called {@link #create}. */
    public @Nullable RequestId creationId() {
        return creation.request();
    }

    /** The app that was found to be made under the caller's request id, by this command or by a repeat of it. */
    public @Nullable AppId requested() {
        return requested;
    }

    /** Such an app may have been this command's, or its repeat's. To make another would bring a deleted customer back. */
    private void refuseIfMadeAndDeleted(CatalogDraft draft) {
        noteRead(draft);
        for (Row row : draft.rows(name)) {
            // A move leaves a row that is gone too.
            if (row instanceof AppRow app
                    && firstRead.isLater(app)
                    && draft.app(app.ref()) == null
                    && (atFirst == null || !atFirst.id().equals(app.id()))) {
                throw OperatorException.conflict("app %s was deleted while this ran".formatted(name));
            }
        }
    }

    /**
     * The app may now run with no hostname, so it is no longer new: a raise must tell its slot. False if it has been deleted.
     *
     * @param madeBy the request id of the creation whose definition it has. That may be a rival, which has not stayed to hear so.
     */
    public CompletableFuture<Boolean> markDefined(AppRef ref, @Nullable RequestId madeBy) {
        requested = creation.is(madeBy) ? ref.id() : requested;
        return edit(Stream.concat(Stream.of(name), Stream.ofNullable(madeBy).map(RequestRow::nameOf)), draft -> {
            AppRow app = draft.app(ref);
            if (app != null && app.isBeingRestored()) {
                return false; // It has been deleted since the caller found it.
            } else if (app != null && app.isBeingCreated() && madeBy != null) {
                draft.put(new RequestRow(madeBy, app.id().text(), draft.version()));
            }
            if (app != null && !app.isDeleting() && (!app.defined() || app.isBeingCreated())) {
                draft.put(
                        app.with(app.status() == AppRow.Status.NEW ? AppRow.Status.LIVE : app.status(), draft.version())
                                .withDefined(true));
                if (app.status() == AppRow.Status.NEW && !app.defined()) {
                    draft.raise(name); // An import may have given it the id of an app that has run.
                }
            }
            return app != null && !app.isDeleting();
        });
    }

    /** Deletes an app whose definition was refused, unless a rival has finished creating it. It has no hostname, and has never run. */
    public CompletableFuture<?> abandon(AppRef ref) {
        return edit(draft -> {
                    AppRow app = draft.app(ref);
                    if (app != null && app.isBeingCreated() && !app.isBeingRestored()) {
                        var _ = AppSteps.beginDeletion(draft, app);
                        creation.forget(draft);
                    }
                    return true;
                })
                .thenCompose(_ -> read());
    }

    private void noteRead(CatalogDraft draft) {
        if (firstRead.note(draft)) {
            atFirst = draft.stored().app(name);
        }
        if (firstRead.mayHavePassedOn(draft, atFirst)) {
            throw OperatorException.conflict(FirstRead.passedOn("app " + name));
        }
    }

    private <T> CompletableFuture<T> edit(Function<CatalogDraft, T> change) {
        return edit(Stream.of(name), change);
    }

    private <T> CompletableFuture<T> edit(Stream<String> names, Function<CatalogDraft, T> change) {
        return writer.edit(names, Progress.NONE, draft -> {
            noteRead(draft);
            return change.apply(draft);
        });
    }
}
