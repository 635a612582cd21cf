package lamplighter.node;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * JSON lines between two processes of one node. The kernel closes the pipe when either dies, which is how the other finds out.
 * Sending never blocks, so neither can hold up the other.
 *
 * <p>An end can be {@linkplain #hold held} between two messages. Another process can then carry on with its descriptors.
 */
public final class MessagePipe<Out> {
    private static final System.Logger LOG = System.getLogger(MessagePipe.class.getName());

    /** Far more than all the runs and requests of a box can cause. Beyond it the peer counts as dead. */
    private static final int MAX_QUEUED = 65_536;

    private final int input;
    private final int output;
    private final BlockingDeque<Out> outbox = new LinkedBlockingDeque<>(MAX_QUEUED);
    private final AtomicInteger unsent = new AtomicInteger();
    private final CompletableFuture<Void> broken = new CompletableFuture<>();
    private final Thread writer =
            Thread.ofPlatform().daemon().name("pipe-write").unstarted(this::write);

    /** Taken while bytes have left the kernel and are not yet delivered. */
    private final Semaphore reading = new Semaphore(1, true);

    private boolean held;
    private volatile boolean closed;

    /** Takes both descriptors, which may be the same. Messages wait until it is opened. */
    public MessagePipe(int input, int output) {
        this.input = input;
        this.output = output;
    }

    /** @param received is called on the pipe's own thread */
    public <In> void open(Class<In> incoming, Consumer<In> received) {
        Thread.ofPlatform().daemon().name("pipe-read").start(() -> read(incoming, received));
        writer.start();
    }

    /** Completes once all that the dead peer said has been delivered. Never, if this end was closed first. */
    public CompletableFuture<Void> broken() {
        return broken;
    }

    public void send(Out message) {
        if (!closed) {
            unsent.incrementAndGet();
            if (!outbox.offer(message)) {
                broken.complete(null);
            }
        }
    }

    /** Puts these ahead of all that waits. Only before it is opened. */
    public void sendFirst(List<Out> messages) {
        unsent.addAndGet(messages.size());
        if (!messages.reversed().stream().allMatch(outbox::offerFirst)) {
            broken.complete(null);
        }
    }

    /** Waits for what was sent to reach the kernel. False if it has not by then. */
    public boolean flush(Duration patience) throws InterruptedException {
        LocalTick deadline = BootClock.now().plus(patience);
        while (unsent.get() > 0 && !broken.isDone() && BootClock.now().isBefore(deadline)) {
            Thread.sleep(1);
        }
        return unsent.get() == 0;
    }

    /** Flushes, and reads no more until {@link #release}. False if the peer has left a message unfinished, or unread. */
    public synchronized boolean hold(Duration patience) throws InterruptedException {
        held = held || reading.tryAcquire(patience.toNanos(), NANOSECONDS);
        return held && flush(patience);
    }

    public synchronized void release() {
        if (held) {
            held = false;
            reading.release();
        }
    }

    /** Only for one that was opened. */
    public void close() {
        closed = true;
        release();
        writer.interrupt();
    }

    private <In> void read(Class<In> incoming, Consumer<In> received) {
        var line = new ByteArrayOutputStream();
        try {
            boolean more = true;
            while (more && !closed) {
                Descriptors.awaitInput(input);
                reading.acquireUninterruptibly();
                try {
                    do {
                        byte[] bytes = closed ? new byte[0] : Descriptors.read(input);
                        more = bytes.length > 0;
                        for (byte next : bytes) {
                            line.write(next);
                            if (next == '\n') {
                                deliver(line.toByteArray(), incoming, received);
                                line = new ByteArrayOutputStream();
                            }
                        }
                    } while (more && line.size() > 0);
                } finally {
                    reading.release();
                }
            }
        } catch (SystemCall.Failure _) {
            // A socket is reset if its peer died with messages unread.
        } catch (IOException e) {
            LOG.log(WARNING, "the pipe to another process of this node failed: " + e.getMessage());
        } finally {
            if (!closed) {
                broken.complete(null);
            }
        }
    }

    private static <In> void deliver(byte[] line, Class<In> incoming, Consumer<In> received) throws IOException {
        // Anything else is the JVM's own output, which some of its flags send to standard output.
        if (line[0] == '{') {
            received.accept(Json.decode(line, incoming).orElseThrow(() -> new IOException("a message was garbled")));
        }
    }

    private void write() {
        try {
            while (true) {
                byte[] message = Json.encode(outbox.take());
                byte[] line = Arrays.copyOf(message, message.length + 1);
                line[message.length] = '\n';
                try {
                    Descriptors.write(output, line);
                } catch (IOException _) {
                    // The reader reports the peer's death, once it has passed on all that the peer said.
                }
                unsent.decrementAndGet();
            }
        } catch (InterruptedException _) {
            reading.acquireUninterruptibly(); // The numbers may be reused at once, so no read must be about to begin.
            IntStream.of(input, output).distinct().forEach(Descriptors::close);
            reading.release();
        }
    }
}
