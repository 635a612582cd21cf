package lamplighter.drill.scenario;

import static lamplighter.drill.scenario.InputFile.inRange;
import static lamplighter.drill.scenario.InputFile.require;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.drill.scenario.InputFile.OrEmpty;
import lamplighter.drill.scenario.InputFile.OrNull;
import org.jspecify.annotations.Nullable;

/**
 * A running fleet that someone else starts and faults, and the traffic to send it. Paths count from the attach file.
 *
 * @param clockToleranceMs how far the store's clock and this machine's may drift apart during the run
 * @param auditLog the store's audit log, if it can be followed from this machine
 * @param settings the cluster's, for the report
 * @param definitions makes it a fleet of containers: each app's keys, as their images' builder wrote them
 * @param notesOnInput whether standard input brings notes for the record, such as faults as they are made
 */
public record Attachment(
        String about,
        long seed,
        List<Edge> edges,
        List<Box> boxes,
        Path hostnamesFile,
        Scenario.Traffic traffic,
        double durationS,
        @OrEmpty int probeOneIn,
        @OrEmpty String adminToken,
        InetSocketAddress store,
        @OrEmpty double clockToleranceMs,
        @OrNull @Nullable Path auditLog,
        @OrEmpty Map<String, String> settings,
        @OrNull @Nullable Path definitions,
        @OrEmpty boolean notesOnInput) {
    public Attachment {
        require(!edges.isEmpty(), "edges must list at least one edge");
        inRange("duration_s", durationS, 1, Scenario.LONGEST_S);
        probeOneIn = probeOneIn == 0 ? 1 : probeOneIn;
        inRange("probe_one_in", probeOneIn, 1, 1_000_000);
        clockToleranceMs = clockToleranceMs == 0 ? 20 : clockToleranceMs;
        inRange("clock_tolerance_ms", clockToleranceMs, 1, 10_000);
        store = resolved("store", store);
    }

    /** Where an edge takes traffic, and where it answers lookups. */
    public record Edge(String name, InetSocketAddress listen, InetSocketAddress admin) {
        public Edge {
            listen = resolved("listen", listen);
            admin = resolved("admin", admin);
        }
    }

    /** Where a box answers questions. */
    public record Box(String name, InetSocketAddress admin) {
        public Box {
            admin = resolved("admin", admin);
        }
    }

    /** @throws BadInput if the file is not a valid attach file */
    public static Attachment read(Path file) {
        return InputFile.read(file, Attachment.class);
    }

    /** @throws BadInput if there are none */
    public List<String> readHostnames(Path attachFile) {
        Path file = attachFile.resolveSibling(hostnamesFile);
        try (var lines = Files.lines(file)) {
            List<String> names =
                    lines.map(String::strip).filter(line -> !line.isEmpty()).toList();
            require(!names.isEmpty(), attachFile + ": hostnames_file names a file with no hostnames: " + file);
            return names;
        } catch (IOException _) {
            throw new BadInput(attachFile + ": hostnames_file names a file that cannot be read: " + file);
        }
    }

    private static InetSocketAddress resolved(String field, InetSocketAddress given) {
        require(given.getPort() > 0, field + " must be HOST:PORT");
        var address = new InetSocketAddress(given.getHostString(), given.getPort());
        require(!address.isUnresolved(), field + " names a host that does not resolve: " + address.getHostString());
        return address;
    }
}
