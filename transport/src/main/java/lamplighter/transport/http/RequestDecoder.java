package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/** Netty's decoder, which also knows since when a head has been arriving, however slowly its bytes drip. */
final class RequestDecoder extends HttpRequestDecoder {
    private boolean withinHead;
    private boolean withinBody;
    private long headBeganAt;

    RequestDecoder(HttpDecoderConfig config) {
        super(config);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        super.decode(context, in, out);
        if (!out.isEmpty()) {
            withinHead = false;
            withinBody = (withinBody || out.getFirst() instanceof HttpRequest)
                    && !(out.getLast() instanceof LastHttpContent);
        } else if (!withinHead && !withinBody) {
            withinHead = true;
            headBeganAt = System.nanoTime();
        }
    }

    boolean isWithinHead() {
        return withinHead;
    }

    long headBeganAt() {
        return headBeganAt;
    }
}
