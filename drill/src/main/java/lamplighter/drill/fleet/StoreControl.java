package lamplighter.drill.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.drill.observe.Http;
import lamplighter.drill.record.Json;

/** The store's control API. It remembers the faults in force, so that they overlap correctly and outlast a restart. */
public final class StoreControl {
    private final Http http;
    private final InetSocketAddress address;
    private final Map<String, String> headers;
    private final int usualMaxRps;
    private final List<Impairment> inForce = new ArrayList<>();

    /** A fault that the store applies. */
    public sealed interface Impairment {
        /** These nodes get no answer. */
        record Cut(List<String> nodes) implements Impairment {}

        /** These nodes get later answers. */
        record Slow(List<String> nodes, int extraMs) implements Impairment {}

        /** Everyone shares a lower rate. */
        record Throttle(int maxRps) implements Impairment {}
    }

    StoreControl(Http http, InetSocketAddress address, String secretKey, int usualMaxRps) {
        this.http = http;
        this.address = address;
        this.usualMaxRps = usualMaxRps;
        headers = Map.of("Authorization", "Bearer " + secretKey);
    }

    public synchronized void impose(Impairment impairment) {
        inForce.add(impairment);
        send();
    }

    public synchronized void lift(Impairment impairment) {
        inForce.remove(impairment);
        send();
    }

    /** Tells the store of every fault in force, and says whether it answered. */
    synchronized boolean send() {
        var extraMs = new HashMap<String, Integer>();
        var clients = new HashMap<String, Boolean>();
        int maxRps = usualMaxRps;
        for (Impairment impairment : inForce) {
            switch (impairment) {
                case Impairment.Cut cut -> cut.nodes().forEach(node -> clients.put(node, true));
                case Impairment.Slow slow ->
                    slow.nodes().forEach(node -> {
                        clients.putIfAbsent(node, false);
                        extraMs.merge(node, slow.extraMs(), Integer::sum);
                    });
                case Impairment.Throttle throttle -> maxRps = throttle.maxRps();
            }
        }
        ObjectNode faults = Json.MAPPER.createObjectNode().put("max_rps", maxRps);
        ObjectNode byClient = faults.putObject("clients");
        clients.forEach(
                (node, cut) -> byClient.putObject(node).put("cut", cut).put("extra_ms", extraMs.getOrDefault(node, 0)));
        Http.Reply reply = http.call(new Http.Request(address, "PUT", "/_control/faults", headers, faults.toString()));
        if (reply.status() >= 400) {
            throw new DrillFailure("the store refused the faults: " + reply.status() + " " + reply.body());
        }
        return reply.ok();
    }
}
