package lamplighter.runner.sockets;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;
import lamplighter.runner.sockets.SocketTable.Connection;

/** Finds what an ended run's closed sockets have yet to deliver, and drops it. For one thread, which is not virtual. */
public final class UnsentData {
    private static final System.Logger LOG = System.getLogger(UnsentData.class.getName());

    private final NetworkNamespace.Action<SocketTable> tables;
    private final Predicate<Connection> isTheRuns;
    private final String app;
    private List<Connection> lastSeen = List.of();

    /** A connection, as its run saw it. */
    public record Ends(InetSocketAddress own, InetSocketAddress peer) {}

    UnsentData(String app, NetworkNamespace.Action<SocketTable> tables, Predicate<Connection> isTheRuns) {
        this.app = app;
        this.tables = tables;
        this.isTheRuns = isTheRuns;
    }

    /** Of a run with a network namespace to itself. The box reads its replies on loopback, at the pace of their visitors. */
    public static UnsentData inside(String app, SystemCall.Descriptor namespace) {
        return new UnsentData(
                app,
                () -> NetworkNamespace.inside(namespace, SocketTable::brief),
                socket -> !socket.address().getAddress().isLoopbackAddress());
    }

    /** True also if the kernel does not say. It logs what has been lost since the last call. */
    public boolean exists() {
        try (var table = tables.call()) {
            List<Connection> now = holders(table);
            // A socket that closed first is kept for a minute after its data has arrived, unless it is given up or
            // reset.
            lastSeen.stream()
                    .filter(Connection::closedFirst)
                    .filter(socket -> table.receiver(
                                    socket.address(), socket.entry().peer())
                            .isEmpty())
                    .forEach(socket -> LOG.log(
                            WARNING,
                            "app %s: up to %d bytes of its last run were never delivered to %s, since that connection timed out or was reset"
                                    .formatted(
                                            app,
                                            bytesOf(socket),
                                            textOf(socket.entry().peer()))));
            lastSeen = now;
            return !now.isEmpty();
        } catch (IOException _) {
            return true;
        }
    }

    /** Resets each connection that has some, and returns those. */
    public List<Ends> drop() {
        List<Ends> dropped = new ArrayList<>();
        long bytes = 0;
        try (var table = tables.call()) {
            for (Connection socket : holders(table)) {
                table.reset(socket);
                dropped.add(new Ends(socket.address(), socket.entry().peer()));
                bytes += bytesOf(socket);
            }
        } catch (IOException e) {
            LOG.log(WARNING, "app " + app + ": the connections of its last run could not be reset: " + e.getMessage());
        }
        if (!dropped.isEmpty()) {
            LOG.log(
                    WARNING,
                    "app %s: dropped %d bytes that its last run had yet to deliver, and reset its connection to %s%s"
                            .formatted(
                                    app,
                                    bytes,
                                    textOf(dropped.getFirst().peer()),
                                    dropped.size() == 1 ? "" : " and " + (dropped.size() - 1) + " more"));
        }
        return dropped;
    }

    private List<Connection> holders(SocketTable table) throws IOException {
        return table.allClosing().stream()
                .filter(socket -> bytesOf(socket) > 0 && isTheRuns.test(socket))
                .toList();
    }

    private static String textOf(InetSocketAddress peer) {
        return peer.getHostString() + ":" + peer.getPort();
    }

    /** The kernel counts a socket's close as one. */
    private static int bytesOf(Connection socket) {
        return socket.entry().undelivered() - 1;
    }
}
