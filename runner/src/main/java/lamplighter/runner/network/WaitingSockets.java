package lamplighter.runner.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;

/**
 * The sockets of a held container that wait for the outside: TCP's with their first packet, and UDP's with a datagram. While the link
 * is held nothing can answer them, so one that waits no more has been given up. The tables are those of proc_net(5).
 */
final class WaitingSockets {
    private static final Path TABLES = Path.of("/proc/thread-self/net");
    private static final int PEER = 2;
    private static final int STATE = 3;
    private static final int QUEUES = 4;
    private static final int INODE = 9;
    private static final String SYN_SENT = "02";
    private static final String NOTHING_TO_SEND = "00000000:";

    /** 127.0.0.0/8, also as IPv6 maps it, or ::1. Each word has its low byte first. */
    private static final String ON_LOOPBACK = "(.*7F|0{24}01000000):.*";

    private final SystemCall.Descriptor namespace;
    private Set<String> inodes = Set.of();

    WaitingSockets(SystemCall.Descriptor namespace) {
        this.namespace = namespace;
    }

    /** Since the last call. */
    boolean oneWasGivenUp() throws IOException {
        Set<String> before = inodes;
        inodes = NetworkNamespace.inside(namespace, WaitingSockets::list);
        return !inodes.containsAll(before);
    }

    private static Set<String> list() throws IOException {
        var found = new HashSet<String>();
        for (String version : List.of("", "6")) {
            add("tcp" + version, row -> row[STATE].equals(SYN_SENT), found);
            add("udp" + version, row -> !row[QUEUES].startsWith(NOTHING_TO_SEND), found);
        }
        return found;
    }

    private static void add(String table, Predicate<String[]> waits, Set<String> inodes) throws IOException {
        rows(table).filter(waits).filter(row -> !row[PEER].matches(ON_LOOPBACK)).forEach(row -> inodes.add(row[INODE]));
    }

    private static Stream<String[]> rows(String table) throws IOException {
        try {
            return Files.readAllLines(TABLES.resolve(table)).stream()
                    .skip(1)
                    .map(line -> line.strip().split(" +"));
        } catch (NoSuchFileException _) {
            return Stream.empty(); // A kernel may have no IPv6.
        }
    }
}
