package lamplighter.protocol.state.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.roster.RosterFollower;
import org.junit.jupiter.api.Test;

class EdgeFinderTest {
    private final TestWorld world = new TestCluster(1, 16).world;
    private final Context box = world.context("box");
    private final RosterFollower follower = new RosterFollower(box, () -> {});
    private final List<EdgeProfile> edges = new ArrayList<>();
    private Set<String> found = Set.of();
    private final EdgeFinder finder =
            new EdgeFinder(box, new EdgeDirectory(box, _ -> {}), follower::roster, addresses -> found = addresses);

    private void startEdge(String name, String address) {
        edges.add(new EdgeProfile(name, "p", "key-" + name, Format.NEWEST, false, address, null));
        var published = new CompletableFuture<Boolean>();
        new EdgeRegistration(world.context(name), edges.getLast()).renew(published::complete);
        world.await(published);
    }

    private void startBox() {
        follower.poll();
        finder.start();
        world.runFor(Duration.ofSeconds(1));
    }

    /** Returns how often the box read the directory meanwhile. */
    private long hear(long digest, int seconds) {
        world.takeCalls();
        for (int i = 0; i < seconds; i++) {
            finder.heard(digest);
            world.runFor(Duration.ofSeconds(1));
        }
        return world.takeCalls().stream()
                .filter(call -> call.machine().equals("box") && call.key().equals(EdgeDirectory.KEY))
                .count();
    }

    @Test
    void aBoxThatHearsNoEdgeKeepsLooking() {
        startEdge("plain", null);
        startBox();
        for (String name : List.of("a", "b", "c")) {
            startEdge(name, name + ":1");
            world.runFor(Duration.ofSeconds(2));
            assertThat(found).contains(name + ":1").hasSize(edges.size() - 1);
        }
    }

    @Test
    void aBoxThatHearsAnEdgeReadsSeldomAndLearnsOfAnotherAtOnce() {
        startEdge("a", "a:1");
        startBox();
        assertThat(hear(EdgeFinder.digest(edges), 100)).isBetween(9L, 11L);
        for (String name : List.of("b", "c", "d")) {
            startEdge(name, name + ":1");
            hear(EdgeFinder.digest(edges), 1);
            assertThat(found).contains(name + ":1");
        }
    }

    @Test
    void anEdgeWithAnOldDigestCostsFewReadsAndHidesNoOther() {
        startEdge("a", "a:1");
        startBox();
        startEdge("b", "b:1");
        long old = EdgeFinder.digest(edges.subList(0, 1));
        assertThat(hear(old, 100)).isLessThanOrEqualTo(22);
        assertThat(found).containsExactly("a:1", "b:1");
    }

    @Test
    void itReadsNeitherBeforeTheRosterNorOnceStopped() {
        finder.start();
        assertThat(hear(0, 20)).isZero();
        follower.poll();
        assertThat(hear(0, 1)).isPositive();
        finder.stop();
        world.runFor(Duration.ofSeconds(1));
        assertThat(hear(7, 20)).isZero();
    }
}
