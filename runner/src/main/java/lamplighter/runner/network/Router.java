package lamplighter.runner.network;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;
import lamplighter.runner.linux.Nftables;
import lamplighter.runner.run.Reach;
import lamplighter.runner.sockets.Redials;
import org.jspecify.annotations.Nullable;

/**
 * A network namespace with a {@link RunLink} to each container of the box, the {@link NameRelay}, and the {@link Uplink} to the machine. The kernel
 * routes every packet, so an app and its peer see each other's resets and keepalives. Only the guard holds the namespace, so
 * every link goes when the guard does. Any thread may call.
 */
public final class Router {
    public static final String NAME_SERVER = NameRelay.ADDRESS;

    private static final System.Logger LOG = System.getLogger(Router.class.getName());

    /** For each container, since every one costs the guard some work. More are dropped, and the resolver asks again. */
    private static final String MOST_LOOKUPS = "500/second burst 5000 packets";

    private static final String RULES =
            """
            table ip router {
              flags owner
              set lookups { type ipv4_addr; flags dynamic, timeout; timeout 1m; size 65535; }
              %2$s
              chain prerouting {
                type filter hook prerouting priority filter; policy drop;
                iifname "%1$s" accept
                fib saddr . iif oif missing drop
                iifgroup %3$d accept
                iifgroup %4$d goto refuse
              }
              chain input {
                type filter hook input priority filter; policy drop;
                iifname "%1$s" drop
                add @lookups { ip saddr limit rate over %5$s } drop
                meta l4proto { tcp, udp } th dport 53 accept
                goto refuse
              }
              chain forward {
                type filter hook forward priority filter; policy drop;
                iifname "%1$s" oifname "%1$s" drop
                iifname "%1$s" accept
                oifname "%1$s" accept
                goto refuse
              }
            }
            """.formatted(Uplink.DEVICE, Firewall.REFUSE, RunLink.OPEN, RunLink.SHUT, MOST_LOOKUPS);

    /** An ended run's link stays for at least so long, for the last steps of its connections' closes. */
    private static final int SWEEP_GAP_SECONDS = 2;

    private static final int REPAIR_GAP_SECONDS = 10;

    /** After three such gaps the kernel would fail the packets of a {@linkplain Reach#HELD held} link. */
    private static final Path ARP_GAP = Path.of("/proc/sys/net/ipv4/neigh/eth0/retrans_time_ms");

