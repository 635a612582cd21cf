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

    /**
     * For as long as the process runs, it looks once in each period.
     *
     * @param burstBytes how much more garbage it leaves while the heap grows fast, since what it gave back would be taken again at once
     */
    public static void start(Duration period, long burstBytes) {
        Thread.ofPlatform().name("heap-keeper").daemon().start(() -> run(period, burstBytes));
    }

    private static void run(Duration period, long burstBytes) {
        try {
            long live = LIVE_AT_START_BYTES;
            while (true) {
                awaitGarbage(live, period, burstBytes);
                System.gc();
                live = used();
            }
        } catch (InterruptedException _) {
            // Nothing interrupts it but the end of the process.
        }
    }

    private static void awaitGarbage(long live, Duration period, long burstBytes) throws InterruptedException {
        long before = live;
        for (long left = LONGEST_BETWEEN.dividedBy(period); left > 0; left--) {
            Thread.sleep(period);
            long used = used();
            if (used > live + live / 2 + SLACK_BYTES + (used - before > SLACK_BYTES ? burstBytes : 0)) {
                return;
            }
            before = used;
        }
    }

    private static long used() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
