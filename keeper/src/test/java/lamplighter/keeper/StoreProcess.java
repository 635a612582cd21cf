package lamplighter.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The stand-in for S3 on a free port of the loopback, with a bucket in it. */
final class StoreProcess implements AutoCloseable {
    final String endpoint;
    private final Process process;

    StoreProcess(Path data, String... flags) throws IOException {
        var arguments = new ArrayList<>(List.of("store", "--listen=127.0.0.1:0", "--data=" + data));
        arguments.addAll(List.of(flags));
        process = launcher(arguments).start();
        endpoint = process.inputReader(UTF_8).readLine();
        var init =
                command("init").redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
        assertThat(init.onExit().join().exitValue()).as("the bucket was made").isZero();
    }

    /** A command of the program, for this bucket. */
    ProcessBuilder command(String... arguments) {
        var all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of("--bucket=s3://fleet", "--endpoint=" + endpoint));
        return launcher(all);
    }

    Machine newMachine(String... javaOptions) throws IOException {
        return new Machine((cache, news) -> new KeeperProcess(this, cache, news, javaOptions));
    }

    private static ProcessBuilder launcher(List<String> arguments) {
        var line = new ArrayList<>(List.of(System.getProperty("lamplighter.launcher")));
        line.addAll(arguments);
        return new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
