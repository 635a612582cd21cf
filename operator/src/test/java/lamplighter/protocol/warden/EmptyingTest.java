package lamplighter.protocol.warden;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.fleet.Draining;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What leaves a box that is drained or unwell, and what stays. */
class EmptyingTest {
    private static final List<String> BOXES = List.of("a", "b", "c");

    private final TestCluster cluster = new TestCluster(1, 64);
    private final TestWorld world = cluster.world;

    /** Whichever box it is, some other warden last saw it idle. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void noWardenMovesAnAppThatWokeLatelyToABoxWithoutRoom(String box) {
        open();
        int[] slots = useSlotsOf(box, new Cost(100, 1000, 0, 0));

        assertThatThrownBy(() -> drain(DrainTarget.boxes(List.of(box)), true))
                .hasMessageContaining("no other box has had room");

        assertThat(slotsOf(box)).isEqualTo(slots);
    }

    @Test
    void aDrainIsRefusedForWantOfPlaces() {
        open();
        useSlotsOf("a", new Cost(100_000, 1000, 0, 1));

        assertThatThrownBy(() -> drain(DrainTarget.boxes(List.of("a")), false))
                .hasMessageContainingAll("nothing was drained", "--max-awake");
    }

    @Test
    void anUnwellBoxIsNoRoomForADrain() {
        open();
        useSlotsOf("a", new Cost(600, 1000, 0, 0));
        cluster.setHealthy("b", false);
        world.runFor(ofSeconds(4));

        assertThatThrownBy(() -> drain(DrainTarget.boxes(List.of("a")), false))
                .hasMessageContaining("nothing was drained");
    }

    @Test
    void anAppWhoseOnlyBoxIsUnwellDoesNotExcuseAnotherBoxsDrain() {
        open();
        cluster.startBoxes("eu-1");
        var definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);
        world.await(definitions.create("shop", Map.of("pools", "eu")));
        cluster.add("shop.example", "shop");
        cluster.settle();
        var shop = new SlotLoad(cluster.routed("shop.example").app().slot(), new Cost(200, 0, 0, 1), 60, 0);
        cluster.usages.put("eu-1", new Usage(new Cost(1000, 1000, 0, 0), List.of(shop), 0));
        cluster.setHealthy("eu-1", false);
        int[] slots = useSlotsOf("a", new Cost(300, 1000, 0, 0));

        assertThatThrownBy(() -> drain(DrainTarget.boxes(List.of("a")), false))
                .hasMessageContaining("nothing was drained");

        assertThat(roster().drained()).isEmpty();
        assertThat(slotsOf("a")).isEqualTo(slots);
    }

    @Test
    void anOverfullPoolDoesNotRefuseTheDrainOfAnother() {
        open();
        cluster.startBoxes("eu-1");
        var definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);
        world.await(definitions.create("shop", Map.of("pools", "eu")));
        cluster.add("shop.example", "shop");
        cluster.settle();
        var shop = new SlotLoad(cluster.routed("shop.example").app().slot(), new Cost(1200, 0, 0, 1), 60, 0);
        cluster.usages.put("eu-1", new Usage(new Cost(1000, 1000, 0, 0), List.of(shop), 0));
        assertThat(useSlotsOf("a", new Cost(100_000, 1000, 0, 0))).isNotEmpty();

        drain(DrainTarget.boxes(List.of("a")), false);

        assertThat(slotsOf("a")).isEmpty();
    }

    @Test
    void aDeletedAppsPoolCanBeDrained() {
        cluster.startBoxes("a", "eu-1");
        var definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);
        world.await(definitions.create("shop", Map.of("pools", "eu")));
        cluster.add("shop.example", "shop");
        cluster.settle();
        assertThatThrownBy(() -> drain(DrainTarget.pool("eu"), false)).hasMessageContaining("need pools=eu");

        world.await(cluster.changes.deleteApp("shop"));
        drain(DrainTarget.pool("eu"), false);

        assertThat(cluster.tenuresOf("eu-1")).isEmpty();
    }

    @Test
    void aHealthCommandThatFailsEverywhereMovesNothingThoughBoxesReportInTurn() {
        open();
        Roster before = roster();

        for (boolean healthy : List.of(false, true)) {
            for (String box : BOXES) {
                cluster.setHealthy(box, healthy);
                world.runFor(ofSeconds(2));
            }
            world.runFor(ofSeconds(20));
            assertThat(roster().members()).allMatch(member -> (member.state() == BoxState.UNWELL) != healthy);
            assertThat(roster().movesSince(before)).isEmpty();
        }

        cluster.setHealthy("b", false);
        world.runFor(ofSeconds(10));
        assertThat(slotsOf("b")).as("one that fails alone is emptied").isEmpty();
    }

    @Test
    void aHandoverIsDarkWhileItsAppsAreSlowToStop() {
        open();
        String hostname = "a" + slotsOf("a")[0] + ".example";
        cluster.stopTakes = ofSeconds(50);
        var drained = Draining.drain(cluster.context, "a", ofSeconds(90), Progress.NONE);

        world.runFor(ofSeconds(8));
        assertThat(cluster.status().allServed()).isTrue();
        world.runFor(ofSeconds(5));
        assertThat(cluster.status().darkHostnames()).isEqualTo(4);
        assertThat(cluster.explain(hostname).slotStatus().whyDark()).contains("a is handing it over");

        world.await(drained);
        assertThat(cluster.status().allServed()).isTrue();
    }

    private void open() {
        cluster.startBoxes("a", "b", "c");
        cluster.add(TestCluster.numbered("a", 12));
        world.runFor(ofSeconds(30));
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withRebalance(false)));
        cluster.settle();
    }

    /** Gives each of the box's slots an app of 200 MiB that is in use, and the other boxes those limits. */
    private int[] useSlotsOf(String box, Cost othersLimits) {
        int[] slots = slotsOf(box);
        BOXES.forEach(other -> cluster.usages.put(other, new Usage(othersLimits, List.of(), 0)));
        cluster.usages.put(
                box,
                new Usage(
                        new Cost(100_000, 1000, 0, 0),
                        IntStream.of(slots)
                                .mapToObj(slot -> new SlotLoad(slot, new Cost(200, 0, 0, 1), 60, 0))
                                .toList(),
                        0));
        world.runFor(ofSeconds(10));
        return slots;
    }

    private int[] slotsOf(String box) {
        Roster roster = roster();
        return IntStream.range(0, 12)
                .filter(slot -> roster.heir(slot).box().equals(box))
                .toArray();
    }

    private Roster roster() {
        return cluster.status().roster();
    }

    private void drain(DrainTarget target, boolean force) {
        world.await(Draining.drain(cluster.context, target, force, ofSeconds(30), Progress.NONE));
    }
}
