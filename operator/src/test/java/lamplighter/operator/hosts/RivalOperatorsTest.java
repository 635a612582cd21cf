package lamplighter.operator.hosts;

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
import java.util.function.Consumer;
import java.util.stream.Collectors;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.Init;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.InterceptedContext;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.catalog.SlotRows;
import lamplighter.protocol.state.cluster.Cluster;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Several operators at once, on a bucket that loses replies, some of them killed part of the way. */
class RivalOperatorsTest {
    @Property(tries = 15)
    void importsThatOverlapAndAreInterruptedAddUpToOneCatalog(@ForAll long seed) {
        var cluster = new TestCluster(seed, 50);
        TestWorld world = cluster.world;
        var random = new SplittableRandom(seed);
        var follower = new CatalogFollower(world.context("edge"), () -> {});
        follower.start();
        world.loseReplies(0.05);
        var wanted = new TreeSet<String>();
        var running = new ArrayList<CompletableFuture<?>>();

        for (int i = 0; i < 5; i++) {
            List<Assignment> file = TestCluster.numbered("f" + random.nextInt(3) + "-", random.nextInt(1, 500));
            file.forEach(assignment -> wanted.add(assignment.hostname()));
            TestWorld.Machine interrupted = world.machine("interrupted");
            var _ = new HostChanges(interrupted.context()).add(file, false, Progress.NONE);
            world.runFor(Duration.ofMillis(random.nextInt(800)));
            interrupted.kill();
            running.add(new HostChanges(world.context("again")).add(file, false, Progress.NONE));
        }
        running.forEach(world::await);
        world.runFor(Duration.ofSeconds(5));

        List<HostRow> rows = cluster.rows();
        assertThat(rows).extracting(HostRow::name).containsExactlyElementsOf(wanted);
        assertThat(new HashSet<>(follower.view().hosts().toList())).isEqualTo(new HashSet<>(rows));
        Set<Integer> slots = rows.stream().map(Row::slot).collect(Collectors.toSet());
        assertThat(world.await(new SlotRows(world.context("box")).read(slots)).granted())
                .map(Mapping::host)
                .isEqualTo(rows);
        assertThat(cluster.head().hostnames())
                .isEqualTo(rows.size())
                .isEqualTo(cluster.head().apps());
        assertThat(cluster.status().roster().slots()).isEqualTo(slots.size());
    }

    @Example
    void aRivalThatIsKilledLateLeavesTheHostnameToTheLastOperator() {
        aHostnameThatRivalsFightOverNeverFallsOrHasTwoApps(-3020545100L);
    }

    @Property(tries = 25)
    void aHostnameThatRivalsFightOverNeverFallsOrHasTwoApps(@ForAll long seed) {
        var cluster = new TestCluster(seed, 8);
        TestWorld world = cluster.world;
        var random = new SplittableRandom(seed);
        cluster.add("shop.example", "app0");
        cluster.startBoxes("a", "b");
        world.loseReplies(0.05);
        // Every row that an edge may have seen, with the newest version at which it was live: edges can be stale.
        var seen = new HashMap<HostRow, TestCluster.Routed>();
        HostRow served = null;
        long highest = 0;

        // The last rival starts at 21 s and is dead by 29 s. One that outlived the loop could take the name from
        // "last".
        for (int step = 0; step < 2000; step++) {
            if (step % 100 == 0 && step < 1500) {
                TestWorld.Machine rival = world.machine("rival");
                var _ = new HostChanges(rival.context())
                        .add(List.of(new Assignment("shop.example", "app" + random.nextInt(3))), true, Progress.NONE);
                rival.after(Duration.ofMillis(random.nextInt(8000)), rival::kill);
            }
            world.runFor(Duration.ofMillis(15));
            CatalogHead head = cluster.head();
            Mapping.among(head.log()).stream()
                    .filter(mapping -> !mapping.isMoving())
                    .forEach(mapping -> seen.put(
                            mapping.host(), new TestCluster.Routed("shop.example", mapping.app(), head.version())));
            var ways = new HashSet<AppTenure>();
            for (var route : seen.entrySet()) {
                HostRow row = route.getKey();
                for (AppTenure tenure : cluster.admitting(route.getValue())) {
                    ways.add(tenure);
                    // A name that returns before any other app has served it keeps its generation.
                    assertThat(tenure.generation())
                            .isGreaterThanOrEqualTo(
                                    served != null && row.app().equals(served.app()) ? highest : highest + 1);
                    highest = tenure.generation();
                    served = row;
                }
            }
            assertThat(ways).hasSizeLessThanOrEqualTo(1);
        }

        cluster.replace("shop.example", "last");
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.serving("shop.example").generation()).isGreaterThan(highest);
    }

    @Property
    void stateThatARivalsNewAppHasCommittedIsNotTakenForAFormerOnes(
            @ForAll @IntRange(max = 12) int repliesBeforePause) {
        var cluster = new TestCluster(1, 1);
        cluster.add("first.example", null);
        cluster.startBoxes("a");
        var resumed = new CompletableFuture<Void>();
        Context outer = cluster.world.context("paused");
        var paused = new InterceptedContext(outer) {
            int replies;

            @Override
            protected Runnable wrapTask(Runnable task) {
                return task;
            }

            @Override
            protected <R> Consumer<R> wrapReply(Consumer<R> reply) {
                return result -> {
                    var _ = (replies++ < repliesBeforePause ? Futures.done() : resumed)
                            .thenRun(() -> reply.accept(result));
                };
            }
        };
        var addition = new HostChanges(new Context(paused, paused, outer.random(), outer.events()))
                .add(List.of(new Assignment("shop.example", null)), false, Progress.NONE);
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.add("shop.example", null);
        cluster.commit("shop.example", "its own");

        resumed.complete(null);

        assertThat(cluster.world.await(addition).moved()).isZero();
        assertThat(cluster.state("shop.example")).isEqualTo("its own");
    }

    @Property(tries = 25)
    void anInterruptedDeletionNeverHandsTheStateToANewCustomer(@ForAll long seed) {
        var cluster = new TestCluster(seed, 8);
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
        cluster.commit("shop.example", "orders");
        TestWorld.Machine operator = cluster.world.machine("interrupted");
        var _ = new HostChanges(operator.context()).deleteApp("shop.example");
        cluster.world.runUntil(() -> cluster.head().hostnames() == 0);
        cluster.world.runFor(Duration.ofMillis(new SplittableRandom(seed).nextInt(1500)));
        operator.kill();

        cluster.add("shop.example", null);

        assertThat(cluster.state("shop.example")).isNull();
    }

    @Property(tries = 25)
    void initsThatRaceMakeOneCluster(@ForAll long seed) {
        var world = new TestWorld(seed);
        world.loseReplies(0.1);
        TestWorld.Machine interrupted = world.machine("interrupted");
        var _ = Init.run(interrupted.context(), 8);
        world.runFor(Duration.ofMillis(new SplittableRandom(seed).nextInt(150)));
        interrupted.kill();

        var first = Init.run(world.context("first"), 8);
        var second = Init.run(world.context("second"), 8);

        assertThat(world.await(first).cluster())
                .isEqualTo(world.await(second).cluster())
                .isEqualTo(Json.decode(world.body(Cluster.KEY), Cluster.class)
                        .orElseThrow()
                        .id());
    }
}
