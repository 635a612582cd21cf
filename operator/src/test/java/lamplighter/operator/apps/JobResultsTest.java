package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import lamplighter.operator.fleet.FormatRaise;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.JobResult;
import org.junit.jupiter.api.Test;

/** A job's keys and results are used only once every node knows them. */
class JobResultsTest {
    private static final String APP = "a0.example";
    private static final JobResult DONE =
            new JobResult(new StoreTime(60_000), JobResult.Status.SUCCEEDED, 1, 0, 1, "a", 5, null, false, null);

    private final TestCluster cluster = TestCluster.ofFormat3(1, 2);
    private final AppDefinitions definitions = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE);

    JobResultsTest() {
        cluster.add(TestCluster.numbered("a", 1));
        cluster.startBoxes("a");
        cluster.world.await(definitions.set(APP, Map.of("schedule", "0 0 1 6 *")));
    }

    @Test
    void aResultIsStoredOnlyOnceTheFormatIsRaisedAndThenOutlivesItsBox() {
        cluster.serving(APP).jobChanged(DONE);
        cluster.world.await(definitions.set(APP, Map.of("env.A", "1")));
        assertThat(cluster.explain(APP).state().job()).isNull();

        cluster.world.await(FormatRaise.run(cluster.context));
        cluster.world.await(definitions.set(APP, Map.of("job-tries", "1")));
        cluster.world.runFor(Duration.ofSeconds(30));
        cluster.powerOff("a");

        assertThat(cluster.explain(APP).state().job()).isEqualTo(DONE);
    }

    @Test
    void theKeysAreRefusedUntilThen() {
        var set = definitions.set(APP, Map.of("job-timeout", "2h"));
        cluster.world.runUntil(set::isDone);

        assertThat(set.exceptionNow()).hasMessageContaining("job-timeout needs format 4");
    }
}
