package lamplighter.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Json;

/** The shipped keeper, in a process of its own. */
final class KeeperProcess implements Machine.Link {
    final Process process;

    KeeperProcess(StoreProcess store, Path cache, Consumer<FromKeeper> news, String... javaOptions) throws IOException {
        ProcessBuilder command = store.command("keeper", "--cache=" + cache, "--cache-size=1GiB");
        command.environment()
                .merge("LAMPLIGHTER_JAVA_OPTS", String.join(" ", javaOptions), (all, more) -> all + " " + more);
        process = command.start();
        Thread.ofPlatform().daemon().start(() -> {
            try (var lines = process.inputReader(UTF_8)) {
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    news.accept(
                            Json.decode(line.getBytes(UTF_8), FromKeeper.class).orElseThrow());
                }
            } catch (IOException _) {
                // It was killed.
            }
        });
    }

    @Override
    public synchronized void obey(ToKeeper order) {
        try {
            process.getOutputStream().write(Json.encode(order));
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
        } catch (IOException _) {
            // It was killed, so no answer will come.
        }
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }
}
