package lamplighter.operator.apps;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.hosts.AppRegistry;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.Schedule;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Every change to an app's definition. Call it on the protocol thread. Changes go from key to value, with secrets in the clear, and an
 * empty value unsets. Each is safe beside other processes, and safe to interrupt and repeat. Futures fail with an {@link OperatorException}.
 */
public final class AppDefinitions {
    /** Time for a large image, a wait for a quiet moment, and a slow start. */
    public static final Duration USUAL_DEPLOY_LIMIT = Duration.ofMinutes(10);

    private final Context context;
    private final HostChanges changes;
    private final Sealer sealer;
    private final Progress progress;

    public record Defined(AppRef app, Versions versions) {}

    public AppDefinitions(Context context, HostChanges changes, Sealer sealer) {
        this(context, changes, sealer, Progress.NONE);
    }

    private AppDefinitions(Context context, HostChanges changes, Sealer sealer, Progress progress) {
        this.progress = progress;
        this.context = context;
        this.changes = changes;
        this.sealer = sealer;
    }

    /** The same, but a change says what it waits for before it can begin. */
    public AppDefinitions reportingTo(Progress listener) {
        return new AppDefinitions(context, changes, sealer, listener);
    }

    /**
     * Makes an app, unless the name is taken. One with a definition takes no hostname, and does not run, until its owner has that. Whoever finds
     * such an app unfinished goes on with it, and the first definition to reach its slot wins. An app that a restore has
     * left unfinished has a customer's id and files, so its name counts as taken.
     */
    public CompletableFuture<Defined> create(String name, Map<String, String> keys) {
        AppRegistry registry = changes.registryOf(name);
        AppId id = AppId.random(context);
        boolean hasKeys = keys.values().stream().anyMatch(value -> !value.isEmpty());
        var sealedFor = new HashMap<AppId, Definition>();
        BiFunction<Roster, AppId, Definition> first = (roster, app) -> sealedFor.computeIfAbsent(app, _ -> {
            Definition definition = Definition.NONE.with(1, sealed(keys, roster, app));
            DefinitionChange.refusing(() -> DefinitionKeys.checkWhole(definition));
            return definition;
        });
        return checked(keys)
                .thenCompose(_ -> registry.create(
                        id, hasKeys, roster -> first.apply(roster, id).constraint(), keys))
                .thenCompose(read -> {
                    AppRow app = requireNonNull(read.app());
                    boolean isOurs = app.id().equals(id);
                    if (app.isBeingRestored() || (!isOurs && !app.isBeingCreated())) {
                        throw DefinitionChange.taken(name);
                    }
                    Definition definition = first.apply(read.roster(), app.id());
                    if (isOurs && !hasKeys) {
                        return completedFuture(new Defined(app.ref(), Versions.NONE));
                    }
                    return new DefinitionChange(
                                    context,
                                    changes,
                                    registry,
                                    app.ref(),
                                    DefinitionChange.Kind.CREATE,
                                    definition.keys(),
                                    null,
                                    null,
                                    Order.USUAL_LIMIT,
                                    progress)
                            .runFrom(read)
                            .thenCompose(defined -> isOurs
                                    ? completedFuture(defined)
                                    : ClassMove.steer(context, changes, app.ref(), definition.constraint())
                                            .thenApply(_ -> defined));
                })
                .exceptionallyCompose(failure ->
                        OperatorException.is(OperatorException.Kind.CONFLICT, failure) && registry.requested() != null
                                ? madeByARepeat(name, registry.requested(), failure)
                                : CompletableFuture.failedFuture(failure));
    }

    /** The name was taken, but by this very request. */
    private CompletableFuture<Defined> madeByARepeat(String name, @Nullable AppId id, Throwable refusal) {
        return AppReport.ofApp(context, name)
                .thenCompose(report -> report.app().id().equals(id)
                                && !report.app().isGone()
                                && !report.app().isDeleting()
                                && !report.app().isBeingCreated()
                        ? completedFuture(new Defined(report.app().ref(), report.versions()))
                        : CompletableFuture.failedFuture(refusal));
    }

