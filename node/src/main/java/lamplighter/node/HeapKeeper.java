package lamplighter.node;

import java.time.Duration;

/**
 * Keeps a process's heap near what is live. The serial collector grows its old generation up to the limit before it
 * collects it, and a warden's listings promote garbage all the time: 25 MB a minute at 3,000 boxes.
 */
public final class HeapKeeper {
    /** What was live in a burst would otherwise set the mark for good, and the heap would never be given back. */
    private static final Duration LONGEST_BETWEEN = Duration.ofMinutes(5);

    /** With half of what is live, this covers the 6 MB young generation and keeps a warden inside its first 24 MB. */
    private static final long SLACK_BYTES = 4 << 20;

    private static final long LIVE_AT_START_BYTES = 8 << 20;

    private HeapKeeper() {}

    /** For as long as the process runs, it looks once in each period. */
    public static void start(Duration period) {
        Thread.ofPlatform().name("heap-keeper").daemon().start(() -> run(period));
    }

    private static void run(Duration period) {
        try {
            long live = LIVE_AT_START_BYTES;
            while (true) {
                awaitGarbage(live, period);
                System.gc();
                live = used();
            }
        } catch (InterruptedException _) {
            // Nothing interrupts it but the end of the process.
        }
    }

    private static void awaitGarbage(long live, Duration period) throws InterruptedException {
        for (long left = LONGEST_BETWEEN.dividedBy(period); left > 0; left--) {
            Thread.sleep(period);
            if (used() > live + live / 2 + SLACK_BYTES) {
                return;
            }
        }
    }

    private static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
