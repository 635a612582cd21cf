package lamplighter.operator.hosts;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.Range;
import org.jspecify.annotations.Nullable;

/** One caller's part of a {@link Batch}. It runs on each draft, and is answered by its last run once that draft is committed. */
final class Edit<T> {
    final Set<Range> ranges = new LinkedHashSet<>();
    final Progress progress;
    final CompletableFuture<T> result = new CompletableFuture<>();

    private final Function<CatalogDraft, T> change;

    private Runnable answer = () -> {};

    Edit(Stream<String> names, Progress progress, Function<CatalogDraft, T> change) {
        ranges.addAll(Range.ofNames(names));
        this.progress = progress;
        this.change = change;
    }

    /** Returns false if it needs more pages. It may have changed the draft, which is then of no more use. */
    boolean applyTo(CatalogDraft draft) {
        try {
            T value = change.apply(draft);
            answer = () -> result.complete(value);
        } catch (OperatorException refusal) {
            answer = () -> result.completeExceptionally(refusal);
        } catch (CatalogDraft.Unloaded unloaded) {
            ranges.addAll(unloaded.ranges);
            return false;
        }
        return true;
    }

    void finish(@Nullable Throwable failure) {
        if (failure == null) {
            answer.run();
        } else {
            result.completeExceptionally(Futures.cause(failure));
        }
    }
}
