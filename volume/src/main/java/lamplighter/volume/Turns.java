package lamplighter.volume;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Runs tasks in order, a few at a time. */
final class Turns {
    private final Deque<Consumer<Runnable>> waiting = new ArrayDeque<>();
    private int free;
    private boolean starting;

    Turns(int width) {
        free = width;
    }

    /** The task ends its turn by running its argument, once. */
    void take(Consumer<Runnable> task) {
        waiting.add(task);
        startMore();
    }

    private void startMore() {
        // A task that ends at once comes back here. The loop carries on for it, without recursion.
        if (starting) {
            return;
        }
        starting = true;
        while (free > 0 && !waiting.isEmpty()) {
            free--;
            waiting.remove().accept(() -> {
                free++;
                startMore();
            });
        }
        starting = false;
    }
}
