package lamplighter.transport.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ConnectionPendingException;
import java.time.Duration;
import javax.net.ssl.SSLPeerUnverifiedException;
import lamplighter.node.HostPort;
import lamplighter.node.NetworkNamespace;
import lamplighter.transport.tls.MutualTls;
import org.jspecify.annotations.Nullable;

/** Opens and closes connections without ever blocking an event loop. Cancelling a dial closes its socket. */
public final class Sockets {
    public static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private static final ChannelOption<Integer> TCP_MAXSEG = new IntegerUnixChannelOption("TCP_MAXSEG", 6, 2);

    /**
     * With its headers it fits the 1,280 bytes that IPv6 asks of every path. A tunnel that drops larger packets in silence
     * would pass pings and hang requests. The dialer's limit binds both ends.
     */
    private static final int SEGMENT_BETWEEN_NODES = 1220;

    private Sockets() {}

    /**
     * Connects to {@code HOST:PORT}, or from inside a {@link NetworkNamespace} to {@code IP:PORT@NAMESPACE}. The channel's
     * pipeline is the caller's to fill, when the result arrives.
     */
    public static Future<Channel> dial(EventLoop loop, String address) {
        return dial(loop, address, CONNECT_TIMEOUT);
    }

    /** Fails with {@code ConnectTimeoutException} if the peer neither accepts nor refuses in time. */
    public static Future<Channel> dial(EventLoop loop, String address, Duration timeout) {
        int at = address.indexOf('@');
        if (at < 0) {
            return AddressRace.start(loop, address, resolved -> connect(loop, resolved, timeout));
        }
        try {
            InetSocketAddress target = HostPort.parse(address.substring(0, at)).resolve();
            var namespace = NetworkNamespace.parse(address.substring(at + 1));
            Channel connected = Epoll.isAvailable()
                    ? connectAtOnce(OpenDoors.inside(namespace, loop, Socket::newSocketStream), target)
                    : null;
            if (connected != null) {
                return register(loop, connected);
            }
            Channel socket = OpenDoors.inside(namespace, loop, EventLoops.sockets()::newChannel);
            return connect(loop, () -> socket, target, timeout);
        } catch (IOException | ChannelException e) {
            return loop.newFailedFuture(e);
        }
    }

    /**
     * On one machine a handshake is over within the first call, and a second gives its outcome. That spares a request a timer and a trip
     * through the loop, and the poll of a starting app a whole channel. Null if it is not over, as when the app's listen queue is full.
     */
    private static @Nullable Channel connectAtOnce(Socket socket, InetSocketAddress target) throws IOException {
        Channel channel = null;
        try {
            boolean byFirstCall = socket.connect(target);
            if (byFirstCall || socket.connect(target)) {
                socket.setKeepAlive(true);
                channel = new EpollSocketChannel(socket.intValue());
            }
        } catch (ConnectionPendingException _) {
            // It is dialled again, with a time limit.
        } finally {
            if (channel == null) {
                socket.close();
            }
        }
        return channel;
    }

    /** Never succeeds from within. */
    private static Future<Channel> register(EventLoop loop, Channel connected) {
        Promise<Channel> result = loop.newPromise();
        connected.pipeline().addLast(new DiscardingHandler());
        loop.execute(() -> {
            var _ = loop.register(connected).addListener(_ -> {
                if (!connected.isActive()) {
                    result.tryFailure(new ConnectException("Connection reset"));
                }
                if (!result.trySuccess(connected) && connected.isRegistered()) {
                    closeNow(connected);
                }
            });
        });
        return result;
    }

    /** As {@link #dial}, and succeeds only once the peer has proved that it holds the key with this fingerprint. */
    public static Future<Channel> dialPinned(
            EventLoop loop, String address, Duration connectTimeout, MutualTls tls, String key) {
        return AddressRace.start(
                loop,
                address,
                resolved -> pin(loop, connect(loop, Sockets::toNode, resolved, connectTimeout), address, tls, key));
    }

    /** As {@link #dial}, from a box to an edge. */
    public static Future<Channel> dialNode(EventLoop loop, String address) {
        return AddressRace.start(loop, address, resolved -> connect(loop, Sockets::toNode, resolved, CONNECT_TIMEOUT));
    }

    private static Channel toNode() {
        Channel socket = EventLoops.sockets().newChannel();
        socket.config().setOption(TCP_MAXSEG, SEGMENT_BETWEEN_NODES);
        return socket;
    }

    /** The second half of {@link #dialPinned}, for a connection that was made in another way. */
    public static Future<Channel> pin(
            EventLoop loop, Future<Channel> plain, String address, MutualTls tls, String key) {
        Promise<Channel> result = loop.newPromise();
        result.addListener(_ -> plain.cancel(false));
        plain.addListener(_ -> {
            if (!plain.isSuccess()) {
                result.tryFailure(plain.cause());
                return;
            }
            Channel channel = plain.getNow();
            Future<String> peer = tls.handshake(channel);
            closeUnlessDelivered(channel, result);
            peer.addListener(_ -> {
                if (!peer.isSuccess()) {
                    result.tryFailure(peer.cause());
                } else if (!peer.getNow().equals(key)) {
                    result.tryFailure(new SSLPeerUnverifiedException(address + " holds another key than expected"));
                } else {
                    result.trySuccess(channel);
                }
            });
        });
        return result;
    }

    /** Gives an open channel to another loop. If that fails or the result has been cancelled, the channel is closed. */
    public static void move(Channel channel, EventLoop loop, Promise<Channel> result) {
        var _ = channel.deregister()
                .addListener(_ -> loop.register(channel).addListener(registered -> {
                    if (!registered.isSuccess() || !channel.isActive()) {
                        result.tryFailure(new ClosedChannelException());
                    } else if (!result.trySuccess(channel)) {
                        closeNow(channel);
                    }
                }));
    }

    /** As above, and runs the task on that loop unless the channel has closed. */
    public static void move(Channel channel, EventLoop loop, Runnable then) {
        move(channel, loop, loop.<Channel>newPromise().addListener(moved -> {
            if (moved.isSuccess()) {
                then.run();
            }
        }));
    }

    /** Closes below TLS, whose goodbye would wait on a peer that may be dead. */
    public static void closeNow(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
    }

    private static Future<Channel> connect(EventLoop loop, InetSocketAddress address, Duration timeout) {
        return connect(loop, EventLoops.sockets(), address, timeout);
    }

    private static Future<Channel> connect(
            EventLoop loop, ChannelFactory<? extends Channel> sockets, InetSocketAddress address, Duration timeout) {
        Promise<Channel> result = loop.newPromise();
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channelFactory(sockets)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
                .option(ChannelOption.SO_KEEPALIVE, true)
                .disableResolver()
                .handler(new DiscardingHandler())
                .connect(address);
        closeUnlessDelivered(connecting.channel(), result);
        var _ = connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                result.trySuccess(connecting.channel());
            } else {
                result.tryFailure(connecting.cause());
            }
        });
        return result;
    }

    private static void closeUnlessDelivered(Channel channel, Promise<Channel> result) {
        result.addListener(_ -> {
            if (!result.isSuccess() && channel.isRegistered()) {
                closeNow(channel);
            }
        });
    }
}
