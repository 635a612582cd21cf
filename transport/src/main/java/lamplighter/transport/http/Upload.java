package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderValues.CHUNKED;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * A request's body on its way upstream. Until the request is committed to one upstream, a copy of what was sent is
 * kept, so that a refused request can go elsewhere whole. Reading stops once the copy is over {@link #KEPT_BYTES},
 * unless it has a {@link Spool} to go to.
 *
 * <p>No byte goes upstream outside the framing that the head states: it is put in a chunk, or counted against the length.
 */
final class Upload {
    private static final int KEPT_BYTES = 32 * 1024;

    private final HttpRequest head;
    private final boolean chunked;
    private final long statedBytes;
    private final int keptBytes;
    private boolean small;
    private @Nullable ByteBuf kept;
    private @Nullable Spool spool;
    private @Nullable Outbound sink;
    private boolean committed;
    private boolean ended;
    private long receivedBytes;

    Upload(HttpRequest head) {
        this.head = head;
        HttpHeaders headers = head.headers();
        chunked = headers.contains(TRANSFER_ENCODING);
        statedBytes = Headers.statedLength(headers);
        if (chunked) {
            headers.remove(CONTENT_LENGTH).set(TRANSFER_ENCODING, CHUNKED);
        }
        // A body that is known not to fit is read no further than it takes to see that it has begun.
        keptBytes = statedBytes > KEPT_BYTES ? 0 : KEPT_BYTES;
        small = !chunked && statedBytes <= KEPT_BYTES;
        ended = !chunked && statedBytes == 0;
    }

    /** Whether the piece agrees with the stated length, whatever the decoder made of the head. */
    boolean fits(int bytes, boolean last) {
        return chunked || (last ? receivedBytes + bytes == statedBytes : receivedBytes + bytes < statedBytes);
    }

    /** Takes ownership of the bytes, which must {@link #fits fit}. */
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
        } else if (last && chunked && !committed) {
            // Python's own server and uWSGI give an app no chunked body, so a length is stated wherever it is known.
            head.headers().remove(TRANSFER_ENCODING).set(CONTENT_LENGTH, receivedBytes);
            small = spool == null;
        }
        if (spool != null && kept != null && kept.readableBytes() > KEPT_BYTES) {
            ByteBuf full = kept;
            kept = null;
            spool.append(full);
        }
    }

    /** From here on the whole body is read before any is sent. */
    void gatherIn(Spool newSpool) {
        spool = newSpool;
    }

    boolean isGathered() {
        return ended && spool != null && spool.isWritten();
    }

    /** Whether it would go upstream in chunks, if it went now. */
    boolean lacksLength() {
        return chunked && !ended;
    }

    /** Sends the head, and the body from its first byte. A whole request in one piece is the cheaper write. */
    void sendTo(Outbound outbound) {
        sink = outbound;
        if (ended) {
            ByteBuf body = kept == null ? Unpooled.EMPTY_BUFFER : kept.copy();
            if (spool != null) {
                outbound.write(head);
                spool.sendTo(outbound);
                outbound.write(new DefaultLastHttpContent(body));
                return;
            }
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

    /** Any spool outlives the exchange. Returns what closes it. */
    Runnable handOverSpool() {
        Spool unsent = spool;
        spool = null;
        return unsent == null ? () -> {} : unsent::close;
    }

    /** Once, when the exchange ends. */
    void close() {
        commit();
        if (spool != null) {
            spool.close();
        }
    }

    /** Whether all of the body is sure to fit in the copy. */
    boolean isSmall() {
        return small;
    }

    /** Whether this is a chunked body that may still end within the copy. */
    boolean mayEndSoon() {
        return chunked && !ended && receivedBytes <= keptBytes;
    }

    boolean isEmpty() {
        return !chunked && statedBytes == 0;
    }

    boolean isCommitted() {
        return committed;
    }

    boolean hasEnded() {
        return ended;
    }

    /** The most that may yet come. */
    long unreadBytes() {
        if (ended) {
            return 0;
        }
        return chunked ? Long.MAX_VALUE : statedBytes - receivedBytes;
    }

    long receivedBytes() {
        return receivedBytes;
    }

    boolean hasRoom() {
        if (committed) {
            return sink == null || sink.isWritable();
        }
        return spool != null ? spool.hasRoom() : receivedBytes <= keptBytes;
    }
}
