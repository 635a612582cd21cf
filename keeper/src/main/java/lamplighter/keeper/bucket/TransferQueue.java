package lamplighter.keeper.bucket;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Failure;

/**
 * Keeps the requests in flight for all volumes together within a {@link Window}, and gives each free place to the volume that has waited longest for one.
 * A volume bounds its own calls, so the queue holds a few dozen for each.
 *
 * <p>To its caller, a request that waits here looks stalled, and is sent again. So only one copy of a call may wait, and it is
 * dropped when an earlier copy is answered. Otherwise a long queue would feed itself. Short of CPU or bandwidth, all that is in flight
 * looks stalled too. So a volume has only one call at a time in flight twice. It is for one thread.
 */
final class TransferQueue {
    private static final Failure NEEDLESS =
            new Failure(Failure.Kind.UNAVAILABLE, "another copy of the call is ahead of it");

    private record Call(Object volume, String subject) {}

    private record Waiting(Runnable send, Consumer<Failure> unsent) {}

    private final LinkedHashMap<Object, LinkedHashMap<String, Waiting>> volumes = new LinkedHashMap<>();
    private final Multiset<Call> inFlight = HashMultiset.create();

    /** For each volume, the unanswered call of which several copies are in flight. */
    private final Map<Object, String> doubled = new HashMap<>();

    private final Window window;

    TransferQueue(Window window) {
        this.window = window;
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
            int left = inFlight.remove(new Call(volume, subject), 1) - 1;
            if (left < 2 || !(result instanceof Failure)) {
                doubled.remove(volume, subject);
            }
            reply.accept(result);
            if (!(result instanceof Failure)) {
                dropCopy(volume, subject);
                window.answered(inFlight.size(), !volumes.isEmpty());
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
        while (window.admits(inFlight.size()) && !volumes.isEmpty()) {
            var first = volumes.pollFirstEntry();
            var next = first.getValue().pollFirstEntry();
            if (!first.getValue().isEmpty()) {
                volumes.putLast(first.getKey(), first.getValue());
            }
            send(new Call(first.getKey(), next.getKey()), next.getValue());
        }
    }

    private void send(Call call, Waiting copy) {
        if (inFlight.contains(call)
                && !doubled.computeIfAbsent(call.volume(), _ -> call.subject()).equals(call.subject())) {
            copy.unsent().accept(NEEDLESS);
        } else {
            inFlight.add(call);
            copy.send().run();
        }
    }
}
