package lamplighter.runner.sockets;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import lamplighter.runner.run.Members;

/** Tells a container that accepts no connection where the box dialled it, and where it listens instead. */
public final class WrongPort {
    private static final int MOST_NAMED = 8;

    private WrongPort() {}

    /** The end of a sentence. */
    public static String advice(Members run, String address) {
        int dialled = RunSockets.serverAt(address).getPort();
        List<Integer> ports = portsOf(run, address);
        String advice = "";
        if (ports.contains(dialled)) {
            advice = "; have it listen on 0.0.0.0";
        } else if (!ports.isEmpty()) {
            advice = "; it listens on %s, so set 'port'"
                    .formatted(ports.stream()
                            .limit(MOST_NAMED)
                            .map(String::valueOf)
                            .collect(joining(" and ")));
        }
        return " on port " + dialled + advice;
    }

    /** The box's own listener for the state API is in there too. */
    private static List<Integer> portsOf(Members run, String address) {
        try (var table = RunSockets.tableOf(address)) {
            var own = new RunSockets(table, address.substring(0, address.indexOf('@')), run);
            return table.allListeners().stream()
                    .filter(listener -> own.isOwn(listener.entry()))
                    .map(SocketTable.Connection::address)
                    .map(InetSocketAddress::getPort)
                    .distinct()
                    .sorted()
                    .toList();
        } catch (IOException _) {
            return List.of(); // It has just ended.
        }
    }
}
