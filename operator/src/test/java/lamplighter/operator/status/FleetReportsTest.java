package lamplighter.operator.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Confirmation;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.routing.ControlPlane;
import lamplighter.protocol.routing.Links;
import lamplighter.protocol.routing.NoProxy;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.ToBox;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FleetReportsTest {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final TestCluster cluster = new TestCluster(1, 64);
    private final TestWorld world = cluster.world;

    @Test
    void statusOfAQuietFleetReadsNoBinding() {
        cluster.add(TestCluster.numbered("a", 200));
        cluster.startBoxes("a", "b", "c");
        world.runFor(Duration.ofSeconds(5));
        world.takeCalls();

        assertThat(cluster.status().settled()).isTrue();
        assertThat(world.takeCalls()).noneMatch(call -> call.key().startsWith(Binding.PREFIX));
    }

    @Test
    void aBalancerWhoseClockIsFastMakesNoBoxLookLapsed() {
        cluster.add(TestCluster.numbered("a", 10));
        cluster.startBoxes("a", "b", "c");
        world.setStampsBehind(Duration.ofSeconds(30));
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.status().settled()).isTrue();
    }

    @Test
    void statusReadsFewBindingsEvenDuringAColdStart() {
        var wide = new TestCluster(1, 8000);
        wide.startBoxes("a", "b", "c");
        wide.add(TestCluster.numbered("a", 8000));
        Context watcher = wide.world.context("watcher");

        for (boolean settled = false; !settled; ) {
            wide.world.takeCalls();
            settled = wide.world.await(Status.read(watcher, Progress.NONE)).settled();
            assertThat(wide.world.takeCalls().stream()
                            .filter(call -> call.machine().equals("watcher")
                                    && call.key().startsWith(Binding.PREFIX))
                            .count())
                    .isLessThan(4000);
        }
    }

    @Test
    void aBoxThatBeatsButThatNoEdgeReachesIsNotCalledHealthy() {
        cluster.add(TestCluster.numbered("a", 10));
        cluster.startBoxes("a");
        Links refused = (_, listener) -> {
            cluster.context.scheduler().execute(listener::closed);
            return new Link<>() {
                @Override
                public void send(ToBox message) {}

                @Override
                public void close() {}
            };
        };
        var edge = world.machine("edge");
        new ControlPlane(edge.context(), new EdgeProfile("edge-1", "p", "key"), refused, new NoProxy()).start();
        world.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().darkHostnames()).isEqualTo(10);
        assertThat(cluster.status().boxes()).extracting(BoxReport::state).containsExactly("unreachable");
        assertThat(cluster.explain("a3.example").slotStatus().whyDark())
                .contains("requests from edge-1 do not reach it");
        Duration darkFor = darkFor("a3.example");
        world.runFor(Duration.ofSeconds(60));
        assertThat(darkFor).isBetween(Duration.ZERO, Duration.ofSeconds(20));
        assertThat(darkFor("a3.example")).isCloseTo(darkFor.plusSeconds(60), Duration.ofSeconds(2));

        edge.kill();
        world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.status().allServed())
                .as("a dead edge's report has expired")
                .isTrue();
    }

    @Test
    void aDrainThatNoBoxIsFitForSaysSo() {
        cluster.add(TestCluster.numbered("a", 10));
        cluster.startBoxes("a", "b");
        for (int crash = 0; crash < 3; crash++) {
            cluster.powerOff("b");
            world.runFor(Duration.ofSeconds(15));
            cluster.startBoxes("b");
            world.runFor(Duration.ofSeconds(5));
        }

        assertThatThrownBy(
                        () -> world.await(Draining.drain(cluster.context, "a", Duration.ofSeconds(10), Progress.NONE)))
                .hasMessageContaining("no other box is fit");
    }

    @Test
    void aDarkHostnameIsExplainedAndSoIsItsMove() {
        cluster.add(TestCluster.numbered("a", 10));
        cluster.startBoxes("a");
        cluster.powerOff("a");
        world.runFor(Duration.ofSeconds(30));

        assertThat(cluster.status().darkHostnames()).isEqualTo(10);
        AppReport dark = cluster.explain("a3.example");
        assertThat(dark.slotStatus().whyDark()).contains("its owner a has not beaten", "lease");
        assertThat(dark.now().since(dark.slotStatus().since()))
                .isBetween(Duration.ofSeconds(21), Duration.ofSeconds(26));

        cluster.startBoxes("b");
        AppReport moved = cluster.explain("a3.example");
        assertThat(moved.slotStatus().server().box()).isEqualTo("b");
        assertThat(moved.binding().cause()).contains("box a left");
    }

    @Test
    void aDarkSlotWithoutHostnamesIsNoAlarm() {
        cluster.add("a.example", null);
        assertThat(cluster.status().allServed()).isFalse();

        cluster.remove("a.example");
        assertThat(cluster.status().allServed()).isTrue();
    }

    @Test
    void drainReturnsOnceOthersServeAndHoldsAcrossARestart() {
        cluster.startBoxes("a", "b");
        cluster.add(TestCluster.numbered("a", 20));
        cluster.settle();

        assertThat(world.await(Draining.drain(cluster.context, "a", LIMIT, Progress.NONE)))
                .isPositive();
        assertThat(servers()).containsOnly("b");

        cluster.powerOff("a");
        cluster.startBoxes("a");
        world.runFor(Duration.ofMinutes(2));
        assertThat(servers()).containsOnly("b");

        assertThat(world.await(Draining.undrain(cluster.context, "a"))).isTrue();
        world.runFor(Duration.ofMinutes(2));
        assertThat(servers()).contains("a", "b");
    }

    @Property(tries = 40)
    void aBoxDrainedJustAsItGetsSlotsHoldsNoneAfterwards(@ForAll long seed) {
        var racing = new TestCluster(seed, 64);
        racing.startBoxes("a", "b");
        racing.add(TestCluster.numbered("a", 40));
        racing.world.runFor(Duration.ofMillis(new SplittableRandom(seed).nextInt(600)));

        racing.world.await(Draining.drain(racing.context, "a", LIMIT, Progress.NONE));

        for (int i = 0; i < 200; i++) {
            assertThat(racing.tenuresOf("a")).isEmpty();
            racing.world.runFor(Duration.ofMillis(20));
        }
    }

    @Test
    void boxesThatAreDrainedTogetherMoveEachAppOnce() {
        cluster.startBoxes("a", "b", "c", "d");
        cluster.add(TestCluster.numbered("a", 40));
        cluster.settle();
        List<Long> before = generations(40);

        drain(DrainTarget.boxes(List.of("a", "b", "c")));

        assertThat(servers()).containsOnly("d");
        List<Long> after = generations(40);
        assertThat(IntStream.range(0, 40).mapToObj(n -> after.get(n) - before.get(n)))
                .containsOnly(0L, 1L);
    }

    @Test
    void anUnknownBoxOrPoolDrainsNothing() {
        cluster.startBoxes("a", "b");

        assertThatThrownBy(() -> drain(DrainTarget.boxes(List.of("a", "typo")))).hasMessageContaining("no box typo");
        assertThatThrownBy(() -> drain(DrainTarget.pool("typo"))).hasMessageContaining("no box is in pool typo");
        assertThat(cluster.status().roster().drained()).isEmpty();
    }

    @Test
    void aBoxThatJoinsADrainedPoolStaysEmptyUntilThePoolIsUndrained() {
        cluster.startBoxes("a", "eu-1", "eu-2");
        cluster.add(TestCluster.numbered("a", 40));
        cluster.settle();

        drain(DrainTarget.pool("eu"));
        cluster.startBoxes("eu-3");
        world.runFor(LIMIT);
        assertThat(servers()).containsOnly("a");
        assertThat(cluster.status().boxes())
                .extracting(BoxReport::state)
                .containsExactly("serving", "drained", "drained", "drained");
        assertThatThrownBy(() -> world.await(Draining.undrain(cluster.context, "eu-3")))
                .hasMessageContaining("undrain --pool eu");

        assertThat(world.await(Draining.undrain(cluster.context, DrainTarget.pool("eu"))))
                .isTrue();
        world.runFor(Duration.ofMinutes(2));
        assertThat(servers()).contains("eu-1", "eu-2", "eu-3");
    }

    @Test
    void aDrainWhoseAppsInUseWouldNotFitChangesNothingUnlessForced() {
        cluster.startBoxes("a", "b");
        cluster.add(TestCluster.numbered("a", 2));
        cluster.settle();
        for (int slot = 0; slot < 2; slot++) {
            var load = new SlotLoad(slot, new Cost(600, 0, 0, 1), 60, 0);
            cluster.usages.put(
                    cluster.status().roster().heir(slot).box(),
                    new Usage(new Cost(1000, 1000, 0, 0), List.of(load), 0));
        }
        world.runFor(Duration.ofSeconds(10));
        var target = DrainTarget.boxes(List.of("a"));

        assertThatThrownBy(() -> drain(target)).hasMessageContaining("120%");
        assertThat(cluster.status().roster().drained()).isEmpty();

        assertThatThrownBy(() -> world.await(Draining.drain(cluster.context, target, true, LIMIT, Progress.NONE)))
                .hasMessageContaining("no other box has had room");
        assertThat(servers()).contains("a");

        cluster.usages.remove("b");
        drain(target);
        assertThat(servers()).containsOnly("b");
    }

    @Test
    void statusNeverFailsThroughADrainOrAShutdown() {
        cluster.startBoxes("a", "b", "c");
        cluster.add(TestCluster.numbered("a", 64));
        cluster.settle();
        var seen = new ArrayList<Status>();
        var drained = Draining.drain(cluster.context, "a", LIMIT, Progress.NONE);
        world.runFor(Duration.ofMillis(1));
        for (int i = 0; i < 100; i++) {
            cluster.context.after(Duration.ofMillis(150L * i), () -> {
                var _ = Status.read(world.context("watcher"), Progress.NONE).thenAccept(seen::add);
            });
        }
        world.await(drained);
        cluster.shutDown("b");
        world.runFor(LIMIT);

        assertThat(seen).hasSize(100).allMatch(Status::allServed).anyMatch(status -> status.movingHostnames() > 0);
    }

    @Test
    void aReleasedSlotThatNobodyClaimsIsDark() {
        cluster.startBoxes("a", "b");
        cluster.add(TestCluster.numbered("a", 10));
        cluster.settle();
        drain(DrainTarget.boxes(List.of("b")));
        cluster.shutDown("b");
        cluster.shutDown("a");

        assertThat(cluster.status().darkHostnames()).isEqualTo(10);
    }

    private void drain(DrainTarget target) {
        world.await(Draining.drain(cluster.context, target, false, LIMIT, Progress.NONE));
    }

    private List<Long> generations(int apps) {
        return IntStream.range(0, apps)
                .mapToObj(n -> cluster.explain("a" + n + ".example").generation())
                .toList();
    }

    @Test
    void evictNeedsNoHelpFromTheBox() {
        cluster.startBoxes("a", "b");
        cluster.add(TestCluster.numbered("a", 20));
        cluster.settle();
        cluster.powerOff("a");

        world.await(Draining.evict(cluster.context, "a", LIMIT, Progress.NONE));

        assertThat(servers()).containsOnly("b");
        assertThat(cluster.status().roster().departures().getLast().cause()).contains("evicted");
    }

    @Test
    void evictAfterADrainThatTimedOutWaitsForTheNewOwners() {
        var wide = new TestCluster(1, 2000);
        wide.startBoxes("a", "b");
        wide.add(TestCluster.numbered("a", 2000));
        wide.settle();
        wide.world.await(ClusterSettings.set(wide.context, settings -> settings.withBudget(300)));
        wide.powerOff("a");
        assertThatThrownBy(
                        () -> wide.world.await(Draining.drain(wide.context, "a", Duration.ofSeconds(2), Progress.NONE)))
                .hasMessageContaining("marked as drained");

        assertThat(wide.world.await(Draining.evict(wide.context, "a", Duration.ofMinutes(5), Progress.NONE)))
                .isPositive();

        assertThat(wide.world.keys(Binding.PREFIX))
                .allMatch(key -> Json.decode(wide.world.body(key), Binding.class)
                        .orElseThrow()
                        .owner()
                        .box()
                        .equals("b"));
    }

    @Test
    void theLastBoxServesThoughItWasEvicted() {
        cluster.startBoxes("a", "b");
        cluster.add(TestCluster.numbered("a", 20));
        cluster.settle();
        world.await(Draining.evict(cluster.context, "a", LIMIT, Progress.NONE));

        cluster.powerOff("b");
        world.runFor(LIMIT);

        assertThat(servers()).containsOnly("a");
    }

    @Test
    void aNameThatIsStuckInAMoveIsDark() {
        cluster.add(TestCluster.numbered("a", 2));
        cluster.startBoxes("a");
        long before = cluster.head().version();
        TestWorld.Machine interrupted = world.machine("interrupted");
        var _ = new HostChanges(interrupted.context())
                .add(List.of(new Assignment("a0.example", "other")), true, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > before);
        interrupted.kill();
        assertThat(cluster.status().allServed()).isTrue();
        assertThat(cluster.status().settled()).isFalse();

        world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.status().allServed()).isFalse();
        assertThat(servers()).first().asString().contains("is being given to app other");
        assertThat(cluster.status().examples())
                .extracting(entry -> entry.row().name())
                .containsExactly("a0.example");
    }

    @Test
    void aStuckMoveKeepsItsDateThroughLaterChanges() {
        cluster.add(TestCluster.numbered("a", 2));
        cluster.startBoxes("a");
        long before = cluster.head().version();
        TestWorld.Machine interrupted = world.machine("interrupted");
        var _ = new HostChanges(interrupted.context())
                .add(List.of(new Assignment("a0.example", "other")), true, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > before);
        interrupted.kill();

        world.runFor(Duration.ofMinutes(5));
        cluster.add("later.example", null);

        assertThat(darkFor("a0.example")).isCloseTo(Duration.ofMinutes(5), Duration.ofSeconds(3));
    }

    @Test
    void aFailingAppIsDarkForAsLongAsItsBoxSays() {
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
        cluster.loads.put(
                "a",
                List.of(new AppLoad(
                        "shop.example", new AppId("a".repeat(32)), 0, 1, 0, 0, "it does not start", 90_000L)));
        world.runFor(Duration.ofSeconds(10));

        assertThat(darkFor("shop.example")).isBetween(Duration.ofSeconds(90), Duration.ofSeconds(95));
    }

    private Duration darkFor(String hostname) {
        AppReport report = cluster.explain(hostname);
        return report.now()
                .since(report.slotStatus().darkSince(report.hosts().getFirst().app()));
    }

    @Test
    void aLostPageFailsTheStatusAsItFailsANewEdge() {
        cluster.add(TestCluster.numbered("a", 1000));
        cluster.startBoxes("a");
        world.erase(cluster.head().pagesOf(Range.ofName("a0.example")).getLast().key());

        assertThatThrownBy(cluster::status).hasMessageContainingAll("is missing", "lamplighter recover");
    }

    @Test
    void aBoxThatHasStoppedIsNotSaidToBeAboutToClaim() {
        cluster.add("a.example", null);
        cluster.startBoxes("a");
        cluster.shutDown("a");
        world.runFor(LIMIT);

        assertThat(List.of(
                        cluster.explain("a.example").slotStatus().whyDark(),
                        servers().getFirst()))
                .noneMatch(why -> why.contains("yet to claim"));
    }

    @Test
    void confirmDownDoesNotCallABoxLiveThatNobodyIsLeftToSeal() {
        cluster.startBoxes("a");
        var down =
                BoxIncarnation.of(cluster.status().roster().members().getFirst().asOwner());
        cluster.powerOff("a");
        world.runFor(LIMIT);

        assertThatThrownBy(() -> world.await(Confirmation.confirmDown(cluster.context, List.of(down))))
                .hasMessageContaining("has not been declared dead");
    }

    @Test
    void anAppThatMovedForFailingIsNamedUntilItAnswers() {
        cluster.add("a.example", null);
        cluster.startBoxes("a", "b");
        AppTenure first = cluster.serving("a.example");

        first.cannotStart(0, Duration.ZERO, "exited with status 1", false);
        world.runFor(Duration.ofSeconds(20));

        AppTenure second = cluster.serving("a.example");
        assertThat(second).isNotSameAs(first);
        assertThat(cluster.explain("a.example").slotStatus().troubleOf("a.example"))
                .contains("did not start on");
        second.started(0);
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.explain("a.example").slotStatus().troubleOf("a.example"))
                .isNull();
    }

    private List<String> servers() {
        return world.await(Listing.read(cluster.context, _ -> true, Progress.NONE)).hostnames().stream()
                .map(entry -> entry.slotStatus().isDark()
                        ? entry.slotStatus().whyDark()
                        : entry.slotStatus().server().box())
                .toList();
    }
}
