package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import lamplighter.protocol.state.link.DialPace;
import lamplighter.transport.net.DiscardingHandler;
import lamplighter.transport.net.Sockets;

/**
 * A box's end of a control connection. It obeys nothing until it is told to {@link #trust} the peer. Only the box can replace a
 * dead connection, so it pings, and closes when the answers stop.
 */
final class BoxControl extends SimpleChannelInboundHandler<ByteBuf> {
    private final Channel channel;
    private final Consumer<UUID> call;
    private final LongConsumer pong;
    private boolean trusted;
    private int ticksLeft = DialPace.PINGS_TO_OPEN;
    private long pongs;

    BoxControl(Channel channel, Consumer<UUID> call, LongConsumer pong) {
        this.channel = channel;
        this.call = call;
        this.pong = pong.andThen(_ -> pongs++);
        channel.pipeline().addLast(new FixedLengthFrameDecoder(ControlFrames.BYTES), this, new DiscardingHandler());
        long period = DialPace.PING_EVERY.toMillis();
        var ticks = channel.eventLoop().scheduleWithFixedDelay(this::tick, period, period, MILLISECONDS);
        var _ = channel.closeFuture().addListener(_ -> ticks.cancel(false));
    }

    /** The verdict on the peer's key. */
    void trust(boolean isEdge) {
        trusted = isEdge;
        if (isEdge) {
            ping();
        } else {
            Sockets.closeNow(channel);
        }
    }

    /** Whether the edge went on answering after the first exchange. */
    boolean hasLasted() {
        return pongs > 1;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (trusted) {
            ticksLeft = DialPace.MOST_UNANSWERED;
            ControlFrames.read(frame, call, pong);
        } else {
            Sockets.closeNow(channel);
        }
    }

    private void tick() {
        if (ticksLeft-- <= 0) {
            Sockets.closeNow(channel);
        } else if (trusted) {
            ping();
        }
    }

    private void ping() {
        var _ = channel.writeAndFlush(ControlFrames.ping());
    }
}
