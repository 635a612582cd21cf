package lamplighter.runner.network;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import lamplighter.runner.process.Program;
import lamplighter.runner.sockets.Redials;

/**
 * Clears the {@link Leftovers} of a guard that was killed, though its agent is dead or stopped too. It is a shell that waits for the
 * guard's pipe to close, and only then becomes a JVM. Until then its command line names neither the program nor the box, so that no
 * pattern which picks those for a kill picks it too.
 */
public final class Sweeper {
    private static final String SCRIPT = """
            trap '' HUP INT TERM
            read -r _
            trap - HUP INT TERM
            exec "$JVM" -Xmx64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData \\
              --enable-native-access=ALL-UNNAMED "$MAIN" "$FOLDER"
            """;

    /** For the kernel to remove the dead guard's tables. Until it has, that guard seems to live. */
    private static final Duration FIRST_WAIT = Duration.ofSeconds(2);

    private final Process shell;

    public Sweeper(Path redialsFolder) throws IOException {
        var builder = new ProcessBuilder("setsid", "/bin/sh", "-c", SCRIPT, "sweeper")
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD);
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment()
                .putAll(Map.of(
                        "JVM", System.getProperty("java.home") + "/bin/java",
                        "CLASSPATH", System.getProperty("java.class.path"),
                        "MAIN", Sweeper.class.getName(),
                        "FOLDER", redialsFolder.toString()));
        shell = Program.start(builder);
    }

    /** The guard has cleared up by itself. */
    public void dismiss() {
        shell.destroyForcibly();
    }

    /** Stays until each peer has been told, or its time is up. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Thread.sleep(FIRST_WAIT);
        try (var redials = new Redials(Path.of(arguments[0]))) {
            Leftovers.clear(redials);
            redials.awaitAll();
        }
    }
}
