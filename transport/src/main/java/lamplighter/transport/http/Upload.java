package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * A request's body on its way upstream. Until the request is committed to one upstream, a copy of what was sent is
 * kept, so that a refused request can go elsewhere whole. Reading stops once the copy is over {@link #KEPT_BYTES}.
 */
final class Upload {
    private static final int KEPT_BYTES = 32 * 1024;

    private final HttpRequest head;
    private final int keptBytes;
    private final boolean small;
    private @Nullable ByteBuf kept;
    private @Nullable Outbound sink;
    private boolean committed;
    private boolean ended;
    private long receivedBytes;

    Upload(HttpRequest head) {
        this.head = head;
        long statedBytes = HttpUtil.getContentLength(head, 0L);
        boolean chunked = HttpUtil.isTransferEncodingChunked(head);
        // A body that is known not to fit is read no further than it takes to see that it has begun.
        keptBytes = statedBytes > KEPT_BYTES ? 0 : KEPT_BYTES;
        small = !chunked && statedBytes <= KEPT_BYTES;
        ended = !chunked && statedBytes == 0;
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

    /** Sends the head, and the body from its first byte. A whole request in one piece is the cheaper write. */
    void sendTo(Outbound outbound) {
        sink = outbound;
        if (ended) {
            ByteBuf body = kept == null ? Unpooled.EMPTY_BUFFER : kept.copy();
            outbound.write(new DefaultFullHttpRequest(
                    head.protocolVersion(),
                    head.method(),
                    head.uri(),
                    body,
                    head.headers(),
                    EmptyHttpHeaders.INSTANCE,
                    false));
            return;
        }
        outbound.write(head);
        if (kept != null) {
            outbound.write(new DefaultHttpContent(kept.copy()));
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

    /** Whether all of the body is sure to fit in the copy. */
    boolean isSmall() {
        return small;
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
