package lamplighter.cli.up;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.node.secrets.SecretKeys;

/** A store, edges and boxes, started in order and waited for. */
final class LocalFleet {
    static final String ENV_FILE = "env";

    private static final List<String> POOLS = List.of("dc", "cloud-a", "cloud-b");
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MILLIS = 2000;

    /** A large sample is checked at this many points. */
    private static final int HOSTNAMES_CHECKED = 200;

    record Edge(String listen, String admin) {}

    private final Processes processes;
    private final Path home;
    private final Ports ports;
    private final List<String> appFlags;
    private final List<Edge> edges = new ArrayList<>();
    private final List<String> boxes = new ArrayList<>();
    private String store = "";

    LocalFleet(Processes processes, Path home, Ports ports, List<String> appFlags) {
        this.appFlags = appFlags;
        this.processes = processes;
        this.home = home;
        this.ports = ports;
    }

    static String sample(int number) {
        return "app-" + number + ".example.com";
    }

    /** Returns once the sample hostnames are served. */
    void start(int edgeCount, int boxCount, int hostnames) throws IOException, InterruptedException {
        for (int i = 0; i < edgeCount; i++) {
            edges.add(new Edge(ports.take(), ports.take()));
        }
        startStore();
        if (Files.exists(home.resolve("box-1"))) { // Boxes start only once there is a cluster, which may be an old one.
            processes.run("upgrade", List.of("cluster", "upgrade", "--none-cut-off"));
        }
        processes.run("init", List.of("init"));
        Path key = home.resolve("secret.key");
        String publicKey = SecretKeys.readOrGenerate(key).newest().text();
        for (int i = 0; i < edgeCount; i++) {
            Edge edge = edges.get(i);
            startNode("edge", i, edge.listen(), edge.admin(), List.of());
        }
        for (int i = 0; i < boxCount; i++) {
            String data = home.resolve("box-" + (i + 1)).toString();
            var flags = new ArrayList<>(
                    List.of("--data", data, "--drain-timeout", "2s", "--secret-key-file", key.toString()));
            flags.addAll(appFlags);
            boxes.add(startNode("box", i, ports.take(), ports.take(), flags));
            if (!appFlags.contains("--demo-app")) {
                processes.mayHaveAppsToStop(boxes.getLast());
            }
        }
        // Hostnames come after the boxes, so that they are spread evenly from the start.
        processes.await(
                "the boxes to join",
                () -> get(edges.getFirst().admin(), "/v1/members")
                        .filter(view -> view.findValuesAsText("box").containsAll(boxes))
                        .isPresent());
        processes.run("key", List.of("cluster", "set", "secret-key=" + publicKey));
        addSamples(hostnames);
    }

    List<Edge> edges() {
        return edges;
    }

    List<String> boxes() {
        return boxes;
    }

    String store() {
        return store;
    }

    long pid(String name) {
        return processes.pid(name);
    }

    Optional<String> ownerOf(String hostname) {
        return ownerOf(edges.getFirst(), hostname);
    }

    private void startStore() throws IOException, InterruptedException {
        store = ports.take();
        var variables = new LinkedHashMap<String, String>();
        variables.put("AWS_ACCESS_KEY_ID", inheritedOr("AWS_ACCESS_KEY_ID", "lamplighter"));
        variables.put("AWS_SECRET_ACCESS_KEY", inheritedOr("AWS_SECRET_ACCESS_KEY", "lamplighter-demo"));
        variables.put("AWS_REGION", inheritedOr("AWS_REGION", "us-east-1"));
        variables.put("AWS_EC2_METADATA_DISABLED", "true");
        variables.put("LAMPLIGHTER_ALLOW_V1_FREEZER", "true"); // Its boxes can only be paused together.
        variables.put("LAMPLIGHTER_BUCKET", "s3://lamplighter");
        variables.put("LAMPLIGHTER_ENDPOINT", "http://" + store);
        variables.put(
                "LAMPLIGHTER_ADMIN_TOKEN",
                inheritedOr("LAMPLIGHTER_ADMIN_TOKEN", UUID.randomUUID().toString()));
        processes.export(variables, home.resolve(ENV_FILE));
        processes.start(
                "store",
                List.of(
                        "store",
                        "--listen",
                        store,
                        "--data",
                        home.resolve("store").toString()));
        // By its own word, since whatever accepts connections there may be another fleet's store.
        processes.await("the store to listen", () -> processes.hasPrinted("store", "http://" + store));
    }

    private String startNode(String role, int index, String listen, String admin, List<String> more)
            throws IOException {
        String name = role + "-" + (index + 1);
        var arguments = new ArrayList<>(List.of(
                role, "--name", name, "--pool", POOLS.get(index % POOLS.size()), "--listen", listen, "--admin", admin));
        arguments.addAll(more);
        processes.start(name, arguments);
        return name;
    }

    private void addSamples(int count) throws IOException, InterruptedException {
        // With their apps named, they also come back if an earlier run removed or moved them.
        Stream<String> rows = IntStream.rangeClosed(1, count).mapToObj(n -> sample(n) + "," + sample(n));
        Path file = Files.write(
                home.resolve("hostnames.csv"),
                Stream.concat(Stream.of("hostname,app"), rows).toList());
        processes.run("import", List.of("hosts", "import", "--replace", file.toString()));
        for (Edge edge : edges) {
            for (int n = 1; n <= count; n += 1 + count / HOSTNAMES_CHECKED) {
                String hostname = sample(n);
                processes.await(
                        hostname + " to be served",
                        () -> ownerOf(edge, hostname).isPresent());
            }
        }
    }

    private static Optional<String> ownerOf(Edge edge, String hostname) {
        return get(edge.admin(), "/v1/hostnames/" + hostname)
                .map(binding -> binding.path("box").asText());
    }

    private static String inheritedOr(String variable, String fallback) {
        String value = System.getenv(variable);
        return value == null || value.isBlank() ? fallback : value;
    }

    /** Empty unless the answer is 200. */
    private static Optional<JsonNode> get(String address, String path) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (var body = connection.getInputStream()) {
                return Optional.of(JSON.readTree(body));
            }
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
