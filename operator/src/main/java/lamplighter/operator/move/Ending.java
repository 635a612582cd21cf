package lamplighter.operator.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketMove;

/**
 * Makes the target of a move a cluster by itself. Two objects say that the move is under way, the reservation and the marker, and two
 * say that it is over, the {@link Cluster} object and its copy. They change in such an order that the loss of one misleads nobody.
 */
record Ending(Context source, Context target, BucketMove move) {
    static CompletableFuture<Optional<Cluster>> clusterIn(Context target) {
        return Futures.decoded(target, Cluster.KEY, Cluster.class)
                .thenCompose(top -> top.isPresent()
                        ? completedFuture(top)
                        : Futures.decoded(target, Cluster.COPY_KEY, Cluster.class));
    }

    CompletableFuture<Void> run() {
        return clusterIn(target)
                .thenCompose(top -> requireOurs(top)
                        .thenCompose(_ -> top.filter(found -> found.arrival() != null)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(this::copyClusterObject)))
                .thenCompose(arrived -> store(Cluster.COPY_KEY, arrived)
                        .thenCompose(_ -> Futures.delete(target, move.markerKey()))
                        .thenCompose(_ -> store(Cluster.KEY, arrived)));
    }

    /** False once the target has been emptied. */
    CompletableFuture<Boolean> hasItsTarget() {
        return clusterIn(target).thenCompose(this::isOurs);
    }

    private CompletableFuture<Boolean> isOurs(Optional<Cluster> top) {
        return top.map(found -> completedFuture(move.isNamedBy(found)))
                .orElseGet(() -> Futures.object(target, move.markerKey()).thenApply(Optional::isPresent));
    }

    private CompletableFuture<Void> requireOurs(Optional<Cluster> top) {
        return isOurs(top).thenAccept(isOurs -> {
            if (!isOurs) {
                throw new OperatorException(
                        OperatorException.Kind.UNUSABLE,
                        "the cluster was moved to %s, which no longer holds it. Unless it has moved on or been restored since, restore a backup into the new bucket"
                                .formatted(move.to()));
            }
        });
    }

    private CompletableFuture<Void> store(String key, Cluster arrived) {
        return Futures.object(target, key).thenCompose(found -> {
            Optional<Cluster> stored = found.flatMap(object -> Json.decode(object.body(), Cluster.class));
            return stored.filter(top -> move.isNamedBy(top) && top.arrival() != null)
                            .isPresent()
                    ? Futures.done()
                    : clusterIn(target)
                            .thenCompose(this::requireOurs)
                            .thenCompose(_ ->
                                    Futures.write(target, Write.over(found.orElse(null), key, Json.encode(arrived))))
                            .thenCompose(_ -> store(key, arrived));
        });
    }

    /** Completes with what the top of the target must say. */
    private CompletableFuture<Cluster> copyClusterObject() {
        String key = move.root() + Cluster.KEY;
        return read(source, Cluster.KEY).thenCompose(original -> {
            Cluster own = Json.decode(original.body(), Cluster.class)
                    .orElseThrow(() -> OperatorException.damage("the object 'cluster' is corrupt"));
            return Futures.write(target, new Write(key, null, original.body()))
                    .thenCompose(_ -> read(target, key))
                    .thenApply(copy -> new Cluster(
                            own.format(),
                            own.id(),
                            false,
                            move.root(),
                            false,
                            new Cluster.Arrival(copy.modified(), original.modified())));
        });
    }

    private static CompletableFuture<GetResult.Found> read(Context context, String key) {
        return Futures.object(context, key)
                .thenApply(
                        found -> found.orElseThrow(() -> OperatorException.damage("the object 'cluster' is missing")));
    }
}
