package lamplighter.drill.observe;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import lamplighter.drill.observe.KnownOwners.Owner;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.ProbeSample;
import lamplighter.drill.record.Recorder;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;

/** Everything that watches a fleet from outside, as its clients and its operators can. It only records. */
public final class Observer implements AutoCloseable {
    /** The full traffic before time 0, in which every box is also asked for its first view. */
    public static final long LEAD_IN = 2 * Time.SECOND;

    public static final long USAGE_PERIOD = 60 * Time.SECOND;

    /** Being asked costs an agent memory, so most are left alone. */
    private static final int BOXES_METERED = 20;

    private static final int READS_AT_ONCE = 32;
    private static final int BOXES_TRIED_BY_NEW_EDGE = 20;
    private static final long LONGEST_EDGE_START = 120 * Time.SECOND;

    private final Recorder recorder;
    private final KnownOwners owners = new KnownOwners();
    private final Popularity popularity;
    private final Edges edges;
    private final Traffic traffic;
    private final Scenario.Traffic shape;
    private final LongRequests longRequests;
    private final Prober prober;
    private final BoxViews views;
    private final Lookups lookups;
    private final NodeMeter meter;

    public Observer(
            Recorder recorder,
            List<Edge> allEdges,
            List<String> hostnames,
            Scenario.Traffic shape,
            long seed,
            String adminToken) {
        this.recorder = recorder;
        popularity = new Popularity(hostnames, shape.zipf(), seed);
        edges = new Edges(allEdges, recorder, owners);
        traffic = new Traffic(shape, popularity, edges, seed);
        this.shape = shape;
        longRequests = new LongRequests(popularity, edges, seed);
        prober = new Prober(edges, owners);
        views = new BoxViews(recorder, adminToken);
        lookups = new Lookups(edges, owners, recorder, adminToken);
        meter = new NodeMeter(recorder, adminToken);
    }

    public static double surveyRps(Scenario.Traffic shape) {
        return Traffic.surveyRps(shape);
    }

    public KnownOwners owners() {
        return owners;
    }

    public Edges edges() {
        return edges;
    }

    public Prober prober() {
        return prober;
    }

    public BoxViews views() {
        return views;
    }

    Lookups lookups() {
        return lookups;
    }

    /** Waits until the edges show a live owner for each hostname. Returns those that still have none at the deadline. */
    public List<String> awaitBound(List<String> hostnames, long deadline) throws InterruptedException {
        List<String> missing = lookups.learn(hostnames);
        while (!missing.isEmpty() && Time.now() < deadline) {
            Time.sleep(200 * Time.MILLISECOND);
            missing = lookups.learn(missing);
        }
        return missing;
    }

    /** Waits until an edge that was launched at {@code launched} has served these hostnames, and records how long. */
    public boolean awaitServing(String edgeName, List<String> hostnames, long launched) throws InterruptedException {
        Edge edge = edges.all().stream()
                .filter(candidate -> candidate.name().equals(edgeName))
                .findFirst()
                .orElseThrow();
        List<String> missing = hostnames.subList(0, Math.min(hostnames.size(), BOXES_TRIED_BY_NEW_EDGE));
        while (Time.now() < launched + LONGEST_EDGE_START) {
            missing = missing.stream().map(hostname -> probe(edge, hostname)).toList().stream()
                    .map(CompletableFuture::join)
                    .filter(probe -> !probe.ok())
                    .map(Exchange::hostname)
                    .toList();
            if (missing.isEmpty()) {
                recorder.note(new Note.Step(Note.Step.EDGE_SERVING, launched, Time.now()));
                return true;
            }
            Time.sleep(50 * Time.MILLISECOND);
        }
        return false;
    }

    private CompletableFuture<Exchange> probe(Edge edge, String hostname) {
        var answered = new CompletableFuture<Exchange>();
        prober.once(edge, hostname, answered::complete);
        return answered;
    }

    /** Sends the traffic from now until {@code end}, then reads back every counter that it wrote. */
    public void run(long start, long end) throws InterruptedException {
        recorder.note(new Note.Started(start));
        views.start();
        longRequests.start(shape);
        prober.takeLongestLag();
        traffic.run(start, end, 1);
        recorder.note(new Note.Ended(end, Math.max(traffic.longestLag(), prober.takeLongestLag())));
        traffic.settle();
        edges.up().stream()
                .limit(1)
                .forEach(edge -> readEach(edge, prober.saves() ? popularity.all() : traffic.written()));
    }

