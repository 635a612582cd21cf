package lamplighter.runner.guard;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.apps.AppGuard.Sender;

/** What the agent knows of its guard's {@link EndedRuns}, so that only a release which has one must ask the guard. One thread only. */
final class Senders {
    private final Map<Integer, Sender> byRun = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> silences = new HashMap<>();

    void add(int run, Sender sender) {
        byRun.put(run, sender);
        silences.put(run, new CompletableFuture<>());
    }

    void silent(int run) {
        if (byRun.remove(run) != null) {
            requireNonNull(silences.remove(run)).complete(null);
        }
    }

    /** Completes once each that is chosen is silent. */
    CompletableFuture<Void> cut(Predicate<Sender> chosen, Consumer<Integer> order) {
        List<Integer> runs = byRun.entrySet().stream()
                .filter(entry -> chosen.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        runs.forEach(order);
        return CompletableFuture.allOf(runs.stream().map(silences::get).toArray(CompletableFuture[]::new));
    }

    Map<Integer, Sender> all() {
        return Map.copyOf(byRun);
    }
}
