package lamplighter.runner.network;

import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lamplighter.runner.network.Flows.Flow;

/**
 * The flows of frozen containers. The machine forgets one with unacknowledged data five minutes after its last packet, and a frozen
 * container sends none. Nothing else would name that peer when the run ends. One thread only.
 */
final class NotedFlows {
    private final Map<List<?>, Flow> byEnds = new HashMap<>();

    void note(Set<InetAddress> containers) throws IOException {
        Flows.from(containers::contains).forEach(flow -> byEnds.put(List.of(flow.inside(), flow.outside()), flow));
    }

    /** Those that the machine has now, and those that it has forgotten since they were noted. */
    List<Flow> of(Set<InetAddress> containers) throws IOException {
        note(containers);
        var flows = new ArrayList<>(byEnds.values());
        flows.removeIf(flow -> !containers.contains(containerOf(flow)));
        return flows;
    }

    void forget(Predicate<InetAddress> containers) {
        byEnds.values().removeIf(flow -> containers.test(containerOf(flow)));
    }

    private static InetAddress containerOf(Flow flow) {
        return flow.inside().own().getAddress();
    }
}
