package lamplighter.protocol.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Context;
import lamplighter.protocol.Desk;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.link.Link;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.Draining;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.routing.Links;
import lamplighter.protocol.routing.NoProxy;
import lamplighter.protocol.routing.Router;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FleetReportsTest {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final Desk desk = new Desk(1, 64);
    private final Bench bench = desk.bench;

    @Test
    void statusOfAQuietFleetReadsNoBinding() {
        desk.add(Desk.numbered("a", 200));
        desk.startBoxes("a", "b", "c");
        bench.runFor(Duration.ofSeconds(5));
        bench.takeCalls();

        assertThat(desk.status().settled()).isTrue();
        assertThat(bench.takeCalls()).noneMatch(call -> call.key().startsWith(Binding.PREFIX));
    }

    @Test
    void statusReadsFewBindingsEvenDuringAColdStart() {
        var wide = new Desk(1, 8000);
        wide.startBoxes("a", "b", "c");
        wide.add(Desk.numbered("a", 8000));
        Context watcher = wide.bench.context("watcher");

        for (boolean settled = false; !settled; ) {
            wide.bench.takeCalls();
            settled = wide.bench.await(Status.read(watcher, Progress.NONE)).settled();
            assertThat(wide.bench.takeCalls().stream()
                            .filter(call -> call.machine().equals("watcher")
                                    && call.key().startsWith(Binding.PREFIX))
                            .count())
                    .isLessThan(4000);
        }
    }

    @Test
    void aBoxThatBeatsButThatNoEdgeReachesIsNotCalledHealthy() {
        desk.add(Desk.numbered("a", 10));
        desk.startBoxes("a");
        Links refused = (_, listener) -> {
            desk.context.scheduler().execute(listener::closed);
            return new Link<>() {
                @Override
                public void send(ToBox message) {}

                @Override
                public void close() {}
            };
        };
        var edge = bench.machine("edge");
        new Router(edge.context(), new EdgeProfile("edge-1", "p", "key"), refused, new NoProxy()).start();
        bench.runFor(Duration.ofSeconds(20));

        assertThat(desk.status().darkHostnames()).isEqualTo(10);
        assertThat(desk.status().boxes()).extracting(BoxReport::state).containsExactly("unreachable");
        assertThat(desk.explain("a3.example").standing().whyDark()).contains("requests from edge-1 do not reach it");

        edge.kill();
        bench.runFor(Duration.ofSeconds(20));
        assertThat(desk.status().allServed())
                .as("a dead edge's report has expired")
                .isTrue();
    }

    @Test
    void aDarkHostnameIsExplainedAndSoIsItsMove() {
        desk.add(Desk.numbered("a", 10));
        desk.startBoxes("a");
        desk.powerOff("a");
        bench.runFor(Duration.ofSeconds(30));

        assertThat(desk.status().darkHostnames()).isEqualTo(10);
        AppReport dark = desk.explain("a3.example");
        assertThat(dark.standing().whyDark()).contains("its owner a has not beaten", "lease");
        assertThat(dark.now().since(dark.standing().since())).isBetween(Duration.ofSeconds(21), Duration.ofSeconds(26));

        desk.startBoxes("b");
        AppReport moved = desk.explain("a3.example");
        assertThat(moved.standing().server().box()).isEqualTo("b");
        assertThat(moved.binding().cause()).contains("box a left");
    }

    @Test
    void aDarkSlotWithoutHostnamesIsNoAlarm() {
        desk.add("a.example", null);
        assertThat(desk.status().allServed()).isFalse();

        desk.remove("a.example");
        assertThat(desk.status().allServed()).isTrue();
    }

    @Test
    void drainReturnsOnceOthersServeAndHoldsAcrossARestart() {
        desk.startBoxes("a", "b");
        desk.add(Desk.numbered("a", 20));
        desk.settle();

        assertThat(bench.await(Draining.drain(desk.context, "a", LIMIT, Progress.NONE)))
                .isPositive();
        assertThat(servers()).containsOnly("b");

        desk.powerOff("a");
        desk.startBoxes("a");
        bench.runFor(Duration.ofMinutes(2));
        assertThat(servers()).containsOnly("b");

        assertThat(bench.await(Draining.undrain(desk.context, "a"))).isTrue();
        bench.runFor(Duration.ofMinutes(2));
        assertThat(servers()).contains("a", "b");
    }

    @Property(tries = 40)
    void aBoxDrainedJustAsItGetsSlotsHoldsNoneAfterwards(@ForAll long seed) {
        var racing = new Desk(seed, 64);
        racing.startBoxes("a", "b");
        racing.add(Desk.numbered("a", 40));
        racing.bench.runFor(Duration.ofMillis(new SplittableRandom(seed).nextInt(600)));

        racing.bench.await(Draining.drain(racing.context, "a", LIMIT, Progress.NONE));

        for (int i = 0; i < 200; i++) {
            assertThat(racing.tenuresOf("a")).isEmpty();
            racing.bench.runFor(Duration.ofMillis(20));
        }
    }

    @Test
    void evictNeedsNoHelpFromTheBox() {
        desk.startBoxes("a", "b");
        desk.add(Desk.numbered("a", 20));
        desk.settle();
        desk.powerOff("a");

        bench.await(Draining.evict(desk.context, "a", LIMIT, Progress.NONE));

        assertThat(servers()).containsOnly("b");
        assertThat(desk.status().roster().departures().getLast().cause()).contains("evicted");
    }

    private List<String> servers() {
        return bench.await(Listing.read(desk.context, Progress.NONE)).hostnames().stream()
                .map(entry -> entry.standing().isDark()
                        ? entry.standing().whyDark()
                        : entry.standing().server().box())
                .toList();
    }
}
