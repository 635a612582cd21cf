package lamplighter.runner.tools;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;
import org.jspecify.annotations.Nullable;

/**
 * One network namespace with no link up. Jails share it, since making or ending one takes the kernel's lock on every link of the machine.
 *
 * <p>A namespace that is made from within it has tables of sockets to itself. Otherwise each listing of its sockets would walk the
 * machine's tables, which takes longer the more memory that has.
 */
public final class EmptyNetwork {
    /** As a machine with 1 GiB has. Linux has had them since 6.1 and 6.2. */
    private static final Map<String, String> TABLES =
            Map.of("tcp_child_ehash_entries", "8192", "udp_child_hash_entries", "512");

    private static SystemCall.@Nullable Descriptor namespace;

    private EmptyNetwork() {}

    /** What to put before a command line, so that it runs there. */
    public static synchronized List<String> entrance() throws IOException {
        if (namespace == null) {
            SystemCall.Descriptor made = NetworkNamespace.create();
            for (var table : TABLES.entrySet()) {
                Path setting = Path.of("/proc/sys/net/ipv4", table.getKey());
                var _ = NetworkNamespace.inside(
                        made, () -> Files.exists(setting) ? Files.writeString(setting, table.getValue()) : setting);
            }
            namespace = made;
        }
        return List.of("nsenter", "--net=/proc/" + ProcessHandle.current().pid() + "/fd/" + namespace.number());
    }
}
