package lamplighter.keeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/** A cgroup beneath the test's own. Closing it kills all that it holds. */
final class AppCgroup implements AutoCloseable {
    final Path folder;

    AppCgroup() throws IOException {
        String mount = Files.readAllLines(Path.of("/proc/self/mounts")).stream()
                .map(line -> line.split(" ", -1))
                .filter(fields -> fields[2].equals("cgroup2"))
                .findFirst()
                .orElseThrow()[1];
        String own = Files.readAllLines(Path.of("/proc/self/cgroup")).getLast().substring("0::".length());
        folder = Files.createDirectory(Path.of(mount, own, "keeper-test-" + UUID.randomUUID()));
    }

    /** With its descendants. */
    void take(ProcessHandle process) throws IOException {
        for (ProcessHandle each :
                Stream.concat(Stream.of(process), process.descendants()).toList()) {
            Files.writeString(folder.resolve("cgroup.procs"), Long.toString(each.pid()));
        }
    }

    @Override
    public void close() throws IOException {
        Files.writeString(folder.resolve("cgroup.kill"), "1");
        Machine.await("its processes have gone", () -> folder.toFile().delete());
    }
}
