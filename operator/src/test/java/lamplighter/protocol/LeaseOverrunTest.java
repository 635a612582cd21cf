package lamplighter.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.operator.fleet.Init;
import lamplighter.protocol.agent.lease.OwnSeal;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseOverrunTest {
    private final List<Event> events = new ArrayList<>();
    private final TestCluster cluster = new TestCluster(
            new TestWorld(1),
            own -> new Context(own.scheduler(), own.bucket(), own.random(), (event, _) -> events.add(event)));

    @BeforeEach
    void aFleet() {
        cluster.world.await(Init.run(cluster.context, 1));
        cluster.add("shop.example", null);
        cluster.startBoxes("a", "b");
    }

    /** That is what a box finds after a pause that its clock did not show. */
    @Test
    void aBoxThatIsSealedWhileItsLeaseRunsSaysSoOnce() {
        String incarnation = cluster.status().roster().named("a").incarnation();

        OwnSeal.seal(cluster.context, "a", incarnation, "it was silent", () -> {});
        cluster.world.runFor(Duration.ofMinutes(1));

        assertThat(events).containsOnlyOnce(Event.LEASE_OVERRUN);
    }

    @Test
    void oneThatLeavesDoesNot() {
        cluster.shutDown("a");
        cluster.world.runFor(Duration.ofMinutes(1));

        assertThat(events).contains(Event.LEFT).doesNotContain(Event.LEASE_OVERRUN);
    }
}
