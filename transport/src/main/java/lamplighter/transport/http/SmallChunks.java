package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/**
 * Small chunks that came in one read, as one piece. To pass a piece on costs about the same CPU and memory whatever its size, and one
 * read can hold thousands of chunks. None waits for another that has yet to arrive.
 */
final class SmallChunks extends DefaultHttpContent {
    private static final int SMALL_BYTES = 512;

    /** To decode a chunk takes about as long as to relay this many bytes. */
    private static final int CHUNK_COST = 256;

    private int cost;

    /** Decodes a little more of the input, if it can. */
    @FunctionalInterface
    interface Step {
        void take() throws Exception;
    }

    private SmallChunks(ByteBuf bytes) {
        super(bytes);
    }

    /** Takes one step, and more for as long as they give small chunks. */
    static void decode(ByteBuf in, List<Object> out, Step step) throws Exception {
        int start = in.readerIndex();
        step.take();
        while (out.size() == 1 && isSmall(out.getFirst()) && in.isReadable()) {
            int before = in.readerIndex();
            step.take();
            if (out.size() > 1 && isSmall(out.get(1))) {
                SmallChunks joined = out.getFirst() instanceof SmallChunks begun
                        ? begun
                        : new SmallChunks(in.alloc().buffer()).append((HttpContent) out.getFirst());
                out.set(0, joined.append((HttpContent) out.remove(1)));
                joined.cost += in.readerIndex() - start; // With its framing, which may have long extensions.
                start = in.readerIndex();
            } else if (in.readerIndex() == before) {
                return;
            }
        }
    }

    private static boolean isSmall(Object piece) {
        return piece instanceof SmallChunks
                || (piece instanceof HttpContent part
                        && !(piece instanceof LastHttpContent)
                        && part.content().readableBytes() < SMALL_BYTES);
    }

    private SmallChunks append(HttpContent chunk) {
        content().writeBytes(chunk.content());
        chunk.release();
        cost += CHUNK_COST;
        return this;
    }

    /** As {@link BandwidthScheduler#costOf}. */
    int cost() {
        return cost;
    }
}
