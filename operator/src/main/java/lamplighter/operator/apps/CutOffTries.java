package lamplighter.operator.apps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;
import lamplighter.volume.ReadResult;
import lamplighter.volume.View;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** What a deploy's tries have left in the app's volume, if a death or a move cut them off. No box says that, so the head is read. */
final class CutOffTries {
    private static final Duration LONGEST_READ = Duration.ofSeconds(10);

    private CutOffTries() {}

    /**
     * Completes with what to add to the deploy's failure. That is empty if none of their writes stay.
     *
     * @param tries their versions, oldest first
     */
    static CompletableFuture<String> whatStays(Context context, @Nullable AppVolume volume, List<Long> tries) {
        if (volume == null || tries.isEmpty()) {
            return completedFuture("");
        }
        String unknown =
                "; version %d was cut off, and its writes to the volume may stay; 'lamplighter volumes show' lists the snapshots"
                        .formatted(tries.getFirst());
        var text = new CompletableFuture<String>();
        Scheduler.Timer read = VolumeStore.of(context, volume)
                .read(
                        new Mark(volume.mark()),
                        result -> text.complete(
                                switch (result) {
                                    case ReadResult.Found(View view) -> whatStays(view, tries);
                                    case ReadResult.Absent() -> "";
                                    case Ending.StateLost _ -> unknown;
                                }));
        Scheduler.Timer limit = context.after(LONGEST_READ, () -> text.complete(unknown));
        return text.whenComplete((_, _) -> {
            read.cancel();
            limit.cancel();
        });
    }

    private static String whatStays(View view, List<Long> tries) {
        return tries.stream()
                .flatMap(version -> view.beforeKeptWritesOf(version).stream()
                        .map(snapshot ->
                                "; version %d was cut off, and any writes that it made to the volume stay, and snapshot %s is from before them"
                                        .formatted(version, snapshot)))
                .findFirst()
                .orElse("");
    }
}
