package lamplighter.edge.proxy;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Map;
import lamplighter.protocol.kernel.Json;

/** Gives the relay's errors, which are text, the form of the API's. */
public final class ErrorsAsJson extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object piece, ChannelPromise written) {
        Object next = piece;
        if (piece instanceof FullHttpResponse answer && answer.status().code() >= 400) {
            byte[] body =
                    Json.encode(Map.of("error", answer.content().toString(UTF_8).strip()));
            FullHttpResponse json = answer.replace(Unpooled.wrappedBuffer(body));
            answer.release();
            json.headers().set(CONTENT_TYPE, APPLICATION_JSON);
            HttpUtil.setContentLength(json, body.length);
            next = json;
        }
        var _ = context.write(next, written);
    }
}
