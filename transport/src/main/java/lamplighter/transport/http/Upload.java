package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * A request's body on its way upstream. Until the request is committed to one upstream, a copy of what was sent is
 * kept, so that a refused request can go elsewhere whole. Reading stops once the copy is over {@link #KEPT_BYTES}.
 */
final class Upload {
    static final int KEPT_BYTES = 32 * 1024;

    private final int keptBytes;
    private @Nullable ByteBuf kept;
    private @Nullable Outbound sink;
    private boolean committed;
    private boolean ended;
    private long receivedBytes;

    /** A body that is known not to fit is read no further than it takes to see that it has begun. */
    Upload(long statedBytes) {
        keptBytes = statedBytes > KEPT_BYTES ? 0 : KEPT_BYTES;
    }

    /** Takes ownership of the bytes. */
    void add(ByteBuf bytes, boolean last) {
        ended = last;
        receivedBytes += bytes.readableBytes();
        if (!committed && bytes.isReadable()) {
            // On the heap: copies that grow and then wait would fragment the pooled buffers.
            kept = kept == null ? Unpooled.buffer(bytes.readableBytes()) : kept;
            kept.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
        }
        if (sink != null && bytes.isReadable()) {
            sink.write(new DefaultHttpContent(bytes));
        } else {
            bytes.release();
        }
        if (sink != null && last) {
            sink.write(LastHttpContent.EMPTY_LAST_CONTENT);
        }
    }

    /** Sends the body from its first byte. */
    void sendTo(Outbound outbound) {
        sink = outbound;
        if (kept != null) {
            outbound.write(new DefaultHttpContent(kept.copy()));
        }
        if (ended) {
            outbound.write(LastHttpContent.EMPTY_LAST_CONTENT);
        }
    }

    void stopSending() {
        sink = null;
    }

    /** The body will not be needed again. */
    void commit() {
        committed = true;
        if (kept != null) {
            kept.release();
            kept = null;
        }
    }

    boolean isCommitted() {
        return committed;
    }

    boolean hasEnded() {
        return ended;
    }

    long receivedBytes() {
        return receivedBytes;
    }

    boolean hasRoom() {
        return committed ? sink == null || sink.isWritable() : receivedBytes <= keptBytes;
    }
}
