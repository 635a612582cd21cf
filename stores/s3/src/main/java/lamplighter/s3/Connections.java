package lamplighter.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one store. A call takes the connection that was used last, or opens one.
 * Taking the last lets the others grow old and close, so a quiet node keeps one or two. A connection is passed over if
 * the store has a better address than its own ({@link AddressHealth}).
 *
 * <p>While {@link Handshakes} allows no new connection, calls wait in order for that or for an idle one, until their own timeout.
 * An urgent call goes first, and a busy node keeps a connection for it.
 */
final class Connections {
    /** The largest reply, well above a listing of 1,000 keys and any object of ours. */
    static final int MAX_REPLY_BYTES = 32 << 20;

    /** S3 may close an idle connection after little more than this, just as we write. AWS's own client waits as long. */
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

    private static final int MAX_IDLE = 1024;
    private static final int CONNECT_TIMEOUT_MS = 3000;
    private static final Duration DNS_FRESH = Duration.ofSeconds(5);

    /** S3's name has other addresses every few seconds, so a connection to one that it no longer has is kept this long. */
    private static final Duration LIFE_OUTSIDE_DNS = Duration.ofSeconds(10);

    /** With this many calls under way, the last idle connection is left for an urgent one. */
    private static final int BUSY = 4;

    /** A timer that is this late shows that the thread was busy or paused, and may not yet have read a reply that has come. */
    private static final Duration LATE = Copies.STALLED.dividedBy(4);

    /** May block. */
    interface Resolver {
        InetAddress[] addressesOf(String host) throws UnknownHostException;
    }

    private record Idle(Connection connection, long sinceNanos) {}

    private record Call(InetAddress[] addresses, FullHttpRequest request, boolean urgent, Promise<Reply> reply) {}

    private final EventLoop loop;
    private final Address address;
    private final @Nullable StoreTls tls;
    private final @Nullable Proxy proxy;
    private final Bootstrap bootstrap;
    private final AddressHealth health = new AddressHealth();
    private final Lookup<InetAddress[]> hosts;
    private final Deque<Idle> idle = new ArrayDeque<>();
    private final SequencedMap<Promise<Reply>, Call> waiting = new LinkedHashMap<>();
    private final Handshakes handshakes;
    private @Nullable Future<?> nextTurn;
    private int unanswered;
    private boolean sweepDue;
    private boolean replacing;

