package lamplighter.runner.network;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import lamplighter.runner.linux.Nftables;
import lamplighter.runner.sockets.Redials;

/**
 * Clears what ended guards have left in the machine's network: a link that the kernel has yet to remove, then tracked connections, rules of iptables
 * and the {@link Barrier}. A {@link Subnet} is whoever's owns the table of its name, so boxes need no other lock, and a dead one holds none.
 */
final class Leftovers {
    private static final Pattern TABLE = Pattern.compile("(?m)^table netdev " + Subnet.LINK_PREFIX + "([0-9]{1,4})");

    private Leftovers() {}

    /** Those that a guard has now. */
    static Set<Subnet> taken(Nftables nftables) throws IOException {
        return TABLE.matcher(nftables.run("list tables netdev"))
                .results()
                .map(table -> new Subnet(Integer.parseInt(table.group(1))))
                .collect(toSet());
    }

    /** Makes it this session's, and removes its link. False if another had taken it. */
    static boolean take(Subnet subnet, Nftables nftables) throws IOException {
        try {
            nftables.run("create table netdev " + subnet.name() + " { flags owner; }");
        } catch (IOException _) {
            // Its holder may have let go since, so no listing could tell. This throws if no such table can be made at
            // all.
            nftables.run(
                    "create table netdev lamplighter-trial { flags owner; }\ndelete table netdev lamplighter-trial");
            return false;
        }
        try (var links = new Links()) {
            links.remove(subnet.name());
        }
        return true;
    }

    /** One session does it all. libnftables aborts the process if its descriptor is above 1023, and the redials take every lower one. */
    static void clear(Redials redials) throws IOException {
        try (var nftables = new Nftables()) {
            Set<Subnet> dead = new HashSet<>();
            try {
                clearSubnets(dead, nftables, redials);
            } finally {
                for (Subnet subnet : dead) {
                    nftables.run("delete table netdev " + subnet.name());
                }
                Barrier.removeIfUnused(nftables);
            }
        }
    }

    /** @param dead gets those that the session takes */
    private static void clearSubnets(Set<Subnet> dead, Nftables nftables, Redials redials) throws IOException {
        Set<Subnet> named = new HashSet<>();
        Forwarding.rules().forEach(rule -> named.add(rule.subnet()));
        var _ = Flows.from(address -> {
            Subnet.around(address).ifPresent(named::add);
            return false;
        });
        named.removeAll(taken(nftables));
        for (Subnet subnet : named) {
            if (take(subnet, nftables)) {
                dead.add(subnet);
            }
        }
        if (dead.isEmpty()) {
            return;
        }
        // Both are read again, now that nobody else can change them.
        List<Flows.Flow> flows = Flows.from(
                address -> Subnet.around(address).filter(dead::contains).isPresent());
        Flows.end(flows, Set.of(), redials);
        for (Forwarding.Rule rule : Forwarding.rules()) {
            if (dead.contains(rule.subnet())) {
                Forwarding.remove(rule);
            }
        }
    }
}
