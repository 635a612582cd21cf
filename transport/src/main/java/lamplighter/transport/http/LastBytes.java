package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * When an app closes, Netty reads all that the kernel holds, paused or not. That may be 40,000 chunks on each of its connections. This keeps
 * those bytes from the decoder until their transfer's turn, and the close behind them. The socket's receive buffer bounds them.
 */
final class LastBytes extends ChannelDuplexHandler {
    private final Channel channel;
    private final BooleanSupplier awaitsTurn;
    private final ArrayDeque<Object> waiting = new ArrayDeque<>();
    private boolean hasEnded;

    /** Goes first in the channel's pipeline. */
    LastBytes(Channel channel, BooleanSupplier awaitsTurn) {
        this.channel = channel;
        this.awaitsTurn = awaitsTurn;
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (waiting.isEmpty() && !awaitsTurn.getAsBoolean()) {
            context.fireChannelRead(bytes);
        } else {
            waiting.add(bytes);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            hasEnded = true;
            passOn(context, awaitsTurn);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** Netty takes a socket out of epoll once its input has ended, and fails if it is then to wait for it again. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!hasEnded) {
            context.read();
        }
    }

    /** After the app's close, a write fails as it would if the channel had closed then. */
    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        if (hasEnded) {
            ReferenceCountUtil.release(bytes);
            promise.tryFailure(new ClosedChannelException());
        } else {
            var _ = context.write(bytes, promise);
        }
    }

    /** Call it whenever the turn may have come. */
    void resume() {
        if (!waiting.isEmpty() && !awaitsTurn.getAsBoolean()) {
            channel.eventLoop().execute(() -> {
                ChannelHandlerContext context = channel.pipeline().context(this);
                if (context != null) {
                    passOn(context, awaitsTurn);
                }
            });
        }
    }

    private void passOn(ChannelHandlerContext context, BooleanSupplier mustWait) {
        while (!waiting.isEmpty() && !mustWait.getAsBoolean()) {
            context.fireChannelRead(waiting.remove()).fireChannelReadComplete();
        }
        if (waiting.isEmpty() && hasEnded) {
            var _ = context.close();
        }
    }

    /** For a connection that the box closes itself. */
    void drop() {
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
    }

    /** Something else has closed the channel, and its pipeline ends with it. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        passOn(context, () -> false);
        context.fireChannelInactive();
    }
}
