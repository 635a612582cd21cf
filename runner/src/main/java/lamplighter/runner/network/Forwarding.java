package lamplighter.runner.network;

import static java.lang.System.Logger.Level.INFO;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lamplighter.runner.linux.Nftables;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Has the machine forward a box's packets. Docker and ufw make iptables drop what no rule of its own accepts, and an accept in another
 * table does not override that. So each box has two rules there. They open nothing by themselves, since its {@link Firewall} drops too.
 */
final class Forwarding {
    private static final System.Logger LOG = System.getLogger(Forwarding.class.getName());
    private static final Path SETTINGS = Path.of("/proc/sys/net/ipv4");
    private static final Duration TOOL_TIME = Duration.ofSeconds(60);
    private static final Pattern OWN_RULE =
            Pattern.compile("(?m)^-A FORWARD (-[io]) " + Subnet.LINK_PREFIX + "([0-9]{1,4}) -j ACCEPT$");

    private static final String BARRIER = "table ip lamplighter-forwarding";

    private final Nftables nftables;
    private final String ownBarrier;

    /** As nftables last listed it. */
    private @Nullable String barrier;

    /** @param direction {@code -i} or {@code -o} */
    record Rule(String direction, Subnet subnet) {}

    Forwarding(Nftables nftables, Subnet subnet) {
        this.nftables = nftables;
        ownBarrier = "table ip " + subnet.name() + "-forwarding";
    }

    /**
     * Forwarding stays on, since others may come to rely on it. So does a table that keeps the machine from becoming a router between the
     * networks that it has now. A reload of the firewall flushes that table, so the guard owns a copy, and puts the original back.
     */
    void keepOn() throws IOException {
        Path all = SETTINGS.resolve("ip_forward");
        boolean isOff = isOff(all);
        if (isOff) {
            raiseBarrier();
        }
        if (nftables.run("list tables ip").lines().anyMatch(BARRIER::equals)) {
            copyBarrier();
        } else if (barrier != null) {
            nftables.run(barrier);
        }
        if (isOff) {
            Files.writeString(all, "1");
            LOG.log(INFO, "turned net.ipv4.ip_forward on, for the containers");
        }
    }

    private void copyBarrier() throws IOException {
        String listed = nftables.run("list " + BARRIER);
        if (!listed.equals(barrier)) {
            nftables.run((barrier == null ? "" : "delete " + ownBarrier + "\n")
                    + listed.replace(BARRIER + " {", ownBarrier + " { flags owner;"));
            barrier = listed;
        }
    }

    private void raiseBarrier() throws IOException {
        List<String> closed = new ArrayList<>();
        try (Stream<Path> links = Files.list(SETTINGS.resolve("conf"))) {
            for (Path link : links.toList()) {
                String name = link.getFileName().toString();
                if (!name.matches("all|default|lo|" + Subnet.LINK_PREFIX + "[0-9]+")
                        && isOff(link.resolve("forwarding"))) {
                    closed.add(name);
                }
            }
        }
        if (!closed.isEmpty()) {
            // A bridge's frames can pass this hook too, and need no forwarding.
            nftables.run("""
                    table ip lamplighter-forwarding
                    delete table ip lamplighter-forwarding
                    table ip lamplighter-forwarding {
                      chain forward {
                        type filter hook forward priority filter
                        meta iifkind "bridge" meta oifkind "bridge" accept
                        iifname { %1$s } oifname { %1$s } drop
                      }
                    }
                    """.formatted(closed.stream().collect(joining("\", \"", "\"", "\""))));
        }
    }

    private static boolean isOff(Path setting) throws IOException {
        try (var value = Files.newInputStream(setting)) {
            return value.read() == '0';
        }
    }

    /** Of all boxes. There are none if iptables cannot list its rules, since none is then added. */
    static List<Rule> rules() {
        try {
            return list();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static List<Rule> list() throws IOException {
        List<Rule> found = new ArrayList<>();
        iptables(List.of("-S", "FORWARD"), output -> {
            OWN_RULE.matcher(new String(output.readAllBytes(), UTF_8))
                    .results()
                    .forEach(rule -> found.add(new Rule(rule.group(1), new Subnet(Integer.parseInt(rule.group(2))))));
            return new byte[0];
        });
        return found;
    }

    /** Adds those of its rules that are missing. */
    static void accept(Subnet subnet) throws IOException {
        List<Rule> present = list();
        for (Rule rule : List.of(new Rule("-i", subnet), new Rule("-o", subnet))) {
            if (!present.contains(rule)) {
                change("-I", rule);
            }
        }
    }

    static void remove(Rule rule) throws IOException {
        change("-D", rule);
    }

    private static void change(String how, Rule rule) throws IOException {
        iptables(List.of(how, "FORWARD", rule.direction(), rule.subnet().name(), "-j", "ACCEPT"), Tool.Summary.END);
    }

    private static void iptables(List<String> arguments, Tool.Summary output) throws IOException {
        var line = new ArrayList<>(List.of("iptables", "--wait"));
        line.addAll(arguments);
        new Tool(List.of()).run(line, "", TOOL_TIME, Tool.Watch.NONE, output);
    }
}
