package lamplighter.runner.image;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.tools.Tool;

/** Leaves the box's link to the most urgent downloads. The others hang up, and resume when those have ended. For threads that may block. */
final class RightOfWay {
    /** A download that gets less between two looks is held up elsewhere, and so holds up nobody here. */
    private static final int BUSY_BYTES = 16 << 10;

    /** Bridges the gap between two layers. */
    private static final Duration AFTERWARDS = Duration.ofSeconds(1);

    /** By {@link System#nanoTime}. */
    private final Map<Urgency, Long> busyUntil = new ConcurrentHashMap<>();

    @FunctionalInterface
    interface Download {
        void resume(Tool.Watch watch) throws IOException;
    }

    private static final class GaveWay extends IOException {
        private static final long serialVersionUID = 1;
    }

    void run(Urgency urgency, Path file, Tool.Watch watch, Download download) throws IOException {
        var bytes = new AtomicLong(file.toFile().length());
        while (true) {
            while (mustGiveWay(urgency)) {
                watch.checkFor(Tool.LOOK_GAP);
            }
            try {
                download.resume(() -> {
                    watch.check();
                    long now = file.toFile().length();
                    if (now - bytes.getAndSet(now) >= BUSY_BYTES) {
                        busyUntil.put(urgency, System.nanoTime() + AFTERWARDS.toNanos());
                    }
                    if (mustGiveWay(urgency)) {
                        throw new GaveWay();
                    }
                });
                return;
            } catch (GaveWay _) {
                // It waits above.
            }
        }
    }

    private boolean mustGiveWay(Urgency urgency) {
        return busyUntil.entrySet().stream()
                .anyMatch(other -> other.getKey().outranks(urgency) && other.getValue() - System.nanoTime() > 0);
    }
}