    private static final String HELD_PACKETS_WAIT_MILLIS = "600000";

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("router").factory());
    private final SystemCall.Descriptor namespace = NetworkNamespace.create();
    private final Links links = NetworkNamespace.inside(namespace, Links::new);
    final NextHop nextHop = NetworkNamespace.inside(namespace, NextHop::new);
    private final Redials redials;
    private final Uplink uplink;

    /** Until their flows are freed, so that no container inherits another's. */
    private final Set<InetAddress> addressesInUse = ConcurrentHashMap.newKeySet();

    private final Set<RunLink> all = ConcurrentHashMap.newKeySet();
    private final Set<RunLink> retired = ConcurrentHashMap.newKeySet();
    private final Set<RunLink> due = ConcurrentHashMap.newKeySet();
    private final NotedFlows noted = new NotedFlows();
    private int lastOffset;
    private @Nullable String lastTrouble;

    private interface Chore {
        void run() throws IOException;
    }

    /** @param redialsFolder this box's alone */
    public Router(Firewall firewall, Path redialsFolder) throws IOException {
        redials = new Redials(redialsFolder);
        Leftovers.clear(redials);
        NetworkNamespace.inside(namespace, () -> {
            disableIpv6("default");
            Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
            return new Nftables().run(RULES); // The session lasts as long as the guard.
        });
        links.setUp(Links.LOOPBACK);
        links.addAddress(Links.LOOPBACK, NameRelay.ADDRESS);
        var _ = new NameRelay(namespace);
        uplink = new Uplink(firewall, namespace, links);
        repeat(this::sweep, SWEEP_GAP_SECONDS);
        repeat(uplink::keepUp, REPAIR_GAP_SECONDS);
        // It may fail where it is not needed: iptables refuses a table that was written with nft.
        Chore accept = () -> Forwarding.accept(uplink.subnet());
        attempt(accept);
        repeat(accept, REPAIR_GAP_SECONDS);
    }

    private void repeat(Chore chore, int seconds) {
        var _ = thread.scheduleWithFixedDelay(() -> attempt(chore), seconds, seconds, SECONDS);
    }

    private void attempt(Chore chore) {
        try {
            chore.run();
        } catch (IOException | RuntimeException e) {
            if (!Objects.equals(e.getMessage(), lastTrouble)) {
                LOG.log(WARNING, "the containers' network is in trouble: " + e.getMessage());
            }
            lastTrouble = e.getMessage();
        }
    }

    /** On that link, in the caller's namespace. A kernel may have no IPv6. */
    static void disableIpv6(String link) throws IOException {
        Path setting = Path.of("/proc/sys/net/ipv6/conf", link, "disable_ipv6");
        if (Files.exists(setting)) {
            Files.writeString(setting, "1");
        }
    }

    /** Links a container's namespace to the router. */
    public RunLink connect(NetworkNamespace container, Reach reach) throws IOException {
        // Not by its process's id, which could pass to one in the machine's own namespace.
        SystemCall.Descriptor inside = container.inside(() -> {
            disableIpv6("default");
            Files.writeString(Path.of("/proc/sys/net/ipv4/ip_unprivileged_port_start"), "0");
            return SystemCall.open("/proc/thread-self/ns/net");
        });
        InetAddress address = takeAddress();
        String name = address.getHostAddress();
        try (var own = NetworkNamespace.inside(inside, Links::new)) {
            links.addPair(name, "eth0", inside);
            int outer = links.indexOf(name);
            links.route(name, 32, outer, Links.MAC, 0);
            int inner = own.indexOf("eth0");
            NetworkNamespace.inside(inside, () -> Files.writeString(ARP_GAP, HELD_PACKETS_WAIT_MILLIS));
            own.setUp(Links.LOOPBACK);
            own.addAddress(inner, name);
            own.route("0.0.0.0", 0, inner, Links.MAC, uplink.mtu());
            var link = new RunLink(this, links, outer, inner, address, inside);
            link.setReach(reach);
            all.add(link);
            return link;
        } catch (IOException e) {
            inside.close(); // Any link goes with the namespace.
            addressesInUse.remove(address);
            throw new IOException("the container's network cannot be set up: " + e.getMessage(), e);
        }
    }

    /** In turn, and there are more than ranges of ids. */
    private synchronized InetAddress takeAddress() {
        InetAddress address;
        do {
            lastOffset = lastOffset % (Subnet.SIZE - 2) + 1;
            address = uplink.subnet().address(lastOffset);
        } while (!addressesInUse.add(address));
        return address;
    }

    /** Its run is gone, and has nothing more to send. */
    void retire(RunLink link) {
        retired.add(link);
    }

    /** Its peers are to be told, and the flows that name them will soon expire. */
    void removeNow(RunLink link) {
        due.add(link);
        soon(this::removeDue);
    }

    /** The runs have been frozen, or thawed. A thawed run's flows are its own business again. */
    public void setFrozen(boolean isFrozen) {
        redials.setPatient(isFrozen);
        soon(() -> {
            if (isFrozen) {
                noted.note(addressesOf(all.stream()));
            } else {
                noted.forget(addressesOf(all.stream().filter(link -> !link.isRunGone()))::contains);
            }
        });
    }

    /** Ends every container's connections to the outside, at both their ends. The containers may make new ones. */
    public void endSessions() {
        soon(() -> {
            List<RunLink> links = List.copyOf(all);
            Set<InetAddress> addresses = addressesOf(links.stream());
            List<Flows.Flow> flows = noted.of(addresses); // First, since a reset that is lost would hide its flow.
            for (RunLink link : links) {
                attempt(link::resetSessions);
            }
            Flows.end(flows, Set.of(), redials);
            noted.forget(addresses::contains);
        });
    }

    private void soon(Chore chore) {
        try {
            thread.execute(() -> attempt(chore));
        } catch (RejectedExecutionException _) {
            // It is closed, and every peer has been told.
        }
    }

    private static Set<InetAddress> addressesOf(Stream<RunLink> links) {
        return links.map(RunLink::address).collect(toSet());
    }

    private void sweep() throws IOException {
        removeDue();
        List<RunLink> next = List.copyOf(retired);
        next.forEach(retired::remove);
        due.addAll(next);
    }

    private void removeDue() throws IOException {
        List<RunLink> ended = List.copyOf(due);
        if (ended.isEmpty()) {
            return;
        }
        for (RunLink link : ended) {
            link.setGroup(RunLink.CUT);
        }
        try (var remover = NetworkNamespace.inside(namespace, Links::new)) { // It waits long, and others need not.
            remover.removeGroup(RunLink.CUT);
        }
        Set<InetAddress> addresses = addressesOf(ended.stream());
        Flows.end(
                noted.of(addresses),
                ended.stream().flatMap(link -> link.reset().stream()).collect(toSet()),
                redials);
        noted.forget(addresses::contains);
        for (RunLink link : ended) {
            due.remove(link);
            all.remove(link);
            addressesInUse.remove(link.address());
            link.close();
        }
    }

    /** Once every run is gone, and before a seal. */
    public void cutAll() {
        all.forEach(RunLink::cutIfSending);
    }

    /** After {@link #cutAll}: takes the box out of the machine's network. It blocks. */
    public void close() {
        thread.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(thread, Duration.ofSeconds(REPAIR_GAP_SECONDS));
        attempt(() -> {
            uplink.close();
            Leftovers.clear(redials);
        });
        redials.close();
    }

    /** For a box whose guard has died. It blocks. */
    public static void clearLeftovers(Path redialsFolder) throws IOException {
        try (var redials = new Redials(redialsFolder)) {
            Leftovers.clear(redials);
        }
    }
}
