package lamplighter.transport.http;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets an attempt have an upstream connection only within its box's and its app's {@linkplain Shares share} of the
 * loop's sockets. The others wait here unsent, and their apps take turns as connections come free.
 */
final class SocketQueue {
    private final Shares shares;
    private final Consumer<Attempt> admitted;
    private final Map<Attempt, Shares.Place> places = new HashMap<>();
    private final LinkedHashMap<String, LinkedHashSet<Attempt>> waitingByApp = new LinkedHashMap<>();

    SocketQueue(Shares shares, Consumer<Attempt> admitted) {
        this.shares = shares;
        this.admitted = admitted;
    }

    void enter(Attempt attempt) {
        if (!waitingByApp.containsKey(attempt.app()) && takePlace(attempt)) {
            admitted.accept(attempt);
        } else {
            waitingByApp
                    .computeIfAbsent(attempt.app(), _ -> new LinkedHashSet<>())
                    .add(attempt);
        }
    }

    void leave(Attempt attempt) {
        Shares.Place place = places.remove(attempt);
        if (place != null) {
            place.release();
        } else {
            waitingByApp.computeIfPresent(attempt.app(), (_, waiting) -> {
                waiting.remove(attempt);
                return waiting.isEmpty() ? null : waiting;
            });
        }
    }

    boolean isEmpty() {
        return waitingByApp.isEmpty();
    }

    /** Admits one attempt of each app in turn, until a whole round has admitted none. */
    void advance() {
        for (int passed = 0; passed < waitingByApp.size() && shares.free() > 0; passed++) {
            var turn = waitingByApp.pollFirstEntry();
            LinkedHashSet<Attempt> waiting = turn.getValue();
            Attempt next = takePlace(waiting.getFirst()) ? waiting.removeFirst() : null;
            if (!waiting.isEmpty()) {
                waitingByApp.putLast(turn.getKey(), waiting);
            }
            if (next != null) {
                passed = -1;
                admitted.accept(next);
            }
        }
    }

    private boolean takePlace(Attempt attempt) {
        Shares.Place place = shares.take(attempt.upstream().id(), attempt.app());
        if (place != null) {
            places.put(attempt, place);
        }
        return place != null;
    }
}
