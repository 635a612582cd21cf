package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the connections that have been accepted, and that no loop has counted yet. Beyond that they wait in the kernel,
 * where they take no descriptor.
 */
final class AcceptBacklog extends ChannelInboundHandlerAdapter {
    private static final int MOST = Math.clamp(Limits.percentOfDescriptors(3), 1, 2048);

    /** So that connections which come by the thousand wake the threads once for several. */
    private static final Duration BETWEEN_BATCHES = Duration.ofNanos(500_000);

    private final AtomicInteger waiting = new AtomicInteger();

    private final boolean hasOwnThread;

    AcceptBacklog(boolean hasOwnThread) {
        this.hasOwnThread = hasOwnThread;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        if (waiting.incrementAndGet() >= MOST) {
            context.channel().config().setAutoRead(false);
        }
        context.fireChannelRead(connection);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (hasOwnThread) {
            LockSupport.parkNanos(BETWEEN_BATCHES.toNanos());
        }
        context.fireChannelReadComplete();
    }

    /** On the connection's loop. */
    void taken(Channel connection) {
        if (waiting.getAndDecrement() == MOST) {
            Channel listener = connection.parent();
            listener.eventLoop().execute(() -> listener.config().setAutoRead(waiting.get() < MOST));
        }
    }
}
