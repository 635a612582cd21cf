package lamplighter.protocol.agent.slots;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.FarPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Customers sign up beneath a wildcard, while an edge that is behind routes to the wildcard's app. */
class FencedNamesTest {
    private final TestCluster cluster = new TestCluster(1, 2);
    private TestCluster.Routed behind;

    @BeforeEach
    void fallBehind() {
        cluster.add("*.shop.test", "shop");
        cluster.add("own.test", "shop");
        cluster.add("neighbour.test", "neighbour");
        cluster.startBoxes("a");
        behind = cluster.routed("own.test");
        cluster.add("first.shop.test", "neighbour");
        assertThat(admits("first.shop.test")).isFalse();
        cluster.add("second.shop.test", "neighbour");
        assertThat(admits("first.shop.test")).isFalse();
        behind = cluster.routed("own.test");
    }

    @Test
    void onlyTheNamesThatLeftAreRefused() {
        cluster.add("x.shop.test", "neighbour");
        cluster.add("y.shop.test", "neighbour");

        assertThat(List.of("own.test", "www.shop.test")).allMatch(this::admits);
        assertThat(List.of("x.shop.test", "y.shop.test")).noneMatch(this::admits);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G610-missed-sign-up-darkens-an-app.md", withExceptions = AssertionError.class)
    void soItStaysHoweverLongTheEdgeIsBehind() {
        cluster.world.runFor(Duration.ofMinutes(2));
        cluster.add("y.shop.test", "neighbour");

        assertThat(admits("own.test")).isTrue();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G611-edge-behind-a-whole-fence.md", withExceptions = AssertionError.class)
    void anUnchangedNameIsServedHoweverManyChangesTheEdgeHasMissed() {
        for (int n = 0; n < 60; n++) {
            cluster.add("other" + n + ".test", "other" + n);
        }
        for (int n = 0; n < 60; n++) {
            cluster.replace("other" + n + ".test", "neighbour");
        }

        assertThat(admits("own.test")).isTrue();
    }

    @Test
    void aWildcardLeavesWithTheNamesBeneathIt() {
        cluster.replace("*.shop.test", "neighbour");

        assertThat(admits("own.test")).isTrue();
        assertThat(admits("www.shop.test")).isFalse();
    }

    @Test
    void aNameWhoseOrderNeverCameIsRefusedOnceTheFenceHasPassedIt() {
        TestWorld.Machine operator = cluster.world.machine("doomed");
        var _ = new HostChanges(FarPath.from(operator.context(), Duration.ofSeconds(1)))
                .add(List.of(new Assignment("x.shop.test", "neighbour")), false, Progress.NONE);
        for (int i = 0; cluster.head().version() == behind.catalog(); i++) {
            assertThat(i).isLessThan(1000);
            cluster.world.runFor(Duration.ofMillis(50));
        }
        operator.kill();

        cluster.add("y.shop.test", "neighbour");

        assertThat(admits("own.test")).isTrue();
        assertThat(admits("x.shop.test")).isFalse();
    }

    @Test
    void aMoveFencesEveryName() {
        int home = behind.app().slot();
        cluster.world.await(TestCluster.moveApp(cluster.changes, behind.app(), 1 - home));
        assertThat(admits("own.test")).isFalse();

        cluster.world.await(
                TestCluster.moveApp(cluster.changes, cluster.routed("own.test").app(), home));
        cluster.add("x.shop.test", "neighbour");
        assertThat(admits("own.test")).isFalse();
    }

    @Test
    void aNameStaysRefusedOnceThereAreTooManyToKeep() {
        cluster.add("x.shop.test", "neighbour");
        for (int from = 0; from < 1024; from += 8) {
            assertThat(admits("own.test")).isTrue();
            cluster.add(IntStream.range(from, from + 8)
                    .mapToObj(n -> new Assignment("c" + n + ".shop.test", "neighbour"))
                    .toList());
        }

        assertThat(List.of("x.shop.test", "own.test")).noneMatch(this::admits);
    }

    private boolean admits(String hostname) {
        return !cluster.admitting(new TestCluster.Routed(hostname, behind.app(), behind.catalog()))
                .isEmpty();
    }
}
