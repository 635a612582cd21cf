package lamplighter.simulator.fleet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import lamplighter.apps.Preparer;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Decoder;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.Timeline;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.VirtualStore;
import org.jspecify.annotations.Nullable;

/** A whole hosting platform on virtual time: a store, boxes, edges and an operator. */
public final class SimulatedFleet {
    private static final long CHECK_EVERY = 20 * Timeline.MILLISECOND;

    private final World world;
    private UnaryOperator<Object> tamperer = UnaryOperator.identity();
    private final FleetSpec spec;
    private final VirtualStore store;
    private final Registry registry;
    private Duration prepareLead = Duration.ZERO;
    private boolean hasDefaultImages;
    private final Operator operator = new Operator(this);
    private final Observers observers = new Observers();
    private final List<BoxMachine> boxes = new ArrayList<>();
    private final List<EdgeMachine> edges = new ArrayList<>();
    private final Map<String, Agent> agentsByKey = new HashMap<>();
    private final Decoder decoder = new SharedDecoder();
    private final Map<String, AppCost> costs = new HashMap<>();
    private Workload workload = Workload.FREE;
    private boolean harmIsOver;
    private boolean keepsVolumes;
    private boolean edgesHaveDisks;
    private @Nullable IntPredicate dialers;
    private boolean mayMove;
    private long count;
    private int largestState = AppState.LEAST_BYTES;

    /** An empty bucket and no machines, so that checkers can be put in place first. */
    public SimulatedFleet(World world, FleetSpec spec) {
        this.world = world;
        registry = new Registry(world.timeline());
        this.spec = spec;
        this.store = new VirtualStore(world, spec.quirks(), spec.maxRps(), spec.latencyScale());
    }

    public static String hostname(int number) {
        return "site-" + number + ".example";
    }

    /** Makes the cluster and imports its hostnames, and then powers every machine on. */
    public void open() {
        makeCluster();
        importHostnames();
        startBoxes();
        startEdges();
    }

    public void makeCluster() {
        makeCluster(CatalogHead.USUAL_PAGE_SIZE);
    }

    public void makeCluster(int catalogPageSize) {
        operator.insist(() -> operator.init(spec.slots(), catalogPageSize));
        operator.insist(() -> operator.set(spec.settings().toString(), _ -> spec.settings()));
    }

    public void importHostnames() {
        operator.insist(() -> operator.add(
                IntStream.range(0, spec.hostnames())
                        .mapToObj(number -> new Assignment(hostname(number), null))
                        .toList(),
                false));
    }

    public void startBoxes() {
        for (FleetSpec.Pool pool : spec.pools()) {
            for (int i = 0; i < pool.boxes(); i++) {
                addBox(pool.name(), 1);
            }
        }
    }

    public void startEdges() {
        for (int i = 0; i < spec.edges(); i++) {
            String pool = spec.pools().get(i % spec.pools().size()).name();
            addEdge("edge-" + i, pool);
        }
    }

    public void addEdge(String name, String pool) {
        edges.add(new EdgeMachine(this, name, pool));
    }

    public BoxMachine addBox(String pool, double weight) {
        return addMachine("box-" + boxes.size(), pool, weight);
    }

    /** A second machine that was given the same name. */
    public BoxMachine addTwin(BoxMachine box) {
        return addMachine(box.name(), box.pool(), 1);
    }

    public void runFor(Duration length) {
        world.timeline().runUntil(world.now() + length.toNanos());
    }

    /** Returns whether the condition came true within the limit. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long end = world.now() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (world.now() >= end) {
                return false;
            }
            world.timeline().runUntil(world.now() + CHECK_EVERY);
        }
        return true;
    }

    public void watch(Observer observer) {
        observers.add(observer);
    }

    /** The function is given each link's message and each upgrade's state as it arrives, and returns another of its kind. */
    public void tamper(UnaryOperator<Object> function) {
        tamperer = function;
    }

    @SuppressWarnings("unchecked")
    <T> T arriving(T message) {
        return (T) tamperer.apply(message);
    }

    public World world() {
        return world;
    }

    public FleetSpec spec() {
        return spec;
    }

    public Registry registry() {
        return registry;
    }

    public VirtualStore store() {
        return store;
    }

    public Operator operator() {
        return operator;
    }

    public List<BoxMachine> boxes() {
        return boxes;
    }

    public List<EdgeMachine> edges() {
        return edges;
    }

    /** The run of an agent that has this TLS key, dead or alive. */
    public Agent agentWithKey(String key) {
        return requireNonNull(agentsByKey.get(key), key);
    }

    /** Higher than any that an app has committed so far. */
    public long nextCount() {
        return ++count;
    }

    /** From now on commits have up to that many bytes, and at least half as many. A few large ones need pages. */
    public void setLargestState(int bytes) {
        largestState = bytes;
    }

    /** Edges that are added from now on have a {@code --data}. */
    public void giveEdgesDisks() {
        edgesHaveDisks = true;
    }

    boolean edgesHaveDisks() {
        return edgesHaveDisks;
    }

    /** Before any machine is added. The boxes with these numbers dial out, and every edge takes them. */
    public void dialOut(IntPredicate numbers) {
        dialers = numbers;
    }

    boolean dialsOut(int box) {
        return dialers != null && dialers.test(box);
    }

    /** The {@code --box-advertise} of the edge with that name, or null. */
    @Nullable
    String boxAddressOf(String edge) {
        return dialers == null ? null : edge + ":7000";
    }

    EdgeMachine edgeAt(String boxAddress) {
        return edges.reversed().stream()
                .filter(edge -> boxAddress.equals(boxAddressOf(edge.name())))
                .findFirst()
                .orElseThrow();
    }

    /** Every box has an {@code --app-image} in the registry, with another build for each app. Otherwise only named images are kept by heirs. */
    public void giveDefaultImages() {
        hasDefaultImages = true;
    }

    boolean hasDefaultImages() {
        return hasDefaultImages;
    }

    /** For the boxes that start from now on. Otherwise their slots wait for no taker. */
    public void waitForTakers() {
        prepareLead = Preparer.DEFAULT_LEAD;
    }

    public Duration prepareLead() {
        return prepareLead;
    }

    /** Before any box is added. */
    public void setWorkload(Workload chosen) {
        workload = chosen;
    }

    /** Before any machine is added. It puts what follows a move between each process and its bucket, as on a real node. */
    public void allowMoves() {
        mayMove = true;
    }

    boolean mayMove() {
        return mayMove;
    }

    /** From now on, a harmful release is a good one. */
    public void endHarm() {
        harmIsOver = true;
    }

    boolean isHarmOver() {
        return harmIsOver;
    }

    /** Before its boxes start. */
    public void keepVolumes() {
        keepsVolumes = true;
    }

    boolean keepsVolumes() {
        return keepsVolumes;
    }

    public Workload workload() {
        return workload;
    }

    public AppCost costOf(String app) {
        return costs.computeIfAbsent(app, workload.costs());
    }

    int drawStateSize(SeededRandom random) {
        return largestState == AppState.LEAST_BYTES ? largestState : random.between(largestState / 2, largestState);
    }

    public Decoder decoder() {
        return decoder;
    }

    Observer observer() {
        return observers;
    }

    void register(Agent agent) {
        agentsByKey.put(agent.profile().key(), agent);
    }

    private BoxMachine addMachine(String name, String pool, double weight) {
        var box = new BoxMachine(
                this,
                name,
                pool,
                "machine-" + boxes.size() + ":443",
                weight,
                workload.sizes().apply(boxes.size()));
        boxes.add(box);
        return box;
    }
}
