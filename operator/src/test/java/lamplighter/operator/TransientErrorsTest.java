package lamplighter.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.Listing;
import lamplighter.operator.status.Status;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Context;
import org.junit.jupiter.api.Test;

class TransientErrorsTest {
    private static final String APP = "a0.example";
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private final TestCluster cluster = new TestCluster(1, 4);

    @Test
    void everyCommandSurvivesAnErrorOnEachOfItsCalls() {
        cluster.startBoxes("a", "b");
        assertThat(survives(context -> Init.run(context, 4)).created()).isFalse();
        assertThat(changes(hosts -> hosts.add(TestCluster.numbered("a", 600), false, Progress.NONE))
                        .added())
                .isEqualTo(600);
        cluster.settle();

        assertThat(survives(context -> Status.read(context, Progress.NONE)).allServed())
                .isTrue();
        assertThat(survives(context -> Listing.read(context, _ -> true, Progress.NONE))
                        .hostnames())
                .hasSize(600);
        assertThat(survives(context -> AppReport.ofHostname(context, APP)).hosts())
                .hasSize(1);
        assertThat(survives(context -> ClusterSettings.set(context, old -> old.withBudget(900)))
                        .budget())
                .isEqualTo(900);
        assertThat(survives(context -> AppRestart.run(context, APP, LIMIT)).orElseThrow())
                .isIn("a", "b");
        String box = survives(context -> AppMove.run(context, APP, null, LIMIT, Progress.NONE))
                .to();
        assertThat(survives(context -> Draining.drain(context, box, LIMIT, Progress.NONE))
                        .intValue())
                .isPositive();
        assertThat(survives((Context context) -> Draining.undrain(context, box)))
                .isTrue();
        assertThat(changes(hosts -> hosts.remove(List.of("a1.example"), Progress.NONE))
                        .intValue())
                .isOne();
        assertThat(changes(hosts -> hosts.deleteApp(APP)).intValue()).isOne();

        assertThat(survives(context -> Recovery.run(context, RiderPolicy.USUAL, Progress.NONE))
                        .hostnames())
                .isEqualTo(598);
    }

    private <T> T changes(Function<HostChanges, CompletableFuture<T>> change) {
        return survives(context -> change.apply(new HostChanges(context)));
    }

    private <T> T survives(Function<Context, CompletableFuture<T>> command) {
        Set<String> failed = cluster.world.failEachOnce("command");
        T result = cluster.world.await(command.apply(cluster.world.context("command")));
        assertThat(failed).isNotEmpty();
        return result;
    }
}
