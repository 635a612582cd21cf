package lamplighter.edge;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import lamplighter.edge.admin.Changes;
import lamplighter.edge.admin.ConditionHeaders;
import lamplighter.node.Node;
import lamplighter.node.admin.Exchange;
import lamplighter.node.operations.Operator;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppConditions;
import lamplighter.operator.apps.SlotSplit;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.CatalogMaintenance;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.CatalogFollower;

/** The edge's writes. They have a protocol thread of their own, because compacting the catalog must not delay a route. */
final class CatalogChanges implements Changes {
    private final Node node;
    private final Context context;
    private final HostChanges changes;
    private final CatalogFollower follower;

    /**
     *
     * @param tellOwner see {@link Orders}
     */
    CatalogChanges(Node node, CatalogFollower follower, IntConsumer tellOwner) {
        this.follower = follower;
        this.node = node;
        context = node.context();
        context.bucketHealth()
                .noteFound(); // An edge that is not ready says so, and its first change may come in an outage.
        this.changes = new HostChanges(context, new Orders(context, tellOwner, follower::page), follower::page);
    }

    void startUpkeep() {
        context.scheduler().execute(new CatalogMaintenance(context, follower, changes)::start);
        context.scheduler().execute(new SlotSplit(context, follower, changes)::start);
        context.scheduler().execute(new DeletedVolumes(context)::keepSweeping);
    }

    @Override
    public CompletableFuture<HostChanges.Added> add(Assignment assignment, Permits permits, Exchange call) {
        return run(call, catalog -> catalog.add(List.of(assignment), permits, Progress.NONE));
    }

    @Override
    public CompletableFuture<Integer> remove(String hostname, Exchange call) {
        return run(call, catalog -> catalog.remove(List.of(hostname), Progress.NONE));
    }

    @Override
    public CompletableFuture<Integer> deleteApp(String app, Exchange call) {
        return run(call, catalog -> AppConditions.delete(context, catalog, app));
    }

    @Override
    public <T> CompletableFuture<T> operate(Function<Operator, CompletableFuture<T>> operation, Exchange call) {
        LocalTick arrived = call.arrivedAt();
        var sender = new Sender(call::isOpen, () -> context.now().since(arrived), conditionsOf(call));
        return run(
                call, catalog -> operation.apply(new Operator(node, context.sentBy(sender), catalog, Progress.NONE)));
    }

    @Override
    public BooleanSupplier followed() {
        long read = follower.nextRead();
        follower.readSoon();
        return () -> follower.hasRead(read);
    }

    private <T> CompletableFuture<T> run(Exchange call, Function<HostChanges, CompletableFuture<T>> change) {
        return CompletableFuture.completedFuture(changes.whileAwaited(call::isOpen)
                        .givenAt(call.arrivedAt())
                        .under(conditionsOf(call)))
                .thenComposeAsync(change, context.scheduler())
                .whenComplete((_, _) -> follower.readSoon());
    }

    /** A read's headers have not been validated, and mean nothing. */
    private static Conditions conditionsOf(Exchange call) {
        return call.isRead() ? Conditions.NONE : ConditionHeaders.of(call);
    }
}
