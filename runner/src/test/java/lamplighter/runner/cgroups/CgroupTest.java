package lamplighter.runner.cgroups;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CgroupTest {
    /** The first orphan's weight is set just as its fetch, on another thread, makes the cgroup. */
    @Test
    void aCgroupThatAppearsJustAfterItWasMissedIsNoFailure(@TempDir Path dir) throws IOException {
        Path made = dir.resolve("tools");
        Path aside = Files.createDirectory(dir.resolve("aside"));
        Files.createFile(aside.resolve("cpu.weight"));
        var cgroup = new Cgroup(made.toString(), Map.of());

        var uses = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 2_000; i++) {
                cgroup.setCpuWeight(400);
                var _ = cgroup.cpuWeight();
            }
        });
        while (!uses.isDone()) {
            Files.move(aside, made);
            Files.move(made, aside);
        }

        assertThatCode(uses::join).doesNotThrowAnyException();
    }
}
