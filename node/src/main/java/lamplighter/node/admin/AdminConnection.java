package lamplighter.node.admin;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.concurrent.Future;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import lamplighter.node.BootClock;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** Takes one client's requests, one at a time, to their routes. A client that pipelines or dawdles is closed. */
final class AdminConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Channel channel;
    private final List<Route> routes;
    private final Access access;
    private final Limits limits;

    /** The server's connections that wait for a request. */
    private final Set<Channel> idle;

    /** Those that wait for the answer to a change. */
    private final Set<Channel> changing;
    /** Set while we wait for a request. */
    private @Nullable Future<?> deadline;

    /** When the first bytes that were read of the next request had reached this machine. */
    private @Nullable LocalTick arrivedAt;

    AdminConnection(
            Channel channel,
            List<Route> routes,
            Access access,
            Limits limits,
            Set<Channel> idle,
            Set<Channel> changing) {
        this.channel = channel;
        this.routes = routes;
        this.access = access;
        this.limits = limits;
        this.idle = idle;
        this.changing = changing;
    }

    /** It goes before the decoder. A request may have waited long in the socket of a process that was paused, and only the kernel knows. */
    ChannelHandler arrivals() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                if (arrivedAt == null && channel instanceof EpollSocketChannel socket) {
                    arrivedAt = BootClock.now()
                            .minus(Duration.ofMillis(socket.tcpInfo().lastDataRecv()));
                }
                context.fireChannelRead(bytes);
            }
        };
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        awaitRequest();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        idle.remove(channel);
        changing.remove(channel);
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (deadline == null) {
            close();
            return;
        }
        deadline.cancel(false);
        deadline = null;
        idle.remove(channel);
        switch (request.decoderResult().cause()) {
            case null -> decode(request);
            case TooLongHttpLineException _ -> refuse(request, 414, "the request line is too long");
            case TooLongHttpHeaderException _ -> refuse(request, 431, "the headers are too large");
            default -> refuse(request, 400, "the request is not valid HTTP");
        }
    }

    private void decode(FullHttpRequest request) {
        String path;
        Map<String, List<String>> query;
        try {
            var target = new QueryStringDecoder(request.uri());
            path = target.path();
            query = target.parameters();
        } catch (IllegalArgumentException _) {
            refuse(request, 400, "the URL has a bad % escape");
            return;
        }
        boolean read = Exchange.isRead(request);
        Optional<Scope> granted = access.granted(read, path, request.headers().get(HttpHeaderNames.AUTHORIZATION));
        if (granted.isEmpty() && !access.hasTokens()) {
            bare(request).error(403, "this needs a token; start the node with --admin-token");
        } else if (granted.isEmpty()) {
            bare(request)
                    .header("www-authenticate", read ? "Basic realm=\"lamplighter\"" : "Bearer")
                    .error(401, "this needs the admin token, as Authorization: Bearer TOKEN");
        } else if (read) {
            dispatch(request, "GET", path, query, granted.get());
        } else if (changing.size() < limits.changes()) {
            changing.add(channel);
            dispatch(request, request.method().name(), path, query, granted.get());
        } else {
            bare(request).header("retry-after", "1").error(429, "too many changes are under way");
        }
    }

    private void dispatch(
            FullHttpRequest request, String method, String path, Map<String, List<String>> query, Scope granted) {
        List<Route> matching = Route.closest(routes, path);
        Route route = matching.stream()
                .filter(each -> each.method().equals(method))
                .findFirst()
                .orElse(null);
        if (route != null && granted.includes(route.scope())) {
            run(route, new Exchange(channel, request, arrival(), route.rest(path), query, this::awaitRequest));
        } else if (route != null) {
            bare(request)
                    .error(
                            403,
                            "this needs a token of the scope %s, and yours has %s".formatted(route.scope(), granted));
        } else if (matching.isEmpty()) {
            bare(request).error(404, "no such path");
        } else {
            String allowed = matching.stream().map(Route::method).distinct().collect(joining(", "));
            bare(request).header("allow", allowed).error(405, "this path takes " + allowed);
        }
    }

    private static void run(Route route, Exchange exchange) {
        try {
            route.handler().accept(exchange);
        } catch (RuntimeException e) {
            System.getLogger(AdminServer.class.getName()).log(Level.ERROR, route.pattern() + " failed", e);
            exchange.error(500, "the request failed; see the node's log");
        }
    }

    private Exchange bare(FullHttpRequest request) {
        return new Exchange(channel, request, arrival(), "", Map.of(), this::awaitRequest);
    }

    private void refuse(FullHttpRequest request, int status, String why) {
        new Exchange(channel, request, arrival(), "", Map.of(), this::close)
                .header("connection", "close")
                .error(status, why);
    }

    private LocalTick arrival() {
        return requireNonNullElseGet(arrivedAt, BootClock::now);
    }

    private void awaitRequest() {
        arrivedAt = null;
        changing.remove(channel);
        if (channel.isOpen()) {
            idle.add(channel);
            deadline =
                    channel.eventLoop().schedule(this::close, limits.timeout().toMillis(), MILLISECONDS);
        }
    }

    private void close() {
        var _ = channel.close();
    }
}
