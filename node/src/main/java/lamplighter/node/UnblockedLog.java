package lamplighter.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands in for standard error, so that a log that nobody reads cannot hold up a beat, a request or a freeze. When
 * 1,024 of the node's lines are waiting, or 4 MiB of its apps', further ones are dropped, and counted in the log once it moves again.
 */
public final class UnblockedLog extends OutputStream {
    private static final int APP_BYTES = 4 << 20;
    private static final Duration LAST_WORDS = Duration.ofMillis(500);
    private static final UnblockedLog LOG = over(System.err);
    private static final PrintStream STREAM = new PrintStream(LOG, false, UTF_8);

    private final BlockingQueue<Line> lines = new LinkedBlockingQueue<>();
    private final Semaphore ownRoom = new Semaphore(1024);
    private final Semaphore appsRoom = new Semaphore(APP_BYTES);
    private final AtomicLong dropped = new AtomicLong();
    private final Semaphore marksReached = new Semaphore(0);

    /** An empty one is a mark. */
    private record Line(byte[] bytes, Semaphore room, int cost) {}

    private UnblockedLog() {}

    private static UnblockedLog over(PrintStream target) {
        var log = new UnblockedLog();
        Thread.ofPlatform().daemon().name("log").start(() -> log.copyTo(target));
        return log;
    }

    static PrintStream stream() {
        return STREAM;
    }

    /** For a process of our own: all that it writes to standard error comes here. */
    static void install() {
        System.setErr(STREAM);
        Runtime.getRuntime().addShutdownHook(new Thread(UnblockedLog::finish));
    }

    /** For a node that is ending: gives the waiting lines, if any, a moment to be written. */
    public static void finish() {
        LOG.marksReached.drainPermits();
        LOG.lines.add(new Line(new byte[0], LOG.ownRoom, 0));
        try {
            var _ = LOG.marksReached.tryAcquire(LAST_WORDS.toMillis(), MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyTo(PrintStream target) {
        try {
            while (true) {
                Line line = lines.take();
                line.room().release(line.cost());
                target.writeBytes(line.bytes());
                target.flush();
                if (line.bytes().length == 0) {
                    marksReached.release();
                } else if (lines.isEmpty() && dropped.get() > 0) {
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
        if (length > 0) {
            add(new Line(Arrays.copyOfRange(bytes, offset, offset + length), ownRoom, 1));
        }
    }

    static void addAppLine(String line) {
        byte[] bytes = (line + "\n").getBytes(UTF_8);
        LOG.add(new Line(bytes, LOG.appsRoom, bytes.length));
    }

    private void add(Line line) {
        if (line.room().tryAcquire(line.cost())) {
            lines.add(line);
        } else {
            dropped.incrementAndGet();
        }
    }
}
