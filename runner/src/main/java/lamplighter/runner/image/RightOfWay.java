package lamplighter.runner.image;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.tools.Tool;

/**
 * Leaves the box's link to the most urgent downloads. The others hang up, and resume when those have ended. A customer chooses how fast
 * and how long its registry sends, so each fetch gives way only for so long in all. For threads that may block.
 */
final class RightOfWay {
    /** Downloads that get less are held up elsewhere, and so hold up nobody here. */
    private static final long BUSY_BYTES_A_SECOND = 320 << 10;

    /** What comes faster than that rate builds up a lead. The link counts as busy while the lead is longer than this. */
    private static final Duration BUSY_LEAD = Duration.ofMillis(250);

    /** The second beyond it bridges the gap between two layers. */
    private static final Duration LONGEST_LEAD = BUSY_LEAD.plusSeconds(1);

    /** Somebody waits for the fetch, or soon will. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** As long as a failover may take. */
    private static final Duration STANDING_PATIENCE = Duration.ofMinutes(1);

    /** By {@link System#nanoTime}. */
    private final Map<Urgency, Long> leadEnds = new ConcurrentHashMap<>();

    @FunctionalInterface
    interface Download {
        void resume(Tool.Watch watch) throws IOException;
    }

    private static final class GaveWay extends IOException {
        private static final long serialVersionUID = 1;
    }

    Place placeFor(Urgency urgency) {
        return new Place(urgency, urgency == Urgency.STANDING ? STANDING_PATIENCE : PATIENCE);
    }

    /** That of one fetch, for all its layers. */
    final class Place {
        private final Urgency urgency;
        private final AtomicLong looksLeft;

        Place(Urgency urgency, Duration patience) {
            this.urgency = urgency;
            looksLeft = new AtomicLong(patience.dividedBy(Tool.LOOK_GAP));
        }

        void run(Path file, Tool.Watch watch, Download download) throws IOException {
            var bytes = new AtomicLong(file.toFile().length());
            while (true) {
                while (mustGiveWay()) {
                    looksLeft.decrementAndGet();
                    watch.checkFor(Tool.LOOK_GAP);
                }
                try {
                    download.resume(() -> {
                        watch.check();
                        long now = file.toFile().length();
                        count(Math.max(0, now - bytes.getAndSet(now)));
                        if (mustGiveWay()) {
                            throw new GaveWay();
                        }
                    });
                    return;
                } catch (GaveWay _) {
                    looksLeft.decrementAndGet();
                }
            }
        }

        private void count(long bytes) {
            long gained =
                    Duration.ofSeconds(bytes).dividedBy(BUSY_BYTES_A_SECOND).toNanos();
            leadEnds.compute(urgency, (_, ends) -> {
                long now = System.nanoTime();
                return now + Math.min(LONGEST_LEAD.toNanos(), gained + (ends == null ? 0 : Math.max(0, ends - now)));
            });
        }

        private boolean mustGiveWay() {
            return looksLeft.get() > 0
                    && leadEnds.entrySet().stream()
                            .anyMatch(other -> other.getKey().outranks(urgency)
                                    && other.getValue() - System.nanoTime() > BUSY_LEAD.toNanos());
        }
    }
}
