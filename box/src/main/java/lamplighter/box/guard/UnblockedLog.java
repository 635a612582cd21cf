package lamplighter.box.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Stands in for the guard's standard error, so that a log that nobody reads cannot keep it from freezing apps. When
 * 1,024 lines are waiting, further ones are dropped.
 */
final class UnblockedLog extends OutputStream {
    private static final byte[] END = new byte[0];
    private static final Duration LAST_WORDS = Duration.ofMillis(500);

    private final BlockingQueue<byte[]> lines = new LinkedBlockingQueue<>(1024);
    private final Thread writer;

    private UnblockedLog(PrintStream target) {
        writer = Thread.ofPlatform().daemon().name("log").unstarted(() -> copyTo(target));
    }

    static UnblockedLog install() {
        var log = new UnblockedLog(System.err);
        log.writer.start();
        System.setErr(new PrintStream(log, false, UTF_8));
        return log;
    }

    private void copyTo(PrintStream target) {
        try {
            for (byte[] line = lines.take(); line.length > 0; line = lines.take()) {
                target.writeBytes(line);
                target.flush();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void write(int oneByte) {
        lines.offer(new byte[] {(byte) oneByte});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (length > 0) {
            lines.offer(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    /** Gives the waiting lines a moment to be written. */
    @Override
    public void close() {
        lines.offer(END);
        try {
            writer.join(LAST_WORDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
