package lamplighter.drill.fleet;

import static lamplighter.drill.fleet.Addresses.text;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import lamplighter.drill.observe.Http;
import lamplighter.drill.observe.StoreMeter;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Recorder;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;

/** A scenario's store, boxes and edges as processes on this machine, started as an operator would start them. */
public final class Fleet implements AutoCloseable {
    private final Scenario scenario;
    private final Path ownProgram;
    private final Path program;
    private final RealApps realApps;
    private final Consumer<String> trouble;
    private final Path work;
    private final Launcher launcher;
    private final Addresses addresses = Addresses.claim();
    private final Http http = new Http("fleet", 5 * Time.SECOND, 1_000);
    private final EventLoopGroup relays =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("relay", true), NioIoHandler.newFactory());
    private final String secretKey = UUID.randomUUID().toString();
    private final Layout layout;
    private final Random skews;
    private final Map<String, Integer> boxesNamed = new HashMap<>();
    private final List<Machine> machines = new CopyOnWriteArrayList<>();
    private final Machine store;
    private final StoreControl control;
    private final List<String> bucket;

    /**
     * Lays the fleet out, and starts nothing.
     *
     * @param ownProgram the launcher of the store; {@code program} is that of everything else
     * @param trouble told of each node that exits unasked
     */
    public Fleet(Path ownProgram, Path program, Layout layout, RecordDir dir, Consumer<String> trouble)
            throws IOException, InterruptedException {
        this.ownProgram = ownProgram;
        this.program = program;
        this.trouble = trouble;
        this.layout = layout;
        scenario = layout.scenario();
        realApps = new RealApps(scenario);
        work = Files.createDirectories(dir.work());
        skews = new Random(scenario.seed());

        var environment = new HashMap<>(realApps.environment());
        environment.putAll(Map.of(
                "AWS_ACCESS_KEY_ID",
                "drill",
                "AWS_SECRET_ACCESS_KEY",
                secretKey,
                "AWS_REGION",
                "us-east-1",
                "AWS_EC2_METADATA_DISABLED",
                "true"));
        launcher = new Launcher(dir.logs(), environment);
        if (scenario.edgeCores() > 0) {
            // Every process inherits this, and so leaves the first cores free for confineEdges.
            String others = scenario.edgeCores() + "-" + (Runtime.getRuntime().availableProcessors() - 1);
            launcher.run(List.of(
                    "taskset",
                    "-acp",
                    others,
                    Long.toString(ProcessHandle.current().pid())));
        }
        Addresses.Host storeHost = addresses.next();
        bucket = List.of("--bucket", "s3://drill", "--endpoint", "http://" + text(storeHost.listen()));
        control = new StoreControl(
                http, storeHost.listen(), secretKey, scenario.store().maxRps());
        store = add(Role.STORE, "", List.of(storeNode(storeHost, dir.audit())));
        scenario.pools().keySet().forEach(pool -> layout.processes(pool).forEach(size -> addBoxes(pool, size)));
        List<String> pools = List.copyOf(scenario.pools().keySet());
        for (int i = 0; i < scenario.edges(); i++) {
            String pool = pools.get(i % pools.size());
            add(Role.EDGE, pool, List.of(edgeNode("edge-" + (i + 1), pool)));
        }
        Signal.NONE.sendTo(ProcessHandle.current()); // Links kill(2) now, and not in the middle of the first fault.
    }

    public Machine store() {
        return store;
    }

    public StoreControl control() {
        return control;
    }

    public StoreMeter meterStore(Recorder recorder) {
        return new StoreMeter(store.nodes().getFirst().listen(), secretKey, recorder);
    }

    public List<Machine> machines() {
        return machines;
    }

    public List<Machine> machines(Role role) {
        return machines.stream().filter(machine -> machine.role() == role).toList();
    }

    /** Moves the edges to the cores that are kept for them, if any are. */
    public void confineEdges() throws InterruptedException {
        for (Machine edge : scenario.edgeCores() > 0 ? machines(Role.EDGE) : List.<Machine>of()) {
            String pid = Long.toString(edge.running().orElseThrow().pid());
            launcher.run(List.of("taskset", "-acp", "0-" + (scenario.edgeCores() - 1), pid));
        }
    }

    /** The CPU time that the running processes of one role have used so far. */
    public Duration cpuTime(Role role) {
        return machines(role).stream()
                .flatMap(machine ->
                        machine.running().flatMap(process -> process.info().totalCpuDuration()).stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Lays out one more process, with {@code count} boxes. */
    public synchronized Machine addBoxes(String pool, int count) {
        var boxes = new ArrayList<Node>();
        while (boxes.size() < count) {
            boxes.add(boxNode(pool, boxesNamed.merge(pool, 1, Integer::sum)));
        }
        return add(Role.BOX, pool, boxes);
    }

    /** Starts a machine, and waits until its nodes answer. An edge must also be fit for traffic. */
    public void start(Machine machine) throws InterruptedException {
        Node last = machine.nodes().getLast();
        machine.start(() -> switch (machine.role()) {
            case STORE -> control.send();
            case BOX -> http.call(Http.Request.get(last.admin(), "/healthz")).ok();
            case EDGE -> http.call(Http.Request.get(last.admin(), "/readyz")).ok();
        });
    }

    /** Runs an operator's command against the fleet's bucket. */
    public void operate(List<String> command) throws InterruptedException {
        var arguments = new ArrayList<>(List.of(program.toString()));
        arguments.addAll(command);
        arguments.addAll(bucket);
        launcher.run(arguments);
    }

    public void importHostnames(List<String> hostnames) throws IOException, InterruptedException {
        Path file = Files.write(Files.createTempFile(work, "hostnames", ".txt"), hostnames);
        operate(List.of("hosts", "import", file.toString()));
        Files.delete(file);
    }

    private Machine add(Role role, String pool, List<Node> nodes) {
        var arguments = new ArrayList<String>();
        if (nodes.size() > 1) {
            // As in a box of its own, only the quick compiler runs. The other would keep a core busy for minutes.
            arguments.addAll(List.of(
                    "env",
                    "LAMPLIGHTER_JAVA_OPTS=-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=128m -Xms"
                            + (128 + 4 * nodes.size()) + "m"));
        }
        arguments.add((role == Role.STORE ? ownProgram : program).toString());
        arguments.addAll(nodes.size() == 1 ? nodes.getFirst().arguments() : groupArguments(nodes));
        var machine = new Machine(launcher, role, pool, nodes, arguments, trouble);
        machines.add(machine);
        return machine;
    }

    private List<String> groupArguments(List<Node> boxes) {
        Path file = work.resolve(boxes.getFirst().name() + ".group");
        List<String> lines = boxes.stream()
                .map(box -> box.arguments().subList(1, box.arguments().size()))
                .map(arguments -> Json.MAPPER.valueToTree(arguments).toString())
                .toList();
        try {
            return List.of("box-group", Files.write(file, lines).toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Node storeNode(Addresses.Host host, Path auditLog) {
        Scenario.Store profile = scenario.store();
        Path data = work.resolve("store");
        List<String> arguments = List.of(
                "store",
                "--listen=" + text(host.listen()),
                "--data=" + data,
                "--profile=reference",
                "--latency-p50=" + profile.latencyP50Ms() + "ms",
                "--latency-p99=" + profile.latencyP99Ms() + "ms",
                "--max-rps=" + profile.maxRps(),
                "--audit-log=" + auditLog);
        return new Node("store", host, data, arguments, null);
    }

    private Node edgeNode(String name, String pool) {
        Addresses.Host host = addresses.next();
        List<String> arguments = nodeArguments(Role.EDGE, name, pool, host);
        if (scenario.edgeCores() > 0) {
            arguments.add("--threads=" + scenario.edgeCores());
        }
        return new Node(name, host, work.resolve(name), arguments, null);
    }

    private Node boxNode(String pool, int number) {
        String name = "%s-%04d".formatted(pool, number);
        Addresses.Host host = addresses.next();
        Path data = work.resolve(name);
        List<String> arguments = nodeArguments(Role.BOX, name, pool, host);
        arguments.add("--data=" + data);
        arguments.addAll(realApps.argumentsOfNextBox(work.resolve(name + ".cache")));
        if (number > layout.relayed(pool)) {
            return new Node(name, host, data, arguments, null);
        }
        arguments.add("--advertise=" + text(host.relay()));
        return new Node(name, host, data, arguments, new Relay(relays.next(), host.relay(), host.listen()));
    }

    private List<String> nodeArguments(Role role, String name, String pool, Addresses.Host host) {
        long skewMs = Math.round((2 * skews.nextDouble() - 1) * scenario.clockSkewS() * 1000);
        var arguments = new ArrayList<>(List.of(
                role.toString(),
                "--name=" + name,
                "--pool=" + pool,
                "--listen=" + text(host.listen()),
                "--admin=" + text(host.admin()),
                "--clock-skew=" + skewMs + "ms"));
        arguments.addAll(bucket);
        return arguments;
    }

    @Override
    public void close() throws IOException {
        launcher.close();
        relays.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        http.close();
        addresses.close();
    }
}
