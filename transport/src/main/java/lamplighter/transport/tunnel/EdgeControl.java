package lamplighter.transport.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lamplighter.transport.net.DiscardingHandler;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.MutualTls;

/** An edge's end of a control connection. It answers pings, and closes when they stop. */
final class EdgeControl extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int SILENT_SECONDS = 15;

    private final Future<String> peer;
    private final LongSupplier addresses;
    private final Consumer<String> opened;
    private boolean isOpen;

    private EdgeControl(Future<String> peer, LongSupplier addresses, Consumer<String> opened) {
        this.peer = peer;
        this.addresses = addresses;
        this.opened = opened;
    }

    /** @param opened is given the box's key at its first ping, by which it says that it has accepted this edge's */
    static void start(Channel channel, MutualTls tls, LongSupplier addresses, Consumer<String> opened) {
        var control = new EdgeControl(tls.handshake(channel), addresses, opened);
        channel.pipeline().addLast(new ReadTimeoutHandler(SILENT_SECONDS), control, new DiscardingHandler());
    }

    /** A connection whose peer does not read is closed. Any thread may call. */
    static void send(Channel channel, ByteBuf frame) {
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(frame);
        } else {
            Sockets.closeNow(channel);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf pings) {
        if (!isOpen && peer.isSuccess()) {
            isOpen = true;
            opened.accept(peer.getNow());
        }
        send(context.channel(), ControlFrames.pong(addresses.getAsLong()));
    }
}
