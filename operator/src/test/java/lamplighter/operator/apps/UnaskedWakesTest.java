package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No edge runs in these. */
class UnaskedWakesTest extends DefinedFleet {
    @Test
    void anAlwaysOnAppIsWokenWhereverItGoesAndAtRisingGenerations() {
        set("always-on=on");
        assertWokenOnce();
        cluster.powerOff(owner());
        assertWokenOnce();
        cluster.startBoxes("c");
        cluster.woken.clear();
        long before = cluster.serving(SHOP).generation();
        moveShop();
        assertThat(assertWokenOnce().generation()).isGreaterThan(before);

        cluster.status().roster().members().forEach(member -> cluster.powerOff(member.box()));
        cluster.startBoxes("d");
        assertWokenOnce();
    }

    @ParameterizedTest
    @ValueSource(strings = {"always-on=on", "schedule=* * * * *"})
    void anAppWhosePageWasLostIsWokenOnceThatIsBack(String habit) {
        world.await(definitions.create("worker", keys(habit)));
        for (int i = 0; i < 40; i++) {
            world.await(definitions.create("pad" + i, keys("env.PAD=" + "x".repeat(3000))));
        }
        List.of("a", "b").forEach(cluster::powerOff);
        Map<String, byte[]> pages = Maps.toMap(world.keys(StatePage.PREFIX), world::body);
        pages.keySet().forEach(world::erase);
        cluster.woken.clear();
        cluster.startBoxes("c");
        world.runFor(Duration.ofMinutes(2));
        assertThat(cluster.woken).isEmpty();

        pages.forEach((key, body) -> world.await(Futures.write(cluster.context, Write.over(null, key, body))));
        world.runFor(Duration.ofSeconds(30));

        assertThat(cluster.woken).extracting(TestCluster.Wake::app).containsOnly("worker");
    }

    @Test
    void aNewAppIsWokenWithNoHostname() {
        world.await(definitions.create("worker", keys("always-on=on")));
        world.runFor(Duration.ofSeconds(2));

        assertThat(cluster.woken).extracting(TestCluster.Wake::app).containsExactly("worker");
    }

    @Test
    void anAppThatWasRaisedWhileNewIsWokenAtThatGenerationByItsHeir() {
        for (int i = 0; i < 20; i++) {
            cluster.replace(SHOP, "next" + i);
        }
        world.await(definitions.set("next19", keys("always-on=on")));
        long before = assertWokenOnce().generation();
        assertThat(before).isGreaterThan(cluster.serving(SHOP).tenure().generation());

        cluster.powerOff(owner());

        assertThat(assertWokenOnce().generation()).isGreaterThan(before);
    }

    @Test
    void anAppThatHasBeenStoppedForAMoveIsNotWokenInTheSlotThatItLeaves() {
        set("always-on=on");
        assertWokenOnce();
        var stalled = new HeldCalls(world.context("stalled"));
        stalled.hold("put " + Binding.key(1));
        String owner = owner();
        var move = TestCluster.moveApp(
                new HostChanges(stalled.context()), cluster.routed(SHOP).app(), 1);
        world.runUntil(stalled::holdsAny);
        cluster.shutDown(owner);
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.woken).isEmpty();

        stalled.release();
        world.await(move);
        assertWokenOnce();
    }

    @Test
    void aScheduleIsKeptThroughAnOutageAndEndsWithItsApp() {
        set("schedule=*/2 * * * *");
        assertThat(cluster.woken).isEmpty();
        world.runFor(Duration.ofMinutes(10));
        assertThat(cluster.woken).hasSize(5);

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "away"));
        world.runFor(Duration.ofMinutes(4));
        assertThat(cluster.woken).hasSize(7);
        world.failWith(null);

        cluster.settle();
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.woken.clear();
        world.runFor(Duration.ofMinutes(5));
        assertThat(cluster.woken).isEmpty();
    }

    @Test
    void aScheduleGoesOnWhenTheStoresClockStepsBack() {
        set("schedule=* * * * *");
        world.runUntil(() -> !cluster.woken.isEmpty());
        cluster.woken.clear();

        world.setClockStep(Duration.ofMinutes(-30));
        world.runFor(Duration.ofSeconds(330));

        assertThat(cluster.woken).hasSizeBetween(5, 6);
    }

    @Test
    void aTimeThatFallsInAFailoverIsMadeUpFor() {
        set("schedule=*/10 * * * *");
        world.runUntil(() -> !cluster.woken.isEmpty());
        world.runFor(Duration.ofSeconds(597));
        cluster.woken.clear();

        cluster.powerOff(owner());

        assertWokenOnce();
    }

    @Test
    void soIsOneForWhichTheLastBoxCouldNotStartTheApp() {
        long version = set("schedule=*/10 * * * *").version();
        world.runUntil(() -> !cluster.woken.isEmpty());
        world.runFor(Duration.ofSeconds(90));
        String first = cluster.woken.removeFirst().box();

        cluster.serving(SHOP).cannotStart(version, Duration.ofSeconds(60), "it did not listen", false);

        assertThat(assertWokenOnce().box()).isNotEqualTo(first);
    }

    @Test
    void anUpgradeInPlaceRepeatsNoWake() {
        set("schedule=*/5 * * * *");
        world.runUntil(() -> !cluster.woken.isEmpty());
        TestCluster.Wake first = assertWokenOnce();

        cluster.upgradeInPlace(first.box());
        world.runFor(Duration.ofSeconds(30));

        assertThat(cluster.woken).isEmpty();
        world.runFor(Duration.ofMinutes(5));
        assertThat(cluster.woken).containsExactly(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anHeirMakesUpForNoTimeFromBeforeTheScheduleWasSetOrResumed(boolean resumes) {
        if (resumes) {
            set("schedule=* * * * *");
            world.await(definitions.suspend(SHOP));
        }
        world.runFor(Duration.ofMinutes(2));
        world.runUntil(() -> secondOfTheMinute() == 5);
        cluster.woken.clear();
        if (resumes) {
            world.await(definitions.resume(SHOP));
        } else {
            set("schedule=* * * * *");
        }

        cluster.shutDown(owner());
        world.runUntil(() -> secondOfTheMinute() == 55);
        assertThat(cluster.woken).isEmpty();

        world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.woken).hasSize(1);
    }

    private long secondOfTheMinute() {
        return world.storeTime().epochMillis() / 1000 % 60;
    }

    @Test
    void aSlotWithNoSuchAppReadsNoCatalog() {
        set("always-on=on");
        set("always-on=");
        world.runFor(Duration.ofSeconds(1));
        cluster.woken.clear();
        world.takeCalls();

        cluster.powerOff(owner());
        world.runFor(Duration.ofMinutes(2));

        assertThat(cluster.woken).isEmpty();
        assertThat(world.takeCalls())
                .isNotEmpty()
                .noneMatch(call -> Stream.of("a", "b").anyMatch(call.machine()::equals)
                        && call.key().startsWith("catalog/"));
    }

    /** On the box that serves {@link #SHOP}, and at the generation that a request would have. */
    private TestCluster.Wake assertWokenOnce() {
        world.runFor(Duration.ofSeconds(30));
        long generation = cluster.explain(SHOP).generation();
        assertThat(cluster.woken)
                .containsExactly(new TestCluster.Wake(
                        cluster.explain(SHOP).app().name(),
                        owner(),
                        cluster.explain(SHOP).app().slot(),
                        generation));
        return cluster.woken.removeFirst();
    }
}
