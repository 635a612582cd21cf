package lamplighter.protocol.agent;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import org.junit.jupiter.api.Test;

class IsolationTest {
    private final TestWorld world = new TestWorld(1);
    private final Context context = world.machine("box").context();
    private LocalTick heardAt = context.now();
    private int cuts;
    private final Isolation isolation = new Isolation(context, () -> heardAt, () -> cuts++);

    @Test
    void aBoxThatLosesItsEdgesWithTheBucketIsCutOffOnce() {
        world.runFor(ofSeconds(25));
        isolation.lapsed();
        world.runFor(ofSeconds(25));
        assertThat(cuts).isZero();

        world.runFor(ofSeconds(10));
        assertThat(cuts).isOne();
        world.runFor(ofMinutes(10));
        assertThat(cuts).isOne();
    }

    @Test
    void anOutageCutsNothingWhileAnEdgeCallsNowAndThen() {
        isolation.lapsed();
        for (int call = 0; call < 100; call++) {
            world.runFor(ofSeconds(25));
            heardAt = context.now();
        }
        assertThat(cuts).isZero();

        world.runFor(ofSeconds(40));
        assertThat(cuts).isOne();
    }

    @Test
    void norInAFleetThatHadNoEdge() {
        world.runFor(ofMinutes(2));
        isolation.lapsed();
        world.runFor(ofMinutes(10));

        assertThat(cuts).isZero();
    }

    @Test
    void norOnceTheLeaseRunsAgain() {
        isolation.lapsed();
        world.runFor(ofSeconds(25));
        isolation.resumed();
        world.runFor(ofMinutes(10));

        assertThat(cuts).isZero();
    }
}
