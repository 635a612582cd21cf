package lamplighter.edge;

import java.time.Duration;

/**
 * Gives back the heap that a burst took. G1 shrinks only after marking it, and marks only one that is filling or idle,
 * so under steady traffic it would keep the size of the worst outage for good. The launcher makes this concurrent.
 */
final class HeapTrimmer implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(30);

    private final Thread thread =
            Thread.ofPlatform().name("heap-trimmer").daemon().start(HeapTrimmer::run);

    private static void run() {
        try {
            while (true) {
                Thread.sleep(PERIOD);
                System.gc();
            }
        } catch (InterruptedException _) {
            // The edge is closing.
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
