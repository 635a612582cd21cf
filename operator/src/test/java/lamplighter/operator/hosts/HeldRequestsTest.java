package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.HostRow;
import org.junit.jupiter.api.Test;

/** Edges hold requests only so long, so little may happen between taking a hostname or a slot and serving it again. */
class HeldRequestsTest {
    private final TestCluster cluster = new TestCluster(1, 2048);
    private final TestWorld world = cluster.world;

    @Test
    void anImportUnderAWildcardPreparesItsSlotsBeforeItTakesAName() {
        cluster.add("*.example", "wild");
        cluster.startBoxes("a");
        long version = cluster.head().version();

        var added = cluster.changes.add(TestCluster.numbered("a", 400), false, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > version);
        world.takeCalls();
        world.await(added);

        assertThat(bindingsCalledByTheOperator()).containsOnly(Binding.key(0));
        assertThat(cluster.serving("a399.example").generation())
                .isGreaterThan(binding(0).generation() - 1);
    }

    @Test
    void oneMovingNameDisturbsNoAppThatOnlyGetsANewOne() {
        cluster.add(TestCluster.numbered("a", 400));
        cluster.add("*.w.test", "wild");
        cluster.startBoxes("a");
        long first = binding(0).generation();
        var file = new ArrayList<>(List.of(new Assignment("shop.w.test", null)));
        IntStream.range(0, 400).forEach(n -> file.add(new Assignment("www" + n + ".test", "a" + n + ".example")));

        cluster.add(file);
        cluster.settle();

        assertThat(IntStream.range(0, 400).mapToObj(this::binding)).allMatch(binding -> binding.generation() == first);
    }

    @Test
    void aMoveThatCannotFitAHoldIsRefusedWhole() {
        cluster.add(TestCluster.numbered("a", 600));
        cluster.startBoxes("a");
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(1500)));
        List<Assignment> file = IntStream.range(0, 600)
                .mapToObj(n -> new Assignment("a" + n + ".example", "new" + n))
                .toList();
        long version = cluster.head().version();

        assertThatThrownBy(() -> world.await(cluster.changes.preview(file, Permits.naming(true))))
                .hasMessageContaining("at most 500");
        assertThatThrownBy(() -> world.await(cluster.changes.add(file, true, Progress.NONE)))
                .hasMessageContaining("at most 500");
        assertThat(cluster.head().version()).isEqualTo(version);
        assertThat(world.await(cluster.changes.add(file.subList(0, 500), true, Progress.NONE))
                        .moved())
                .isEqualTo(500);
    }

    @Test
    void soIsARemovalBeneathAWildcardButNotTheReturnOfThoseNames() {
        List<Assignment> file = IntStream.range(0, 600)
                .mapToObj(n -> new Assignment("a" + n + ".w.test", "app" + n))
                .toList();
        String[] names = file.stream().map(Assignment::hostname).toArray(String[]::new);
        cluster.add(file);
        cluster.add("*.w.test", "wild");
        cluster.startBoxes("a");
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(1500)));

        assertThatThrownBy(() -> cluster.remove(names)).hasMessageContaining("at most 500");
        assertThat(cluster.remove(Arrays.copyOf(names, 499))).isEqualTo(499);
        assertThat(cluster.remove(names)).isEqualTo(101);

        assertThat(cluster.add(file).added()).isEqualTo(600);
    }

    @Test
    void aNameThatIsHeldDoesNotWaitForManyThatNobodyServed() {
        var file = new ArrayList<>(IntStream.range(0, 600)
                .mapToObj(n -> new Assignment("a" + n + ".example", "app" + n))
                .toList());
        cluster.add(file);
        cluster.add("*.w.test", "wild");
        cluster.remove(file.stream().map(Assignment::hostname).toArray(String[]::new));
        cluster.startBoxes("a");
        file.add(new Assignment("shop.w.test", "shop"));
        long version = cluster.head().version();

        var added = cluster.changes.add(file, false, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > version);
        world.takeCalls();
        world.await(added);

        assertThat(bindingsCalledByTheOperator())
                .as("only the slots that it leaves and joins")
                .containsOnly(Binding.key(600), Binding.key(601));
    }

    @Test
    void namesThatNobodyServedGoLiveWithoutWaitingForOneThatIsHeld() {
        cluster.add("back.example", "back");
        cluster.add("*.w.test", "wild");
        cluster.remove("back.example");
        cluster.startBoxes("a");

        Interruptions.interrupt(
                cluster,
                hosts -> hosts.add(
                        List.of(new Assignment("back.example", "back"), new Assignment("shop.w.test", "shop")),
                        false,
                        Progress.NONE));

        assertThat(cluster.rows()).extracting(HostRow::name).containsExactly("*.w.test", "back.example");
    }

    @Test
    void theNamesRemovedBeneathAWildcardAreFencedBeforeItIsTakenAndNotReadAgain() {
        List<Assignment> file = IntStream.range(0, 400)
                .mapToObj(n -> new Assignment("a" + n + ".w.test", "app" + n))
                .toList();
        cluster.add(file);
        cluster.add("*.w.test", "wild");
        cluster.startBoxes("a");
        cluster.remove(file.stream().map(Assignment::hostname).toArray(String[]::new));
        long version = cluster.head().version();

        var moved = cluster.changes.add(List.of(new Assignment("*.w.test", "new")), true, Progress.NONE);
        world.runUntil(() -> cluster.head().version() > version);
        world.takeCalls();
        world.await(moved);

        assertThat(bindingsCalledByTheOperator()).isSubsetOf(Binding.key(400), Binding.key(401));
        assertThat(cluster.serving("*.w.test").generation())
                .isGreaterThanOrEqualTo(binding(0).generation());
    }

    @Test
    void noMoveIsTooLargeOnceTheLastBoxHasStopped() {
        cluster.add(TestCluster.numbered("a", 600));
        cluster.startBoxes("a");
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(1500)));
        cluster.shutDown("a");
        List<Assignment> file = IntStream.range(0, 600)
                .mapToObj(n -> new Assignment("a" + n + ".example", "new" + n))
                .toList();

        assertThat(world.await(cluster.changes.add(file, true, Progress.NONE)).moved())
                .isEqualTo(600);
    }

    @Test
    void thousandsOfNamesGoAndReturnWithNoHandover() {
        List<Assignment> names = IntStream.range(0, 2000)
                .mapToObj(n -> new Assignment("a" + n + ".example", "app" + n))
                .toList();
        cluster.add(names);
        cluster.startBoxes("a");
        cluster.remove(names.stream().map(Assignment::hostname).toArray(String[]::new));

        assertThat(cluster.add(names).added()).isEqualTo(2000);
        assertThat(IntStream.range(0, 2000).mapToObj(this::binding)).allMatch(binding -> binding.claims() == 1);
    }

    private List<String> bindingsCalledByTheOperator() {
        return world.takeCalls().stream()
                .filter(call -> call.machine().equals("operator") && call.key().startsWith(Binding.PREFIX))
                .map(TestWorld.Call::key)
                .toList();
    }

    private Binding binding(int slot) {
        return Binding.decode(slot, world.body(Binding.key(slot))).orElseThrow();
    }
}
