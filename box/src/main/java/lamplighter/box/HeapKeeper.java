package lamplighter.box;

import java.time.Duration;

/**
 * Keeps an agent's heap near what is live. The serial collector grows its old generation up to the limit before it
 * collects it, and a warden's listings promote garbage all the time: 25 MB a minute at 3,000 boxes.
 */
final class HeapKeeper {
    private static final Duration PERIOD = Duration.ofSeconds(5);
    private static final long SLACK_BYTES = 16 << 20;

    private HeapKeeper() {}

    /** For as long as the process runs. */
    static void start() {
        Thread.ofPlatform().name("heap-keeper").daemon().start(HeapKeeper::run);
    }

    private static void run() {
        try {
            long live = SLACK_BYTES / 2;
            while (true) {
                Thread.sleep(PERIOD);
                if (used() > 2 * live + SLACK_BYTES) {
                    System.gc();
                    live = used();
                }
            }
        } catch (InterruptedException _) {
            // Nothing interrupts it but the end of the process.
        }
    }

    private static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
