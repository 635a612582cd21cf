package lamplighter.runner.cgroups;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuSharesTest {
    @TempDir
    Path own;

    /** An agent has a cgroup with a weight, or a low nice value, or neither. */
    @ParameterizedTest
    @CsvSource({"10000, 0, 2500", "100, 0, 100", ", 0, 232", ", 10, 100"})
    void appsGetAQuarterOfTheAgentsWeightUntilTheLastOrphanHasStarted(Integer ofAgent, int appNice, int raised)
            throws IOException {
        Path weight = weigh("box", 100);
        if (ofAgent != null) {
            weigh(OwnCgroup.LEAF, ofAgent);
        }
        var shares = new CpuShares(new Cgroup(weight.getParent().toString(), Map.of()), appNice);

        Runnable first = shares.reserve(1);
        Runnable second = shares.reserve(1);
        first.run();
        assertThat(weight).hasContent(Integer.toString(raised));

        Files.writeString(weight, ""); // A write to a cgroup's file replaces all of it.
        second.run();
        assertThat(weight).hasContent("100");
    }

    private Path weigh(String cgroup, int weight) throws IOException {
        return Files.writeString(
                Files.createDirectory(own.resolve(cgroup)).resolve("cpu.weight"), Integer.toString(weight));
    }
}
