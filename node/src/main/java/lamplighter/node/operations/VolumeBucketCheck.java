package lamplighter.node.operations;

import java.time.Clock;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import lamplighter.node.Node;
import lamplighter.node.doctor.Doctor;
import lamplighter.node.doctor.Finding;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketAddress;

/** Examines a bucket before volumes go there. Their saves rely on conditional writes, and on objects that stay, as much as bindings do. */
final class VolumeBucketCheck {
    /** The doctor blocks. */
    private static final Executor ONE_AT_A_TIME = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("doctor").daemon().factory());

    private VolumeBucketCheck() {}

    /** Call it on the node's protocol thread, where it completes with the doctor's warnings. */
    static CompletableFuture<List<String>> run(Node node, String cluster, String bucket) {
        var address = new BucketAddress(bucket, node.address().endpoint());
        if (!address.sharesItsStoreWith(node.address())) {
            throw OperatorException.conflict(
                    "nothing was changed: volume-bucket must be at the same store as " + node.address());
        }
        return CompletableFuture.supplyAsync(() -> examine(node, cluster, address), ONE_AT_A_TIME)
                .whenCompleteAsync((_, _) -> {}, node.context().scheduler());
    }

    private static List<String> examine(Node node, String cluster, BucketAddress address) {
        try (Node there = node.another(address)) {
            List<Finding> findings = new Doctor(there, Clock.systemUTC()).examine();
            List<String> remarks = findings.stream()
                    .filter(finding -> finding.verdict() != Finding.Verdict.OK)
                    .map(finding -> "in %s, %s".formatted(address.bucket(), finding.detail()))
                    .toList();
            if (!Doctor.passed(findings)) {
                throw OperatorException.conflict(
                        "nothing was changed: a volume-bucket must exist, at the same endpoint and for the same credentials, and be fit for Lamplighter: "
                                + String.join("; ", remarks));
            } else if (holdsAnotherCluster(there.wholeBucket(), cluster)) {
                throw OperatorException.conflict(
                        "nothing was changed: %1$s holds another cluster, and so its volumes. Give this one a prefix of its own, as in %1$s/NAME"
                                .formatted(address.bucket()));
            }
            return remarks;
        }
    }

    private static boolean holdsAnotherCluster(Context there, String cluster) {
        return CompletableFuture.completedFuture(there)
                .thenComposeAsync(
                        outer -> Session.once(
                                outer, session -> Futures.decoded(session.context(), Cluster.KEY, Cluster.class)),
                        there.scheduler())
                .exceptionally(_ -> Optional.empty()) // A policy for volumes alone need not let it be read.
                .join()
                .filter(found -> !found.id().equals(cluster))
                .isPresent();
    }
}
