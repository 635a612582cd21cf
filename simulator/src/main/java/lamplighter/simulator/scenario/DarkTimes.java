package lamplighter.simulator.scenario;

import static lamplighter.simulator.kernel.Timeline.MILLISECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.History;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;

/**
 * Times the hostnames of boxes that were struck: until each is rebound, and until a probe through each edge succeeds.
 * One hostname stands for its slot.
 */
final class DarkTimes implements History {
    private static final long PROBE_GAP = 100 * MILLISECOND;

    /** The first probe may be lost with its box. A later one is held until it can be served, and more would fill the edge. */
    private static final long RESEND_GAP = 1000 * MILLISECOND;

    private static final int MOST_UNANSWERED = 3;

    private final class Probe {
        final EdgeMachine edge;
        final String hostname;
        final long since = fleet.world().now();
        long servedAt = -1;
        long sentAt;
        int unanswered;

        Probe(EdgeMachine edge, String hostname) {
            this.edge = edge;
            this.hostname = hostname;
        }

        void send() {
            if (servedAt < 0 && edge.isPowered()) {
                if (unanswered < MOST_UNANSWERED
                        && (unanswered == 0 || fleet.world().now() - sentAt >= RESEND_GAP)) {
                    unanswered++;
                    sentAt = fleet.world().now();
                    edge.request(hostname, false, answer -> {
                        unanswered--;
                        if (servedAt < 0 && answer instanceof Answer.Served) {
                            servedAt = fleet.world().now();
                        }
                    });
                }
                fleet.world().timeline().at(fleet.world().now() + PROBE_GAP, this::send);
            }
        }
    }

    private final SimulatedFleet fleet;
    private final Map<Integer, String> hostnameOfSlot = new HashMap<>();
    private final List<Probe> probes = new ArrayList<>();
    private final Map<Integer, Long> orphanedAt = new LinkedHashMap<>();
    private final List<Long> rebindings = new ArrayList<>();

    DarkTimes(SimulatedFleet fleet, BucketHistory history) {
        this.fleet = fleet;
        for (Row row : history.catalog().liveRows()) {
            hostnameOfSlot.putIfAbsent(row.slot(), row.hostname());
        }
        history.tell(this);
    }

    /**
     * To be called just before the box is struck.
     *
     * @param oneIn only this share of its slots is probed
     * @param dies whether it will not serve them again
     */
    void watch(BoxMachine box, int oneIn, boolean dies) {
        for (Tenure tenure : box.agent().wouldServe()) {
            if (dies) {
                orphanedAt.putIfAbsent(tenure.slot(), fleet.world().now());
            }
            String hostname = hostnameOfSlot.get(tenure.slot());
            if (hostname != null && tenure.slot() % oneIn == 0) {
                for (EdgeMachine edge : fleet.edges()) {
                    var probe = new Probe(edge, hostname);
                    probes.add(probe);
                    fleet.world().timeline().at(fleet.world().now() + probes.size() % 100 * MILLISECOND, probe::send);
                }
            }
        }
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        Long since = after.generation() > before.generation() ? orphanedAt.remove(after.slot()) : null;
        if (since != null) {
            rebindings.add(fleet.world().now() - since);
        }
    }

    /** One that never recovered counts until now, unless its edge has lost power. */
    Percentiles dark() {
        long now = fleet.world().now();
        return Percentiles.of(probes.stream()
                .filter(probe -> probe.servedAt >= 0 || probe.edge.isPowered())
                .map(probe -> (probe.servedAt < 0 ? now : probe.servedAt) - probe.since));
    }

    Percentiles rebound() {
        var all = new ArrayList<>(rebindings);
        orphanedAt.values().forEach(since -> all.add(fleet.world().now() - since));
        return Percentiles.of(all.stream());
    }
}
