package lamplighter.drill.fleet;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.drill.fleet.Relay.Direction;
import org.jspecify.annotations.Nullable;

/**
 * The relays of a fleet. Each edge has its own to each box: a box advertises {@link #BOXES_HOST} with a port of its own,
 * and each edge's hosts file gives that name the edge's own address. For boxes that dial out, each edge advertises a name, and
 * each box's hosts file gives it the address of that box's relay.
 */
public final class Network implements AutoCloseable {
    static final String BOXES_HOST = "boxes.localhost";
    private static final int FIRST_BOX_PORT = 21_010;

    private final EventLoopGroup loops =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("relay", true), NioIoHandler.newFactory());
    private final Map<String, String> edgeIps = new HashMap<>();
    private final Map<String, RelayedBox> boxes = new HashMap<>();
    private final Map<String, Relay> toStore = new HashMap<>();

    private final Map<String, InetSocketAddress> boxPorts = new HashMap<>();
    private final List<Dialer> dialers = new ArrayList<>();

    /** By box, and then by edge. */
    private final Map<String, Map<String, Relay>> toEdges = new HashMap<>();

    private record RelayedBox(int port, InetSocketAddress listen, Map<String, Relay> fromEdges) {}

    private record Dialer(Path hosts, @Nullable Addresses forRelays, Map<String, Relay> toEdges) {}

    Network() {}

    synchronized void addPathToStore(
            String node, InetSocketAddress listen, InetSocketAddress store, Consumer<PutTap.Put> puts) {
        toStore.put(node, new Relay(loops.next(), listen, store, () -> new PutTap(puts)));
    }

    /** Gives the address that the box must advertise. */
    synchronized String addBox(String name, InetSocketAddress listen) {
        var box = new RelayedBox(FIRST_BOX_PORT + boxes.size(), listen, new LinkedHashMap<>());
        boxes.put(name, box);
        toEdges.put(name, box.fromEdges());
        edgeIps.forEach((edge, ip) -> connect(edge, ip, box));
        return BOXES_HOST + ":" + box.port();
    }

    synchronized void addEdge(String name, String ip) {
        edgeIps.put(name, ip);
        boxes.values().forEach(box -> connect(name, ip, box));
    }

    /** Gives the address that the edge must advertise to boxes that dial out. */
    synchronized String addBoxPort(String edge, InetSocketAddress listen) {
        boxPorts.put(edge, listen);
        dialers.forEach(box -> connect(box, edge, listen));
        return edge + ".localhost:" + listen.getPort();
    }

    /** @param forRelays null if the box is to reach the edges directly */
    synchronized void addDialer(String name, Path hosts, @Nullable Addresses forRelays) {
        var box = new Dialer(hosts, forRelays, new LinkedHashMap<>());
        dialers.add(box);
        if (forRelays != null) {
            toEdges.put(name, box.toEdges());
        }
        boxPorts.forEach((edge, port) -> connect(box, edge, port));
    }

    public synchronized boolean canCutFromEdges(String box) {
        return toEdges.containsKey(box);
    }

    /** Cuts a box off from the edges of those names, and gives what mends that. */
    public synchronized Runnable cutFromEdges(String box, Predicate<String> edges) {
        List<Runnable> mends = Objects.requireNonNull(toEdges.get(box), box + " has no relay").entrySet().stream()
                .filter(relay -> edges.test(relay.getKey()))
                .map(relay -> relay.getValue().cut(Direction.values()))
                .toList();
        return () -> mends.forEach(Runnable::run);
    }

    /** Holds up what a node sends to the store, what comes back, or both, and gives what mends that. */
    synchronized Runnable cutFromStore(String node, Direction... directions) {
        return Objects.requireNonNull(toStore.get(node), node + " has no relay").cut(directions);
    }

    private void connect(String edge, String ip, RelayedBox box) {
        var listen = new InetSocketAddress(ip, box.port());
        box.fromEdges().put(edge, new Relay(loops.next(), listen, box.listen(), () -> (_, _) -> {}));
    }

    private void connect(Dialer box, String edge, InetSocketAddress port) {
        String ip = port.getHostString();
        if (box.forRelays() != null) {
            ip = box.forRelays().next().ip();
            box.toEdges().put(edge, new Relay(loops.next(), new InetSocketAddress(ip, port.getPort()), port, () ->
                    (_, _) -> {}));
        }
        try {
            Files.writeString(box.hosts(), ip + " " + edge + ".localhost\n", StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
