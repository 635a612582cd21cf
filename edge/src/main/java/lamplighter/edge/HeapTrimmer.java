package lamplighter.edge;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Gives back the heap that a burst took. G1 shrinks only after marking it, and marks only one that is filling or idle,
 * so under steady traffic it would keep the size of the worst outage for good. The launcher makes this concurrent.
 */
final class HeapTrimmer implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(30);
    /** The collections after a marking empty the regions that it found sparse. A new marking would call them off. */
    private static final int COLLECTIONS_BETWEEN = 3;

    private final Thread thread =
            Thread.ofPlatform().name("heap-trimmer").daemon().start(HeapTrimmer::run);

    private static void run() {
        try {
            long due = 0;
            while (true) {
                Thread.sleep(PERIOD);
                if (collections() >= due) {
                    System.gc();
                    due = collections() + COLLECTIONS_BETWEEN;
                }
            }
        } catch (InterruptedException _) {
            // The edge is closing.
        }
    }

    private static long collections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
