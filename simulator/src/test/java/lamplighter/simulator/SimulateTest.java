package lamplighter.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulateTest {
    private static final String SMALL = "../scenarios/small.json";

    private final StringWriter output = new StringWriter();

    private int simulate(String... args) {
        var writer = new PrintWriter(output);
        return Simulate.commandLine().setOut(writer).setErr(writer).execute(args);
    }

    @Test
    void aScenarioPrintsItsFigures() {
        assertThat(simulate("scenario", SMALL, "--hostnames", "60", "--set", "lease=12s"))
                .isZero();

        assertThat(output.toString())
                .containsPattern("dark time +p50 ")
                .containsPattern("deaths +2 sealed by others, 0 of them false")
                .containsPattern("promises +kept");
    }

    @Test
    void probesThroughAnEdgeThatLostPowerAreNotCountedAsDark() {
        assertThat(simulate("scenario", "../scenarios/second-deaths.json", "--boxes", "30", "--hostnames", "60"))
                .isZero();

        // They would count until the end of the run, at 85 s.
        assertThat(output.toString()).containsPattern("dark time .* max 1?[0-9]\\.");
    }

    @Test
    void aMisspeltSettingIsWrongUsage() {
        assertThat(simulate("scenario", SMALL, "--set", "leese=4s")).isEqualTo(2);
        assertThat(output.toString()).contains("leese=4s is no setting");
    }

    @Test
    void anUnknownActionIsWrongUsage(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("bad.json");
        Files.writeString(file, Files.readString(Path.of(SMALL)).replace("power_off", "explode"));

        assertThat(simulate("scenario", file.toString())).isEqualTo(2);
        assertThat(output.toString()).contains("explode");
    }

    @Test
    void aBackwardsRangeIsWrongUsage() {
        assertThat(simulate("campaign", "9", "1")).isEqualTo(2);
    }

    @Test
    void aReplayShowsFaultsAndWrites() {
        assertThat(simulate("replay", "1")).isZero();
        assertThat(output.toString()).contains("FAULT", "put of beats/box-0", "every promise was kept");
    }
}
