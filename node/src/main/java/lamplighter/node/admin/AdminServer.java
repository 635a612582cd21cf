package lamplighter.node.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.PreferHeapByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.node.HostPort;
import lamplighter.node.Listening;
import org.jspecify.annotations.Nullable;

/**
 * A node's admin port. Handlers run on the process's one admin thread, never on the protocol thread, so a flood of
 * admin requests costs no beat. They must not block: one that needs the protocol's state answers from a callback.
 */
public final class AdminServer implements AutoCloseable {
    private static final EventLoopGroup THREAD =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("admin", true), Listening.transport());

    private final InetSocketAddress address;
    private final Access access;
    private final Limits limits;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final ChannelGroup channels = new DefaultChannelGroup(THREAD.next());

    /** Connections that wait for a request, longest first. */
    private final SequencedSet<Channel> idle = new LinkedHashSet<>();

    /** Connections that wait for the answer to a change. */
    private final Set<Channel> changing = ConcurrentHashMap.newKeySet();

    private boolean refusing;
    private volatile boolean retired;

    public AdminServer(InetSocketAddress address, @Nullable String token) {
        this(address, new Access(address.getAddress().isLoopbackAddress(), token), Limits.DEFAULT);
    }

    AdminServer(InetSocketAddress address, Access access, Limits limits) {
        this.address = address;
        this.access = access;
        this.limits = limits;
        get("/healthz", exchange -> exchange.text(200, "ok"));
    }

    /** Serves {@code /readyz}: 200, or 503 with the reason why the node is unfit for traffic. */
    public AdminServer readiness(Supplier<Optional<String>> unfit) {
        return get(
                "/readyz",
                exchange ->
                        unfit.get().ifPresentOrElse(why -> exchange.text(503, why), () -> exchange.text(200, "ready")));
    }

    /** Serves {@code /metrics}. */
    public AdminServer metrics(PrometheusRegistry registry) {
        return get("/metrics", exchange -> {
            var text = new ByteArrayOutputStream();
            try {
                PrometheusTextFormatWriter.create().write(text, registry.scrape());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            exchange.reply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
        });
    }

    public AdminServer get(String path, Consumer<Exchange> handler) {
        return route("GET", path, Scope.READ, handler);
    }

    /** See {@link Route} for the path. Any method but GET is a write. */
    public AdminServer route(String method, String path, Scope scope, Consumer<Exchange> handler) {
        routes.add(new Route(method, path, scope, false, handler));
        return this;
    }

    /** As {@link #route}, for a body of any size. */
    public AdminServer streamed(String method, String path, Scope scope, Consumer<Exchange> handler) {
        routes.add(new Route(method, path, scope, true, handler));
        return this;
    }

    public List<Route> routes() {
        return List.copyOf(routes);
    }

    /** As {@code HOST:PORT}, with the machine's name if it listens on every address. Null if the port is not fixed. */
    public @Nullable String advertised() {
        try {
            String host = address.getAddress().isAnyLocalAddress()
                    ? Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst()
                    : address.getHostString();
            return address.getPort() == 0 ? null : new HostPort(host, address.getPort()).toString();
        } catch (IOException _) {
            return null;
        }
    }

    /** Listens, and says where. */
    public HostPort start() throws IOException {
        var server = new ServerBootstrap()
                .group(THREAD)
                .childOption(
                        ChannelOption.ALLOCATOR, new PreferHeapByteBufAllocator(new UnpooledByteBufAllocator(false)))
                .childOption(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(Limits.STREAM_BACKLOG_BYTES, Limits.STREAM_BACKLOG_BYTES));
        var port = Listening.open(server, address, "--admin", this::accept);
        channels.add(port.channel());
        return new HostPort(address.getHostString(), port.address().getPort());
    }

    private void accept(Channel channel) {
        // The group also holds the listener.
        if (channels.size() > limits.connections() && !closeLongestIdle()) {
            refuse(channel);
            return;
        }
        refusing = false;
        channels.add(channel);
        var connection = new AdminConnection(channel, routes, access, limits, idle, changing);
        channel.pipeline()
                .addLast(
                        connection.arrivals(),
                        new WriteTimeoutHandler(limits.timeout().toMillis(), MILLISECONDS),
                        new HttpServerCodec(new HttpDecoderConfig()
                                .setMaxInitialLineLength(Limits.REQUEST_LINE_BYTES)
                                .setMaxHeaderSize(Limits.HEADER_BYTES)),
                        new HttpServerKeepAliveHandler(),
                        new LastAnswer(),
                        new StreamedRequests(routes, limits.timeout()),
                        new BodyLimit(),
                        connection);
    }

    /** A client's pool of idle connections must not keep the health checks out. */
    private boolean closeLongestIdle() {
        if (idle.isEmpty()) {
            return false;
        }
        var _ = idle.removeFirst().close();
        return true;
    }

    private void refuse(Channel channel) {
        if (!refusing) {
            System.getLogger(AdminServer.class.getName())
                    .log(
                            Level.WARNING,
                            "the admin port refuses connections: all " + limits.connections() + " have a request open");
        }
        refusing = true;
        var _ = channel.close();
    }

    /** Another process has the port now, so each connection closes after its next answer. */
    public void retire() {
        retired = true;
    }

    /** Whether a change, an export or an import has yet to be answered in full. */
    public boolean hasChanges() {
        return !changing.isEmpty();
    }

    public boolean hasConnections() {
        return !channels.isEmpty();
    }

    private final class LastAnswer extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object piece, ChannelPromise written) {
            if (retired && piece instanceof HttpResponse answer) {
                HttpUtil.setKeepAlive(answer, false);
            }
            var _ = context.write(piece, written);
        }
    }

    @Override
    public void close() {
        var _ = channels.close().awaitUninterruptibly();
    }
}
