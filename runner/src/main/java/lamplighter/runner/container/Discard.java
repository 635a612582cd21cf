package lamplighter.runner.container;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import lamplighter.runner.run.Enclosure;

/** Ends an enclosure that no run has adopted. */
final class Discard {
    private static final Duration LOOK_GAP = Duration.ofMillis(20);

    private Discard() {}

    /** Returns at once. The task follows on another thread, when no process is left. */
    static void enclosure(Enclosure enclosure, Runnable then) {
        enclosure.kill();
        Thread.startVirtualThread(() -> {
            while (!enclosure.isEmpty()) {
                LockSupport.parkNanos(LOOK_GAP.toNanos());
            }
            enclosure.remove();
            then.run();
        });
    }
}
