package lamplighter.runner.cgroups;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import lamplighter.protocol.agent.slots.Urgency;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuSharesTest {
    @TempDir
    Path own;

    /** An agent has a cgroup with a weight, or a low nice value, or neither. */
    @ParameterizedTest
    @CsvSource({"10000, 0, 5000", "100, 0, 100", ", 0, 465", ", 10, 100"})
    void appsGetHalfOfTheAgentsWeightUntilTheLastOrphanHasStarted(Integer ofAgent, int appNice, int raised)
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

    /** A start's due is 0.25 beside one busy app, and 1 beside four. */
    @ParameterizedTest
    @CsvSource({
        "ORPHAN, 0.25, 25",
        "ORPHAN, 3, 300",
        "WANTED, 0.25, 25",
        "WANTED, 1, 100",
        "WANTED, 3, 100",
        "PLANNED, 0.75, 75",
        "STANDING, 3, 20"
    })
    void aStartThatIsWaitedForKeepsItsShareAmongBusyApps(Urgency urgency, double due, int weight) {
        assertThat(CpuShares.ofStart(urgency, due)).isEqualTo(weight);
    }

    private Path weigh(String cgroup, int weight) throws IOException {
        return Files.writeString(
                Files.createDirectory(own.resolve(cgroup)).resolve("cpu.weight"), Integer.toString(weight));
    }
}
