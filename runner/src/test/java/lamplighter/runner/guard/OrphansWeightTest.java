package lamplighter.runner.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphansWeightTest {
    @TempDir
    Path dir;

    @Test
    void anOrphansStartHasItsOwnWeightUntilItServes() throws Exception {
        try (var guard = GuardFixture.ofCommand(dir, "sleep 600")) {
            guard.lease(Duration.ofMinutes(10));
            Path neighbour = start(guard, 1, Urgency.WANTED);
            guard.tell(all -> all.promote(1));
            Path orphan = start(guard, 2, Urgency.ORPHAN);

            assertThat(weight(orphan)).isEqualTo(3 * weight(neighbour));
            guard.tell(all -> all.promote(2));
            assertThat(weight(orphan)).isEqualTo(weight(neighbour));
        }
    }

    private Path start(GuardFixture guard, int id, Urgency urgency) {
        var environment = Map.of("PATH", "/usr/bin:/bin", "FOLDER", dir.toString());
        var run = new Run(id, "%032x".formatted(id), "app", 1, environment, RunSpec.NONE);
        guard.tell(all -> all.start(run.withUrgency(urgency).withOrphansWeight(3)));
        var members = (Members.OfCgroup) guard.started.get(id).members();
        return new Cgroup(members.folder(), members.legacy()).accounts("cpu").folder();
    }

    private static int weight(Path folder) throws IOException {
        Path legacy = folder.resolve("cpu.shares");
        return Integer.parseInt(Files.readString(Files.exists(legacy) ? legacy : folder.resolve("cpu.weight"))
                .strip());
    }
}
