package lamplighter.operator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.volumes.AppAtHand;
import lamplighter.operator.volumes.Heads;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.volume.ReadResult;
import lamplighter.volume.Retention;
import lamplighter.volume.Snapshot;
import lamplighter.volume.View;

/**
 * The snapshots that the tries of one restore take of an app's volume. Only the first has the volume from before, since each later try
 * replaces what an earlier one uploaded.
 *
 * @param restore the name that the app's log has for the restore, which all of its tries share
 */
record UndoSnapshots(AppAtHand app, String restore) {
    /** An id for one more try. The repeats take one another's place, so that they never crowd the first out. */
    CompletableFuture<String> next() {
        String unique = app.session().context().uniqueId().substring(0, 12);
        return head().thenApply(head -> Retention.UNDO.id(restore)
                + (head.flatMap(this::firstIn).isPresent() ? Retention.AGAIN : "-")
                + unique);
    }

    /** Empty if the app had no volume, or a lost one: the snapshot is then of a volume that the restore itself made. */
    CompletableFuture<Optional<String>> fromBefore() {
        return head().thenCompose(head -> {
            Optional<String> first = head.flatMap(this::firstIn);
            if (first.isEmpty()) {
                return completedFuture(first);
            }
            var read = new CompletableFuture<ReadResult>();
            head.orElseThrow().snapshot(first.get(), read::complete);
            return read.thenApply(found ->
                    first.filter(_ -> found instanceof ReadResult.Found(View view) && view.root().length > 0));
        });
    }

    private Optional<String> firstIn(View head) {
        return head.snapshots().stream()
                .map(Snapshot::id)
                .filter(id -> id.startsWith(Retention.UNDO.id(restore + "-")) && !id.contains(Retention.AGAIN))
                .findFirst();
    }

    private CompletableFuture<Optional<View>> head() {
        return app.read().thenCompose(found -> {
            AppVolume volume = found.volume();
            return volume == null
                    ? completedFuture(Optional.empty())
                    : new Heads(app.session(), volume)
                            .read()
                            .thenApply(read ->
                                    read instanceof ReadResult.Found(View view) ? Optional.of(view) : Optional.empty());
        });
    }
}
