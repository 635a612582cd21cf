package lamplighter.drill.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import lamplighter.drill.fleet.NodeSpec.Link;
import lamplighter.drill.observe.StoreMeter;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Recorder;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** The fleet that a scenario describes, and its operator. */
public final class ScenarioFleet implements AutoCloseable {
    private final Scenario scenario;
    private final Path ownProgram;
    private final Path program;
    private final Layout layout;
    private final Path work;
    private final String secretKey = UUID.randomUUID().toString();
    private final Fleet fleet;
    private final Random skews;
    private final Map<String, Integer> boxesNamed = new HashMap<>();
    private final Map<String, Long> skewsMs = new HashMap<>();
    private final Machine store;
    private final @Nullable ContainerBoxes containers;
    private int boxes;

    /**
     * Lays the fleet out, and starts nothing.
     *
     * @param ownProgram the launcher of the store; {@code program} is that of everything else
     * @param trouble told of each node that exits unasked
     */
    public ScenarioFleet(Path ownProgram, Path program, Layout layout, RecordDir dir, Consumer<String> trouble)
            throws IOException, InterruptedException {
        this.ownProgram = ownProgram;
        this.program = program;
        this.layout = layout;
        scenario = layout.scenario();
        work = dir.work();
        skews = new Random(scenario.seed());
        fleet = new Fleet(Addresses.onLoopback(), null, secretKey, dir, trouble, _ -> {});
        if (scenario.edgeCores() > 0) {
            // Every process inherits this, and so leaves the first cores free for confineEdges.
            confine(
                    ProcessHandle.current(),
                    scenario.edgeCores(),
                    Runtime.getRuntime().availableProcessors());
        }
        containers = scenario.containers() == null ? null : new ContainerBoxes(scenario.containers(), fleet, work);
        store = fleet.add(List.of(NodeSpec.store(List.of(
                "--profile=reference",
                "--latency-p50=" + scenario.store().latencyP50Ms() + "ms",
                "--latency-p99=" + scenario.store().latencyP99Ms() + "ms",
                "--max-rps=" + scenario.store().maxRps(),
                "--audit-log=" + dir.audit()))));
        List<String> pools = List.copyOf(scenario.pools().keySet());
        for (String pool : pools) {
            for (int size : layout.processes(pool)) {
                addBoxes(pool, size);
            }
        }
        boolean relayed = scenario.events().stream().anyMatch(event -> event.action() == Action.CUT_EDGES);
        List<String> flags = scenario.edgeCores() > 0 ? List.of("--threads=" + scenario.edgeCores()) : List.of();
        for (int i = 0; i < scenario.edges(); i++) {
            String name = "edge-" + (i + 1);
            var own = new ArrayList<>(flags);
            if (scenario.edgeData()) {
                own.add("--data=" + work.resolve(name));
            }
            fleet.add(List.of(spec(Role.EDGE, name, pools.get(i % pools.size()), own, relayed)));
        }
    }

    public Fleet nodes() {
        return fleet;
    }

    public @Nullable ContainerBoxes containers() {
        return containers;
    }

    public synchronized Note.Clocks clocks() {
        return new Note.Clocks(Map.copyOf(skewsMs));
    }

    public Machine store() {
        return store;
    }

    public StoreMeter meterStore(Recorder recorder) {
        return new StoreMeter(store.nodes().getFirst().listen(), secretKey, recorder);
    }

    /** Moves the edges to the cores that are kept for them, if any are. */
    public void confineEdges() throws InterruptedException {
        for (Machine edge : scenario.edgeCores() > 0 ? fleet.machines(Role.EDGE) : List.<Machine>of()) {
            confine(edge.running().orElseThrow(), 0, scenario.edgeCores());
        }
    }

