package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import lamplighter.node.Listening;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.transport.http.Limits;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.DiscardingHandler;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;
import org.jspecify.annotations.Nullable;

/**
 * An edge's {@code --box-listen}. To dial a box that only dials out, it sends that box a ticket, and waits for a connection that
 * presents it. While the box has no control connection the dial just waits, as for a machine that does not answer.
 */
public final class EdgePort implements BoxDialer, AutoCloseable {
    /** What the port needs from its edge. It asks on its own threads. */
    public interface Host {
        /** Until then a box would only read the directory in vain, and then have to wait its turn to read it again. */
        boolean isPublished();

        boolean isMember(String key);

        /**
         * The box has a new control connection. Whatever broke the last, such as a NAT's restart, broke its other connections too.
         *
         * @param lastSeemsOpen whether this end has not noticed that, and so will not have noticed it of the others
         */
        void connected(String key, boolean lastSeemsOpen);

        /** {@code EdgeFinder.digest} of the directory as last read, or 0. */
        long edgeAddresses();
    }

    private static final String NO_PORT = "a box dials out, and cannot reach this edge, which has no --box-listen";
    private static final int MOST_STRANGERS = Math.clamp(Limits.percentOfDescriptors(3), 16, 4096);

    /** Control connections. Beyond these, the box's oldest is closed. */
    static final int MOST_OF_A_BOX = 4;

    /** Accepts, and owns the state. */
    private static final EventLoop LOOP = EventLoops.create("box-port", 1).next();

    /** Control connections have another thread, so that their handshakes, which anybody can cause, hold up no call-back. */
    private static final EventLoop CONTROL = EventLoops.create("box-control", 1).next();

    /**
     * Beyond these, a box is turned away and dials again. Taken in faster than they are finished, a whole fleet's handshakes would push
     * each other out as strangers, half done.
     */
    private final Semaphore handshakesQueued = new Semaphore(32);

    private final Host host;
    private final Identity own;
    private final AtomicBoolean warned = new AtomicBoolean();
    private final Strangers strangers;
    private final Siblings siblings = new Siblings(LOOP, this::expect);

    /** By key, oldest first. A box has several if one has died unnoticed, or if two listed addresses lead here. */
    private final Map<String, List<Channel>> controls = new HashMap<>();

    private final Map<UUID, Call> calls = new HashMap<>();
    private volatile @Nullable Channel listener;
    private @Nullable String sibling;
    private boolean retired;

    public EdgePort(Identity own, Host host) {
        this(own, host, MOST_STRANGERS);
    }

    EdgePort(Identity own, Host host, int mostStrangers) {
        this.host = host;
        strangers = new Strangers(LOOP, mostStrangers);
        this.own = own;
    }

    /** Returns the bound address. Not from an event loop. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        var tls = MutualTls.client(own, MutualTls.LINK);
        var server = new ServerBootstrap().group(LOOP).childOption(ChannelOption.SO_KEEPALIVE, true);
        var port = Listening.open(server, address, "--box-listen", channel -> {
            channel.pipeline()
                    .addLast(Tickets.reader(ticket -> presented(channel, ticket, tls)), new DiscardingHandler());
            strangers.add(channel, calls.size());
        });
        listener = port.channel();
        siblings.listen();
        return port.address();
    }

    @Override
    public Future<Channel> dial(EventLoop loop, String address, Duration connectTimeout, MutualTls tls, String key) {
        if (!address.equals(Profile.DIAL_OUT)) {
            return DIRECT.dial(loop, address, connectTimeout, tls, key);
        } else if (listener != null) {
            // It takes two round trips, where a connection from here would take one.
            return Sockets.pin(
                    loop, callBack(loop, key, connectTimeout.multipliedBy(2)), "the box that called back", tls, key);
        } else if (!warned.getAndSet(true)) {
            System.getLogger(EdgePort.class.getName()).log(System.Logger.Level.WARNING, NO_PORT);
        }
        return loop.newFailedFuture(new ConnectException(NO_PORT));
    }

    /** Where the edge's other processes reach this one. */
    public String socket() {
        return siblings.name();
    }

