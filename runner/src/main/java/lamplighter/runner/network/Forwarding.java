package lamplighter.runner.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import lamplighter.runner.linux.Nftables;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Has the machine forward a box's packets. Docker and ufw make iptables drop what no rule of its own accepts, and an accept in another
 * table does not override that. So each box has two rules there. They open nothing by themselves, since its {@link Firewall} drops too.
 */
final class Forwarding {
    private static final Duration TOOL_TIME = Duration.ofSeconds(60);
    private static final Pattern OWN_RULE =
            Pattern.compile("(?m)^-A FORWARD (-[io]) " + Subnet.LINK_PREFIX + "([0-9]{1,4}) -j ACCEPT$");

    /** 0.7.0 left this table where it turned {@code ip_forward} on. It stays until a reboot, since others may now rely on that setting. */
    static final String OLD_BARRIER = "table ip lamplighter-forwarding";

    private final Nftables nftables;
    private final Barrier barrier;
    private final String ownCopy;

    /** As nftables last listed it. */
    private @Nullable String oldBarrier;

    /** @param direction {@code -i} or {@code -o} */
    record Rule(String direction, Subnet subnet) {}

    Forwarding(Nftables nftables, Subnet subnet) {
        this.nftables = nftables;
        barrier = new Barrier(nftables, subnet);
        ownCopy = "table ip " + subnet.name() + "-forwarding";
    }

    void keepOn() throws IOException {
        barrier.keepUp();
        if (barrier.isRaised()) {
            return; // The barrier keeps a table of that name itself.
        }
        if (nftables.run("list tables ip").lines().anyMatch(OLD_BARRIER::equals)) {
            copyOldBarrier();
        } else if (oldBarrier != null) {
            nftables.run(oldBarrier);
        }
    }

    /** A reload of the firewall flushes that table, so the guard owns a copy, and puts the original back. */
    private void copyOldBarrier() throws IOException {
        String listed = nftables.run("list " + OLD_BARRIER);
        if (!listed.equals(oldBarrier)) {
            nftables.run((oldBarrier == null ? "" : "delete " + ownCopy + "\n")
                    + listed.replace(OLD_BARRIER + " {", ownCopy + " { flags owner;"));
            oldBarrier = listed;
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
