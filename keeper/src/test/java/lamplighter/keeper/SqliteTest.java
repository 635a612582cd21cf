package lamplighter.keeper;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteTest extends WithMachine {
    @ParameterizedTest
    @ValueSource(strings = {"wal", "delete"})
    void fourProcessesShareADatabaseThatIsSoundInEveryHead(String mode) throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run("python3 ~/bank.py move db " + mode + " 0 0");
        volume.gate();

        var movers = volume.start("python3 ~/bank.py move db " + mode + " 4 300");
        saveThroughout(volume, movers);
        movers.result();

        String databases =
                mountMoments(25).stream().map(heir -> " " + heir.data() + "/db").collect(joining());
        List<Integer> transfers = machine.sandbox
                .run("python3 bank.py audit" + databases)
                .lines()
                .map(Integer::valueOf)
                .toList();
        assertThat(transfers).isSorted().endsWith(1200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal", "delete"})
    void openingReadingAndClosingHoldsNoReplyAndCausesNoSave(String mode) {
        TestVolume volume = machine.open("shop").mount();
        volume.run("python3 ~/bank.py move db " + mode + " 1 5");
        volume.close();
        volume = machine.open("shop").mount();
        long puts = bucket.count(HEAD_PUT);

        assertThat(volume.run("python3 ~/bank.py audit db db db")).isEqualTo("5\n5\n5");

        assertThat(volume.counters().written()).isZero();
        volume.close();
        assertThat(bucket.count(HEAD_PUT)).isEqualTo(puts);
    }
}
