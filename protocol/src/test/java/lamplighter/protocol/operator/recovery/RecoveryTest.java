package lamplighter.protocol.operator.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.cluster.Cluster;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.ClusterSettings;
import lamplighter.protocol.operator.fleet.Draining;
import lamplighter.protocol.operator.fleet.Init;
import lamplighter.protocol.operator.hosts.HostChanges;
import lamplighter.protocol.roster.RosterHead;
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
    @ValueSource(strings = {"cluster", "roster", "beats/a", "apps/5", "catalog/pages/", "catalog/head"})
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
    void aLostHeadLosesNoChangeThatWasConfirmed() {
        desk.remove("a1.example");
        desk.replace("a2.example", "other");
        var added = desk.changes.add(Desk.numbered("last", 1), false, Progress.NONE);
        var _ = added.thenRun(() -> bench.erase(CatalogHead.KEY));
        bench.await(added);

        assertThat(desk.recover().losses()).isEmpty();
        bench.erase(CatalogHead.KEY);
        assertThat(desk.recover().losses()).isEmpty();

        assertThat(desk.rows())
                .hasSize(700)
                .extracting(row -> row.hostname() + " " + row.app())
                .contains("last0.example last0.example", "a2.example other")
                .doesNotContain("a1.example a1.example");
    }

    @Test
    void aChangeThatIsRepeatedAfterAnInterruptionIsAsSafeAsAnyOther() {
        Bench.Machine interrupted = bench.machine("interrupted");
        long before = desk.head().version();
        var _ = new HostChanges(interrupted.context()).add(Desk.numbered("last", 1), false, Progress.NONE);
        bench.runUntil(() -> desk.head().version() > before);
        interrupted.kill();
        assertThat(desk.add(Desk.numbered("last", 1)).unchanged()).isOne();

        bench.erase(CatalogHead.KEY);
        desk.recover();

        assertThat(desk.rows()).hasSize(701);
    }

    @Test
    void aHeadThatAloneWentBackIsBroughtForward() {
        byte[] older = bench.body(CatalogHead.KEY);
        desk.add("last.example", null);
        bench.store(CatalogHead.KEY, older);

        assertThat(desk.recover().hostnames()).isEqualTo(701);
    }

    @Test
    void initDoesNotPaperOverALostHead() {
        bench.erase(CatalogHead.KEY);
        bench.erase(Cluster.KEY);

        assertThatThrownBy(() -> bench.await(Init.run(desk.context, 16))).hasMessageContaining("lamplighter recover");
        assertThat(desk.recover().hostnames()).isEqualTo(700);
    }

    @Test
    void aLostRosterLosesNeitherSettingsNorDrains() {
        bench.await(ClusterSettings.set(desk.context, settings -> settings.withBudget(900)));
        bench.await(Draining.drain(desk.context, "b", Duration.ofMinutes(1), Progress.NONE));
        bench.erase(RosterHead.KEY);

        assertThat(desk.recover().losses()).isEmpty();

        assertThat(desk.status().roster().settings().budget()).isEqualTo(900);
        assertThat(desk.status().roster().drained()).containsExactly("b");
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
