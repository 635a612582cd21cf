package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/** Netty's decoder, which also counts headers, and knows since when a head has been arriving however slowly it drips. */
final class RequestDecoder extends HttpRequestDecoder {
    private final int maxHeaders;

    private boolean withinHead;
    private int headers;
    private boolean withinBody;
    private long headBeganAt;

    RequestDecoder(Limits limits) {
        super(limits.decoding());
        maxHeaders = limits.headerCount();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        SmallChunks.decode(in, out, () -> super.decode(context, in, out));
        if (!out.isEmpty()) {
            withinHead = false;
            headers = 0;
            withinBody = (withinBody || out.getFirst() instanceof HttpRequest)
                    && !(out.getLast() instanceof LastHttpContent);
        } else if (!withinHead && !withinBody) {
            withinHead = true;
            headBeganAt = System.nanoTime();
        }
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headers > maxHeaders) {
            throw new TooLongHttpHeaderException("too many headers");
        }
        return super.splitHeaderName(line, start, length);
    }

    boolean isWithinHead() {
        return withinHead;
    }

    long headBeganAt() {
        return headBeganAt;
    }
}