    /** Completes once the app's next run will be of the new version, and no run is left where that does not allow one. A new image is fetched first. */
    public CompletableFuture<Defined> set(String name, Map<String, String> keys) {
        return change(
                name,
                DefinitionChange.Kind.SET,
                keys,
                null,
                keys.containsKey("image") ? USUAL_DEPLOY_LIMIT : Order.USUAL_LIMIT);
    }

    /** Completes once a run of the new version is ready, even if the app was asleep. If it fails, the version before it stays. */
    public CompletableFuture<Defined> deploy(String name, Map<String, String> keys, Duration limit) {
        return change(name, DefinitionChange.Kind.DEPLOY, keys, null, limit);
    }

    /** Deploys, as a new version, the last one before the present one to have served. A repeat deploys the same again. */
    public CompletableFuture<Defined> rollback(String name, Duration limit) {
        return rollback(name, null, limit);
    }

    /** @param to one of the {@linkplain Versions#kept kept versions} to deploy instead, or null */
    public CompletableFuture<Defined> rollback(String name, @Nullable Long to, Duration limit) {
        return change(name, DefinitionChange.Kind.ROLLBACK, Map.of(), to, limit);
    }

    /** Completes once the app has no run, and can get none. */
    public CompletableFuture<Defined> suspend(String name) {
        return AppSuspension.run(context, changes, name, true);
    }

    /** Completes once the app's next request would start it. */
    public CompletableFuture<Defined> resume(String name) {
        return AppSuspension.run(context, changes, name, false);
    }

    static AppRow toChange(String name, AppRegistry.Read read) {
        AppRow app = read.app();
        if (app == null) {
            throw OperatorException.notFound("there is no app " + name);
        } else if (app.isBeingCreated()) {
            throw OperatorException.conflict(AppRegistry.unfinished(app));
        }
        return app;
    }

    /** What a precondition on the app's definition names. */
    public static String tagOf(AppRef app, Versions versions) {
        return Conditions.tag(app.id().text(), versions.changes());
    }

    private CompletableFuture<Defined> change(
            String name, DefinitionChange.Kind kind, Map<String, String> keys, @Nullable Long target, Duration limit) {
        AppRegistry registry = changes.registryOf(name);
        Object[] command = {kind, name, new TreeMap<>(keys), String.valueOf(target)};
        return checked(keys).thenCompose(_ -> registry.readFor(command)).thenCompose(read -> {
            AppRow app = toChange(name, read);
            return new DefinitionChange(
                            context,
                            changes,
                            registry,
                            app.ref(),
                            kind,
                            sealed(keys, read.roster(), app.id()),
                            target,
                            context.sender().conditions().request(command).orElse(null),
                            limit,
                            progress)
                    .runFrom(read);
        });
    }

    private CompletableFuture<Void> checked(Map<String, String> keys) {
        return Futures.done()
                .thenRun(() -> DefinitionChange.refusing(() -> {
                    DefinitionKeys.check(keys);
                    if (keys.entrySet().stream().anyMatch(key -> isSecret(key.getKey(), key.getValue()))) {
                        context.sender().conditions().checkFitForSecrets();
                    }
                }));
    }

    private static boolean isSecret(String key, String value) {
        return key.startsWith(DefinitionKeys.SECRET) && !value.isEmpty();
    }

    private SortedMap<String, String> sealed(Map<String, String> keys, Roster roster, AppId app) {
        keys.forEach((key, value) -> {
            if (DefinitionKeys.needsFormat4(key, value)) {
                FormatCheck.require(roster, Format.V4, key);
            }
        });
        var sealed = new TreeMap<>(keys);
        sealed.replaceAll((key, value) -> isSecret(key, value)
                ? sealer.seal(roster, app, key.substring(DefinitionKeys.SECRET.length()), value)
                : value);
        sealed.computeIfPresent("schedule", (_, times) -> Schedule.asStored(times));
        return sealed;
    }
}
