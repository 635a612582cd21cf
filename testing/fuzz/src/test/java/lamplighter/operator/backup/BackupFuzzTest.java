package lamplighter.operator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import lamplighter.fuzz.Fuzz;
import lamplighter.fuzz.Samples;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.simulator.fleet.BackupFolder;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFuzzTest {
    private final BackupFolder backup = new BackupFolder();

    @BeforeEach
    void backUp() {
        SimulatedFleet fleet = Samples.fleet(1);
        Samples.open(fleet);
        assertThat(fleet.runUntil(fleet.operator().backUp(backup)::isOver, Duration.ofMinutes(1)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {Manifest.FILE, Manifest.DIGEST_FILE, "catalog/0.json", "state/0.json"})
    void aChangedFileIsRefused(String name) {
        byte[] written = backup.read(name).orElseThrow();
        Fuzz.parser(300, List.of(written), bytes -> {
            backup.write(name, bytes);
            assertThat(isRead()).isEqualTo(Arrays.equals(bytes, written));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {Manifest.FILE, "catalog/0.json", "state/0.json"})
    void anEditedFileWithTrueDigestsIsReadOrRefused(String name) {
        byte[] written = backup.read(name).orElseThrow();
        var manifest = new String(backup.read(Manifest.FILE).orElseThrow(), UTF_8);
        Fuzz.parser(300, List.of(written), bytes -> {
            backup.write(
                    Manifest.FILE,
                    manifest.replace(Manifest.digestOf(written), Manifest.digestOf(bytes))
                            .getBytes(UTF_8));
            backup.write(name, bytes);
            backup.write(
                    Manifest.DIGEST_FILE,
                    Manifest.digestFileFor(backup.read(Manifest.FILE).orElseThrow()));
            var _ = isRead();
        });
    }

    private boolean isRead() {
        try {
            var reader = new BackupReader(backup);
            reader.verify(Progress.NONE);
            assertThat(reader.fleet().choices()).isNotNull();
            reader.eachRow(row -> assertThat(row.slot()).isBetween(0, CatalogHead.MAX_SLOTS));
            reader.slotsWithState()
                    .forEach(slot -> assertThat(reader.states(slot)).isNotNull());
            return true;
        } catch (OperatorException _) {
            return false;
        }
    }
}
