package lamplighter.drill.fleet;

import static lamplighter.drill.fleet.Addresses.text;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import lamplighter.drill.fleet.NodeSpec.Link;
import lamplighter.drill.observe.Http;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Role;
import org.jspecify.annotations.Nullable;

/**
 * A store, boxes and edges as processes on this machine, started as an operator would start them. Drills use it through
 * {@link ScenarioFleet}, and scripts through {@link FleetCommand}.
 */
public final class Fleet implements AutoCloseable {
    static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    /** Containers cannot reach loopback's own addresses. This one is for examples, and exists only in the test's network. */
    private static final String SERVER_IP = "192.0.2.1";

    private final Addresses addresses;
    private final InetSocketAddress store;
    private final String secretKey;
    private final RecordDir dir;
    private final StoreCertificate certificate;
    private final Consumer<String> trouble;
    private final Consumer<PutTap.Put> puts;
    private final Launcher launcher;
    private final Network network = new Network();
    private final Http http = new Http("fleet", 5 * Time.SECOND, 1_000);
    private final StoreControl control;
    private final List<Machine> machines = new CopyOnWriteArrayList<>();

    /**
     * @param storeElsewhere null if the store is to run here
     * @param trouble told of each node that exits unasked
     * @param puts told of each acknowledged put that passes a relay
     */
    Fleet(
            Addresses addresses,
            @Nullable InetSocketAddress storeElsewhere,
            String secretKey,
            RecordDir dir,
            Consumer<String> trouble,
            Consumer<PutTap.Put> puts)
            throws IOException {
        this.addresses = addresses;
        this.secretKey = secretKey;
        this.dir = dir;
        this.trouble = trouble;
        this.puts = puts;
        store = storeElsewhere != null ? storeElsewhere : addresses.next().listen();
        Files.createDirectories(dir.work());
        certificate = new StoreCertificate(dir.work().toAbsolutePath());
        launcher = new Launcher(dir.logs(), environment(null));
        control = new StoreControl(http, store, secretKey);
        Signal.NONE.sendTo(ProcessHandle.current()); // Links kill(2) now, and not in the middle of the first fault.
    }

    public StoreControl control() {
        return control;
    }

    public Network network() {
        return network;
    }

    public List<Machine> machines() {
        return machines;
    }

    public List<Machine> machines(Role role) {
        return machines.stream().filter(machine -> machine.role() == role).toList();
    }

    /** Lays out one more process, with one node or several boxes, and does not start it. */
    synchronized Machine add(List<NodeSpec> specs) throws IOException {
        specs.forEach(spec -> TestNetwork.requireFor(spec.flags()));
        NodeSpec first = specs.getFirst();
        if (first.role() == Role.STORE) {
            certificate.issue(store.getAddress());
        }
        List<Node> nodes = specs.stream().map(this::node).toList();
        List<String> arguments = nodes.getFirst().arguments();
        String javaOptions = "";
        if (nodes.size() > 1) {
            List<String> lines = nodes.stream()
                    .map(box -> box.arguments().subList(1, box.arguments().size()))
                    .map(flags -> Json.MAPPER.valueToTree(flags).toString())
                    .toList();
            arguments = List.of(
                    "box-group",
                    Files.write(dir.work().resolve(first.label() + ".group"), lines)
                            .toString());
            // As in a box of its own, only the quick compiler runs. The other would keep a core busy for minutes.
            javaOptions =
                    "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=128m -Xms%dm".formatted(128 + 4 * nodes.size());
        } else if (first.role() == Role.EDGE && first.relayed().contains(Link.EDGES)) {
            String ip = nodes.getFirst().listen().getHostString();
            network.addEdge(first.label(), ip);
            Path hosts = dir.work().resolve(first.label() + ".hosts");
            javaOptions = "-Djdk.net.hosts.file=" + Files.writeString(hosts, ip + " " + Network.BOXES_HOST + "\n");
        }
        if (first.role() == Role.BOX && first.dialOut()) {
            Path hosts = Files.writeString(dir.work().resolve(first.label() + ".hosts"), "");
            network.addDialer(first.label(), hosts, first.relayed().contains(Link.EDGES) ? addresses : null);
            javaOptions += " -Djdk.net.hosts.file=" + hosts;
        }
        var machine = new Machine(launcher, first.role(), first.pool(), nodes, arguments, javaOptions, trouble);
        machines.add(machine);
        return machine;
    }

