package lamplighter.simulator.incident;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.operator.status.Status;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.warden.placement.Wardens;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.check.Recovers;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.ModelApps;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.kernel.Timeline;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.RequestFault;
import lamplighter.simulator.store.StoreQuirk;

/**
 * The base of a scripted incident: a settled fleet, on a store that has no faults but the script's. Every checker
 * watches throughout. Run with {@code -Dtrace} to see what happens, and {@code -Dseed=N} for other timings.
 */
abstract class Incident {
    static final String SHOP = SimulatedFleet.hostname(0);
    static final Settings WITNESSED = Settings.DEFAULT.withWitness(true);
    static final Duration FOR_GOOD = Duration.ofDays(1);

    /** As a delay, longer than the client waits. */
    static final Duration LOST = Duration.ofSeconds(15);

    long seed = Long.getLong("seed", 7);
    SimulatedFleet fleet;
    BucketHistory history;
    Consumer<String> trace = System.getProperty("trace") == null ? null : System.out::println;

    /** That of the shop, once the fleet is open. */
    long firstGeneration;

    static Duration seconds(double seconds) {
        return Spans.ofSeconds(seconds);
    }

    static Settings lease(int seconds) {
        return Settings.DEFAULT.withLeaseMillis(seconds * 1000L);
    }

    /** A fleet that serves one hostname, {@link #SHOP}. */
    void open(int boxes, int edges) {
        open(boxes, edges, 1, Settings.DEFAULT);
    }

    void open(int boxes, int edges, int hostnames, Settings settings) {
        build(boxes, edges, hostnames, settings, EnumSet.allOf(StoreQuirk.class));
        fleet.open();
        runFor(20);
        everythingIsServed();
        firstGeneration = shop().generation();
    }

    /** A fleet with one edge, whose apps are dealt round that many slots. */
    void openShared(int boxes, int hostnames, int slots) {
        build(FleetSpec.of(boxes, 1, hostnames, slots, Settings.DEFAULT, EnumSet.allOf(StoreQuirk.class)));
        fleet.open();
        runFor(20);
    }

    /** An empty bucket, and no machine running yet. */
    void build(int boxes, int edges, int hostnames, Settings settings, Set<StoreQuirk> quirks) {
        build(FleetSpec.of(boxes, edges, hostnames, CatalogHead.MAX_SLOTS, settings, quirks));
    }

    void build(FleetSpec spec) {
        var world = new World(seed, trace);
        fleet = new SimulatedFleet(world, spec);
        history = Checker.installAll(fleet);
        endUsualFaults();
    }

    void endUsualFaults() {
        for (RequestFault requestFault : RequestFault.values()) {
            fleet.store().suffer(requestFault, -requestFault.referenceShare(), FOR_GOOD);
        }
    }

    void settle(int boxes, int edges, int slots, Settings settings) {
        build(boxes, edges, slots, settings, Set.of());
        fleet.open();
        runFor(40);
    }

    /** The worst that the deadlines are promised to hold in. */
    void worstBrownOut() {
        fleet.store().slow(seconds(0.5), FOR_GOOD);
        fleet.store().throttle(history.roster().settings().budget() / 3, FOR_GOOD);
        fleet.store().suffer(RequestFault.ERROR_BEFORE, 0.095, FOR_GOOD);
    }

    List<BoxMachine> pool(int number) {
        String name = fleet.spec().pools().get(number).name();
        return fleet.boxes().stream().filter(box -> box.pool().equals(name)).toList();
    }

    void runFor(double seconds) {
        fleet.runFor(seconds(seconds));
    }

    /** Returns the seconds that it took. */
    double runUntil(BooleanSupplier condition) {
        long began = fleet.world().now();
        assertThat(fleet.runUntil(condition, ofMinutes(2)))
                .as("it came about within two minutes")
                .isTrue();
        return secondsSince(began);
    }

    void complete(Command command) {
        runUntil(command::isOver);
        assertThat(command.succeeded()).as("the command succeeded").isTrue();
    }

