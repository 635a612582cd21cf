package lamplighter.drill.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static lamplighter.drill.fleet.Addresses.text;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import lamplighter.drill.fleet.Machine.Part;
import lamplighter.drill.fleet.NodeSpec.Link;
import lamplighter.drill.fleet.Relay.Direction;
import lamplighter.drill.fleet.StoreControl.Impairment;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code lamplighter fleet}: lets a script start and fault a {@link Fleet}. It reads one JSON request a line, and
 * answers each under its {@code id} once it is done. {@code testing/drill/client.py} is its client, and says what each does.
 */
@Command(
        name = "fleet",
        hidden = true,
        header = "Start and fault nodes as a script on standard input asks, and end them all when it closes.")
public final class FleetCommand implements Callable<Integer> {
    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Gets the nodes' logs and disks.")
    private Path out;

    @Option(names = "--secret", defaultValue = "${env:AWS_SECRET_ACCESS_KEY}", required = true, hidden = true)
    private String secretKey;

    @Option(names = "--address", paramLabel = "IP", description = "Listen here, from port 3000 up. Default: loopback.")
    private @Nullable String address;

    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "The store, if it runs on another machine. Put its certificate in DIR/work/store.crt.")
    private @Nullable URI store;

    @Option(names = "--box-mib", paramLabel = "N", description = "Boxes run containers, on one core and this memory.")
    private int boxMib;

    private @Nullable ContainerBoxes containers;
    private volatile @Nullable Services services;

    /** What ends each fault in force, by the id of the request that made it. */
    private final Map<Long, Runnable> undoing = new ConcurrentHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (var fleet = new Fleet(
                address == null ? Addresses.onLoopback() : Addresses.at(address),
                store == null ? null : new InetSocketAddress(store.getHost(), store.getPort()),
                secretKey,
                new RecordDir(out.toAbsolutePath()),
                what -> print(Map.of("trouble", what)),
                put -> print(Map.of("put", put)))) {
            if (boxMib > 0) {
                var held = new Scenario.Containers(out, List.of(), /* registry= */ false, null, boxMib, 0);
                containers = new ContainerBoxes(held, fleet, new RecordDir(out).work());
            }
            for (String line = requests.readLine(); line != null; line = requests.readLine()) {
                JsonNode request = Json.MAPPER.readTree(line);
                Thread.startVirtualThread(() -> answer(fleet, request));
            }
        } finally {
            if (services != null) {
                services.close();
            }
            if (containers != null) {
                containers.close();
            }
        }
        return 0;
    }

    private void answer(Fleet fleet, JsonNode request) {
        try {
            print(Map.of("id", request.path("id"), "result", perform(fleet, request)));
        } catch (IOException | InterruptedException | RuntimeException e) {
            print(Map.of(
                    "id",
                    request.path("id"),
                    "error",
                    e instanceof DrillFailure ? String.valueOf(e.getMessage()) : e.toString()));
        }
    }

    private Object perform(Fleet fleet, JsonNode request) throws IOException, InterruptedException {
        switch (request.path("do").asText()) {
            case "environment" -> {
                return fleet.environment(request.path("relay").textValue());
            }
            case "add" -> {
                Node node = fleet.add(List.of(spec(request))).nodes().getFirst();
                return Map.of(
                        "listen",
                        text(node.listen()),
                        "admin",
                        text(node.admin()),
                        "data",
                        node.data().toString());
            }
            case "services" -> {
                Services started = fleet.startSharedServices();
                services = started;
                return started.addresses();
            }
            case "loads" -> {
                return requireNonNull(containers, "no --box-mib").loads();
            }
            case "pids" -> {
                return machine(fleet, request).processes(part(request), ProcessTree.scan()).stream()
                        .map(ProcessHandle::pid)
                        .toList();
            }
            case "await_exit" -> {
                return machine(fleet, request).onExit().join();
            }
            case "launch" -> {
                Machine machine = machine(fleet, request);
                var words = new ArrayList<String>(containers == null ? List.of() : containers.prefixOf(machine.name()));
                words.add(request.path("program").asText());
                machine.launch(words, Map.of());
            }
            case "await" ->
                fleet.await(machine(fleet, request), request.path("path").asText());
            case "wipe" -> machine(fleet, request).wipeDisk();
            case "terminate" -> machine(fleet, request).terminate(ProcessTree.scan());
            case "kill" -> machine(fleet, request).kill(part(request));
            case "undo" ->
                requireNonNull(undoing.remove(request.path("fault").asLong()), "no such fault")
                        .run();
            default -> undoing.put(request.path("id").asLong(), impose(fleet, request));
        }
        return request.path("id");
    }

    /** Makes a fault that lasts, and gives what ends it. */
    private static Runnable impose(Fleet fleet, JsonNode request) {
        Machine machine = machine(fleet, request);
        List<String> edges = texts(request.path("edges"));
        return switch (request.path("do").asText()) {
            case "freeze" -> {
                machine.freeze(part(request));
                yield machine::thaw;
            }
            case "cut_bucket" -> fleet.network().cutFromStore(machine.name(), Direction.values());
            case "lose_replies" -> fleet.network().cutFromStore(machine.name(), Direction.BACK);
            case "cut_edges" ->
                fleet.network().cutFromEdges(machine.name(), edge -> edges.isEmpty() || edges.contains(edge));
            case "impair" -> {
                var faults = new Impairment.Everyone(
                        Json.MAPPER.convertValue(request.path("faults"), new TypeReference<>() {}));
                if (!fleet.control().impose(faults)) {
                    throw new DrillFailure("the store does not answer");
                }
                yield () -> fleet.control().lift(faults);
            }
            default -> throw new DrillFailure("no such request: " + request);
        };
    }

    private NodeSpec spec(JsonNode request) throws IOException {
        String label = request.path("node").asText();
        var flags = new ArrayList<>(texts(request.path("flags")));
        if (containers != null) {
            flags.addAll(containers.add(label));
        }
        if (request.hasNonNull("apps")) {
            JsonNode apps = request.path("apps");
            flags.addAll(RealApps.flags(
                    new Scenario.Apps(Path.of(apps.path("command").asText()), null),
                    out.toAbsolutePath().resolve(label + ".cache"),
                    apps.path("number").asInt(),
                    apps.path("boxes").asInt()));
        }
        return new NodeSpec(
                Json.MAPPER.convertValue(request.path("role"), Role.class),
                label,
                request.path("name").asText(),
                request.path("pool").asText(),
                request.path("skew_ms").asLong(),
                flags,
                texts(request.path("relayed")).stream()
                        .map(link -> Link.valueOf(link.toUpperCase(Locale.ROOT)))
                        .collect(Collectors.toSet()),
                request.path("dial_out").asBoolean());
    }

    private static Machine machine(Fleet fleet, JsonNode request) {
        return fleet.machines().stream()
                .filter(machine -> machine.name().equals(request.path("node").asText()))
                .findFirst()
                .orElseThrow(() -> new DrillFailure("no such node: " + request));
    }

    private static Part part(JsonNode request) {
        return Part.valueOf(request.path("part").asText().toUpperCase(Locale.ROOT));
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private static void print(Map<String, Object> line) {
        System.out.println(Json.MAPPER.valueToTree(line).toString());
    }
}
