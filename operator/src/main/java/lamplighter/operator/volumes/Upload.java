package lamplighter.operator.volumes;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.ObjectId;
import lamplighter.volume.Staging;

/** Where a volume's next version comes from. */
@FunctionalInterface
public interface Upload {
    /** @param objects those that the root uses */
    record Result(byte[] root, Collection<ObjectId> objects) {}

    /** Completes on the protocol thread, and also fails only once none of its puts is under way. */
    CompletableFuture<Result> into(Staging staging);

    /** Tells it from another upload under the same request id. It reads whatever {@link #into} has not, and completes on the protocol thread. */
    default CompletableFuture<String> digest() {
        return CompletableFuture.completedFuture("");
    }

    /** Completes with the edit that puts it in place, whose snapshot is named for the digest too. One that is refused leaves nothing behind. */
    default CompletableFuture<VolumeEdit> stage(Staging staging, String undo) {
        return into(staging)
                .exceptionallyCompose(
                        failure -> staging.abandon().thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                .thenCompose(result ->
                        digest().thenCompose(digest -> staging.finish(result.root(), result.objects(), undo + digest)));
    }
}
