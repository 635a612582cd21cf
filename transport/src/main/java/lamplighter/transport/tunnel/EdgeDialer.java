package lamplighter.transport.tunnel;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import lamplighter.protocol.state.link.DialPace;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;

/** What a box with {@code --dial-out} has in place of a port: it keeps a control connection to each edge, and calls back when asked. */
public final class EdgeDialer implements AutoCloseable {
    /** What the dialer needs from its box. It asks on its own thread. */
    public interface Host {
        /** The verdict may come on any thread. */
        void isEdge(String key, Consumer<Boolean> verdict);

        /** An edge has answered a ping, with its digest of the edges' addresses. */
        void heard(long addresses);

        /** Takes a call-back, which is not being read yet, as if a port had accepted it. */
        void adopt(Channel connection);
    }

    private static final System.Logger LOG = System.getLogger(EdgeDialer.class.getName());

    /** Not the traffic thread: a busy box must connect as promptly as its kernel would accept. */
    private static final EventLoop LOOP = EventLoops.create("dial-out", 1).next();

    private final MutualTls tls;
    private final Host host;
    private final Map<String, Edge> edges = new HashMap<>();
    private final Set<Channel> controls = new HashSet<>();
    private Set<String> listed = Set.of();
    private boolean warned;
    private boolean closed;

    public EdgeDialer(Identity own, Host host) {
        tls = MutualTls.server(own);
        this.host = host;
    }

    /** Dials these from now on. A connection that works is kept in any case, since the directory may have lost an edge that runs. */
    public void follow(Set<String> addresses) {
        LOOP.execute(() -> {
            if (addresses.isEmpty() && !warned) {
                LOG.log(WARNING, "no edge has --box-listen yet, so no request can reach this box");
            }
            warned = addresses.isEmpty();
            listed = addresses;
            for (String address : addresses) {
                var edge = new Edge(address);
                if (edges.putIfAbsent(address, edge) == null) {
                    edge.dial();
                }
            }
        });
    }

    /** As closing a port: call-backs that have been made stay open. */
    @Override
    public void close() {
        LOOP.execute(() -> {
            closed = true;
            List.copyOf(controls).forEach(Sockets::closeNow);
        });
    }

    /** To the very address that asked, of the several that its name may have. */
    private void callBack(InetSocketAddress edge, UUID ticket) {
        Future<Channel> dial = Sockets.dialNode(
                LOOP, NetUtil.toSocketAddressString(NetUtil.toAddressString(edge.getAddress()), edge.getPort()));
        dial.addListener(_ -> {
            if (dial.isSuccess()) {
                Channel connection = dial.getNow();
                connection.config().setAutoRead(false);
                KeepAlive.watch(connection);
                var _ = connection.writeAndFlush(Tickets.encode(ticket)).addListener(_ -> host.adopt(connection));
            }
        });
    }

    /** One address, which is always being dialled, connected, or about to be dialled again. */
    private final class Edge {
        private final String address;
        private long absentSince = System.nanoTime();
        private boolean reported;

        Edge(String address) {
            this.address = address;
        }

        void dial() {
            if (closed || !listed.contains(address)) {
                edges.remove(address);
                return;
            }
            Future<Channel> dial = Sockets.dialNode(LOOP, address);
            dial.addListener(_ -> {
                if (!dial.isSuccess()) {
                    dialLater(String.valueOf(dial.cause().getMessage()));
                } else if (closed) {
                    Sockets.closeNow(dial.getNow());
                } else {
                    open(dial.getNow());
                }
            });
        }

        private void open(Channel channel) {
            controls.add(channel);
            var remote = (InetSocketAddress) channel.remoteAddress();
            var _ = channel.writeAndFlush(Tickets.encode(Tickets.CONTROL));
            var control = new BoxControl(channel, ticket -> callBack(remote, ticket), this::heard);
            Future<String> peer = tls.handshake(channel);
            peer.addListener(_ -> {
                if (peer.isSuccess()) {
                    host.isEdge(peer.getNow(), verdict -> LOOP.execute(() -> control.trust(verdict)));
                } else {
                    control.trust(false);
                }
            });
            var _ = channel.closeFuture().addListener(_ -> {
                controls.remove(channel);
                if (control.hasLasted()) {
                    absentSince = System.nanoTime();
                    dial();
                } else {
                    dialLater("it does not answer as an edge of this fleet");
                }
            });
        }

        private void heard(long addresses) {
            if (reported) {
                reported = false;
                LOG.log(INFO, "reached the edge at " + address);
            }
            host.heard(addresses);
        }

        private void dialLater(String why) {
            if (!reported && !closed) {
                reported = true;
                LOG.log(INFO, "cannot reach the edge at %s, and will keep trying: %s".formatted(address, why));
            }
            Duration absence = Duration.ofNanos(System.nanoTime() - absentSince);
            Duration pause = DialPace.pause(absence, edges.size() - controls.size(), ThreadLocalRandom.current());
            var _ = LOOP.schedule(this::dial, pause.toNanos(), NANOSECONDS);
        }
    }
}
