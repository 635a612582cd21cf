package lamplighter.transport.http;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;

/** Attempts that wait for one upstream. Their apps take turns, so one app's thousand delay another's first by one. */
final class Turns {
    private final LinkedHashMap<String, LinkedHashSet<Attempt>> byApp = new LinkedHashMap<>();
    private final LinkedHashSet<Attempt> oldestFirst = new LinkedHashSet<>();

    void add(Attempt attempt) {
        oldestFirst.add(attempt);
        byApp.computeIfAbsent(attempt.app(), _ -> new LinkedHashSet<>()).add(attempt);
    }

    void remove(Attempt attempt) {
        if (oldestFirst.remove(attempt)) {
            byApp.computeIfPresent(attempt.app(), (_, ofApp) -> {
                ofApp.remove(attempt);
                return ofApp.isEmpty() ? null : ofApp;
            });
        }
    }

    Attempt removeNext() {
        var turn = byApp.pollFirstEntry();
        Attempt next = turn.getValue().removeFirst();
        oldestFirst.remove(next);
        if (!turn.getValue().isEmpty()) {
            byApp.putLast(turn.getKey(), turn.getValue());
        }
        return next;
    }

    Attempt oldest() {
        return oldestFirst.getFirst();
    }

    List<Attempt> all() {
        return List.copyOf(oldestFirst);
    }

    int size() {
        return oldestFirst.size();
    }

    boolean isEmpty() {
        return oldestFirst.isEmpty();
    }
}
