package lamplighter.protocol.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.bucket.Failure;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.ClusterSettings;
import lamplighter.protocol.operator.fleet.Init;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.roster.RosterHead;
import org.junit.jupiter.api.Test;

class HostChangesTest {
    private final Desk desk = new Desk(1, 4);
    private final Bench bench = desk.bench;

    @Test
    void appsFillTheSlotsInTurnAndKeepTheirs() {
        desk.add(Desk.numbered("a", 6));
        desk.add("www.example", "a1.example");
        bench.await(desk.changes.raiseSlotLimit(8));
        desk.add("late.example", null);

        assertThat(desk.rows()).extracting(Row::slot).containsExactly(0, 1, 2, 3, 0, 1, 6, 1);
        assertThat(bench.keys(Binding.PREFIX)).hasSize(7);
    }

    @Test
    void oneConflictRefusesTheWholeRequestButNotItsBatch() {
        desk.add("shop.example", "shop");
        var first = desk.changes.add(Desk.numbered("first", 1), false, Progress.NONE);
        var refused = desk.changes.add(
                List.of(new Assignment("new.example", null), new Assignment("shop.example", "thief")),
                false,
                Progress.NONE);
        var beside = desk.changes.add(Desk.numbered("beside", 1), false, Progress.NONE);
        bench.await(CompletableFuture.allOf(first, beside));

        assertThatThrownBy(() -> bench.await(refused)).hasMessageContaining("use --replace");
        assertThat(desk.rows())
                .extracting(Row::hostname)
                .containsExactly("beside0.example", "first0.example", "shop.example");
    }

    @Test
    void aMovedHostnameLeavesItsOldAppFirstAndStartsAboveItsGeneration() {
        desk.add("shop.example", "old");
        desk.add("other.example", "new");
        desk.startBoxes("a", "b");
        for (int i = 0; i < 3; i++) {
            desk.remove("shop.example");
            desk.add("shop.example", "old");
        }
        long generation = desk.serving("shop.example").generation();
        assertThat(generation).isGreaterThan(desk.serving("other.example").generation());
        Row old = desk.explain("shop.example").rows().getFirst();
        long staleVersion = desk.head().version();

        assertThat(desk.replace("shop.example", "new")).isEqualTo(new HostChanges.Added(0, 1, 0));

        assertThat(desk.admitting(old, staleVersion)).isEmpty();
        assertThat(desk.explain("shop.example").rows().getFirst().floor()).isGreaterThanOrEqualTo(generation);
        bench.runFor(Duration.ofSeconds(3));
        assertThat(desk.serving("shop.example").generation()).isGreaterThan(generation);
    }

    @Test
    void aNewCustomerNeverInheritsState() {
        desk.add("shop.example", null);
        desk.startBoxes("a");
        desk.commit("shop.example", "orders");
        desk.remove("shop.example");

        assertThatThrownBy(() -> desk.add("shop.example", null)).hasMessageContaining("keeps its state");
        desk.add("shop.example", "shop.example");
        assertThat(desk.state("shop.example")).isEqualTo("orders");

        assertThat(bench.await(desk.changes.deleteApp("shop.example"))).isEqualTo(1);
        desk.add("shop.example", null);
        assertThat(desk.state("shop.example")).isNull();
    }

    @Test
    void deletingAnAppKeepsTheStateOfItsNeighbourInTheSlot() {
        desk.add(Desk.numbered("a", 5));
        desk.startBoxes("a");
        desk.commit("a0.example", "gone");
        desk.commit("a4.example", "kept");

        bench.await(desk.changes.deleteApp("a0.example"));

        assertThat(desk.state("a4.example")).isEqualTo("kept");
        assertThat(desk.serving("a4.example").state("a0.example")).isNull();
    }

    @Test
    void deletedAppsDoNotPileUpInTheirSlot() {
        var narrow = new Desk(1, 1);
        narrow.add(Desk.numbered("a", 101));
        narrow.startBoxes("a");

        for (int i = 0; i < 100; i++) {
            narrow.bench.await(narrow.changes.deleteApp("a" + i + ".example"));
        }

        assertThat(narrow.explain("a100.example").binding().purged()).hasSizeLessThan(50);
    }

