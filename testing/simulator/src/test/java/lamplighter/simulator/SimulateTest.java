package lamplighter.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import lamplighter.drill.record.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulateTest {
    private static final String SMALL = "../../scenarios/small.json";

    private final StringWriter output = new StringWriter();

    @TempDir
    private Path records;

    private int model(String file, String... args) {
        return simulate(Stream.concat(Stream.of("scenario", file, "--out", records.toString()), Stream.of(args))
                .toArray(String[]::new));
    }

    private int simulate(String... args) {
        var writer = new PrintWriter(output);
        return Simulate.commandLine().setOut(writer).setErr(writer).execute(args);
    }

    @Test
    void aScenarioPrintsItsFigures() throws IOException {
        assertThat(model(SMALL, "--hostnames", "60", "--set", "lease=12s")).isZero();

        assertThat(output.toString())
                .containsPattern("dark +power_off of 1 boxes: p50 ")
                .contains("0 healthy boxes were sealed", "no promise was broken");
        var seals = Json.MAPPER
                .readTree(records.resolve("small/report.json").toFile())
                .path("seals");
        assertThat(seals.path("total").asInt() - seals.path("by_itself").asInt())
                .isEqualTo(2);
    }

    @Test
    void theYearCountsAnOutageUnlessItIsRiddenOut() {
        String year = "year --boxes=30 --threads=1 --only=22";

        assertThat(simulate(year.split(" "))).isZero();
        assertThat(simulate((year + " --set=witness=on --set=ride-out=1h").split(" ")))
                .isZero();

        // Three outages of 22 s, less what is left of the leases.
        assertThat(output.toString()).containsPattern("(?s)The year +[45]\\d\\.\\d .*The year +0\\.0 ");
    }

    @Test
    void probesThroughAnEdgeThatLostPowerAreNotCountedAsDark() {
        assertThat(model("../../scenarios/second-deaths.json", "--boxes", "30", "--hostnames", "60"))
                .isZero();

        // They would count until the end of the run, at 85 s.
        assertThat(output.toString()).containsPattern("headline .* dark max 1?[0-9]\\.");
    }

    @Test
    void aMisspeltSettingIsWrongUsage() {
        assertThat(model(SMALL, "--set", "leese=4s")).isEqualTo(2);
        assertThat(output.toString()).contains("leese=4s is no setting");
    }

    @Test
    void anUnknownActionIsWrongUsage(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("bad.json");
        Files.writeString(file, Files.readString(Path.of(SMALL)).replace("power_off", "explode"));

        assertThat(model(file.toString())).isEqualTo(2);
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
