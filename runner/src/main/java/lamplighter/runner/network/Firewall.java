package lamplighter.runner.network;

import static java.util.stream.Collectors.joining;

import java.util.List;

/**
 * What passes the {@link Uplink}, under the machine's address. A container reaches the outside, by TCP and UDP. It does not reach the
 * machine's own addresses, private or link-local ones, the clouds' metadata services or what is denied, unless that is allowed. It never reaches
 * another container or the machine's loopback, and nothing can open a connection to it.
 *
 * <p>Each flow takes a port of the machine and an entry in its table of connections, which the agent needs too. So flows have bounds, for TCP
 * and UDP apart: UDP has no close, and its finished exchanges would take TCP's room.
 */
public record Firewall(List<Destination> allowed, List<Destination> denied) {
    /** For each container. More are refused. */
    private static final int MOST_FLOWS = 4096;

    /** A container may have so many whatever its neighbours do. */
    private static final int ASSURED_FLOWS = 256;

    /** Beyond those, for all the box's containers together. */
    private static final int SHARED_FLOWS = 16_384;

    /** For each container, since closed flows keep their entries for three seconds. More are dropped, and TCP tries again. */
    private static final String MOST_NEW_FLOWS = "2000/second burst 8192 packets";

    /** The last two are multicast and reserved, and hold every box's {@link Subnet}. */
    private static final String NEVER = "0.0.0.0/8, 127.0.0.0/8, 224.0.0.0/4, 240.0.0.0/4";

    /** The single address is Azure's agent endpoint. Alibaba's metadata service is at a private one. */
    private static final String NOT_OUTSIDE = "169.254.0.0/16, 168.63.129.16";

    /** RFC 1918's, and those that carriers, clouds and VPNs use alike (RFC 6598, 6890 and 2544). */
    private static final String PRIVATE =
            "10.0.0.0/8, 172.16.0.0/12, 192.168.0.0/16, 100.64.0.0/10, 192.0.0.0/24, 198.18.0.0/15";

    static final String REFUSE = """
            chain refuse {
              meta l4proto tcp reject with tcp reset
              reject with icmp admin-prohibited
            }
            """;

    /**
     * They judge before the machine's other rules change a destination. Those may then change only an address of the machine's own, as
     * Docker's do for a published port: a rule that forwards every port 80 would take a container where it was not allowed to go.
     *
     * @param ports those of the machine that flows may have, as FIRST-LAST
     */
    String rules(Subnet subnet, String ports) {
        return """
                table ip %1$s {
                  flags owner
                  set rates { type ipv4_addr; flags dynamic, timeout; timeout 1m; size 65535; }
                  set flows { type ipv4_addr . inet_proto; flags dynamic; size 65535; }
                  set assured { type ipv4_addr . inet_proto; flags dynamic; size 65535; }
                  set shared { type inet_proto; flags dynamic; size 2; }
                  ct timeout closed { protocol tcp; l3proto ip; policy = { syn_sent: 10, time_wait: 3, close: 3 }; }
                  ct timeout unanswered { protocol udp; l3proto ip; policy = { unreplied: 10 }; }
                  %2$s
                  chain admit {
                    add @rates { ip saddr limit rate over %3$s } drop
                    add @flows { ip saddr . meta l4proto ct count over %4$d } goto refuse
                    add @assured { ip saddr . meta l4proto ct count over %5$d } \\
                      add @shared { meta l4proto ct count over %6$d } goto refuse
                    meta l4proto tcp ct timeout set "closed"
                    meta l4proto udp ct timeout set "unanswered"
                    accept
                  }
                  chain judge {
                    ct state invalid,untracked drop
                    ct status confirmed accept
                    meta l4proto != { tcp, udp } goto refuse
                    ip daddr { %7$s } goto refuse
                    %8$s
                    fib daddr type { local, broadcast, anycast } goto refuse
                    ip daddr { %9$s } goto refuse
                    %10$s
                    goto admit
                  }
                  chain prerouting { type filter hook prerouting priority mangle; iifname "%1$s" goto judge; }
                  chain forward {
                    type filter hook forward priority filter
                    oifname "%1$s" ct state != { established, related } drop
                    iifname "%1$s" tcp flags syn tcp option maxseg size set rt mtu
                  }
                  chain output {
                    type filter hook output priority filter
                    oifname "%1$s" ct state new goto refuse
                  }
                  chain stay {
                    type nat hook prerouting priority -199
                    iifname "%1$s" fib daddr type != local dnat to ip daddr
                  }
                  chain sources {}
                  chain leave {
                    type nat hook postrouting priority srcnat - 1
                    iifname "%1$s" jump sources
                    iifname "%1$s" meta l4proto { tcp, udp } masquerade to :%11$s
                  }
                  chain arrive {
                    type nat hook input priority 99
                    iifname "%1$s" meta l4proto { tcp, udp } snat to ip daddr : %11$s
                  }
                }
                """.formatted(
                        subnet.name(),
                        REFUSE,
                        MOST_NEW_FLOWS,
                        MOST_FLOWS,
                        ASSURED_FLOWS,
                        SHARED_FLOWS,
                        NEVER,
                        each(allowed, "goto admit"),
                        NOT_OUTSIDE + ", " + PRIVATE,
                        each(denied, "goto refuse"),
                        ports);
    }

    /** Gives each flow the address that its route names, as the machine's own connections get. Masquerading would take its link's first. */
    static String sources(Subnet subnet, List<Links.Route> routes, String ports) {
        String chain = "ip " + subnet.name() + " sources";
        return routes.stream()
                .map(route -> "add rule %s %s %s %s\n"
                        .formatted(
                                chain,
                                route.to().match(),
                                route.link() == 0 ? "" : "meta oif " + route.link(),
                                route.source() == null
                                        ? "return"
                                        : "meta l4proto { tcp, udp } snat to " + route.source() + ":" + ports))
                .collect(joining("", "flush chain " + chain + "\n", ""));
    }

    private static String each(List<Destination> destinations, String verdict) {
        return destinations.stream().map(to -> to.match() + " " + verdict).collect(joining("\n"));
    }
}
