package lamplighter.operator.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * Makes a cluster in the bucket, unless there is one. The {@code cluster} object is written after the others, so an
 * interrupted run is finished by the next; and once it exists nothing but a spare copy is created, because a missing object is
 * then damage.
 */
public final class Init {
    /** @param created false if the cluster was there already */
    public record Result(String cluster, boolean created, int slotLimit) {}

    private final Session session;
    private final Context context;

    private final int pageSize;
    private final int format;

    private Init(Session session, int pageSize, int format) {
        this.format = format;
        this.pageSize = pageSize;
        this.session = session;
        this.context = session.context();
    }

    public static CompletableFuture<Result> run(Context context, int slotLimit) {
        return run(context, slotLimit, CatalogHead.USUAL_PAGE_SIZE);
    }

    /** @param pageSize the catalog's. Tests use small ones, so that a few apps make pages split. */
    public static CompletableFuture<Result> run(Context context, int slotLimit, int pageSize) {
        return run(context, slotLimit, pageSize, Format.NEWEST);
    }

    /** @param format tests use an older one, for a cluster that has yet to be upgraded */
    public static CompletableFuture<Result> run(Context context, int slotLimit, int pageSize, int format) {
        return Session.once(context, session -> new Init(session, pageSize, format).run(slotLimit));
    }

    private CompletableFuture<Result> run(int slotLimit) {
        return Futures.get(context, Cluster.KEY, null)
                .thenCompose(found -> found instanceof GetResult.Missing(StoreTime now)
                        ? hasBeenInUse().thenCompose(used -> used ? refuse() : create(slotLimit, now))
                        : completedFuture(false))
                .thenCompose(created -> session.catalog(List.of())
                        .thenCompose(catalog -> saveChoices()
                                .thenApply(_ -> new Result(
                                        requireNonNull(session.rosters().head()).cluster(),
                                        created,
                                        catalog.head().slotLimit()))));
    }

    /** So that a lost roster loses no settings. */
    private CompletableFuture<Void> saveChoices() {
        return session.choicesCopy()
                .read()
                .thenCompose(copy -> copy.isPresent()
                        ? Futures.done()
                        : session.choicesCopy()
                                .save(RosterChoices.of(session.rosters().roster())));
    }

    /** Only a cluster leaves spare copies, and its boxes write one again if the bucket is emptied under them. */
    private CompletableFuture<Boolean> hasBeenInUse() {
        return session.headCopy()
                .read()
                .thenCombine(session.choicesCopy().read(), (head, choices) -> head.isPresent() || choices.isPresent());
    }

    /** Unless a rival has made the cluster, and used it, since we looked. */
    private CompletableFuture<Boolean> refuse() {
        return Futures.object(context, Cluster.KEY).thenApply(found -> {
            if (found.isEmpty()) {
                throw OperatorException.damage("the bucket has lost a cluster that was in use");
            }
            return false;
        });
    }

    private CompletableFuture<Boolean> create(int slotLimit, StoreTime now) {
        var roster = RosterHead.fresh(
                context.uniqueId(),
                context.uniqueId(),
                now,
                Change.restarting(0, Settings.DEFAULT, 0, Set.of()).inFormat(format));
        return createOrRead(
                        CatalogHead.KEY, CatalogHead.empty(slotLimit, pageSize, context.uniqueId()), CatalogHead.class)
                .thenCompose(catalog -> catalog.apps() == 0
                        ? createOrRead(RosterHead.KEY, roster, RosterHead.class)
                                .thenCompose(head -> Futures.write(
                                        context,
                                        new Write(
                                                Cluster.KEY,
                                                null,
                                                Json.encode(new Cluster(head.format(), head.cluster())))))
                                .thenApply(_ -> true)
                        // Either a rival has finished, or the cluster object is lost. Reading the roster tells which.
                        : completedFuture(false));
    }

    private <T> CompletableFuture<T> createOrRead(String key, T value, Class<T> type) {
        return Futures.write(context, new Write(key, null, Json.encode(value))).thenApply(outcome -> switch (outcome) {
            case ConditionalWrite.Landed _ -> value;
            case ConditionalWrite.Lost lost ->
                Json.decode(lost.current(), type).orElseThrow(() -> OperatorException.damage(key + " is corrupt"));
        });
    }
}
