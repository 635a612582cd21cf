package lamplighter.protocol.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.Json;
import lamplighter.protocol.catalog.CatalogFollower;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.catalog.SlotRows;
import lamplighter.protocol.cluster.Cluster;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.Init;
import lamplighter.protocol.ownership.Tenure;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Several operators at once, on a bucket that loses replies, some of them killed part of the way. */
class RivalOperatorsTest {
    @Property(tries = 15)
    void importsThatOverlapAndAreInterruptedAddUpToOneCatalog(@ForAll long seed) {
        var desk = new Desk(seed, 50);
        Bench bench = desk.bench;
        var random = new SplittableRandom(seed);
        var follower = new CatalogFollower(bench.context("edge"), () -> {});
        follower.start();
        bench.loseReplies(0.05);
        var wanted = new TreeSet<String>();
        var running = new ArrayList<CompletableFuture<?>>();

        for (int i = 0; i < 5; i++) {
            List<Assignment> file = Desk.numbered("f" + random.nextInt(3) + "-", random.nextInt(1, 500));
            file.forEach(assignment -> wanted.add(assignment.hostname()));
            Bench.Machine interrupted = bench.machine("interrupted");
            var _ = new HostChanges(interrupted.context()).add(file, false, Progress.NONE);
            bench.runFor(Duration.ofMillis(random.nextInt(800)));
            interrupted.kill();
            running.add(new HostChanges(bench.context("again")).add(file, false, Progress.NONE));
        }
        running.forEach(bench::await);
        bench.runFor(Duration.ofSeconds(5));

        List<Row> rows = desk.rows();
        assertThat(rows).extracting(Row::hostname).containsExactlyElementsOf(wanted);
        assertThat(new HashSet<>(toList(follower.rows()))).isEqualTo(new HashSet<>(rows));
        Set<Integer> slots = rows.stream().map(Row::slot).collect(Collectors.toSet());
        assertThat(bench.await(new SlotRows(bench.context("box")).read(slots))).isEqualTo(rows);
        assertThat(desk.head().hostnames())
                .isEqualTo(rows.size())
                .isEqualTo(desk.head().apps());
        assertThat(desk.status().roster().slots()).isEqualTo(slots.size());
    }

    @Example
    void aRivalThatIsKilledLateLeavesTheHostnameToTheLastOperator() {
        aHostnameThatRivalsFightOverNeverFallsOrHasTwoApps(-3020545100L);
    }

    @Property(tries = 25)
    void aHostnameThatRivalsFightOverNeverFallsOrHasTwoApps(@ForAll long seed) {
        var desk = new Desk(seed, 8);
        Bench bench = desk.bench;
        var random = new SplittableRandom(seed);
        desk.add("shop.example", "app0");
        desk.startBoxes("a", "b");
        bench.loseReplies(0.05);
        // Every row that an edge may have seen, with the newest version at which it was live: edges can be stale.
        var seen = new HashMap<Row, Long>();
        Row served = null;
        long highest = 0;

        // The last rival starts at 21 s and is dead by 29 s. One that outlived the loop could take the name from
        // "last".
        for (int step = 0; step < 2000; step++) {
            if (step % 100 == 0 && step < 1500) {
                Bench.Machine rival = bench.machine("rival");
                var _ = new HostChanges(rival.context())
                        .add(List.of(new Assignment("shop.example", "app" + random.nextInt(3))), true, Progress.NONE);
                rival.after(Duration.ofMillis(random.nextInt(8000)), rival::kill);
            }
            bench.runFor(Duration.ofMillis(15));
            CatalogHead head = desk.head();
            head.log().stream().filter(Row::isLive).forEach(row -> seen.put(row, head.version()));
            int ways = 0;
            for (var route : seen.entrySet()) {
                Row row = route.getKey();
                for (Tenure tenure : desk.admitting(row, route.getValue())) {
                    if (tenure.generation() > row.floor()) {
                        ways++;
                        assertThat(tenure.generation())
                                .isGreaterThanOrEqualTo(row.equals(served) ? highest : highest + 1);
                        highest = tenure.generation();
                        served = row;
                    }
                }
            }
            assertThat(ways).isLessThanOrEqualTo(1);
        }

        desk.replace("shop.example", "last");
        bench.runFor(Duration.ofSeconds(5));
        assertThat(desk.serving("shop.example").generation()).isGreaterThan(highest);
    }

    @Property(tries = 25)
    void anInterruptedDeletionNeverHandsTheStateToANewCustomer(@ForAll long seed) {
        var desk = new Desk(seed, 8);
        desk.add("shop.example", null);
        desk.startBoxes("a");
        desk.commit("shop.example", "orders");
        Bench.Machine operator = desk.bench.machine("interrupted");
        var _ = new HostChanges(operator.context()).deleteApp("shop.example");
        desk.bench.runUntil(() -> desk.head().hostnames() == 0);
        desk.bench.runFor(Duration.ofMillis(new SplittableRandom(seed).nextInt(1500)));
        operator.kill();

        try {
            desk.add("shop.example", null);
        } catch (OperatorException refusal) {
            assertThat(refusal).hasMessageContaining("keeps its state");
            desk.bench.await(desk.changes.deleteApp("shop.example"));
            desk.add("shop.example", null);
        }

        assertThat(desk.state("shop.example")).isNull();
    }

    @Property(tries = 25)
    void initsThatRaceMakeOneCluster(@ForAll long seed) {
        var bench = new Bench(seed);
        bench.loseReplies(0.1);
        Bench.Machine interrupted = bench.machine("interrupted");
        var _ = Init.run(interrupted.context(), 8);
        bench.runFor(Duration.ofMillis(new SplittableRandom(seed).nextInt(150)));
        interrupted.kill();

        var first = Init.run(bench.context("first"), 8);
        var second = Init.run(bench.context("second"), 8);

        assertThat(bench.await(first).cluster())
                .isEqualTo(bench.await(second).cluster())
                .isEqualTo(Json.decode(bench.body(Cluster.KEY), Cluster.class)
                        .orElseThrow()
                        .id());
    }

    private static List<Row> toList(Iterable<Row> rows) {
        var list = new ArrayList<Row>();
        rows.forEach(list::add);
        return list;
    }
}
