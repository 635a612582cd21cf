package lamplighter.protocol.agent.slots;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slot whose apps have more state than its binding holds. */
class PagedStateTest {
    private static final int APPS = 40;
    private static final Duration TWO_SWEEPS = Duration.ofSeconds(130);

    private final TestCluster cluster = new TestCluster(1, 1);
    private final TestWorld world = cluster.world;

    @BeforeEach
    void everyAppCommitsTheMostThatItMay() {
        cluster.add(TestCluster.numbered("a", APPS));
        cluster.startBoxes("a");
        hostnames().forEach(hostname -> cluster.commit(hostname, stateOf(hostname)));
    }

    @Test
    void anHeirFindsEveryStateAndThenNeedsNoBucketForIt() {
        cluster.startBoxes("b");
        cluster.powerOff(cluster.explain("a0.example").slotStatus().server().box());
        List<AppTenure> apps = hostnames().map(cluster::serving).toList();
        world.runFor(Duration.ofSeconds(10));

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "away"));

        assertThat(apps)
                .allSatisfy(app -> assertThat(cluster.state(app))
                        .isEqualTo(stateOf(app.app().name())));
    }

    @Test
    void replacedPagesAreDeleted() {
        world.runFor(TWO_SWEEPS);

        var tree = new StateTree(cluster.explain("a0.example").binding(), StateTree.Pages.in(cluster.context));
        assertThat(world.keys(StatePage.PREFIX))
                .containsExactlyInAnyOrderElementsOf(world.await(tree.keys()).orElseThrow());
    }

    @Test
    void aDeletedAppsStateLeavesThePagesToo() {
        String id = cluster.explain("a0.example").app().id().text();
        Predicate<String> holdsIt = key -> new String(world.body(key), UTF_8).contains(id);
        assertThat(world.keys(StatePage.PREFIX)).anyMatch(holdsIt);

        world.await(cluster.changes.deleteApp("a0.example"));
        world.runFor(TWO_SWEEPS);

        assertThat(world.keys(StatePage.PREFIX)).noneMatch(holdsIt);
    }

    @Test
    void anAppWhosePageIsLostIsNotTakenForAnEmptyOne() {
        cluster.shutDown("a");
        world.keys(StatePage.PREFIX).forEach(world::erase);
        cluster.startBoxes("b");

        assertThat(cluster.read(cluster.serving("a0.example"))).isEqualTo(new AppTenure.State.Lost());
        assertThat(cluster.explain("a0.example").slotStatus().whyDark()).contains("lost its state");
    }

    private static Stream<String> hostnames() {
        return TestCluster.numbered("a", APPS).stream().map(Assignment::hostname);
    }

    private static String stateOf(String hostname) {
        return hostname + ".".repeat(SavedState.MAX_BYTES - hostname.length());
    }
}
