package lamplighter.runner.network;

import static java.util.stream.Collectors.joining;
import static lamplighter.runner.network.Forwarding.OLD_BARRIER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lamplighter.runner.linux.Counters;
import lamplighter.runner.linux.Nftables;

/**
 * Lets a machine that does not forward pass the containers' packets, and no others. A reply may come in by any link, so every link must
 * forward. A table then drops whatever is routed, unless it is a box's or comes from a link that somebody else told to forward.
 *
 * <p>{@code net.ipv4.ip_forward} stays off. So if Docker or an operator turns it on later, that is seen, and the table is removed.
 * Otherwise the last box that ends turns the links off again, so no flush of the firewall can leave a router behind.
 *
 * <p>A guard of 0.7.0 turns {@code ip_forward} on too, and finds no closed link to make its own table for. But it keeps a table of that
 * name if one stands. So the barrier comes with such a table, which stays if a guard has taken it over, or if no box saw who turned the setting on.
 */
final class Barrier {
    private static final Path LINKS = Path.of("/proc/sys/net/ipv4/conf");

    /** To the kernel any value but 0 means on. This one records that a box did it, for exactly as long as the setting lasts. */
    private static final long BY_A_BOX = 253;

    /** It stands when every guard has been killed. A flush removes it, so each guard owns a copy too. */
    private static final String LASTING = "table ip lamplighter-barrier";

    /** Each guard that keeps the {@linkplain Forwarding#OLD_BARRIER table of 0.7.0} owns a copy by such a name. */
    private static final Pattern OLD_COPY = Pattern.compile("table ip " + Subnet.LINK_PREFIX + "[0-9]+-forwarding");

    private final Nftables nftables;
    private final String own;

    /** Empty while there is no barrier. */
    private String raised = "";

    Barrier(Nftables nftables, Subnet subnet) {
        this.nftables = nftables;
        own = "table ip " + subnet.name() + "-barrier";
    }

    static boolean machineForwards() {
        return settingOf("all") != 0;
    }

    /** Follows the machine's links and settings. A link that comes between two calls forwards, and is behind the barrier. */
    void keepUp() throws IOException {
        Map<String, Long> links = links();
        String chain = machineForwards() ? "" : chain(links);
        if (!chain.equals(raised) || stands(nftables) == chain.isEmpty()) {
            nftables.run((raised.isEmpty() ? "" : "delete " + own + "\n")
                    + (chain.isEmpty() ? "" : own + " { flags owner\n" + chain + "}\n")
                    + replacement(LASTING, chain)
                    + (chain.isEmpty() ? removalOfOldTable() : replacement(OLD_BARRIER, oldChain(links))));
            raised = chain;
        }
        if (!chain.isEmpty()) {
            change(links, 0, BY_A_BOX);
        }
    }

    boolean isRaised() {
        return !raised.isEmpty();
    }

    /** A guard of 0.7.0 makes its copy before it turns {@code ip_forward} on. */
    private String removalOfOldTable() throws IOException {
        return isRaised() && nftables.run("list tables ip").lines().noneMatch(OLD_COPY.asMatchPredicate())
                ? replacement(OLD_BARRIER, "")
                : "";
    }

    /** Puts the machine back as it was, unless a box still runs. */
    static void removeIfUnused(Nftables nftables) throws IOException {
        if (!Leftovers.taken(nftables).isEmpty()) {
            return;
        }
        if (!machineForwards()) {
            change(
                    Map.of("default", settingOf("default")),
                    BY_A_BOX,
                    0); // Before the listing, or a new link could be missed.
            change(links(), BY_A_BOX, 0);
        }
        if (stands(nftables)) {
            nftables.run(replacement(LASTING, "") + (machineForwards() ? "" : replacement(OLD_BARRIER, "")));
        }
        if (!Leftovers.taken(nftables).isEmpty() && !machineForwards()) { // A box has started meanwhile.
            nftables.run(replacement(LASTING, chain(links())) + replacement(OLD_BARRIER, oldChain(links())));
            change(links(), 0, BY_A_BOX);
        }
    }

    private static boolean stands(Nftables nftables) throws IOException {
        return nftables.run("list tables ip").lines().anyMatch(LASTING::equals);
    }

    private static String replacement(String table, String chain) {
        return table + "\ndelete " + table + "\n" + (chain.isEmpty() ? "" : table + " {\n" + chain + "}\n");
    }

    /** The frames within one bridge can pass this hook too, and need no forwarding. */
    private static String chain(Map<String, Long> links) {
        List<String> names = namesOf(links);
        return """
                chain forward {
                  type filter hook forward priority filter; policy drop;
                  iifname "%1$s*" accept
                  oifname "%1$s*" accept
                  iifname { %2$s } accept
                  meta iifkind "bridge" iifname . oifname { %3$s } accept
                }
                """.formatted(
                        Subnet.LINK_PREFIX,
                        set(names.stream().filter(name -> isSetByOthers(links.getOrDefault(name, 0L))), "\"%s\""),
                        set(names.stream(), "\"%1$s\" . \"%1$s\""));
    }

    /** What 0.7.0 would make. It drops nothing that the barrier lets through. */
    private static String oldChain(Map<String, Long> links) {
        return """
                chain forward {
                  type filter hook forward priority filter
                  meta iifkind "bridge" meta oifkind "bridge" accept
                  iifname { %1$s } oifname { %1$s } drop
                }
                """.formatted(set(
                namesOf(links).stream().filter(name -> !isSetByOthers(links.getOrDefault(name, 0L))), "\"%s\""));
    }

    private static List<String> namesOf(Map<String, Long> links) {
        return links.keySet().stream()
                .filter(name -> !name.matches("default|" + Subnet.LINK_PREFIX + "[0-9]+|.*[\"*\\\\].*"))
                .toList();
    }

    private static boolean isSetByOthers(long setting) {
        return setting != 0 && setting != BY_A_BOX;
    }

    /** A set may not be empty, and nothing is forwarded from loopback. */
    private static String set(Stream<String> names, String element) {
        return Stream.concat(Stream.of("lo"), names).map(element::formatted).collect(joining(", "));
    }

    /** The setting of each link, and under {@code default} that of the links to come. */
    private static Map<String, Long> links() throws IOException {
        var settings = new TreeMap<String, Long>();
        try (Stream<Path> all = Files.list(LINKS)) {
            all.map(link -> link.getFileName().toString())
                    .filter(name -> !name.matches("all|lo"))
                    .forEach(name -> settings.put(name, settingOf(name)));
        }
        return settings;
    }

    private static long settingOf(String link) {
        return Counters.of(LINKS.resolve(link), "forwarding").first().orElse(0);
    }

    private static void change(Map<String, Long> links, long from, long to) throws IOException {
        for (Map.Entry<String, Long> link : links.entrySet()) {
            try {
                if (link.getValue() == from) {
                    Files.writeString(LINKS.resolve(link.getKey()).resolve("forwarding"), Long.toString(to));
                }
            } catch (NoSuchFileException _) {
                // The link has just gone.
            }
        }
    }
}
