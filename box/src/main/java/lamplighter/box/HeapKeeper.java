package lamplighter.box;

import java.time.Duration;

/**
 * Keeps an agent's heap near what is live. The serial collector grows its old generation up to the limit before it
 * collects it, and a warden's listings promote garbage all the time: 25 MB a minute at 3,000 boxes.
 */
final class HeapKeeper {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** What was live in a burst would otherwise set the mark for good, and the heap would never be given back. */
    private static final long MOST_PERIODS_BETWEEN = Duration.ofMinutes(5).dividedBy(PERIOD);

    /** With half of what is live, this covers the 6 MB young generation and keeps a warden inside its first 24 MB. */
    private static final long SLACK_BYTES = 4 << 20;

    private static final long LIVE_AT_START_BYTES = 8 << 20;

    private HeapKeeper() {}

    /** For as long as the process runs. */
    static void start() {
        Thread.ofPlatform().name("heap-keeper").daemon().start(HeapKeeper::run);
    }

    private static void run() {
        try {
            long live = LIVE_AT_START_BYTES;
            while (true) {
                awaitGarbage(live);
                System.gc();
                live = used();
            }
        } catch (InterruptedException _) {
            // Nothing interrupts it but the end of the process.
        }
    }

    private static void awaitGarbage(long live) throws InterruptedException {
        for (int i = 0; i < MOST_PERIODS_BETWEEN; i++) {
            Thread.sleep(PERIOD);
            if (used() > live + live / 2 + SLACK_BYTES) {
                return;
            }
        }
    }

    private static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