    /** From now on, a hostname is not back until a write to it has been saved. */
    public void probeUntilSaved() {
        recorder.note(new Note.UntilSaved());
        prober.saveToo();
    }

    /** Has each edge connect to each box, and eases the traffic in, so that the figures are not those of cold JVMs. */
    public void warmUp() throws InterruptedException {
        edges.up().forEach(edge -> readEach(edge, owners.oneHostnamePerBox()));
        traffic.warmUp();
    }

    /** Wakes every app, a few at a time, so that the scenario does not begin with a wake storm. Returns those that never answered. */
    public List<String> wakeAll() {
        List<String> asleep = popularity.all();
        int before;
        do {
            before = asleep.size();
            asleep = readEach(edges.up().getFirst(), asleep);
        } while (asleep.size() < before);
        edges.up().forEach(edge -> readEach(edge, popularity.all()));
        return asleep;
    }

    public Note.Peak measurePeak(Supplier<Duration> edgeCpuTime) throws InterruptedException {
        return new PeakMeter(popularity, edges).measure(edgeCpuTime);
    }

    /** The most that the edges keep up with when it comes at a fixed rate, and so with less batching than at their peak. */
    public long sustainedRate(Note.Peak peak) throws InterruptedException {
        return traffic.sustainedRate(peak.rps());
    }

    /** Replaces the scenario's rate. */
    public void setRate(double rps) {
        traffic.setRate(rps);
    }

    public void meterMachine() {
        recorder.note(new Note.MachineLoad(Time.now(), machineLoad()));
    }

    /** The share of this machine's CPU that was in use since the last call. */
    static double machineLoad() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    }

    /** Returns those that failed, or that there was no time for. */
    private List<String> readEach(Edge edge, List<String> hostnames) {
        Set<String> served = ConcurrentHashMap.newKeySet();
        var room = new Semaphore(READS_AT_ONCE);
        long deadline = Time.now() + Traffic.TIMEOUT;
        for (String hostname : hostnames) {
            if (owners.knows(hostname) && Time.now() < deadline) {
                room.acquireUninterruptibly();
                prober.once(edge, hostname, read -> {
                    if (read.ok()) {
                        served.add(hostname);
                    }
                    room.release();
                });
            }
        }
        room.acquireUninterruptibly(READS_AT_ONCE);
        return hostnames.stream().filter(hostname -> !served.contains(hostname)).toList();
    }

    /** Records the memory, threads and descriptors of each edge and of some boxes, as they give them. */
    public void meterNodes() {
        edges.up().forEach(edge -> meter.read(Role.EDGE, edge.name(), edge.admin()));
        views.some(BOXES_METERED).forEach((box, admin) -> meter.read(Role.BOX, box, admin));
    }

    public void faultHappened() {
        views.hurry();
    }

    /** Probes one hostname of every box, to see when all are served again. */
    public void bucketReturned() {
        views.hurry();
        prober.expectThroughOneEdge(owners.oneHostnamePerBox());
    }

    /** Probes some of the hostnames that are about to be added, to see when they are first served. */
    public void adding(List<String> hostnames) {
        prober.expect(ProbeSample.amongAdded(hostnames), 1);
    }

    /** Gives new hostnames traffic once they are bound. */
    public void added(List<String> hostnames) throws InterruptedException {
        awaitBound(hostnames, Time.NEVER);
        popularity.add(hostnames);
    }

    /** Chooses hostnames to remove, and stops asking for them. */
    public List<String> dropHostnames(int count) {
        List<String> dropped = popularity.removeAny(count);
        dropped.forEach(owners::remove);
        prober.forget(dropped);
        return dropped;
    }

    /** The relative amount of traffic that each box gets. */
    public Map<String, Double> heatByBox() {
        return popularity.weightBy(hostname -> {
            Owner owner = owners.ownerOf(hostname);
            return owner == null ? "" : owner.box();
        });
    }

    public String progress() {
        return "%,d requests, %,d failed, probing %,d hostnames"
                .formatted(traffic.sent(), traffic.failed(), prober.openHostnames());
    }

    @Override
    public void close() {
        traffic.close();
        longRequests.close();
        prober.close();
        views.close();
        lookups.close();
        meter.close();
    }
}
