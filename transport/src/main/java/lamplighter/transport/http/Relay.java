package lamplighter.transport.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import lamplighter.node.Listening;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;
import org.jspecify.annotations.Nullable;

/**
 * A streaming HTTP/1.1 relay: from clients to boxes on an edge, from edges to apps on a box. A {@link Handler} decides
 * on each {@link Exchange}. Unless it says otherwise, a method may be called from any thread.
 */
public final class Relay implements AutoCloseable {
    /** The largest read, and so the most by which a request can overshoot a bound on its buffers. */
    private static final int READ_BYTES = 32 * 1024;

    private final EventLoopGroup group;
    private final Handler handler;
    private final IdentityHashMap<EventExecutor, Loop> loops = new IdentityHashMap<>();
    private final Descriptors descriptors;
    private volatile @Nullable Channel listener;

    private Relay(EventLoopGroup group, Limits limits, Handler handler, @Nullable MutualTls toBoxes, BoxDialer dialer) {
        this.group = group;
        this.handler = handler;
        int count = (int) StreamSupport.stream(group.spliterator(), false).count();
        descriptors = new Descriptors(limits, count);
        for (EventExecutor executor : group) {
            loops.put(executor, new Loop((EventLoop) executor, limits, descriptors, handler, toBoxes, dialer));
        }
    }

    /** An edge's relay, to boxes that listen. */
    public static Relay toBoxes(EventLoopGroup group, Limits limits, Identity own, Handler handler) {
        return toBoxes(group, limits, own, BoxDialer.DIRECT, handler);
    }

    /** An edge's relay. */
    public static Relay toBoxes(EventLoopGroup group, Limits limits, Identity own, BoxDialer dialer, Handler handler) {
        return new Relay(group, limits, handler, MutualTls.client(own, MutualTls.HTTP), dialer);
    }

    /** A box's relay, which gets its connections from a {@code BoxPort}. */
    public static Relay toApps(EventLoopGroup group, Limits limits, Handler handler) {
        return new Relay(group, limits, handler, null, BoxDialer.DIRECT);
    }

