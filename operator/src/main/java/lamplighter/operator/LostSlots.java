package lamplighter.operator;

import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/** Which slots may have an app whose state is lost, or that waits to be defined again, so that reports find those apps without reading every slot. */
public final class LostSlots {
    public static final String KEY = RosterHead.SNAPSHOTS + "lost-slots";

    record Noted(String write, SortedSet<Integer> slots) {}

    private LostSlots() {}

    public static CompletableFuture<SortedSet<Integer>> read(Context context) {
        return Futures.object(context, KEY).thenApply(noted -> slotsIn(noted.orElse(null)));
    }

    public static CompletableFuture<Void> note(Context context, Set<Integer> slots) {
        return Futures.amend(
                context,
                KEY,
                noted -> slotsIn(noted).containsAll(slots)
                        ? Optional.empty()
                        : Optional.of(noting(context, Sets.union(slotsIn(noted), slots), noted)));
    }

    /** @param stillLost finds those of these slots that have such an app, and those that one is moving to */
    public static CompletableFuture<Void> prune(
            Context context, Function<Set<Integer>, CompletableFuture<Set<Integer>>> stillLost) {
        return Futures.object(context, KEY).thenCompose(noted -> {
            Set<Integer> before = slotsIn(noted.orElse(null));
            return stillLost
                    .apply(before)
                    .thenCompose(kept -> kept.equals(before)
                            ? Futures.done()
                            : Futures.write(context, noting(context, kept, noted.orElseThrow()))
                                    // A move that began meanwhile may have found its slot noted, and written nothing.
                                    .thenCompose(_ -> stillLost.apply(before))
                                    .thenCompose(later -> note(context, later)));
        });
    }

    private static Write noting(Context context, Set<Integer> slots, GetResult.@Nullable Found over) {
        return Write.over(over, KEY, Json.encode(new Noted(context.uniqueId(), new TreeSet<>(slots))));
    }

    private static SortedSet<Integer> slotsIn(GetResult.@Nullable Found noted) {
        return Json.decode(noted, Noted.class).map(Noted::slots).orElseGet(TreeSet::new);
    }
}
