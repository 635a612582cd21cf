package lamplighter.node;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** An open port. A process knows its ports by their flags, so that an upgrade can pass them on with their queues. */
public record Listening(Channel channel) {
    /** In one pass of the event loop. A busy loop's passes are long, and each held request makes a client connect anew. */
    private static final int MOST_ACCEPTS = 64;

    private static final Map<String, Channel> OPEN = new ConcurrentHashMap<>();
    private static final Map<String, Integer> INHERITED = new ConcurrentHashMap<>();

    /** For the event loops of ports: epoll where it loads. */
    public static IoHandlerFactory transport() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /**
     * Blocks, so it is not for an event loop. A port that was inherited accepts nothing until it is told to read.
     *
     * @param flag the one that gives its address
     * @param accepted is given each connection, on its event loop
     */
    public static Listening open(
            ServerBootstrap server, InetSocketAddress address, String flag, Consumer<Channel> accepted)
            throws IOException {
        Integer inherited = INHERITED.remove(flag);
        ChannelFuture bound = inherited == null
                ? bind(server, address, accepted)
                : adopt(server.clone().option(ChannelOption.AUTO_READ, false), inherited, accepted);
        if (!bound.awaitUninterruptibly().isSuccess()) {
            throw new IOException(
                    "cannot listen on %s %s: %s"
                            .formatted(flag, HostPort.of(address), bound.cause().getMessage()),
                    bound.cause());
        }
        OPEN.putIfAbsent(flag, bound.channel());
        var _ = bound.channel().closeFuture().addListener(_ -> OPEN.remove(flag, bound.channel()));
        return new Listening(bound.channel());
    }

    /** For a port that no flag names. */
    public static ChannelFuture bind(ServerBootstrap server, InetSocketAddress address, Consumer<Channel> accepted) {
        return accepting(
                        server,
                        Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new,
                        accepted)
                .bind(address);
    }

    /** As {@link #bind}, for a socket that listens already. */
    public static ChannelFuture adopt(ServerBootstrap server, int descriptor, Consumer<Channel> accepted) {
        return accepting(server, () -> new EpollServerSocketChannel(descriptor), accepted)
                .register();
    }

    /** By flag. */
    public static Map<String, Channel> all() {
        return Map.copyOf(OPEN);
    }

    /** Before that port is opened. */
    public static void inherit(String flag, int descriptor) {
        INHERITED.put(flag, descriptor);
    }

    private static ServerBootstrap accepting(
            ServerBootstrap server, ChannelFactory<ServerChannel> sockets, Consumer<Channel> accepted) {
        // Left to guess whether more are waiting, Netty's epoll transport stops after the first.
        var accepts = new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false);
        return server.clone()
                .channelFactory(sockets)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, accepts.maxMessagesPerRead(MOST_ACCEPTS))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {
                        accepted.accept(connection);
                    }
                });
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) channel.localAddress();
    }
}
