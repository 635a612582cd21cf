package lamplighter.edge.admin;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import lamplighter.node.admin.Exchange;
import lamplighter.node.operations.Operator;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;

/**
 * Changes to the catalog, for any thread. A future fails as those of {@link HostChanges} do. Each {@linkplain HostChanges#givenAt dates} from its
 * call's arrival, has its {@link ConditionHeaders}, and goes on only {@linkplain HostChanges#whileAwaited while that is open}.
 */
public interface Changes {
    CompletableFuture<HostChanges.Added> add(Assignment assignment, Permits permits, Exchange call);

    CompletableFuture<Integer> remove(String hostname, Exchange call);

    CompletableFuture<Integer> deleteApp(String app, Exchange call);

    /** Runs what a command would. */
    <T> CompletableFuture<T> operate(Function<Operator, CompletableFuture<T>> operation, Exchange call);

    /** Turns true once this edge routes by a catalog that has every change answered before this call. */
    BooleanSupplier followed();
}
