package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class HostnameListingIT {
    private static final int HOSTNAMES = 40_000;

    @TempDir
    Path dir;

    /** It compares CPU times, which a busy machine does not stretch. */
    @Test
    void theThreadThatBeatsDoesNotMakeTheListings() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            var rows = IntStream.range(0, HOSTNAMES).mapToObj(n -> "shop-%d.test,app-%d".formatted(n, n % 16));
            cluster.ok(
                    "hosts",
                    "import",
                    Files.write(
                                    dir.resolve("hosts.csv"),
                                    Stream.concat(Stream.of("hostname,app"), rows)
                                            .toList())
                            .toString());
            Daemon box = cluster.box("a");
            box.awaitListening();
            await().atMost(Cluster.PATIENCE).ignoreExceptions().until(() -> listed(box) == HOSTNAMES);
            Path thread = protocolThread(box);
            long beating = cpuNanos(thread);
            long all = cpuNanos(box);

            for (int i = 0; i < 50; i++) {
                assertThat(box.admin("/v1/hostnames").statusCode()).isEqualTo(200);
            }

            assertThat(cpuNanos(thread) - beating).isLessThan((cpuNanos(box) - all) / 4);
        }
    }

    private static int listed(Daemon box) {
        return box.admin("/v1/hostnames").body().split("\"generation\"", -1).length - 1;
    }

    private static Path protocolThread(Daemon box) {
        Path threads = Path.of("/proc", Long.toString(box.process().pid()), "task");
        // Another thread may end while they are read.
        return await().atMost(Cluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> named("protocol", threads), Objects::nonNull);
    }

    private static Path named(String name, Path threads) throws IOException {
        try (Stream<Path> all = Files.list(threads)) {
            for (Path thread : all.toList()) {
                if (Files.readString(thread.resolve("comm")).startsWith(name)) {
                    return thread;
                }
            }
        }
        throw new IOException("no thread is named " + name);
    }

    private static long cpuNanos(Path thread) throws IOException {
        return Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
    }

    private static long cpuNanos(Daemon box) {
        return box.process().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
