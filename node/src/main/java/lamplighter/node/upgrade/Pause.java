package lamplighter.node.upgrade;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps a thread between two of its tasks. Meanwhile its state is the caller's to use, and whatever is given to it waits. */
public final class Pause {
    private final CompletableFuture<Runnable> over = new CompletableFuture<>();

    /** Returns once the thread has run its earlier tasks, and stands still. */
    public Pause(Executor thread) {
        var still = new CompletableFuture<Void>();
        thread.execute(() -> {
            still.complete(null);
            over.join().run();
        });
        still.join();
    }

    public void end() {
        endWith(() -> {});
    }

    /** The thread runs that before anything else. */
    public void endWith(Runnable first) {
        over.complete(first);
    }
}
