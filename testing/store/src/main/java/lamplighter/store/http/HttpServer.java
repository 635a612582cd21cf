package lamplighter.store.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Listens, and serves each connection within the {@link Limits}. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_THREADS = 8;

    /** A whole fleet reconnects at once after a restart. The kernel may cap this (net.core.somaxconn). */
    private static final int BACKLOG = 8192;

    private static final Duration DRAIN = Duration.ofSeconds(2);

    private final EventLoopGroup loops;
    private final Channel listener;
    private final Budget buffers;

    private HttpServer(EventLoopGroup loops, Channel listener, Budget buffers) {
        this.loops = loops;
        this.listener = listener;
        this.buffers = buffers;
    }

    /** @param tls for clients that begin with a handshake; the others are served in plain */
    public static HttpServer start(
            InetSocketAddress address, @Nullable SslContext tls, Handler handler, Limits limits, InstantSource clock)
            throws IOException {
        var shared =
                new Shared(handler, limits, clock, new Budget(limits.bufferBytes()), new Budget(Limits.MAX_STRAGGLERS));
        var connections = new Budget(limits.connections());
        var loops = new MultiThreadIoEventLoopGroup(
                Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("store", /* daemon= */ true),
                NioIoHandler.newFactory());
        var bound = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (connections.tryTake(1)) {
                            channel.closeFuture().addListener(_ -> connections.giveBack(1));
                            if (tls != null) {
                                channel.pipeline().addLast(new OptionalSslHandler(tls));
                            }
                            Connection.serve(channel, shared);
                        } else {
                            var _ = channel.close();
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stop(loops);
            throw new IOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return new HttpServer(loops, bound.channel(), shared.buffers());
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Stops listening, gives the requests in progress a moment to finish, and closes every connection. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        long end = System.nanoTime() + DRAIN.toNanos();
        while (!buffers.isUnused() && System.nanoTime() - end < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        stop(loops);
    }

    private static void stop(EventLoopGroup loops) {
        loops.shutdownGracefully(0, DRAIN.toMillis(), TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }
}
