package lamplighter.box.apps;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import lamplighter.apps.RunTenure;
import lamplighter.node.Descriptors;
import lamplighter.node.HostPort;
import lamplighter.node.Listening;
import lamplighter.node.NetworkNamespace;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.transport.http.Limits;
import lamplighter.transport.net.ConnectionQuota;

/**
 * Where apps read and commit their state. A token names one app under one tenure, and dies with its run, so an app can
 * reach neither another's state nor, from an old run, its own (rule 11).
 */
public final class StateApi {
    private static final String PATH = "/v1/state";
    private static final String AWAKE_PATH = PATH + "/awake";
    private static final String BEARER = "Bearer ";
    private static final byte[] NOTHING = new byte[0];

    /** The relay may use most of the open-file limit, and the bucket and the guard need some. */
    private static final int MAX_CONNECTIONS = Math.min(4096, Limits.percentOfDescriptors(10));

    private static final int IDLE_SECONDS = 120;

    /** With its head, and the framing of chunks. */
    private static final int MOST_REQUEST_BYTES = 8 * SavedState.MAX_BYTES;

    /** So many dead tokens are still told "fenced out"; older ones are merely unknown. */
    private static final int REVOKED_KEPT = 1024;

    private final SecureRandom random = new SecureRandom();
    private final Map<String, RunTenure> grants = new HashMap<>();
    private final Map<String, HeldCalls> held = new HashMap<>();
    private final SequencedSet<String> revoked = new LinkedHashSet<>();
    private final AppMetrics metrics;
    private final String url;
    private final ServerBootstrap server;
    private final EventLoop loop;
    private final Channel port;
    private final InetSocketAddress bound;

    /** The ports inside runs that have a network of their own, by token. */
    private final Map<String, Channel> innerPorts = new HashMap<>();

    private final ConnectionQuota quota;
    private boolean retired;

    /** Open connections, in the order in which their last requests came, which a successor keeps. */
    private final SequencedSet<Channel> byLastRequest = new LinkedHashSet<>();

    /** As an agent passes it to its successor. The apps' connections stay open. */
    record Saved(List<String> revoked, Map<String, Integer> innerPorts, List<SavedConnection> connections) {}

    record SavedConnection(int socket, byte[] unanswered) {}

    /** Listens. Not from the loop. */
    public StateApi(HostPort address, EventLoop loop, AppMetrics metrics) throws IOException {
        this(address, loop, metrics, MAX_CONNECTIONS);
    }

    StateApi(HostPort address, EventLoop loop, AppMetrics metrics, int maxConnections) throws IOException {
        quota = new ConnectionQuota(maxConnections);
        this.metrics = metrics;
        this.loop = loop;
        // Each read goes on until the socket is empty, and so finds a close that follows the request.
        var toTheEnd = new FixedRecvByteBufAllocator(2 * SavedState.MAX_BYTES).respectMaybeMoreData(false);
        server = new ServerBootstrap().group(loop).childOption(ChannelOption.RECVBUF_ALLOCATOR, toTheEnd);

        var listening = Listening.open(server, address.resolve(), "--state-listen", this::accept);
        port = listening.channel();
        bound = listening.address();
        url = "http://" + new HostPort(address.host(), bound.getPort()) + PATH;
    }

    String url() {
        return url;
    }

    String newToken() {
        byte[] secret = new byte[24];
        random.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    void grant(String token, RunTenure tenure) {
        grants.put(token, tenure);
        HeldCalls calls = held.remove(token);
        if (calls != null) {
            calls.makeAll();
        }
    }

    /** Calls with that token get no answer until it is granted or revoked. */
    void hold(String token, HeldCalls calls) {
        held.put(token, calls);
    }

    boolean isAtRest() {
        return held.isEmpty() && innerPorts.values().stream().allMatch(Channel::isActive);
    }

    /** While no commit is being written. One that waits is unanswered, and so the next agent makes it. */
    Saved save(IntConsumer descriptors) {
        var ports = new HashMap<String, Integer>();
        innerPorts.forEach((token, port) -> ports.put(token, Descriptors.of(port)));
        List<SavedConnection> open = byLastRequest.stream()
                .filter(Channel::isActive)
                .map(channel -> new SavedConnection(
                        Descriptors.of(channel),
                        channel.pipeline().get(UnansweredBytes.class).bytes()))
                .toList();
        ports.values().forEach(descriptors::accept);
        open.forEach(connection -> descriptors.accept(connection.socket()));
        return new Saved(List.copyOf(revoked), ports, open);
    }

    /** It touches no socket before the loop's next task. */
    void restore(Saved saved, IntUnaryOperator descriptors) {
        revoked.addAll(saved.revoked());
        loop.execute(() -> {
            for (SavedConnection connection : saved.connections()) {
                var channel = new EpollSocketChannel(descriptors.applyAsInt(connection.socket()));
                channel.config().setOptions(server.config().childOptions());
                accept(channel);
                var _ = loop.register(channel);
                channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(connection.unanswered()));
            }
            saved.innerPorts()
                    .forEach((token, port) -> innerPorts.put(
                            token,
                            Listening.adopt(server, descriptors.applyAsInt(port), this::accept)
                                    .channel()));
        });
    }

    void retire() {
        Stream.of(Set.of(port), innerPorts.values(), byLastRequest)
                .flatMap(Collection::stream)
                .toList()
                .forEach(Descriptors::letGo);
        innerPorts.clear();
        retired = true;
    }

    boolean listensInside(String token) {
        return innerPorts.containsKey(token);
    }

