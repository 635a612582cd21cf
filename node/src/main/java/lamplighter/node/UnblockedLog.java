package lamplighter.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands in for standard error, so that a log that nobody reads cannot hold up a beat, a request or a freeze. When
 * 1,024 lines are waiting, further ones are dropped, and counted in the log once it moves again.
 */
final class UnblockedLog extends OutputStream {
    private static final byte[] END = new byte[0];
    private static final Duration LAST_WORDS = Duration.ofMillis(500);
    private static final UnblockedLog LOG = new UnblockedLog(System.err);

    private final BlockingQueue<byte[]> lines = new LinkedBlockingQueue<>(1024);
    private final AtomicLong dropped = new AtomicLong();
    private final Thread writer;

    private UnblockedLog(PrintStream target) {
        writer = Thread.ofPlatform().daemon().name("log").unstarted(() -> copyTo(target));
    }

    static synchronized void install() {
        if (!LOG.writer.isAlive()) {
            LOG.writer.start();
            System.setErr(new PrintStream(LOG, false, UTF_8));
            Runtime.getRuntime().addShutdownHook(new Thread(UnblockedLog::finish));
        }
    }

    /** For a process that is ending: gives the waiting lines, if any, a moment to be written. */
    static void finish() {
        LOG.lines.offer(END);
        try {
            LOG.writer.join(LAST_WORDS.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyTo(PrintStream target) {
        try {
            for (byte[] line = lines.take(); line.length > 0; line = lines.take()) {
                target.writeBytes(line);
                target.flush();
                if (lines.isEmpty() && dropped.get() > 0) {
                    System.getLogger("lamplighter.log")
                            .log(
                                    Level.WARNING,
                                    dropped.getAndSet(0) + " lines were dropped: the log was not read in time");
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (length > 0 && !lines.offer(Arrays.copyOfRange(bytes, offset, offset + length))) {
            dropped.incrementAndGet();
        }
    }
}
