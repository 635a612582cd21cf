package lamplighter.runner.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;

/**
 * The kernel's count of what a container has tried to send beyond its loopback. It rises even while the link is held: the first packet
 * then makes the link ask for its next hop, or else waits in the keeper's queue, which comes before the link.
 */
final class SentPackets {
    private static final Path TABLES = Path.of("/proc/thread-self/net");

    /** Columns of {@code dev}, after the link's name. */
    private static final int SENT = 9;

    private static final int DROPPED = 11;

    /** The column of {@code nfnetlink_queue} that numbers every packet that was ever queued. */
    private static final int QUEUED = 7;

    private SentPackets() {}

    static long count(SystemCall.Descriptor namespace) throws IOException {
        return NetworkNamespace.inside(namespace, () -> queued() + onTheLink());
    }

    private static long onTheLink() throws IOException {
        return Files.readAllLines(TABLES.resolve("dev")).stream()
                .map(String::strip)
                .filter(line -> line.startsWith("eth0:"))
                .map(line -> columns(line.substring("eth0:".length())))
                .mapToLong(row -> Long.parseLong(row.get(SENT)) + Long.parseLong(row.get(DROPPED)))
                .sum();
    }

    private static long queued() throws IOException {
        return queues().stream()
                .mapToLong(line -> Long.parseLong(columns(line).get(QUEUED)))
                .sum();
    }

    /** A line for each queue that a keeper holds in this thread's namespace. */
    static List<String> queues() throws IOException {
        try {
            return Files.readAllLines(TABLES.resolve("netfilter/nfnetlink_queue"));
        } catch (NoSuchFileException _) {
            return List.of(); // The kernel has not loaded that module, so no keeper has a queue.
        }
    }

    private static List<String> columns(String line) {
        return List.of(line.strip().split(" +"));
    }
}
