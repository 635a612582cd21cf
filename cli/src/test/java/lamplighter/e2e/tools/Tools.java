package lamplighter.e2e.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Programs that we did not write. A test is skipped without the one it needs, except in CI, where it fails. */
public final class Tools {
    public static final Path LAUNCHER =
            Path.of(System.getProperty("lamplighter.launcher")).toAbsolutePath().normalize();
    public static final Path CHECKOUT = LAUNCHER.getParent().getParent();

    /** Standard error is merged into the output. */
    public record Outcome(int exit, String output) {
        public String orFail() {
            assertThat(exit).as(output).isZero();
            return output;
        }
    }

    private Tools() {}

    public static String find(String name) {
        var found = Stream.concat(
                        Stream.of(CHECKOUT.resolve(".tools/bin")),
                        Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                .map(Path::of))
                .map(directory -> directory.resolve(name))
                .filter(Files::isExecutable)
                .findFirst();
        if (found.isPresent()) {
            return found.get().toString();
        }
        String why = name + " is not installed; .ci/run installs it in .tools/bin";
        if (Boolean.parseBoolean(System.getenv("LAMPLIGHTER_TEST_REQUIRE_TOOLS"))) {
            throw new AssertionError(why);
        }
        System.err.println("Skipped: " + why);
        return abort(why);
    }

    public static Outcome run(Map<String, String> environment, String... command)
            throws IOException, InterruptedException {
        var builder = new ProcessBuilder(List.of(command)).redirectErrorStream(true);
        builder.environment().putAll(environment);
        Process process = builder.start();
        process.getOutputStream().close();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Outcome(process.waitFor(), output);
    }
}
