package lamplighter.runner.output;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import lamplighter.node.BootClock;
import lamplighter.node.SystemCall;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.OutputLine.Kind;
import lamplighter.runner.linux.Linux;
import lamplighter.runner.process.Pipe;
import org.jspecify.annotations.Nullable;

/**
 * A child's standard output and error. Give them to {@link RunOutput#read}, whose one thread reads both until their last writer has gone.
 * Close this once the child has started: that gives up only this process's ends for writing.
 */
public final class OutputPipes implements AutoCloseable {
    private static final List<Kind> STREAMS = List.of(Kind.STDOUT, Kind.STDERR);
    private static final int READ_BYTES = 8192;
    private static final int POLLIN = 1;
    private static final int POLL_ENTRY_BYTES = 8;
    private static final int REVENTS_OFFSET = 6;

    /** Lines that will be dropped gather for this long, so that an app's small writes do not cost a read each. */
    private static final Duration GATHER = Duration.ofMillis(1);

    private final Pipe stdout;
    private final Pipe stderr;

    public OutputPipes() throws IOException {
        stdout = Pipe.open();
        try {
            stderr = Pipe.open();
        } catch (IOException e) {
            Linux.close(stdout.readEnd());
            Linux.close(stdout.writeEnd());
            throw e;
        }
    }

    public Redirect stdout() {
        return stdout.redirect();
    }

    public Redirect stderr() {
        return stderr.redirect();
    }

    /** Waits for one byte of the standard output, and drops it. False at its end. Only before the reading begins. */
    public boolean skipByte() throws IOException {
        try (var arena = Arena.ofConfined()) {
            return SystemCall.READ.call(stdout.readEnd(), arena.allocate(1), 1) > 0;
        }
    }

    @Override
    public void close() {
        Linux.close(stdout.writeEnd());
        Linux.close(stderr.writeEnd());
    }

    void stopReading() {
        Linux.close(stdout.readEnd());
        Linux.close(stderr.readEnd());
    }

    /** @param ended is told of each stream, after its last line */
    void copyTo(RateLimit limit, Consumer<Kind> ended) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment polled = arena.allocateFrom(JAVA_INT, stdout.readEnd(), POLLIN, stderr.readEnd(), POLLIN);
            MemorySegment buffer = arena.allocate(READ_BYTES);
            byte[] bytes = new byte[READ_BYTES];
            for (int open = STREAMS.size(); open > 0; ) {
                await(polled, limit.due());
                limit.tick(BootClock.now());
                int longest = 0;
                for (int i = 0; i < STREAMS.size(); i++) {
                    long entry = (long) i * POLL_ENTRY_BYTES;
                    if (polled.get(JAVA_SHORT, entry + REVENTS_OFFSET) == 0) {
                        continue;
                    }
                    int length = (int) SystemCall.READ.call(polled.get(JAVA_INT, entry), buffer, READ_BYTES);
                    if (length > 0) {
                        MemorySegment.copy(buffer, JAVA_BYTE, 0, bytes, 0, length);
                        limit.take(STREAMS.get(i), bytes, length, BootClock.now());
                        longest = Math.max(longest, length);
                    } else {
                        polled.set(JAVA_INT, entry, -1);
                        open--;
                        limit.finish(STREAMS.get(i));
                        ended.accept(STREAMS.get(i));
                    }
                }
                if (limit.due() != null && longest < READ_BYTES / 2) {
                    LockSupport.parkNanos(GATHER.toNanos());
                }
            }
        }
    }

    private static void await(MemorySegment polled, @Nullable LocalTick due) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment timeout = MemorySegment.NULL;
            if (due != null) {
                Duration left = due.leftAt(BootClock.now());
                timeout = arena.allocateFrom(JAVA_LONG, left.toSeconds(), left.toNanosPart());
            }
            SystemCall.PPOLL.call(polled, STREAMS.size(), timeout);
        }
    }
}