    @Test
    void aCommitInAStreamReadsAllThatItNeedsAtOnce() {
        desk.add(Desk.numbered("a", 3000));
        bench.await(desk.changes.tidied());
        desk.add(Desk.numbered("b", 512));
        bench.runFor(Duration.ofSeconds(5));
        desk.add("first.example", null);
        bench.takeCalls();

        desk.add("second.example", null);

        List<Bench.Call> gets = bench.takeCalls().stream()
                .filter(call -> call.kind().equals("get") && !call.key().equals(CatalogHead.COPY_KEY))
                .toList();
        assertThat(gets).anyMatch(call -> call.key().startsWith(PageRef.PREFIX));
        assertThat(gets.getFirst().key())
                .as("the pages do not wait for the head")
                .startsWith(PageRef.PREFIX);
    }

    @Test
    void overlappingChangesShareCommits() {
        long before = desk.head().version();
        var all = Desk.numbered("a", 200).stream().map(one -> desk.changes.add(List.of(one), false, Progress.NONE));

        bench.await(CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new)));

        assertThat(desk.head().hostnames()).isEqualTo(200);
        assertThat(desk.head().version()).isEqualTo(before + 2);
    }

    @Test
    void aLargeImportIsNotStarvedByAStreamOfSmallChanges() {
        var churn = new HostChanges(bench.context("api"));
        var large = desk.changes.add(Desk.numbered("a", 3000), false, Progress.NONE);
        int small = 0;
        for (; !large.isDone(); small++) {
            assertThat(small).as("the import ends").isLessThan(1000);
            bench.await(churn.add(List.of(new Assignment("s" + small + ".example", null)), false, Progress.NONE));
        }

        assertThat(desk.rows()).hasSize(3000 + small);
    }

    @Test
    void aStreamOfSeparateCommandsDoesNotPileUp() {
        desk.add(Desk.numbered("a", 4000));
        var commands = new ArrayList<CompletableFuture<?>>();

        for (int i = 0; i < 200; i++) {
            commands.add(new HostChanges(bench.context("command"))
                    .add(Desk.numbered("c" + i + "-", 25), false, Progress.NONE));
            bench.runFor(Duration.ofMillis(250));
            assertThat(commands.stream().filter(command -> !command.isDone()).count())
                    .as("commands under way")
                    .isLessThan(30);
        }

        commands.forEach(bench::await);
        assertThat(desk.rows()).hasSize(9000);
    }

    @Test
    void creatingSlotsStaysUnderTheBudget() {
        var wide = new Desk(1, CatalogHead.MAX_SLOTS);
        wide.bench.await(ClusterSettings.set(wide.context, settings -> settings.withBudget(200)));
        wide.add(Desk.numbered("a", 2000));

        assertThat(wide.bench.takeCalls().stream()
                        .collect(
                                Collectors.groupingBy(call -> call.at().nanos() / 1_000_000_000, Collectors.counting()))
                        .values())
                .allMatch(perSecond -> perSecond <= 200);
    }

    @Test
    void anOperatorGivesUpOnABucketThatStaysAwayAndWorksAgainAfterwards() {
        desk.add("a.example", null);
        bench.failWith(new Failure(Failure.Kind.UNAVAILABLE, "connection refused"));
        assertThatThrownBy(() -> desk.add("b.example", null))
                .hasMessageContainingAll("has not answered", "connection refused");
        bench.failWith(new Failure(Failure.Kind.REJECTED, "AccessDenied"));
        assertThatThrownBy(() -> desk.add("b.example", null)).hasMessageContainingAll("rejects", "AccessDenied");

        bench.failWith(null);
        assertThat(desk.add("b.example", null).added()).isEqualTo(1);
    }

    @Test
    void initNeverPapersOverDamage() {
        desk.add("a.example", null);
        bench.erase(RosterHead.KEY);

        assertThatThrownBy(() -> bench.await(Init.run(desk.context, 4))).hasMessageContaining("lamplighter recover");
        assertThat(bench.keys(RosterHead.KEY)).isEmpty();
    }
}
