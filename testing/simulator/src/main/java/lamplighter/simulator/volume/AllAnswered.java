package lamplighter.simulator.volume;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.simulator.check.Violation;

/** Every call is answered once: never twice, and, when the faults are over, never not at all. */
final class AllAnswered {
    private final List<String> waiting = new ArrayList<>();

    <T> Consumer<T> expect(String call, Consumer<T> reply) {
        waiting.add(call);
        boolean[] answered = {false};
        return result -> {
            if (answered[0]) {
                throw new Violation(AllAnswered.class, call + " was answered twice");
            }
            answered[0] = true;
            waiting.remove(call);
            reply.accept(result);
        };
    }

    int waiting() {
        return waiting.size();
    }

    void check(String who) {
        if (!waiting.isEmpty()) {
            throw new Violation(AllAnswered.class, who + " still waits for " + waiting.getFirst());
        }
    }
}
