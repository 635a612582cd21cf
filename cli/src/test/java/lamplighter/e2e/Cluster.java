package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A fleet of real {@code bin/lamplighter} processes on loopback, for end-to-end tests. Closing it kills them all.
 *
 * <pre>
 * try (var cluster = Cluster.start(dir)) {
 *     cluster.box("a");
 *     Daemon edge = cluster.edge("e");
 *     cluster.ok("hosts", "add", "shop.example");
 *     JsonNode answer = edge.served("shop.example");
 * }
 * </pre>
 */
public final class Cluster implements AutoCloseable {
    /** Long enough for a slow machine. No test depends on speed. */
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    static final String BUCKET = "s3://fleet";

    private final Path dir;
    private final String storeAddress;
    private final Launcher launcher;
    private final List<Daemon> daemons = new ArrayList<>();
    private Daemon store;

    private Cluster(String storeAddress, Path dir, List<String> machine) {
        this.storeAddress = storeAddress;
        this.dir = dir;
        launcher = new Launcher(dir, Map.of("LAMPLIGHTER_BUCKET", BUCKET, "LAMPLIGHTER_ENDPOINT", endpoint()), machine);
    }

    /** A store, with a cluster in it. */
    public static Cluster start(Path dir, String... initFlags) {
        return opened(dir, List.of(), cluster -> cluster.ok(join(List.of("init"), initFlags)));
    }

    /** The same, with every process started through a command such as {@code nsenter}. */
    public static Cluster startUnder(List<String> machine, Path dir) {
        return opened(
                dir,
                machine,
                cluster ->
                        await().atMost(PATIENCE).until(() -> cluster.run("init").exit() == 0));
    }

    /** A store, with nothing in it. */
    public static Cluster storeOnly(Path dir) {
        return opened(dir, List.of(), _ -> {});
    }

    /** A store at that address, with whatever its disk already has. */
    public static Cluster storeOnlyAt(String address, Path dir) {
        return opened(new Cluster(address, dir, List.of()), _ -> {});
    }

    private static Cluster opened(Path dir, List<String> machine, Consumer<Cluster> setUp) {
        return opened(new Cluster(Launcher.freeAddress(), dir, machine), setUp);
    }

    private static Cluster opened(Cluster cluster, Consumer<Cluster> setUp) {
        try {
            cluster.startStore();
            setUp.accept(cluster);
            return cluster;
        } catch (RuntimeException | AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    public String endpoint() {
        return "http://" + storeAddress;
    }

    public Path storeDisk() {
        return dir.resolve("store");
    }

    public Daemon store() {
        return store;
    }

    /** Starts the store on its usual address and disk, also after it was killed. */
    public void startStore() {
        store = daemon(
                List.of(),
                "store",
                storeAddress,
                storeAddress,
                "store",
                "--listen",
                storeAddress,
                "--data",
                storeDisk().toString());
        if (launcher.machine().isEmpty()) {
            store.awaitListening();
        }
    }

    /** Starts a box, and returns at once. Unless the flags name an app, it has the demo app. */
    public Daemon box(String name, String... flags) {
        return boxUnder(List.of(), name, flags);
    }

    /** The same through a command, such as {@code setpriv}, that replaces itself with the agent. */
    public Daemon boxUnder(List<String> wrapper, String name, String... flags) {
        var arguments = new ArrayList<>(List.of("--data", dir.resolve(name).toString()));
        if (Stream.of(flags).noneMatch(flag -> flag.matches("--app-(command|driver|runtime).*"))) {
            arguments.add("--demo-app");
        }
        return node(wrapper, "box", name, join(arguments, flags));
    }

    /** Starts an edge, and returns at once. */
    public Daemon edge(String name, String... flags) {
        return edgeUnder(List.of(), name, flags);
    }

    public Daemon edgeUnder(List<String> wrapper, String name, String... flags) {
        return node(wrapper, "edge", name, flags);
    }

    /** Starts a command that goes on, and returns at once. */
    public Daemon command(String name, String... arguments) {
        return daemon(List.of(), name, "", "", arguments);
    }

    /** Runs a command against this cluster's bucket. */
    public Result run(String... arguments) {
        return launcher.run(arguments);
    }

    /** Runs a script, in which {@code "$@"} is the program. */
    public Result sh(String script) {
        return new Launcher(dir, launcher.variables(), List.of("bash", "-eo", "pipefail", "-c", script, "bash")).run();
    }

    /** Runs a command that must exit 0, and returns what it printed. */
    public String ok(String... arguments) {
        return outputOf(run(arguments), arguments);
    }

    /** As {@link #ok}, by {@link Launcher#runOnceReached}. */
    public String okOnceReached(String... arguments) {
        return outputOf(launcher.runOnceReached(arguments), arguments);
    }

    private static String outputOf(Result result, String... arguments) {
        assertThat(result.exit()).as("%s: %s", List.of(arguments), result).isZero();
        return result.out();
    }

    /** Runs a command with {@code --json}, whatever it exits with. */
    public JsonNode json(String... arguments) {
        return Launcher.parse(run(join(List.of(arguments), "--json")).out());
    }

    /** Waits until that many boxes are members, every hostname is served, and no slot is moving. */
    public void awaitSettled(int boxes) {
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(300)).untilAsserted(() -> {
            JsonNode status = json("status");
            assertThat(status.path("settled").asBoolean()
                            && status.path("boxes").asInt() == boxes)
                    .as("settled on %d boxes: %s", boxes, status)
                    .isTrue();
        });
    }

    /** Direct access to the stored objects. The caller closes it. */
    public StoredObjects storedObjects() {
        return new StoredObjects(endpoint());
    }

    @Override
    public void close() {
        daemons.forEach(Daemon::powerOff);
        // An app's daemonized child is no node's descendant, and its guard is gone. It runs from this folder.
        ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(dir + "/"))
                .forEach(ProcessHandle::destroyForcibly);
    }

    private Daemon node(List<String> wrapper, String role, String name, String... flags) {
        String listen = Launcher.freeAddress();
        String admin = Launcher.freeAddress();
        var arguments = new ArrayList<>(List.of(role, "--name", name, "--admin", admin));
        if (!List.of(flags).contains("--dial-out")) {
            arguments.addAll(List.of("--listen", listen));
        }
        if (Stream.of(flags).noneMatch(flag -> flag.matches("--pool(=.*)?"))) {
            arguments.add("--pool=test");
        }
        return daemon(wrapper, name, listen, admin, join(arguments, flags));
    }

    private Daemon daemon(List<String> wrapper, String name, String listen, String admin, String... arguments) {
        Path log = dir.resolve(name + ".log");
        var daemon = new Daemon(name, launcher.start(wrapper, log, arguments), listen, admin, log);
        daemons.add(daemon);
        return daemon;
    }

    private static String[] join(List<String> first, String... rest) {
        return Stream.concat(first.stream(), Stream.of(rest)).toArray(String[]::new);
    }
}
