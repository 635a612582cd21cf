package lamplighter.e2e;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import lamplighter.drill.fleet.TestNetwork;

/** Starts {@code bin/lamplighter} with static keys, and with none of the developer's own settings. */
public record Launcher(Path dir, Map<String, String> variables, List<String> machine) {
    public static final boolean HAS_CGROUPS = System.getProperty("user.name").equals("root");

    private static final ObjectMapper JSON = new ObjectMapper();

    private static final Set<String> INHERITED =
            Set.of("LAMPLIGHTER_BUILD", "LAMPLIGHTER_AOT", "LAMPLIGHTER_JAVA_OPTS");

    public Launcher(Path dir, Map<String, String> variables) {
        this(dir, variables, List.of());
    }

    /** As {@code host:port}. */
    public static String freeAddress() {
        return "127.0.0.1:" + PortBlocks.freePort();
    }

    public static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new AssertionError("not JSON: " + json, e);
        }
    }

    public Process start(Path log, String... arguments) {
        return start(List.of(), log, arguments);
    }

    Process start(List<String> wrapper, Path log, String... arguments) {
        ProcessBuilder builder = builder(arguments);
        builder.command().addAll(0, wrapper);
        try {
            return builder.redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Result run(String... arguments) {
        try {
            Path out = Files.createTempFile(dir, "command", ".out");
            Path err = Files.createTempFile(dir, "command", ".err");
            Process process = builder(arguments)
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            process.getOutputStream().close();
            try {
                process.onExit()
                        .orTimeout(3 * Cluster.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .join();
            } finally {
                process.destroyForcibly();
            }
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs it again only while it says that an edge cannot reach a live box, which is true of one that took 2 s to accept a connection. */
    public Result runOnceReached(String... arguments) {
        return await().atMost(Cluster.PATIENCE)
                .until(
                        () -> run(arguments),
                        result -> !result.out().matches("(?s).*(do not reach it| unreachable ).*"));
    }

    private ProcessBuilder builder(String... arguments) {
        TestNetwork.requireFor(List.of(arguments));
        var command = new ArrayList<>(List.of(System.getProperty("lamplighter.launcher")));
        command.addAll(0, machine);
        command.addAll(List.of(arguments));
        var builder = new ProcessBuilder(command).directory(dir.toFile());
        Map<String, String> environment = builder.environment();
        environment
                .keySet()
                .removeIf(name -> name.matches("(AWS|AZURE|IDENTITY|MSI)_.*")
                        || (name.startsWith("LAMPLIGHTER_") && !INHERITED.contains(name)));
        environment.putAll(StoredObjects.KEYS);
        // The tests may run without privileges.
        environment.put("LAMPLIGHTER_WITHOUT_CGROUPS", Boolean.toString(!HAS_CGROUPS));
        environment.put("LAMPLIGHTER_ALLOW_SHARED_USER", Boolean.toString(!HAS_CGROUPS));
        environment.put("LAMPLIGHTER_ALLOW_V1_FREEZER", "true");
        environment.putAll(variables);
        return builder;
    }
}