    /** The CPU time that the running edges have used so far. */
    public Duration edgeCpuTime() {
        return fleet.machines(Role.EDGE).stream()
                .flatMap(machine ->
                        machine.running().flatMap(process -> process.info().totalCpuDuration()).stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Lays out one more process, with {@code count} boxes. */
    public synchronized Machine addBoxes(String pool, int count) throws IOException {
        var specs = new ArrayList<NodeSpec>();
        while (specs.size() < count) {
            int number = boxesNamed.merge(pool, 1, Integer::sum);
            String name = "%s-%04d".formatted(pool, number);
            specs.add(spec(Role.BOX, name, pool, appFlags(name), number <= layout.relayed(pool)));
        }
        return fleet.add(specs);
    }

    private List<String> appFlags(String box) throws IOException {
        if (containers != null) {
            return containers.add(box);
        }
        return scenario.apps() == null
                ? List.of("--demo-app")
                : RealApps.flags(scenario.apps(), work.resolve(box + ".cache"), boxes++, layout.mostBoxes());
    }

    /** Builds these apps' images, if they are containers. */
    public void buildImages(List<String> apps) throws InterruptedException {
        if (containers != null) {
            fleet.run(containers.buildCommand(apps));
        }
    }

    /** Gives each container app its definition, through an edge that runs only for that. Before then, no app can start. */
    public void defineApps() throws IOException, InterruptedException {
        if (containers == null) {
            return;
        }
        Machine edge = fleet.machines(Role.EDGE).getFirst();
        edge.launch(List.of(program.toString()), Map.of("LAMPLIGHTER_ADMIN_TOKEN", secretKey));
        fleet.await(edge, "/readyz");
        containers.definitions().send(edge.nodes().getFirst().admin(), secretKey);
        edge.kill(Machine.Part.ALL);
        edge.awaitExit();
    }

    /** Stops what the machine has started since it was first frozen. Fails if any container has escaped. */
    public void finishFreezing(Machine machine, ProcessTree since) {
        // A fork that was under way when its parent was signalled may end after any scan.
        if (machine.freeze(Machine.Part.ALL, since) || !straysOf(machine).isEmpty()) {
            machine.freeze(Machine.Part.ALL);
        }
        List<ProcessHandle> strays = straysOf(machine);
        if (!strays.isEmpty()) {
            throw new DrillFailure("the fault on " + machine.name() + " missed the processes "
                    + strays.stream().map(ProcessHandle::info).toList());
        }
    }

    private List<ProcessHandle> straysOf(Machine machine) {
        return containers == null ? List.of() : containers.straysOf(machine);
    }

    /** Records how full and busy the boxes are, if they run containers. */
    public void meterBoxes(Recorder recorder) throws IOException {
        if (containers != null) {
            recorder.note(containers.loads());
        }
    }

    /** Starts a machine, and waits until its nodes answer. An edge must also be fit for traffic. */
    public void start(Machine machine) throws InterruptedException {
        var words = new ArrayList<String>();
        if (containers != null && machine.role() == Role.BOX) {
            words.addAll(containers.prefixOf(machine.name()));
        }
        words.add((machine.role() == Role.STORE ? ownProgram : program).toString());
        machine.launch(words, RealApps.environment(scenario.apps()));
        fleet.await(machine, machine.role() == Role.EDGE ? "/readyz" : "/healthz");
    }

    /** Runs an operator's command against the fleet's bucket. */
    public void operate(List<String> command) throws InterruptedException {
        var commandLine = new ArrayList<>(List.of(program.toString()));
        commandLine.addAll(command);
        fleet.run(commandLine);
    }

    public void importHostnames(List<String> hostnames) throws IOException, InterruptedException {
        Path file = Files.write(Files.createTempFile(work, "hostnames", ".txt"), hostnames);
        operate(List.of("hosts", "import", file.toString()));
        Files.delete(file);
    }

    private NodeSpec spec(Role role, String name, String pool, List<String> flags, boolean relayed) {
        long skewMs = Math.round((2 * skews.nextDouble() - 1) * scenario.clockSkewS() * 1000);
        skewsMs.put(name, skewMs);
        return new NodeSpec(
                role, name, name, pool, skewMs, flags, relayed ? Set.of(Link.EDGES) : Set.of(), layout.dialOut());
    }

    private void confine(ProcessHandle process, int firstCore, int endCore) throws InterruptedException {
        fleet.run(List.of("taskset", "-acp", firstCore + "-" + (endCore - 1), Long.toString(process.pid())));
    }

    @Override
    public void close() throws IOException {
        fleet.close();
        if (containers != null) {
            containers.close();
        }
    }
}
