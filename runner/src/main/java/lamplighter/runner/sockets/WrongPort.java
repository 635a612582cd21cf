package lamplighter.runner.sockets;

import static java.util.stream.Collectors.joining;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import lamplighter.runner.run.Members;

/** Tells a container that accepts no connection where the box dialled it, and where it listens instead. */
public final class WrongPort {
    private static final int MOST_NAMED = 8;

    private WrongPort() {}

    /** The end of a sentence. */
    public static String advice(Members run, String address) {
        InetSocketAddress dialled = RunSockets.serverAt(address);
        List<InetSocketAddress> listeners = listenersOf(run, address);
        List<InetAddress> onThatPort = listeners.stream()
                .filter(listener -> listener.getPort() == dialled.getPort())
                .map(InetSocketAddress::getAddress)
                .toList();
        String advice = "";
        if (onThatPort.stream().anyMatch(host -> host.isAnyLocalAddress() || host.equals(dialled.getAddress()))) {
            advice = "; it listens there now, so it may need longer to start";
        } else if (!onThatPort.isEmpty()) {
            advice = "; it listens on %s, so have it listen on 0.0.0.0"
                    .formatted(InetAddresses.toAddrString(onThatPort.getFirst()));
        } else if (!listeners.isEmpty()) {
            advice = "; it listens on %s, so set 'port'"
                    .formatted(listeners.stream()
                            .map(InetSocketAddress::getPort)
                            .distinct()
                            .sorted()
                            .limit(MOST_NAMED)
                            .map(String::valueOf)
                            .collect(joining(" and ")));
        }
        return " on port " + dialled.getPort() + advice;
    }

    /** The box's own listener for the state API is in there too. */
    private static List<InetSocketAddress> listenersOf(Members run, String address) {
        try (var table = RunSockets.tableOf(address)) {
            var own = new RunSockets(table, address.split("@", 2)[0], run);
            return table.allListeners().stream()
                    .filter(listener -> own.isOwn(listener.entry()))
                    .map(SocketTable.Connection::address)
                    .toList();
        } catch (IOException _) {
            return List.of(); // It has just ended.
        }
    }
}
