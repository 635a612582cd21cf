package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.ConnectionQuota;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.MutualTls;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's share of a relay. A request and its upstream connection are always on the same loop, so nothing on
 * the path of a request takes a lock. One sweep a second enforces every timeout, so no request sets a timer either.
 */
final class Loop {
    /** One box may have 2/3 of a relay's places or sockets, and one app 4/7. */
    static final int SHARE_FACTOR = 2;

    private static final int STREAMS_PER_SET_ASIDE = 8;

    private final EventLoop eventLoop;
    private final Shares places;
    private final Shares spooledMebibytes = new Shares(1, () -> Spool.ROOM_MEBIBYTES);
    /** A task with no delay runs once the loop has next looked at its sockets, which a plain task need not wait for. */
    private final BandwidthScheduler bandwidth = new BandwidthScheduler(task -> after(0, task));

    private final LoadShedder shedder = new LoadShedder(task -> after(0, task), System::nanoTime);
    private final DateHeader date = new DateHeader();
    private final Limits limits;
    private final Handler handler;
    private final @Nullable MutualTls toBoxes;
    private final BoxDialer dialer;
    private final Pool pool;
    private final IdleClients idleClients;
    private final ConnectionAcquirer acquirer;
    private final Set<Inbound> inbounds = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final Future<?> sweeper;
    private final Queue<Upstream> abandoned = new ConcurrentLinkedQueue<>();
    private final Queue<Upstream> recalled = new ConcurrentLinkedQueue<>();
    private final ConnectionQuota setAside;
    private final AtomicInteger deliveries = new AtomicInteger();
    private boolean draining;
    private boolean retired;

    Loop(
            EventLoop eventLoop,
            Limits limits,
            Descriptors descriptors,
            Handler handler,
            @Nullable MutualTls toBoxes,
            BoxDialer dialer) {
        this.dialer = dialer;
        this.eventLoop = eventLoop;
        this.limits = limits;
        this.handler = handler;
        this.toBoxes = toBoxes;
        places = new Shares(SHARE_FACTOR, () -> Math.max(descriptors.incomingPerLoop(), inbounds.size()));
        idleClients = new IdleClients(eventLoop, toBoxes == null ? Answers.CLOSING : Answers.OVERLOADED);
        pool = new Pool(limits.upstreamIdle());
        acquirer = new ConnectionAcquirer(this, pool, descriptors);
        setAside = new ConnectionQuota(Math.ceilDiv(descriptors.streamsPerLoop(), STREAMS_PER_SET_ASIDE));
        sweeper = eventLoop.scheduleWithFixedDelay(this::sweep, 1, 1, TimeUnit.SECONDS);
    }

    Inbound add(Channel channel) {
        var inbound = new Inbound(channel, this);
        inbounds.add(inbound);
        return inbound;
    }

    void remove(Inbound inbound) {
        inbounds.remove(inbound);
        checkDrained();
    }

    /** A {@link Delivery} goes on after its exchange, and a drain waits for it. */
    void awaitDelivery(Outbound connection, Runnable closed) {
        deliveries.incrementAndGet();
        var _ = connection.channel.closeFuture().addListener(_ -> {
            closed.run();
            deliveries.decrementAndGet();
            checkDrained();
        });
    }

    /** For a delivery that has no place among the visitors'. When there are too many, the app with the most loses its oldest. */
    void setAside(String app, Outbound connection) {
        setAside.admit(connection.channel);
        setAside.chargeTo(app, connection.channel);
    }

    /** Any thread may ask. */
    boolean isDelivering() {
        return deliveries.get() > 0;
    }

    Future<Channel> dial(Upstream upstream, Duration connectTimeout) {
        String key = upstream.key();
        if ((key == null) != (toBoxes == null)) {
            throw new IllegalArgumentException("an edge forwards only to boxes, and a box only to apps: " + upstream);
        }
        return key == null || toBoxes == null
                ? checked(Sockets.dial(eventLoop, upstream.address(), connectTimeout), upstream)
                : dialer.dial(eventLoop, upstream.address(), connectTimeout, toBoxes, key);
    }

