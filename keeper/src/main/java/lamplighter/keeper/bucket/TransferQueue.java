package lamplighter.keeper.bucket;

import java.util.LinkedHashMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Failure;

/**
 * Bounds the requests in flight for all volumes together, and gives each free place to the volume that has waited longest for one.
 * A volume bounds its own calls, so the queue holds a few dozen for each.
 *
 * <p>To its caller, a request that waits here looks stalled, and is sent again. So only one copy of a call may wait, and it is
 * dropped when an earlier copy is answered. Otherwise a long queue would feed itself. It is for one thread.
 */
final class TransferQueue {
    private static final Failure NEEDLESS =
            new Failure(Failure.Kind.UNAVAILABLE, "another copy of the call is ahead of it");

    private record Waiting(Runnable send, Consumer<Failure> unsent) {}

    private final LinkedHashMap<Object, LinkedHashMap<String, Waiting>> volumes = new LinkedHashMap<>();
    private int free;

    TransferQueue(int atOnce) {
        free = atOnce;
    }

    /**
     * Exactly one of {@code reply} and {@code unsent} is called.
     *
     * @param subject the same for all copies of a call
     * @param send answers later, never within the call
     */
    <R> void add(
            Object volume, String subject, Consumer<Consumer<R>> send, Consumer<R> reply, Consumer<Failure> unsent) {
        Consumer<R> done = result -> {
            free++;
            reply.accept(result);
            if (!(result instanceof Failure)) {
                dropCopy(volume, subject);
            }
            sendMore();
        };
        var calls = volumes.computeIfAbsent(volume, _ -> new LinkedHashMap<>());
        if (calls.putIfAbsent(subject, new Waiting(() -> send.accept(done), unsent)) != null) {
            unsent.accept(NEEDLESS);
        }
        sendMore();
    }

    private void dropCopy(Object volume, String subject) {
        var calls = volumes.get(volume);
        Waiting copy = calls == null ? null : calls.remove(subject);
        if (calls != null && calls.isEmpty()) {
            volumes.remove(volume);
        }
        if (copy != null) {
            copy.unsent().accept(NEEDLESS);
        }
    }

    private void sendMore() {
        while (free > 0 && !volumes.isEmpty()) {
            var first = volumes.pollFirstEntry();
            Waiting next = first.getValue().pollFirstEntry().getValue();
            if (!first.getValue().isEmpty()) {
                volumes.putLast(first.getKey(), first.getValue());
            }
            free--;
            next.send().run();
        }
    }
}