    /** Listens at the same address in that network, until the token is revoked. */
    Future<Void> listenInside(NetworkNamespace network, String token) {
        try {
            ChannelFuture binding = network.inside(() -> Listening.bind(server, bound, this::accept));
            innerPorts.put(token, binding.channel());
            return binding;
        } catch (IOException e) {
            return server.config().group().next().newFailedFuture(e);
        }
    }

    void revoke(String token) {
        Channel inner = innerPorts.remove(token);
        if (inner != null) {
            var _ = inner.close();
        }
        grants.remove(token);
        revoked.add(token);
        if (revoked.size() > REVOKED_KEPT) {
            revoked.removeFirst();
        }
        HeldCalls calls = held.remove(token);
        if (calls != null) {
            calls.makeAll();
        }
    }

    private void accept(Channel channel) {
        quota.admit(channel);
        byLastRequest.add(channel);
        var _ = channel.closeFuture().addListener(_ -> byLastRequest.remove(channel));
        channel.pipeline()
                .addLast(
                        new ReadTimeoutHandler(IDLE_SECONDS),
                        new UnansweredBytes(MOST_REQUEST_BYTES),
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new HttpObjectAggregator(SavedState.MAX_BYTES),
                        new Connection());
    }

    /** Takes one request at a time. An app that sends another before its answer is cut off. */
    private final class Connection extends SimpleChannelInboundHandler<FullHttpRequest> {
        private boolean busy;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (busy || !context.channel().isWritable()) {
                var _ = context.close();
                return;
            }
            busy = true;
            if (context.channel().isOpen()) {
                byLastRequest.addLast(context.channel());
            }
            String credentials = request.headers().get(AUTHORIZATION, "");
            boolean isBearer = credentials.regionMatches(true, 0, BEARER, 0, BEARER.length());
            String token = isBearer ? credentials.substring(BEARER.length()) : "";
            HeldCalls calls = held.get(token);
            if (calls == null) {
                handle(context, request, token);
            } else {
                quota.chargeTo(calls.app.text(), context.channel());
                FullHttpRequest kept = request.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(request.content())));
                calls.add(context.channel(), () -> handle(context, kept, token));
            }
        }

        private void handle(ChannelHandlerContext context, FullHttpRequest request, String token) {
            RunTenure grant = grants.get(token);
            quota.chargeTo(
                    grant == null ? ConnectionQuota.NO_APP : grant.app().id().text(), context.channel());
            if (request.decoderResult().isFailure()) {
                answer(context, BAD_REQUEST, NOTHING);
                var _ = context.close();
            } else if (grant == null) {
                answer(context, revoked.contains(token) ? CONFLICT : UNAUTHORIZED, NOTHING);
            } else if (request.uri().equals(AWAKE_PATH) && request.method().equals(HttpMethod.PUT)) {
                keepAwake(context, grant, request.content().toString(UTF_8).strip());
            } else if (!request.uri().equals(PATH)) {
                // Not 404, which an app would take for "nothing committed yet".
                answer(context, BAD_REQUEST, NOTHING);
            } else {
                switch (request.method().name()) {
                    case "GET" -> read(context, grant);
                    case "PUT" -> {
                        byte[] state = ByteBufUtil.getBytes(request.content());
                        context.executor().execute(() -> commitUnlessGivenUp(context, token, state));
                    }
                    default -> answer(context, METHOD_NOT_ALLOWED, NOTHING);
                }
            }
        }

        private void keepAwake(ChannelHandlerContext context, RunTenure grant, String span) {
            try {
                grant.keepAwake(Quantities.duration(span));
                answer(context, NO_CONTENT, NOTHING);
            } catch (IllegalArgumentException e) {
                answer(context, BAD_REQUEST, (e.getMessage() + "\n").getBytes(UTF_8));
            }
        }

        private void read(ChannelHandlerContext context, RunTenure grant) {
            grant.readState(read -> context.executor().execute(() -> {
                if (read instanceof AppTenure.State.Known(byte[] state, var _, var _, var _, var _)) {
                    answer(context, state == null ? NOT_FOUND : OK, state == null ? NOTHING : state);
                } else {
                    answer(context, SERVICE_UNAVAILABLE, NOTHING);
                }
            }));
        }

        /**
         * Runs once the socket has been read to its end. After a stall, sockets are read in any order, so a commit whose sender
         * has closed the connection may be older than one that is queued already.
         */
        private void commitUnlessGivenUp(ChannelHandlerContext context, String token, byte[] state) {
            RunTenure grant = grants.get(token);
            if (grant == null) {
                answer(context, CONFLICT, NOTHING);
            } else if (context.channel().isActive()) {
                commit(context, grant, state);
            }
        }

        private void commit(ChannelHandlerContext context, RunTenure grant, byte[] state) {
            grant.commit(
                    state,
                    outcome -> context.executor().execute(() -> {
                        metrics.committed(outcome);
                        HttpResponseStatus status = switch (outcome) {
                            case SAVED -> NO_CONTENT;
                            case FENCED -> CONFLICT;
                            case UNKNOWN -> SERVICE_UNAVAILABLE;
                        };
                        answer(context, status, NOTHING);
                    }));
        }

        private void answer(ChannelHandlerContext context, HttpResponseStatus status, byte[] body) {
            if (retired) {
                return; // The connection and its request are the successor's.
            }
            busy = false;
            var response = new DefaultFullHttpResponse(HTTP_1_1, status, Unpooled.wrappedBuffer(body));
            HttpUtil.setContentLength(response, body.length);
            var _ = context.writeAndFlush(response);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