    private Future<Channel> checked(Future<Channel> dial, Upstream app) {
        Promise<Channel> passed = eventLoop.newPromise();
        dial.addListener(_ -> {
            if (!dial.isSuccess()) {
                passed.setFailure(dial.cause());
                return;
            }
            app.check().run((InetSocketAddress) dial.getNow().localAddress(), verdict -> {
                if (verdict && dial.getNow().isActive()) {
                    passed.setSuccess(dial.getNow());
                } else {
                    Sockets.closeNow(dial.getNow());
                    passed.setFailure(new ConnectException("its address may have passed to another"));
                }
            });
        });
        return passed;
    }

    void abandon(Upstream upstream) {
        closeIdle(upstream);
        tellExchanges(abandoned, upstream, Exchange::abandon);
    }

    void recall(Upstream upstream) {
        tellExchanges(recalled, upstream, Exchange::recall);
    }

    void closeIdle(Upstream upstream) {
        eventLoop.execute(() -> pool.closeAll(upstream));
    }

    /** A site's boxes go together, and one pass over the connections serves all that have been named by then. */
    private void tellExchanges(Queue<Upstream> named, Upstream upstream, BiConsumer<Exchange, Set<Upstream>> action) {
        named.add(upstream);
        eventLoop.execute(() -> {
            var upstreams = new HashSet<Upstream>();
            for (Upstream next = named.poll(); next != null; next = named.poll()) {
                upstreams.add(next);
            }
            if (!upstreams.isEmpty()) {
                exchanges().forEach(exchange -> action.accept(exchange, upstreams));
            }
        });
    }

    private List<Exchange> exchanges() {
        return inbounds.stream().map(Inbound::exchange).filter(Objects::nonNull).toList();
    }

    CompletableFuture<Void> drain() {
        eventLoop.execute(() -> {
            draining = true;
            sweep();
            checkDrained();
        });
        return drained;
    }

    void retire() {
        eventLoop.execute(() -> {
            retired = true;
            sweep();
        });
    }

    void close() {
        sweeper.cancel(false);
        eventLoop.execute(() -> {
            List.copyOf(inbounds).forEach(Inbound::cutOff);
            pool.closeAll();
        });
    }

    private void checkDrained() {
        if (draining && inbounds.isEmpty() && !isDelivering()) {
            drained.complete(null);
        }
    }

    private void sweep() {
        long now = System.nanoTime();
        if (draining) {
            exchanges().stream().filter(Exchange::isUpgrade).forEach(Exchange::goAway);
        }
        pool.closeStale(now);
        acquirer.shareRoom();
        List.copyOf(inbounds).forEach(inbound -> inbound.checkTimeouts(now));
    }

    /** True on a box, whose clients are edges. */
    boolean isOnBox() {
        return toBoxes == null;
    }

    boolean isDraining() {
        return draining;
    }

    boolean keepsConnections() {
        return !draining && !retired;
    }

    /** The incoming connections that requests occupy. */
    Shares places() {
        return places;
    }

    Shares spooledMebibytes() {
        return spooledMebibytes;
    }

    LoadShedder shedder() {
        return shedder;
    }

    IdleClients idleClients() {
        return idleClients;
    }

    BandwidthScheduler bandwidth() {
        return bandwidth;
    }

    /** Only an edge's replies reach a client. */
    void date(HttpHeaders reply) {
        if (!isOnBox()) {
            date.addIfMissing(reply);
        }
    }

    ConnectionAcquirer acquirer() {
        return acquirer;
    }

    void execute(Runnable task) {
        eventLoop.execute(task);
    }

    void after(long nanos, Runnable task) {
        var _ = eventLoop.schedule(task, nanos, TimeUnit.NANOSECONDS);
    }

    Limits limits() {
        return limits;
    }

    Handler handler() {
        return handler;
    }
}
