package lamplighter.operator.migration;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;

/** The roster and the catalog of an unconverted bucket, read without disturbing the fleet. */
record OldFleet(String id, OldRoster roster, Conversion conversion, StoreTime now) {
    /** Empty if the bucket has today's format. Fails if it is halted or damaged, since its parts may then not belong together. */
    static CompletableFuture<Optional<OldFleet>> read(Context context) {
        return cluster(context)
                .thenCompose(cluster -> !cluster.needsUpgrade()
                        ? completedFuture(Optional.empty())
                        : OldRoster.read(context).thenCombine(OldCatalog.read(context), (stored, catalog) -> {
                            OldRoster roster = stored.roster();
                            if (roster.halt() != null && !cluster.upgrading()) {
                                throw OldObjects.damage("the fleet is halted (" + roster.halt() + ")");
                            }
                            return Optional.of(new OldFleet(
                                    cluster.id(),
                                    roster,
                                    new Conversion(cluster.id(), roster, catalog),
                                    stored.found().now()));
                        }));
    }

    /** The cluster object, or else its copy. The copy is read first, since it is written last. */
    static CompletableFuture<Cluster> cluster(Context context) {
        return Futures.object(context, Cluster.COPY_KEY)
                .thenCompose(copy -> Futures.object(context, Cluster.KEY).thenApply(found -> {
                    Cluster cluster = clusterIn(found)
                            .or(() -> clusterIn(copy))
                            .orElseThrow(
                                    () -> unusable(
                                            "the bucket holds no cluster: run 'lamplighter init', or if it once did, 'lamplighter recover' of the release that wrote it"));
                    if (cluster.format() > Format.NEWEST) {
                        throw unusable(requireNonNull(cluster.objection()));
                    } else if (cluster.needsUpgrade() && copy.isPresent()) {
                        throw unusable(
                                ("the bucket was converted before, and its old object '%s' has come back. To use what was converted, delete that"
                                                + " object; to convert the old data again, delete '%s'. Then run this again")
                                        .formatted(Cluster.KEY, Cluster.COPY_KEY));
                    }
                    return cluster;
                }));
    }

    static Optional<Cluster> clusterIn(Optional<GetResult.Found> found) {
        return found.flatMap(object -> Json.decode(object.body(), Cluster.class));
    }

    private static OperatorException unusable(String why) {
        return new OperatorException(OperatorException.Kind.UNUSABLE, why);
    }
}