    /**
     * Serves plain HTTP. Returns the bound address. Not from an event loop. A thread of its own accepts, or one loop's
     * load would hold up the new clients of all.
     */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        EventLoopGroup acceptor = EventLoops.create("accept", 1);
        try {
            Listening port = open(acceptor, address, this::serve);
            var _ = port.channel().closeFuture().addListener(_ -> {
                var _ = acceptor.shutdownGracefully(0, 1, SECONDS);
            });
            return port.address();
        } catch (IOException e) {
            var _ = acceptor.shutdownGracefully(0, 1, SECONDS);
            throw e;
        }
    }

    /** Gives each accepted connection to the caller, on its event loop, to {@link #serve} or to use otherwise. */
    public InetSocketAddress listen(InetSocketAddress address, Consumer<Channel> accepted) throws IOException {
        return open(group, address, accepted).address();
    }

    private Listening open(EventLoopGroup acceptor, InetSocketAddress address, Consumer<Channel> accepted)
            throws IOException {
        var backlog = new AcceptBacklog(!acceptor.equals(group));
        var server = new ServerBootstrap()
                .group(acceptor, group)
                .handler(backlog)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, boundedReads());
        var port = Listening.open(server, address, "--listen", channel -> {
            backlog.taken(channel);
            admit(channel, accepted);
        });
        listener = port.channel();
        return port;
    }

    /** Treats a connection that this process made, and has not read from, as one that its port accepted. */
    public void adopt(Channel channel, Consumer<Channel> accepted) {
        channel.config().setRecvByteBufAllocator(boundedReads());
        Sockets.move(channel, group.next(), () -> {
            channel.config().setAutoRead(true);
            admit(channel, accepted);
        });
    }

    private void admit(Channel channel, Consumer<Channel> accepted) {
        descriptors.accepted(channel);
        loopOf(channel).acquirer().makeRoom(0);
        if (descriptors.isOverflowing()) {
            Sockets.closeNow(channel);
        } else {
            accepted.accept(channel);
        }
    }

    private static AdaptiveRecvByteBufAllocator boundedReads() {
        return new AdaptiveRecvByteBufAllocator(64, 2048, READ_BYTES);
    }

    /** Takes requests from an open connection. On its event loop only. */
    public void serve(Channel channel) {
        Loop loop = loopOf(channel);
        if (loop.isDraining()) {
            turnAway(channel, Answers.CLOSING);
        } else if (descriptors.isOverloaded() && !dismissIdleClient(loop)) {
            turnAway(channel, Answers.OVERLOADED);
        } else {
            loop.add(channel);
        }
    }

    /**
     * Takes over a connection from another port, with an empty pipeline, as if that head had just come on it.
     *
     * @param own handles its requests
     * @param first sees all that is written to it, before that is encoded
     */
    public void adopt(Channel channel, String head, Handler own, ChannelHandler first) {
        Runnable registered = () -> {
            descriptors.accepted(channel);
            channel.config()
                    .setAllocator(ByteBufAllocator.DEFAULT)
                    .setWriteBufferWaterMark(WriteBufferWaterMark.DEFAULT)
                    .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2048, READ_BYTES));
            loopOf(channel).add(channel).handleBy(own);
            channel.pipeline()
                    .addLast(first)
                    .fireChannelRead(Unpooled.copiedBuffer(head, US_ASCII))
                    .fireChannelReadComplete();
        };
        var _ = channel.deregister()
                .addListener(_ -> group.register(channel).addListener(done -> {
                    if (done.isSuccess() && channel.isActive()) {
                        registered.run();
                    }
                }));
    }

    private boolean dismissIdleClient(Loop own) {
        return own.idleClients().dismissOne()
                || loops.values().stream().anyMatch(other -> other.idleClients().dismissOne());
    }

    /** Refuses the connection's first request unread, and closes it. On its event loop only. */
    public void turnAway(Channel channel, String reason) {
        handler.answerCounter().refused(reason);
        loopOf(channel).add(channel).turnAway(reason);
    }

    /** Closes every connection to the upstream. A request in flight is {@linkplain Observer#lost lost}, and a reply is cut off once no more of it arrives. */
    public void abandon(Upstream upstream) {
        loops.values().forEach(loop -> loop.abandon(upstream));
    }

    /** Gives each request that still waits for a connection to the upstream back to its {@link Observer#recalled}. */
    public void recall(Upstream upstream) {
        loops.values().forEach(loop -> loop.recall(upstream));
    }

    /** Closes the connections to the upstream that carry no request. */
    public void closeIdle(Upstream upstream) {
        loops.values().forEach(loop -> loop.closeIdle(upstream));
    }

    /** Open incoming connections. */
    public int connections() {
        return descriptors.incoming();
    }

    /** Whether it has a client, or stands in for one that has left. */
    public boolean isInUse() {
        return connections() > 0 || loops.values().stream().anyMatch(Loop::isDelivering);
    }

    /** Connections to upstreams: dialling, lent and idle. */
    public int upstreamConnections() {
        return descriptors.upstream();
    }

    /** Stops listening, closes WebSockets, and other connections after their current reply. Completes when none is left, nor any acknowledged upload. */
    public CompletableFuture<Void> drain() {
        stopListening();
        return CompletableFuture.allOf(loops.values().stream().map(Loop::drain).toArray(CompletableFuture[]::new));
    }

    /** Another process has the port now. Connections close after their next reply, and WebSockets last as long as they like. */
    public void retire() {
        loops.values().forEach(Loop::retire);
    }

    /** Stops listening, and cuts every HTTP connection off. */
    @Override
    public void close() {
        stopListening();
        loops.values().forEach(Loop::close);
    }

    private void stopListening() {
        Channel channel = listener;
        if (channel != null) {
            var _ = channel.close();
        }
    }

    private Loop loopOf(Channel channel) {
        return Objects.requireNonNull(loops.get(channel.eventLoop()));
    }
}
