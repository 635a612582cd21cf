package lamplighter.s3;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.PromiseNotifier;
import java.util.function.LongConsumer;

/** Counts the bytes that a socket takes or gives. It comes first in its pipeline, beneath TLS and HTTP, which report only whole messages. */
final class Odometer extends ChannelDuplexHandler {
    private final LongConsumer moved;

    Odometer(LongConsumer moved) {
        this.moved = moved;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf bytes) {
            moved.accept(bytes.readableBytes());
        }
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        var watched = context.newProgressivePromise().addListener(new ChannelProgressiveFutureListener() {
            private long counted;

            @Override
            public void operationProgressed(ChannelProgressiveFuture write, long sent, long total) {
                moved.accept(sent - counted);
                counted = sent;
            }

            @Override
            public void operationComplete(ChannelProgressiveFuture write) {}
        });
        var _ = PromiseNotifier.cascade(false, context.write(message, watched), promise.unvoid());
    }
}