    Status status() {
        var status = new CompletableFuture<Status>();
        complete(fleet.operator().status(status::complete));
        return status.join();
    }

    void everythingIsServed() {
        new Recovers(fleet, history).within(seconds(60));
    }

    double secondsSince(long time) {
        return (double) (fleet.world().now() - time) / Timeline.SECOND;
    }

    long count(Enum<?> kind) {
        return fleet.world().counters().of(kind);
    }

    Binding shop() {
        return history.binding(history.catalog().row(SHOP).slot());
    }

    long shopsCount() {
        AppRow app = shopsApp();
        return history.countOf(app.id(), app.slot());
    }

    AppRow shopsApp() {
        return history.catalog().app(history.catalog().row(SHOP).app());
    }

    /** Of {@link #SHOP}; null while it is released. */
    BoxMachine owner() {
        IncarnationHistory life = history.ownerIn(shop());
        return life == null ? null : life.agent().machine();
    }

    /** Of {@link #SHOP}; null while it has none. */
    BoxMachine heir() {
        Member heir = history.roster().heir(shop().slot());
        return heir == null ? null : machineOf(heir);
    }

    double runUntilShopLeaves(BoxMachine box) {
        return runUntil(() -> owner() != null && owner() != box);
    }

    List<BoxMachine> wardens() {
        return Wardens.of(history.roster()).stream().map(this::machineOf).toList();
    }

    List<BoxMachine> allBut(BoxMachine box) {
        return fleet.boxes().stream().filter(other -> other != box).toList();
    }

    List<BoxMachine> bystanders() {
        var boxes = new ArrayList<>(fleet.boxes());
        boxes.removeAll(wardens());
        return boxes;
    }

    BoxMachine lastInRank() {
        return bystanders().stream()
                .min(Comparator.comparingLong(box -> Hashes.mix(Hashes.of(box.name()))))
                .orElseThrow();
    }

    IncarnationHistory lifeOf(BoxMachine box) {
        return history.life(box.agent().apps().incarnation());
    }

    boolean isMember(IncarnationHistory life) {
        return history.roster().members().stream()
                .anyMatch(member -> member.incarnation().equals(life.incarnation()));
    }

    int slotsServed() {
        return fleet.boxes().stream()
                .filter(box -> box.process().isAlive())
                .mapToInt(box -> box.agent().wouldServe().size())
                .sum();
    }

    boolean serves(BoxMachine box) {
        return !box.agent().wouldServe().isEmpty();
    }

    /** Until just after the box has heard that a beat landed, so that the next is a whole period away. */
    void runUntilItHasBeaten(BoxMachine box) {
        long last = lifeOf(box).lastBeatAt();
        runUntil(() -> lifeOf(box).lastBeatAt() > last);
        runFor(0.3);
    }

    /** As the box's one awake app does if it saves as it stops. */
    void commitAndExit(BoxMachine box) {
        ModelApps apps = box.agent().apps();
        assertThat(apps.awake()).hasSize(1);
        box.process().execute(() -> apps.commit(apps.awake().getFirst(), _ -> {}));
        apps.failStarts(seconds(0.5));
        var _ = send(false);
        runFor(1);
        assertThat(apps.awake()).isEmpty();
    }

    EdgeMachine edge() {
        return fleet.edges().getFirst();
    }

    CompletableFuture<Answer> send(boolean write) {
        return send(SHOP, write);
    }

    CompletableFuture<Answer> send(String hostname, boolean write) {
        var answer = new CompletableFuture<Answer>();
        edge().request(hostname, write, answer::complete);
        return answer;
    }

    Answer await(CompletableFuture<Answer> answer) {
        runUntil(answer::isDone);
        return answer.join();
    }

    Answer get() {
        return await(send(false));
    }

    Answer post() {
        return await(send(true));
    }

    private BoxMachine machineOf(Member member) {
        return fleet.agentWithKey(member.profile().key()).machine();
    }
}
