package lamplighter.runner.sockets;

import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;
import lamplighter.runner.sockets.SocketTable.Connection;

/** The TCP connections of a container to anything but itself and its box. */
public final class OutsideSessions {
    private OutsideSessions() {}

    /** The app gets an error from each, so it cannot go on believing that it holds a session's locks. */
    public static void reset(SystemCall.Descriptor namespace) throws IOException {
        try (var table = NetworkNamespace.inside(namespace, SocketTable::brief)) {
            in(table).forEach(table::reset);
        }
    }

    static List<Connection> in(SocketTable table) {
        return table.closing(0, true).stream().filter(OutsideSessions::leaves).toList();
    }

    private static boolean leaves(Connection socket) {
        InetAddress peer = socket.entry().peer().getAddress();
        return !peer.isLoopbackAddress() && !peer.equals(socket.address().getAddress());
    }
}
