package lamplighter.operator;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.beat.VolumeUse.Loss;
import org.jspecify.annotations.Nullable;

/**
 * Fails a command that has stopped apps, if their box had to give up some of their writes meanwhile (rule 28). A box answers for such a
 * stop only once a beat that tells of the loss is in the bucket.
 */
public final class LossWatch {
    private LossWatch() {}

    /** @param box null if the app has no owner */
    public static <T> CompletableFuture<T> over(
            Session session, @Nullable String box, String app, Supplier<CompletableFuture<T>> command) {
        return over(session, Stream.ofNullable(box).toList(), app::equals, command);
    }

    public static <T> CompletableFuture<T> over(
            Session session, Collection<String> boxes, Predicate<String> apps, Supplier<CompletableFuture<T>> command) {
        return read(session, boxes)
                .thenCompose(before -> command.get()
                        .thenCompose(result -> read(session, boxes).thenApply(after -> {
                            after.removeIf(loss -> before.contains(loss) || !apps.test(loss.app()));
                            if (!after.isEmpty()) {
                                throw OperatorException.conflict("that is done, but "
                                        + after.stream().map(Loss::text).collect(joining("; ")));
                            }
                            return result;
                        })));
    }

    private static CompletableFuture<List<Loss>> read(Session session, Collection<String> boxes) {
        var losses = new ArrayList<Loss>();
        return session.each(
                        boxes,
                        box -> new Beats(session)
                                .read(box)
                                .thenAccept(stored -> stored.map(found ->
                                                found.beat().load().usage().volumes())
                                        .map(VolumeUse::lost)
                                        .ifPresent(losses::addAll)))
                .thenApply(_ -> losses);
    }
}