    /** This process is to take over from the one at that socket, which so far has the port and the control connections. */
    public void succeed(String predecessor) {
        LOOP.execute(() -> sibling = predecessor);
    }

    /** The process at that socket has the port now. Boxes are sent on to it one by one, so that it keeps up with their handshakes. */
    public void retire(String successor) {
        LOOP.execute(() -> {
            retired = true;
            sibling = successor;
            List.copyOf(calls.values()).forEach(call -> siblings.ask(successor, call));
            int turn = 0;
            for (List<Channel> ofBox : controls.values()) {
                var _ = LOOP.schedule(() -> ofBox.forEach(Sockets::closeNow), turn++, MILLISECONDS);
            }
        });
    }

    @Override
    public void close() {
        LOOP.execute(() -> {
            retired = true;
            siblings.close();
            controls.values().forEach(ofBox -> ofBox.forEach(Sockets::closeNow));
        });
        Channel port = listener;
        if (port != null) {
            port.close().awaitUninterruptibly();
        }
    }

    private Future<Channel> callBack(EventLoop loop, String key, Duration timeout) {
        Promise<Channel> moved = loop.newPromise();
        var call = new Call(UUID.randomUUID(), key, LOOP.newPromise());
        Future<?> deadline = loop.schedule(
                () -> call.result().tryFailure(new ConnectTimeoutException("the box did not call back")),
                timeout.toMillis(),
                MILLISECONDS);
        moved.addListener(_ -> {
            deadline.cancel(false);
            call.result().cancel(false);
        });
        call.result().addListener(answered -> {
            if (answered.isSuccess()) {
                KeepAlive.watch(call.result().getNow());
                Sockets.move(call.result().getNow(), loop, moved);
            } else {
                moved.tryFailure(answered.cause());
            }
        });
        LOOP.execute(() -> {
            expect(call);
            if (sibling != null && (retired || !controls.containsKey(key))) {
                siblings.ask(sibling, call);
            }
        });
        return moved;
    }

    private void expect(Call call) {
        // A process that retires asks for all that it awaits, which includes what its successor has asked of it.
        if (calls.putIfAbsent(call.ticket(), call) == null) {
            call.result().addListener(_ -> calls.remove(call.ticket()));
            send(call);
        }
    }

    private void send(Call call) {
        List<Channel> ofBox = controls.get(call.key());
        if (ofBox != null) {
            EdgeControl.send(ofBox.getLast(), ControlFrames.call(call.ticket()));
        }
    }

    private void presented(Channel channel, UUID ticket, MutualTls tls) {
        Call call = calls.get(ticket);
        if (call != null) {
            strangers.remove(channel);
            call.answer(channel);
        } else if (ticket.equals(Tickets.CONTROL) && host.isPublished() && handshakesQueued.tryAcquire()) {
            Sockets.move(channel, CONTROL, CONTROL.<Channel>newPromise().addListener(moved -> {
                handshakesQueued.release();
                if (moved.isSuccess()) {
                    EdgeControl.start(
                            channel, tls, host::edgeAddresses, key -> LOOP.execute(() -> opened(channel, key)));
                }
            }));
        } else {
            Sockets.closeNow(channel);
        }
    }

    private void opened(Channel control, String key) {
        if (retired) {
            Sockets.closeNow(control);
            return;
        }
        strangers.identified(control, () -> host.isMember(key));
        host.connected(key, controls.containsKey(key));
        List<Channel> ofBox = controls.computeIfAbsent(key, _ -> new ArrayList<>());
        ofBox.add(control);
        if (ofBox.size() > MOST_OF_A_BOX) {
            Sockets.closeNow(ofBox.removeFirst());
        }
        var _ = control.closeFuture()
                .addListener(_ -> LOOP.execute(() -> {
                    if (ofBox.remove(control) && ofBox.isEmpty()) {
                        controls.remove(key);
                    }
                }));
        // Also those that were sent on the last connection, which may have been dead by then.
        calls.values().stream().filter(call -> call.key().equals(key)).forEach(this::send);
    }
}