    Connections(EventLoop loop, StoreConfig config, Resolver resolver, ByteBufAllocator buffers) {
        this.loop = loop;
        address = config.address();
        proxy = config.proxy();
        String host = proxy == null ? address.host() : proxy.host();
        hosts = new Lookup<>(loop, DNS_FRESH, () -> resolver.addressesOf(host));
        tls = address.tls() ? new StoreTls(address, config.caBundle()) : null;
        handshakes = new Handshakes(loop.ticker(), this::sendWaitingSoon);
        bootstrap = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.ALLOCATOR, buffers);
    }

    /** See {@link Handshakes#isStoreSlow}. */
    boolean isStoreSlow() {
        return handshakes.isStoreSlow();
    }

    /** How many calls wait for a connection. */
    int callsWaiting() {
        return waiting.size();
    }

    void send(FullHttpRequest request, boolean urgent, Promise<Reply> reply) {
        Future<InetAddress[]> found = hosts.get();
        var _ = found.addListener(_ -> {
            if (found.isSuccess()) {
                unanswered++;
                var call = new Call(found.getNow(), request, urgent, reply);
                if (urgent) {
                    handshakes.beatSent();
                    waiting.putFirst(reply, call);
                } else {
                    waiting.putLast(reply, call);
                }
                sendWaiting();
                var _ = reply.addListener(_ -> {
                    unanswered--;
                    waiting.remove(reply);
                    if (urgent && reply.isSuccess() && reply.getNow().isVerdict()) {
                        handshakes.beatAnswered();
                    }
                    if (tls != null && reply.isSuccess() && reply.getNow().isServerFault()) {
                        replace(health.bestFirst(found.getNow()).getFirst());
                    }
                });
            } else {
                reply.tryFailure(found.cause());
            }
        });
    }

    /** A server's fault ends its connection, and a beat's last copy has no time for a handshake. So that is made meanwhile. */
    private void replace(InetAddress choice) {
        if (replacing
                || handshakes.nanosUntilTurn(false) > 0
                || idle.stream()
                        .anyMatch(each -> health.isAsGood(each.connection().address(), choice))) {
            return;
        }
        replacing = true;
        ChannelFuture connected = open(choice);
        var _ = connected.addListener(_ -> {
            replacing = false;
            if (connected.isSuccess()) {
                keep(connected.channel().pipeline().get(Connection.class));
            }
        });
    }

    private void closeIdle(Predicate<Idle> stale) {
        while (!idle.isEmpty() && stale.test(idle.getFirst())) {
            idle.removeFirst().connection().close();
        }
    }

    private void sendWaitingSoon() {
        if (!waiting.isEmpty()) {
            loop.execute(this::sendWaiting);
        }
    }

    private void sendWaiting() {
        while (!waiting.isEmpty()) {
            Call next = waiting.pollFirstEntry().getValue();
            List<InetAddress> choices = health.bestFirst(next.addresses());
            int keptIdle = tls != null && !next.urgent() && unanswered - waiting.size() > BUSY ? 1 : 0;
            if (next.reply().isDone()
                    || (idle.size() > keptIdle && sendOnIdle(choices, next.request(), next.reply()))) {
                continue;
            }
            long untilTurn = handshakes.nanosUntilTurn(next.urgent());
            if (untilTurn > 0) {
                waiting.putFirst(next.reply(), next);
                if (nextTurn != null) {
                    nextTurn.cancel(false);
                }
                nextTurn = loop.schedule(this::sendWaiting, untilTurn, NANOSECONDS);
                return;
            }
            connect(choices, next.request(), next.reply());
        }
    }

    private boolean sendOnIdle(List<InetAddress> choices, FullHttpRequest request, Promise<Reply> reply) {
        for (Iterator<Idle> newest = idle.descendingIterator(); newest.hasNext(); ) {
            Idle next = newest.next();
            Connection connection = next.connection();
            boolean leftBehind =
                    !choices.contains(connection.address()) && connection.age().compareTo(LIFE_OUTSIDE_DNS) > 0;
            if (!connection.isOpen() || isOld(next) || leftBehind) {
                newest.remove();
                connection.close();
            } else if (health.isAsGood(connection.address(), choices.getFirst())) {
                newest.remove();
                judge(connection.address(), reply);
                connection.send(request, reply);
                return true;
            }
        }
        return false;
    }

    /** A call that could not connect has sent nothing, so it goes on to the next address. */
    private void connect(List<InetAddress> choices, FullHttpRequest request, Promise<Reply> reply) {
        InetAddress choice = choices.getFirst();
        Promise<Reply> attempt = loop.newPromise();
        judge(choice, attempt);
        ChannelFuture connected = open(choice);
        var _ = connected.addListener(_ -> {
            if (connected.isSuccess() && reply.isDone()) {
                attempt.cancel(false);
                var _ = connected.channel().close();
            } else if (connected.isSuccess()) {
                var _ = reply.addListener(new PromiseNotifier<>(false, attempt));
                sendFirst(connected.channel(), request, reply, () -> connect(choices, request, reply));
            } else {
                attempt.setFailure(connected.cause());
                if (choices.size() > 1 && !reply.isDone()) {
                    connect(choices.subList(1, choices.size()), request, reply);
                } else {
                    reply.tryFailure(connected.cause());
                }
            }
        });
    }

    /** @param again runs if the handshake is refused, and so nothing was sent, and another may succeed */
    private void sendFirst(Channel channel, FullHttpRequest request, Promise<Reply> reply, Runnable again) {
        Connection connection = channel.pipeline().get(Connection.class);
        SslHandler handshaker = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            connection.send(request.retainedDuplicate(), reply);
            return;
        }
        var _ = handshaker.handshakeFuture().addListener(_ -> {
            if (tls.deservesAnotherTry(handshaker) && !reply.isDone()) {
                connection.abandon();
                again.run();
            }
        });
        connection.sendAfter(handshaker.handshakeFuture(), request, reply);
    }

    /**
     * As soon as a call stalls, its address is marked down, and the connections that have not answered since it was sent are
     * closed. A gateway may have dropped them all, and the call's next copy must not take one. A store that is only slow keeps them.
     */
    private void judge(InetAddress used, Future<Reply> call) {
        long sentNanos = System.nanoTime();
        Promise<Void> stalled = loop.newPromise();
        awaitStall(stalled);
        var _ = stalled.addListener(_ -> {
            if (stalled.isSuccess()) {
                health.failed(used);
                closeIdle(each -> each.sinceNanos() - sentNanos < 0 && !isStoreSlow());
            }
        });
        var _ = call.addListener(_ -> {
            boolean prompt = stalled.cancel(false);
            if (call.isSuccess() && call.getNow().isVerdict()) {
                health.answered(used);
            } else if (prompt && (!call.isSuccess() || call.getNow().isServerFault())) {
                avoid(used);
            }
        });
    }

    /** A late thread must not close sound connections, since their handshakes would make it later still. */
    private void awaitStall(Promise<Void> stalled) {
        long lateFrom = loop.ticker().nanoTime() + Copies.STALLED.plus(LATE).toNanos();
        Future<?> timer = loop.schedule(
                () -> {
                    if (loop.ticker().nanoTime() - lateFrom < 0) {
                        stalled.trySuccess(null);
                    } else {
                        awaitStall(stalled);
                    }
                },
                Copies.STALLED.toNanos(),
                NANOSECONDS);
        var _ = stalled.addListener(_ -> timer.cancel(false));
    }

    private void avoid(InetAddress failing) {
        health.failed(failing);
        hosts.doubt();
    }

    private ChannelFuture open(InetAddress choice) {
        if (tls != null) {
            handshakes.began();
        }
        Bootstrap one = bootstrap.clone().handler(new ChannelInitializer<SocketChannel>() {
            @Override
            protected void initChannel(SocketChannel channel) {
                var connection = new Connection(channel, choice, Connections.this::keep, () -> avoid(choice));
                channel.pipeline().addLast(new Odometer(connection::moved));
                if (proxy != null) {
                    channel.pipeline().addLast(proxy.tunnel(new InetSocketAddress(choice, proxy.port())));
                }
                if (tls != null) {
                    handshakes.addTimed(channel.pipeline(), tls.newHandler(channel.alloc()));
                }
                channel.pipeline()
                        .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_REPLY_BYTES), connection);
            }
        });
        // A proxy looks the store's name up itself.
        return proxy == null
                ? one.connect(choice, address.port())
                : one.disableResolver().connect(InetSocketAddress.createUnresolved(address.peerName(), address.port()));
    }

    private void keep(Connection connection) {
        if (idle.size() == MAX_IDLE) {
            idle.removeFirst().connection().close();
        }
        idle.addLast(new Idle(connection, System.nanoTime()));
        sendWaitingSoon();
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
        closeIdle(Connections::isOld);
        sweepLater();
    }

    private static boolean isOld(Idle idle) {
        return System.nanoTime() - idle.sinceNanos() >= IDLE_LIMIT.toNanos();
    }
}