    /** Waits until a launched machine's nodes answer at that path of their admin port, or the store at all. */
    void await(Machine machine, String path) throws InterruptedException {
        Http.Request request = Http.Request.get(machine.nodes().getLast().admin(), path);
        machine.await(() -> machine.role() == Role.STORE
                ? control.send()
                : http.call(request).ok());
    }

    /** For boxes on this machine. */
    Services startServices() throws IOException, InterruptedException {
        TestNetwork.require();
        launcher.run(List.of("ip", "address", "replace", SERVER_IP + "/32", "dev", "lo"));
        return new Services(launcher, addresses.next().listen(), new InetSocketAddress(SERVER_IP, 0), dir.work());
    }

    /** For boxes on other machines. They take the next two ports. */
    Services startSharedServices() throws IOException, InterruptedException {
        Addresses.Host host = addresses.next();
        return new Services(launcher, host.listen(), host.admin(), dir.work());
    }

    /** Runs a command to its end. */
    void run(List<String> commandLine) throws InterruptedException {
        launcher.run(commandLine);
    }

    private Node node(NodeSpec spec) {
        Path data = dir.work().resolve(spec.label());
        var arguments = new ArrayList<>(List.of(spec.role().toString()));
        arguments.addAll(spec.flags());
        if (spec.role() != Role.EDGE) {
            arguments.add("--data=" + data);
        }
        if (spec.role() == Role.STORE) {
            arguments.addAll(List.of(
                    "--listen=" + text(store),
                    "--tls-cert=" + certificate.file(),
                    "--tls-key=" + certificate.keyFile()));
            return new Node(spec.label(), store, store, data, arguments);
        }
        Addresses.Host host = addresses.next();
        arguments.addAll(List.of(
                "--name=" + spec.name(),
                "--pool=" + spec.pool(),
                "--admin=" + text(host.admin()),
                "--clock-skew=" + spec.skewMs() + "ms",
                "--endpoint=" + endpoint(spec.relayed().contains(Link.BUCKET) ? spec.label() : null)));
        arguments.addAll(portFlags(spec, host.listen()));
        return new Node(spec.label(), host.listen(), host.admin(), data, arguments);
    }

    private List<String> portFlags(NodeSpec spec, InetSocketAddress listen) {
        if (spec.role() == Role.BOX && spec.dialOut()) {
            return List.of("--dial-out");
        }
        var flags = new ArrayList<>(List.of("--listen=" + text(listen)));
        boolean relayed = spec.relayed().contains(Link.EDGES);
        if (spec.dialOut()) {
            InetSocketAddress forBoxes = addresses.next().listen();
            flags.add("--box-listen=" + text(forBoxes));
            flags.add("--box-advertise=" + (relayed ? network.addBoxPort(spec.label(), forBoxes) : text(forBoxes)));
        } else if (spec.role() == Role.BOX && relayed) {
            flags.add("--advertise=" + network.addBox(spec.label(), listen));
        }
        return flags;
    }

    /** HTTPS, as in production, but for a path through a relay, which reads the puts that pass. */
    private String endpoint(@Nullable String relay) {
        if (relay == null) {
            return "https://" + store.getAddress().getHostAddress() + ":" + store.getPort();
        }
        InetSocketAddress listen = addresses.next().listen();
        network.addPathToStore(relay, listen, store, puts);
        return "http://" + text(listen);
    }

    /** Variables that lead to this fleet's store and to no other. With a name, they lead through that name's relay. */
    Map<String, String> environment(@Nullable String relay) {
        return Map.ofEntries(
                Map.entry("AWS_ACCESS_KEY_ID", "drill"),
                Map.entry("AWS_SECRET_ACCESS_KEY", secretKey),
                Map.entry("AWS_REGION", "us-east-1"),
                Map.entry("AWS_EC2_METADATA_DISABLED", "true"),
                Map.entry("AWS_CA_BUNDLE", certificate.file().toString()),
                Map.entry("no_proxy", "*"),
                // Root runs boxes as production does.
                Map.entry("LAMPLIGHTER_WITHOUT_CGROUPS", Boolean.toString(!IS_ROOT)),
                Map.entry("LAMPLIGHTER_ALLOW_SHARED_USER", Boolean.toString(!IS_ROOT)),
                Map.entry("LAMPLIGHTER_ALLOW_V1_FREEZER", "true"),
                Map.entry("LAMPLIGHTER_BUCKET", "s3://drill"),
                Map.entry("LAMPLIGHTER_ENDPOINT", endpoint(relay)));
    }

    @Override
    public void close() throws IOException {
        launcher.close();
        network.close();
        http.close();
        addresses.close();
    }
}
