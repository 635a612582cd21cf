package lamplighter.drill.observe;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lamplighter.drill.observe.Directory.Owner;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;

/**
 * Finds the victims of faults that someone else makes. It keeps asking for one hostname of each box, and when that
 * fails through an edge that is itself well, it has all of the box's hostnames probed.
 */
public final class Sentinels implements AutoCloseable {
    private static final long ROUND = 500 * Time.MILLISECOND;
    private static final int MOST_PER_SECOND = 1_500;
    private static final long HEALTH_PERIOD = 200 * Time.MILLISECOND;
    private static final int LOOKUPS_PER_SECOND = 2_000;

    private final Http health = new Http("health", Time.SECOND, 1_000);
    private final Map<String, Long> edgeLastWell = new ConcurrentHashMap<>();
    private final Observer observer;
    private final int probeOneIn;

    public Sentinels(Observer observer, int probeOneIn) {
        this.observer = observer;
        this.probeOneIn = probeOneIn;
        health.every(HEALTH_PERIOD, () -> observer.edges().all().forEach(this::checkHealth));
    }

    /** Asks, round after round, until interrupted. */
    public void patrol() throws InterruptedException {
        for (int round = 0; ; round++) {
            List<String> hostnames = observer.directory().oneHostnamePerBox();
            long began = Time.now();
            long gap = Math.max(ROUND / Math.max(1, hostnames.size()), Time.SECOND / MOST_PER_SECOND);
            for (int i = 0; i < hostnames.size(); i++) {
                Time.sleepUntil(began + i * gap);
                List<Edge> up = observer.edges().up();
                if (!up.isEmpty() && !observer.prober().isProbing(hostnames.get(i))) {
                    observer.prober().once(up.get((round + i) % up.size()), hostnames.get(i), this::answered);
                }
            }
            Time.sleepUntil(began + ROUND);
        }
    }

    /** Looks every slot up again and again until interrupted, since a sleeping app moves without an answer showing it. */
    public void followMoves() throws InterruptedException {
        while (true) {
            List<String> hostnames = observer.directory().oneHostnamePerSlot();
            for (int from = 0; from < hostnames.size(); from += LOOKUPS_PER_SECOND) {
                long began = Time.now();
                observer.lookups()
                        .learn(hostnames.subList(from, Math.min(hostnames.size(), from + LOOKUPS_PER_SECOND)));
                Time.sleepUntil(began + Time.SECOND);
            }
        }
    }

    private void answered(Exchange probe) {
        Owner owner = observer.directory().ownerOf(probe.hostname());
        boolean edgeIsWell = probe.answer().status() > 0 || edgeLastWell.getOrDefault(probe.edge(), 0L) > probe.sent();
        if (!probe.ok() && edgeIsWell && owner != null && !observer.prober().isProbing(probe.hostname())) {
            observer.prober().suspect(owner.box(), probeOneIn);
            observer.faultHappened();
        }
    }

    private void checkHealth(Edge edge) {
        long asked = Time.now();
        health.send(Http.Request.get(edge.admin(), "/readyz"), reply -> {
            if (reply.ok()) {
                edgeLastWell.merge(edge.name(), asked, Math::max);
            }
            observer.edges().setUp(edge.name(), edgeLastWell.getOrDefault(edge.name(), 0L) >= asked);
        });
    }

    @Override
    public void close() {
        health.close();
    }
}
