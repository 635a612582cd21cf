package lamplighter.protocol.operator.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.ClusterSettings;
import lamplighter.protocol.operator.hosts.HostChanges;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final String HOSTNAME = "a0.example";
    private static final byte[] GARBAGE = "{\"garbage".getBytes(UTF_8);

    private final Desk desk = new Desk(1, 16);
    private final Bench bench = desk.bench;

    @BeforeEach
    void aFleetWithState() {
        desk.add(Desk.numbered("a", 700));
        desk.startBoxes("a", "b");
        desk.commit(HOSTNAME, "orders");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "roster", "beats/a", "apps/5", "catalog/pages/"})
    void oneObjectDeletedAndThenCorruptLosesNothingElse(String prefix) {
        List<Row> before = desk.rows();
        for (Consumer<String> damage : List.<Consumer<String>>of(bench::erase, key -> bench.store(key, GARBAGE))) {
            long generation = desk.serving(HOSTNAME).generation();
            damage.accept(bench.keys(prefix).getFirst());

            desk.recover();

            assertThat(desk.serving(HOSTNAME).generation()).isGreaterThan(generation);
            assertThat(desk.state(HOSTNAME)).isEqualTo("orders");
            assertThat(desk.rows().stream()
                            .map(row -> row.with(row.status(), 0))
                            .toList())
                    .isEqualTo(before.stream()
                            .map(row -> row.with(row.status(), 0))
                            .toList());
        }
    }

    @Test
    void afterAnOldDiskGenerationsExceedThoseThatItForgot() {
        Runnable restore = bench.backUp();
        for (int i = 0; i < 3; i++) {
            desk.remove(HOSTNAME);
            desk.add(HOSTNAME, HOSTNAME);
        }
        long forgotten = desk.serving(HOSTNAME).generation();
        restore.run();
        bench.runFor(Duration.ofSeconds(5));
        assertThat(desk.status().allServed()).isFalse();
        assertThatThrownBy(() -> desk.add("new.example", null)).hasMessageContaining("lamplighter recover");

        assertThat(desk.recover().losses()).isEmpty();

        assertThat(desk.serving(HOSTNAME).generation()).isGreaterThan(forgotten);
    }

    @Test
    void afterAnEmptyDiskNoBoxServesWhenTheRecoveryEnds() {
        Row row = desk.explain(HOSTNAME).rows().getFirst();
        long generation = desk.serving(HOSTNAME).generation();
        bench.keys("").forEach(bench::erase);

        assertThat(desk.recover().hostnames()).isZero();
        assertThat(desk.admitting(row, Long.MAX_VALUE)).isEmpty();

        bench.await(new HostChanges(desk.context).add(Desk.numbered("a", 1), false, Progress.NONE));
        assertThat(desk.serving(HOSTNAME).generation()).isGreaterThan(generation);
    }

    @Test
    void withTheWholeCatalogLostAnImportFindsTheStateAgain() {
        desk.commit("a7.example", "letters");
        bench.keys("catalog/").forEach(bench::erase);

        assertThat(desk.recover().losses()).singleElement().asString().contains("import your list again");

        assertThatThrownBy(() -> desk.add("a7.example", null)).hasMessageContaining("keeps its state");
        desk.add("a7.example", "a7.example");
        assertThat(desk.state("a7.example")).isEqualTo("letters");
    }

    @Test
    void settingsSurviveAndAnInterruptedRecoveryIsFinishedByTheNext() {
        bench.await(ClusterSettings.set(desk.context, settings -> settings.withBudget(900)));
        Bench.Machine interrupted = bench.machine("interrupted");
        var _ = Recovery.run(interrupted.context(), Progress.NONE);
        bench.runFor(Duration.ofSeconds(10));
        interrupted.kill();
        assertThat(desk.status().roster().halt()).contains("has not finished");

        desk.recover();

        assertThat(desk.state(HOSTNAME)).isEqualTo("orders");
        assertThat(desk.status().roster().settings().budget()).isEqualTo(900);
    }
}
