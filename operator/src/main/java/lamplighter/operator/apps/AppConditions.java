package lamplighter.operator.apps;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.OperatorException;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.AppRow;
import org.jspecify.annotations.Nullable;

/**
 * A caller's {@link Conditions} on the changes to an app that leave its definition alone. Each binds itself to the app's id. The
 * version in a tag is checked just before, since it lies in another object than the one that they write.
 */
public final class AppConditions {
    private AppConditions() {}

    /** As {@link HostChanges#deleteApp}. */
    public static CompletableFuture<Integer> delete(Context context, HostChanges changes, String name) {
        return checkVersion(context, changes.conditions(), name)
                .exceptionallyCompose(stale -> changes.earlierResult(HostChanges.DELETION, name)
                        .thenCompose(earlier ->
                                earlier.isPresent() ? Futures.done() : CompletableFuture.failedFuture(stale)))
                .thenCompose(_ -> changes.deleteApp(name));
    }

    /** As {@link LostApps#confirm}. A repeat confirms none. */
    public static CompletableFuture<List<String>> confirmLost(Context context, @Nullable List<String> names) {
        var confirmed = new ArrayList<String>();
        return once(
                        context,
                        Objects.requireNonNullElse(names, List.of()),
                        () -> LostApps.confirm(context, names)
                                .thenAccept(confirmed::addAll)
                                .thenApply(_ -> ""),
                        "apps confirm-lost",
                        Objects.toString(names, "all"))
                .thenApply(_ -> confirmed);
    }

    /**
     * For a change of several writes, each of which may be repeated. Its request id is stored at its end, so the repeat of one that was
     * interrupted finishes it.
     *
     * @param change completes with its result as text with no space, which a repeat gets too
     */
    public static CompletableFuture<String> once(
            Context context, List<String> apps, Supplier<CompletableFuture<String>> change, Object... command) {
        var changes = new HostChanges(context);
        return changes.earlierResult(command)
                .thenCompose(earlier -> earlier.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> Fanout.each(apps, 1, app -> checkVersion(context, changes.conditions(), app))
                                .thenCompose(_ -> change.get())
                                .thenCompose(result ->
                                        changes.recordResult(result, command).thenApply(_ -> result))
                                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof MadeMeanwhile
                                        ? once(context, apps, change, command)
                                        : CompletableFuture.failedFuture(failure))));
    }

    /**
     * Within {@link #once}, before the first write: completes with the plan of the request's first call, so that a repeat does not choose
     * afresh (rule 21). Fails if that call found another app under the name.
     *
     * @param plan text with no space
     */
    public static CompletableFuture<String> fix(Context context, AppRow app, String plan, Object... command) {
        String prefix = app.id() + ",";
        return new HostChanges(context).fixPlan(prefix + plan, command).thenApply(stored -> {
            if (stored.isEmpty()) {
                throw new MadeMeanwhile();
            } else if (!stored.get().startsWith(prefix)) {
                throw OperatorException.conflict(
                        "this request was for an app %s which has been deleted since".formatted(app.name()));
            }
            return stored.get().substring(prefix.length());
        });
    }

    /** A repeat has stored the result. */
    private static final class MadeMeanwhile extends RuntimeException {}

    /** For the read by which a change fixes its target. */
    public static AppRow checkId(Context context, AppRow app) {
        ConditionCheck.requireSameApp(context.sender().conditions(), app.name(), app);
        return app;
    }

    private static CompletableFuture<Void> checkVersion(Context context, Conditions conditions, String name) {
        if (conditions.tags().isEmpty()) {
            return Futures.done();
        }
        return AppReport.ofApp(context, name).handle((report, failure) -> {
            if (failure != null && !OperatorException.is(OperatorException.Kind.NOT_FOUND, failure)) {
                throw new CompletionException(Futures.cause(failure));
            }
            boolean exists = failure == null && !report.app().isGone();
            ConditionCheck.require(
                    conditions,
                    "app " + name,
                    exists ? AppDefinitions.tagOf(report.app().ref(), report.versions()) : null);
            return null;
        });
    }
}
