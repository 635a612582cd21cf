package lamplighter.cli.common;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds a command's large calls of one kind, however many volumes it copies. On a slow link, more at once would all be late, and all be sent
 * again. A call that waits here looks late too, so its copies join it. The callers' own bounds limit the queue.
 */
final class Transfers<R> {
    private record Waiting<R>(Consumer<Consumer<R>> send, List<Consumer<R>> replies) {}

    private final SequencedMap<String, Waiting<R>> waiting = new LinkedHashMap<>();
    private int free;

    Transfers(int atOnce) {
        free = atOnce;
    }

    /** @param key of an object that never changes, so that any call for it will do for another */
    void call(String key, Consumer<Consumer<R>> send, Consumer<R> reply) {
        waiting.computeIfAbsent(key, _ -> new Waiting<>(send, new ArrayList<>()))
                .replies()
                .add(reply);
        sendMore();
    }

    private void sendMore() {
        while (free > 0 && !waiting.isEmpty()) {
            Waiting<R> next = waiting.pollFirstEntry().getValue();
            free--;
            next.send().accept(result -> {
                free++;
                sendMore();
                next.replies().forEach(reply -> reply.accept(result));
            });
        }
    }
}
