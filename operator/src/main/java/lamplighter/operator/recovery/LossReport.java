package lamplighter.operator.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * What recoveries have found lost. A repair removes the evidence, so each loss is stored before its repair, and stays
 * stored until an operator has been told.
 */
public final class LossReport {
    public static final String KEY = RosterHead.SNAPSHOTS + "losses";

    private final Context context;
    private final List<String> found = new ArrayList<>();

    record Stored(List<String> losses) {}

    LossReport(Context context) {
        this.context = context;
    }

    /** It empties the object, which an operator's policy allows, and a delete could land after a later recovery's write. */
    static CompletableFuture<Void> forget(Context context) {
        return Futures.amend(
                context, KEY, object -> lossesIn(object).isEmpty() ? Optional.empty() : storing(List.of(), object));
    }

    CompletableFuture<Void> add(List<String> losses) {
        losses.stream().filter(loss -> !found.contains(loss)).forEach(found::add);
        return losses.isEmpty() ? Futures.done() : Futures.amend(context, KEY, this::withFound);
    }

    /** Whether we have found it, or a recovery that did not get to report. */
    CompletableFuture<Boolean> includes(String loss) {
        return all().thenApply(losses -> losses.stream().anyMatch(line -> line.endsWith(loss)));
    }

    /** Ours, and then those of recoveries that did not get to report. */
    CompletableFuture<List<String>> all() {
        return Futures.object(context, KEY)
                .thenApply(object -> Stream.concat(
                                found.stream(),
                                lossesIn(object.orElse(null)).stream()
                                        .filter(loss -> !found.contains(loss))
                                        .map(loss -> "an earlier recovery found that " + loss))
                        .toList());
    }

    private Optional<Write> withFound(GetResult.@Nullable Found object) {
        List<String> stored = lossesIn(object);
        List<String> both =
                Stream.concat(stored.stream(), found.stream()).distinct().toList();
        return both.equals(stored) ? Optional.empty() : storing(both, object);
    }

    private static Optional<Write> storing(List<String> losses, GetResult.@Nullable Found over) {
        return Optional.of(Write.over(over, KEY, Json.encode(new Stored(losses))));
    }

    private static List<String> lossesIn(GetResult.@Nullable Found object) {
        return Json.decode(object, Stored.class).map(Stored::losses).orElse(List.of());
    }
}
