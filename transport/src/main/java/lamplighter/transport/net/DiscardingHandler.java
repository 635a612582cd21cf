package lamplighter.transport.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Ends a pipeline until its real handlers arrive. A failed handshake then closes the channel, with no stack trace. */
public final class DiscardingHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (context.equals(context.pipeline().lastContext())) {
            Sockets.closeNow(context.channel());
        } else {
            context.fireExceptionCaught(cause);
        }
    }
}
