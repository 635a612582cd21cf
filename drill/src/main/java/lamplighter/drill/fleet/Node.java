package lamplighter.drill.fleet;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One box, edge or store: its name, its addresses and the command line that starts it. */
public final class Node {
    private final String name;
    private final Addresses.Host host;
    private final Path data;
    private final List<String> arguments;
    private final @Nullable Relay relay;

    Node(String name, Addresses.Host host, Path data, List<String> arguments, @Nullable Relay relay) {
        this.name = name;
        this.host = host;
        this.data = data;
        this.arguments = arguments;
        this.relay = relay;
    }

    public String name() {
        return name;
    }

    public InetSocketAddress listen() {
        return host.listen();
    }

    public InetSocketAddress admin() {
        return host.admin();
    }

    public boolean canBeCutFromEdges() {
        return relay != null;
    }

    public void cutFromEdges() {
        Objects.requireNonNull(relay).cut();
    }

    public void reconnectToEdges() {
        Objects.requireNonNull(relay).mend();
    }

    Path data() {
        return data;
    }

    List<String> arguments() {
        return arguments;
    }
}
