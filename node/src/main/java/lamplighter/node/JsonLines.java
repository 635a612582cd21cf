package lamplighter.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/**
 * Appends JSON objects to a file, one a line, in ASCII. Whoever has a line never waits for the disk: each thread gathers its own in
 * memory, and another thread writes them. While the disk is slow or full they wait, and beyond a bound no more are taken.
 */
public final class JsonLines {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
            .rootValueSeparator("")
            .build();
    private static final Duration GATHER = Duration.ofMillis(100);
    private static final Duration LAST_LINES = Duration.ofSeconds(2);

    /** Formatting a time costs as much as the rest of a line, and a busy edge has many lines in each second. */
    private static volatile Second lastSecond = new Second(Long.MIN_VALUE, "");

    private final LineFile file;
    private final int mostBytesWaiting;
    private final ScheduledThreadPoolExecutor writer;
    private final List<Batch> batches = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ThreadLocalUsage") // A process has one or two, for life.
    private final ThreadLocal<Batch> own = ThreadLocal.withInitial(this::newBatch);

    /** One object. */
    public interface Line {
        void writeFields(JsonGenerator json) throws IOException;
    }

    /** @param text up to its decimal point */
    private record Second(long number, String text) {}

    /** @param mostBytesWaiting for each thread that offers lines, beside those that are being written */
    public JsonLines(String name, int mostBytesWaiting, LineFile file) {
        this.file = file;
        this.mostBytesWaiting = mostBytesWaiting;
        writer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name(name).factory());
        writer.setKeepAliveTime(1, MINUTES);
        writer.allowCoreThreadTimeOut(true);
    }

    /** As in the node's own log. */
    public static String time(long epochMillis) {
        Second second = lastSecond;
        long number = Math.floorDiv(epochMillis, 1000);
        if (second.number() != number) {
            second = new Second(
                    number, LogFormat.TIME.format(Instant.ofEpochSecond(number)).replace(".000Z", "."));
            lastSecond = second;
        }
        int millis = Math.floorMod(epochMillis, 1000);
        return second.text() + (millis < 10 ? "00" : millis < 100 ? "0" : "") + millis + "Z";
    }

    /** False if too much is waiting. */
    public boolean offer(Line line) {
        return own.get().add(line);
    }

    /** For a process that is ending: gives the waiting lines a moment to be written. */
    public void flush() {
        CompletableFuture.runAsync(() -> batches.forEach(Batch::write), writer)
                .completeOnTimeout(null, LAST_LINES.toMillis(), MILLISECONDS)
                .join();
    }

    private Batch newBatch() {
        try {
            var batch = new Batch();
            batches.add(batch);
            return batch;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One thread's lines. Its lock is never held across a write to the file. */
    private final class Batch {
        private final ByteArrayBuilder bytes = new ByteArrayBuilder();
        private final JsonGenerator json;
        private boolean isDue;

        Batch() throws IOException {
            json = JSON.createGenerator(bytes);
        }

        synchronized boolean add(Line line) {
            if (bytes.size() + json.getOutputBuffered() >= mostBytesWaiting) {
                return false;
            }
            try {
                json.writeStartObject();
                line.writeFields(json);
                json.writeEndObject();
                json.writeRaw('\n');
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (!isDue) {
                isDue = true;
                var _ = writer.schedule(this::write, GATHER.toMillis(), MILLISECONDS);
            }
            return true;
        }

        void write() {
            file.append(take());
        }

        private synchronized byte[] take() {
            try {
                json.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            byte[] lines = bytes.toByteArray();
            bytes.reset();
            isDue = false;
            return lines;
        }
    }
}
