package lamplighter.runner.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import lamplighter.node.Netlink;
import lamplighter.node.SystemCall;
import lamplighter.runner.linux.Nftables;

/**
 * The one link between the machine and a box's {@link Router}, with the {@link Firewall} at the machine's end. The guard owns those
 * rules, so a flush leaves them alone, and they go when the guard dies. Nothing passes without them: the router addresses its frames
 * to nobody, and only a rule makes them the machine's. One thread at a time.
 */
final class Uplink {
    static final String DEVICE = "uplink";

    private static final String NOBODY = "02:00:00:00:00:02";

    private static final int LEAST_MTU = 576;
    private static final int VETH_MTU = 1500;

    /** Each becomes a rule. Of more, the widest are followed. */
    private static final int MOST_ROUTES = 1000;

    private final Nftables nftables = new Nftables();
    private final Links machine = new Links();
    private final Subnet subnet = takeSubnet();
    private final SystemCall.Descriptor namespace;
    private final Links router;
    private final Forwarding forwarding = new Forwarding(nftables, subnet);
    private final String ports = ephemeralPorts();
    private List<Links.Route> routes = List.of();
    private volatile int mtu = VETH_MTU;

    Uplink(Firewall firewall, SystemCall.Descriptor namespace, Links router) throws IOException {
        this.namespace = namespace;
        this.router = router;
        nftables.run(firewall.rules(subnet, ports));
        keepUp();
    }

    /** A flow keeps its container's port if that is among these. Any other could be a service's, whose traffic the flow would take. */
    private static String ephemeralPorts() throws IOException {
        return Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                .getFirst()
                .replaceAll("\\s+", "-");
    }

    /** For a container's route, or the first datagram that the machine cannot forward whole would be lost. Any thread may ask. */
    int mtu() {
        return mtu;
    }

    private Subnet takeSubnet() throws IOException {
        Set<Subnet> taken = Leftovers.taken(nftables);
        int start = ThreadLocalRandom.current().nextInt(Subnet.COUNT);
        for (int i = 0; i < Subnet.COUNT; i++) {
            var next = new Subnet((start + i) % Subnet.COUNT);
            if (!taken.contains(next) && Leftovers.take(next, nftables)) {
                return next;
            }
        }
        throw new IOException("the machine has addresses for " + Subnet.COUNT + " boxes, and all are in use");
    }

    Subnet subnet() {
        return subnet;
    }

    /** Puts back whatever an operator or a reload of the machine's settings has removed. */
    void keepUp() throws IOException {
        int index;
        try {
            index = machine.indexOf(subnet.name());
        } catch (Netlink.Refusal _) {
            index = addLink();
        }
        machine.route(subnet.start(), Subnet.BITS, index, Links.MAC, 0);
        router.route("0.0.0.0", 0, router.indexOf(DEVICE), NOBODY, 0);
        forwarding.keepOn();
        mtu = machine.smallestMtu(LEAST_MTU, VETH_MTU);
        followRoutes();
    }

    private void followRoutes() throws IOException {
        List<Links.Route> all = machine.routes();
        List<Links.Route> now = List.copyOf(all.subList(Math.max(0, all.size() - MOST_ROUTES), all.size()));
        if (!now.equals(routes)) {
            nftables.run(Firewall.sources(subnet, now, ports));
            routes = now;
        }
    }

    private int addLink() throws IOException {
        machine.addPair(subnet.name(), DEVICE, namespace);
        try {
            Router.disableIpv6(subnet.name());
            // Some kernels keep the chain of a link that is gone.
            nftables.run("add chain netdev %1$s admit\ndelete chain netdev %1$s admit".formatted(subnet.name()));
            // This table is older than the firewall's, and so is the first that the kernel removes.
            nftables.run("""
                    add chain netdev %1$s admit { type filter hook ingress device "%1$s" priority filter; }
                    add rule netdev %1$s admit meta protocol ip meta pkttype set host
                    """.formatted(subnet.name()));
        } catch (IOException e) {
            machine.remove(subnet.name());
            throw e;
        }
        return machine.indexOf(subnet.name());
    }

    /** What remains is among the {@link Leftovers}. */
    void close() throws IOException {
        machine.remove(subnet.name());
        nftables.close();
    }
}
