package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the connections that have been accepted, and that no loop has counted yet. Beyond that they wait in the kernel,
 * where they take no descriptor.
 */
final class AcceptBacklog extends ChannelInboundHandlerAdapter {
    private static final int MOST = Math.clamp(Limits.percentOfDescriptors(3), 1, 2048);

    private final AtomicInteger waiting = new AtomicInteger();

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        if (waiting.incrementAndGet() >= MOST) {
            context.channel().config().setAutoRead(false);
        }
        context.fireChannelRead(connection);
    }

    /** On the connection's loop. */
    void taken(Channel connection) {
        if (waiting.getAndDecrement() == MOST) {
            Channel listener = connection.parent();
            listener.eventLoop().execute(() -> listener.config().setAutoRead(waiting.get() < MOST));
        }
    }
}
