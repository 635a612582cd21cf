package lamplighter.node;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** An open port. */
public record Listening(Channel channel) {
    /** In one pass of the event loop. A busy loop's passes are long, and each held request makes a client connect anew. */
    private static final int MOST_ACCEPTS = 64;

    /**
     * Blocks, so it is not for an event loop.
     *
     * @param name what an error calls the port
     * @param accepted is given each connection, on its event loop
     */
    public static Listening open(
            ServerBootstrap server, InetSocketAddress address, String name, Consumer<Channel> accepted)
            throws IOException {
        // Left to guess whether more are waiting, Netty's epoll transport stops after the first.
        var accepts = new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false);
        ChannelFuture bound = server.option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, accepts.maxMessagesPerRead(MOST_ACCEPTS))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {
                        accepted.accept(connection);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + name + ": " + bound.cause().getMessage(), bound.cause());
        }
        return new Listening(bound.channel());
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) channel.localAddress();
    }
}
