package lamplighter.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.cluster.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The two ways in which {@code recover} can misjudge whether a bucket is an old copy. */
class DoubtedBucketTest {
    private final TestCluster cluster = new TestCluster(1, 16);
    private final TestWorld world = cluster.world;

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @BeforeEach
    void aFleet() {
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
    }

    @Test
    void aNewBoxDoesNotMakeAnOldCopyLookCurrent() {
        Runnable restore = world.backUp();
        world.await(RideNotice.give(cluster.context, Settings.LONGEST_RIDE, Progress.NONE));
        world.await(ClusterSettings.set(
                cluster.context, settings -> settings.withWitness(true).withRideOut(true)));
        cluster.powerOff("a");
        restore.run();
        cluster.launchBox("test", "new");
        world.runFor(Duration.ofMinutes(1));

        assertThat(recoverAsksAboutRiders()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K56-repeated-recover-doubts-the-bucket.md", withExceptions = Gap.class)
    void anInterruptedRecoveryCanBeRepeatedWithNoBoxRunning() {
        cluster.powerOff("a");
        TestWorld.Machine interrupted = world.machine("interrupted");
        var first = Recovery.run(interrupted.context(), RiderPolicy.USUAL, Progress.NONE);
        world.runFor(Duration.ofSeconds(15));
        assertThat(first).isNotDone();
        interrupted.kill();
        world.runFor(Duration.ofMinutes(1));

        if (recoverAsksAboutRiders()) {
            throw new Gap();
        }
    }

    private boolean recoverAsksAboutRiders() {
        Throwable refusal = catchThrowable(cluster::recover);
        if (refusal != null) {
            assertThat(refusal).hasMessageContaining("--none-cut-off");
        }
        return refusal != null;
    }
}
