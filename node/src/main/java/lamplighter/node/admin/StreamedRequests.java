package lamplighter.node.admin;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the body of a request past the {@link BodyLimit}, if its route {@linkplain Route#streams streams} it. The head goes on at once. */
final class StreamedRequests extends ChannelInboundHandlerAdapter {
    /** A request whose body is yet to come. */
    static final class Head extends DefaultFullHttpRequest {
        final StreamedBody body;

        private Head(HttpRequest head, StreamedBody body) {
            super(head.protocolVersion(), head.method(), head.uri());
            headers().set(head.headers());
            this.body = body;
        }
    }

    private final List<Route> routes;
    private final Duration timeout;
    private @Nullable StreamedBody arriving;

    StreamedRequests(List<Route> routes, Duration timeout) {
        this.routes = routes;
        this.timeout = timeout;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object piece) {
        StreamedBody body = arriving;
        if (body != null && piece instanceof HttpContent content) {
            boolean isLast = content instanceof LastHttpContent;
            if (content.decoderResult().isSuccess()) {
                body.add(ByteBufUtil.getBytes(content.content()), isLast);
            } else {
                body.cut();
            }
            arriving = isLast ? null : body;
            content.release();
        } else if (piece instanceof HttpRequest head && head.decoderResult().isSuccess() && isStreamed(head)) {
            arriving = new StreamedBody(context.channel(), timeout, HttpUtil.is100ContinueExpected(head));
            context.fireChannelRead(new Head(head, arriving));
        } else {
            context.fireChannelRead(piece);
        }
    }

    private boolean isStreamed(HttpRequest head) {
        return Route.closest(routes, head.uri().split("\\?", 2)[0]).stream()
                .anyMatch(route ->
                        route.streams() && route.method().equals(head.method().name()));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (arriving != null) {
            arriving.cut();
        }
        context.fireChannelInactive();
    }
}
