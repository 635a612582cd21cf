package lamplighter.node.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A request's body of any size, for one thread that may block. The connection is read only while little waits here. A body that is cut
 * short or stalls fails, and never looks as if it had ended.
 */
final class StreamedBody extends InputStream {
    private static final int MOST_PIECES = 64;

    private sealed interface Piece {}

    private record Bytes(ByteBuffer rest) implements Piece {}

    private record End() implements Piece {}

    private record Cut() implements Piece {}

    private final Channel channel;
    private final Duration timeout;
    private final AtomicBoolean awaitsLeave;
    private final BlockingQueue<Piece> pieces = new LinkedBlockingQueue<>();
    private Piece current = new Bytes(ByteBuffer.allocate(0));
    private volatile boolean isUnwanted;

    /** @param awaitsLeave whether its sender waits for a 100 */
    StreamedBody(Channel channel, Duration timeout, boolean awaitsLeave) {
        this.channel = channel;
        this.timeout = timeout;
        this.awaitsLeave = new AtomicBoolean(awaitsLeave);
    }

    /** On the connection's thread, as the next two are. */
    void add(byte[] bytes, boolean isLast) {
        if (!isUnwanted) {
            pieces.add(new Bytes(ByteBuffer.wrap(bytes)));
            if (isLast) {
                pieces.add(new End());
            }
            // After its end, reading goes on, to find out whether the client has gone.
            channel.config().setAutoRead(isLast || pieces.size() < MOST_PIECES);
        }
    }

    void cut() {
        pieces.add(new Cut());
    }

    private void readOnIfThereIsRoom() {
        if (isUnwanted || pieces.size() < MOST_PIECES) {
            channel.config().setAutoRead(true);
        }
    }

    /**
     * Its request is about to be answered. The rest is read and dropped, since a close while it is being sent could lose the answer.
     * Returns false if the rest may never come, so that the connection is of no further use.
     */
    boolean dropRest() {
        isUnwanted = true;
        pieces.clear();
        cut();
        channel.eventLoop().execute(this::readOnIfThereIsRoom);
        return !awaitsLeave.getAndSet(false);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
        if (awaitsLeave.getAndSet(false)) {
            var _ = channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        while (current instanceof Bytes(ByteBuffer rest) && !rest.hasRemaining()) {
            current = next();
        }
        return switch (current) {
            case Bytes(ByteBuffer rest) -> {
                int count = Math.min(most, rest.remaining());
                rest.get(into, offset, count);
                yield count;
            }
            case End _ -> -1;
            case Cut _ -> throw new IOException("the request's body stalled, or was cut short");
        };
    }

    private Piece next() throws IOException {
        if (pieces.isEmpty()) {
            channel.eventLoop().execute(this::readOnIfThereIsRoom);
        }
        try {
            Piece next = pieces.poll(timeout.toMillis(), MILLISECONDS);
            return next == null ? new Cut() : next;
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }
}
