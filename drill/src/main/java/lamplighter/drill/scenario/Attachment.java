package lamplighter.drill.scenario;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A running fleet that someone else starts and faults, and the traffic to send it.
 *
 * @param boxes each box's admin address, by name
 * @param clockToleranceMs how far the store's clock and this machine's may drift apart during the run
 * @param auditLog the store's audit log, if it can be followed from this machine
 */
public record Attachment(
        String about,
        long seed,
        List<Edge> edges,
        Map<String, InetSocketAddress> boxes,
        List<String> hostnames,
        Scenario.Traffic traffic,
        double durationS,
        int probeOneIn,
        String adminToken,
        InetSocketAddress store,
        double clockToleranceMs,
        @Nullable Path auditLog) {

    /** Where an edge takes traffic, and where it answers lookups. */
    public record Edge(String name, InetSocketAddress listen, InetSocketAddress admin) {}

    /** @throws BadInput if the file is not a valid attach file */
    public static Attachment read(Path file) {
        Fields root = Fields.of(file)
                .allowing(
                        "about",
                        "seed",
                        "edges",
                        "boxes",
                        "hostnames_file",
                        "traffic",
                        "duration_s",
                        "probe_one_in",
                        "admin_token",
                        "store",
                        "clock_tolerance_ms",
                        "audit_log");
        List<Edge> edges = root.objects("edges").stream()
                .map(edge -> edge.allowing("name", "listen", "admin"))
                .map(edge -> new Edge(edge.text("name"), address(edge, "listen"), address(edge, "admin")))
                .toList();
        if (edges.isEmpty()) {
            throw root.bad("edges", "must list at least one edge");
        }
        var boxes = new LinkedHashMap<String, InetSocketAddress>();
        root.objects("boxes").stream()
                .map(box -> box.allowing("name", "admin"))
                .forEach(box -> boxes.put(box.text("name"), address(box, "admin")));
        return new Attachment(
                root.text("about"),
                root.whole("seed"),
                edges,
                boxes,
                hostnames(root, file.resolveSibling(root.text("hostnames_file"))),
                ScenarioReader.traffic(root.object("traffic")),
                root.number("duration_s", 1, ScenarioReader.LONGEST_S),
                root.has("probe_one_in") ? root.whole("probe_one_in", 1, 1_000_000) : 1,
                root.has("admin_token") ? root.text("admin_token") : "",
                address(root, "store"),
                root.has("clock_tolerance_ms") ? root.number("clock_tolerance_ms", 1, 10_000) : 20,
                root.has("audit_log") ? file.resolveSibling(root.text("audit_log")) : null);
    }

    private static List<String> hostnames(Fields root, Path file) {
        try (var lines = Files.lines(file)) {
            List<String> names =
                    lines.map(String::strip).filter(line -> !line.isEmpty()).toList();
            if (names.isEmpty()) {
                throw root.bad("hostnames_file", "names a file with no hostnames: " + file);
            }
            return names;
        } catch (IOException e) {
            throw root.bad("hostnames_file", "names a file that cannot be read: " + file);
        }
    }

    private static InetSocketAddress address(Fields fields, String name) {
        String text = fields.text(name);
        int colon = text.lastIndexOf(':');
        try {
            var address = new InetSocketAddress(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
            if (address.isUnresolved()) {
                throw fields.bad(name, "names a host that does not resolve: " + text);
            }
            return address;
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw fields.bad(name, "must be HOST:PORT, not \"" + text + "\"");
        }
    }
}
