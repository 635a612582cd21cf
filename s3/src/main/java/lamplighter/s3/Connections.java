package lamplighter.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.PreferHeapByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one store. No call waits for another: it takes the connection that was used last, or opens one.
 * Taking the last lets the others grow old and close, so a quiet node keeps one or two.
 */
final class Connections {
    /** The largest reply, well above a listing of 1,000 keys and any object of ours. */
    static final int MAX_REPLY_BYTES = 32 << 20;

    /** Under the 20 s after which S3 closes an idle connection, so that it never does so just as we write. */
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(12);

    private static final int MAX_IDLE = 1024;
    private static final int CONNECT_TIMEOUT_MS = 3000;
    private static final Duration DNS_FRESH = Duration.ofSeconds(5);

    private record Idle(Connection connection, long sinceNanos) {}

    private final EventLoop loop;
    private final Address address;
    private final Bootstrap bootstrap;
    private final Lookup<InetAddress[]> hosts;
    private final Deque<Idle> idle = new ArrayDeque<>();
    private boolean sweepDue;
    private int nextHost;

    Connections(EventLoop loop, Address address, @Nullable Path caBundle) {
        this.loop = loop;
        this.address = address;
        hosts = new Lookup<>(loop, DNS_FRESH, () -> InetAddress.getAllByName(address.host()));
        SslContext tls = address.tls() ? tls(caBundle) : null;
        bootstrap = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                // Replies end up on the heap anyway, and a pool would hold its arenas in every idle agent.
                .option(ChannelOption.ALLOCATOR, new PreferHeapByteBufAllocator(new UnpooledByteBufAllocator(false)))
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), address.peerName(), address.port()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_REPLY_BYTES),
                                        new Connection(channel, Connections.this::keep));
                    }
                });
    }

    private static SslContext tls(@Nullable Path caBundle) {
        try {
            var builder =
                    SslContextBuilder.forClient().sslProvider(SslProvider.JDK).endpointIdentificationAlgorithm("HTTPS");
            return (caBundle == null ? builder : builder.trustManager(caBundle.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read certificates from AWS_CA_BUNDLE " + caBundle, e);
        }
    }

    void send(FullHttpRequest request, Promise<Reply> reply) {
        for (Idle last = idle.pollLast(); last != null; last = idle.pollLast()) {
            if (last.connection().isOpen() && !isOld(last)) {
                last.connection().send(request, reply);
                return;
            }
            last.connection().close();
        }
        Future<InetAddress[]> found = hosts.get();
        var _ = found.addListener(_ -> {
            if (found.isSuccess()) {
                connect(found.getNow(), request, reply);
            } else {
                reply.tryFailure(found.cause());
            }
        });
    }

    /** After a call has timed out, the idle connections have probably lost their path too. */
    void closeIdle() {
        idle.forEach(each -> each.connection().close());
        idle.clear();
    }

    private void connect(InetAddress[] choices, FullHttpRequest request, Promise<Reply> reply) {
        int choice = nextHost;
        ChannelFuture connected = bootstrap.connect(choices[Math.floorMod(choice, choices.length)], address.port());
        var _ = connected.addListener(_ -> {
            if (!connected.isSuccess()) {
                nextHost = choice + 1;
                hosts.doubt();
                reply.tryFailure(connected.cause());
            } else if (reply.isDone()) {
                var _ = connected.channel().close();
            } else {
                connected.channel().pipeline().get(Connection.class).send(request, reply);
            }
        });
    }

    private void keep(Connection connection) {
        if (idle.size() == MAX_IDLE) {
            idle.removeFirst().connection().close();
        }
        idle.addLast(new Idle(connection, System.nanoTime()));
        sweepLater();
    }

    private void sweepLater() {
        if (sweepDue || idle.isEmpty()) {
            return;
        }
        sweepDue = true;
        var _ = loop.schedule(this::sweep, IDLE_LIMIT.toNanos() / 2, NANOSECONDS);
    }

    private void sweep() {
        sweepDue = false;
        while (!idle.isEmpty() && isOld(idle.getFirst())) {
            idle.removeFirst().connection().close();
        }
        sweepLater();
    }

    private static boolean isOld(Idle idle) {
        return System.nanoTime() - idle.sinceNanos() >= IDLE_LIMIT.toNanos();
    }
}
