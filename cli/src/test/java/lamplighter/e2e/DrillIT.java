package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lamplighter.e2e.containers.TestImages;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The whole system under its own measuring instrument, at the smallest size. */
class DrillIT {
    @TempDir
    Path dir;

    @Test
    @Timeout(600)
    void aPowerCutAndACrashBreakNoPromise() throws Exception {
        Path out = dir.resolve("record");

        assertThat(lamplighter("drill", "../scenarios/smoke.json", "--out", out.toString()))
                .contains("no promise was broken");

        String written = Files.readString(out.resolve("report.json"));
        JsonNode report = new ObjectMapper().readTree(written);
        assertThat(report.path("checks"))
                .allMatch(check -> check.path("checked").asLong() > 0);
        assertThat(report.at("/dark_by_action/power_off/samples").asInt()).isPositive();
        assertThat(report.at("/dark_by_action/restart/samples").asInt()).isPositive();
        assertThat(report.at("/dark_s/never_back").asInt(-1)).isZero();
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(out.toString()));

        assertThat(lamplighter("check", out.toString())).contains("no promise was broken");
        assertThat(out.resolve("report.json")).hasContent(written);
    }

    @Test
    @Timeout(600)
    void aPowerCutTakesABoxsContainersWithIt() throws Exception {
        TestImages.assumeContainersCanRun();
        var scenario = (ObjectNode) new ObjectMapper()
                .readTree(Path.of("../scenarios/container-smoke.json").toFile());
        scenario.put("hostnames", 4)
                .put("edges", 1)
                .put("duration_s", 40)
                .putObject("pools")
                .put("dc", 2);
        scenario.withObjectProperty("containers")
                .put(
                        "images",
                        Path.of("../examples/app-mix/container/build")
                                .toRealPath()
                                .toString());
        scenario.withArrayProperty("events").remove(1);
        Path file = Files.writeString(dir.resolve("scenario.json"), scenario.toString());
        Path out = dir.resolve("record");

        assertThat(lamplighter("drill", file.toString(), "--out", out.toString()))
                .contains("no promise was broken");

        JsonNode report = new ObjectMapper().readTree(out.resolve("report.json").toFile());
        assertThat(report.at("/containers/orphans"))
                .isNotEmpty()
                .allSatisfy(orphan -> assertThat(orphan.path("steps_s").fieldNames())
                        .toIterable()
                        .contains("seal", "claim", "run", "answer", "save"));
        assertThat(report.at("/containers/memory_share_at_start").asDouble()).isGreaterThan(1 / 6.0);
    }

    private String lamplighter(String... arguments) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(System.getProperty("lamplighter.launcher")));
        command.addAll(List.of(arguments));
        Path log = dir.resolve("output.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            int exit = process.waitFor();
            assertThat(exit).as(Files.readString(log)).isZero();
            return Files.readString(log);
        } finally {
            process.destroy();
        }
    }
}
