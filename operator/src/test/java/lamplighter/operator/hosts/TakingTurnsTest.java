package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.FarPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An edge beside the bucket takes a stream of sign-ups. The boxes and another operator are far from it, and write the same keys. */
class TakingTurnsTest {
    private static final Duration FURTHER = Duration.ofMillis(600);

    private final TestWorld world = new TestWorld(1);
    private final TestCluster cluster = new TestCluster(world, context -> FarPath.from(context, FURTHER));
    private final Context edge = world.context("edge");
    private final HostChanges near = new HostChanges(edge);
    private final List<CompletableFuture<?>> signUps = new ArrayList<>();
    private boolean isOver;

    @BeforeEach
    void open() {
        world.await(Init.run(edge, 1));
        cluster.add("*.shop.test", "shop");
        cluster.add("neighbour.test", null);
        cluster.startBoxes("a", "b");
    }

    @AfterEach
    void everySignUpSucceeds() {
        isOver = true;
        signUps.forEach(world::await);
    }

    @Test
    void aDistantOwnerCommits() {
        AppTenure neighbour = cluster.serving("neighbour.test");
        signUpEvery(Duration.ofMillis(100), ".shop.test");

        for (int i = 0; i < 10; i++) {
            LocalTick began = edge.now();
            assertThat(cluster.commit(neighbour, "count " + i)).isEqualTo(AppTenure.Commit.SAVED);
            assertThat(edge.now().since(began)).isLessThan(Duration.ofSeconds(10));
        }
    }

    @Test
    void aDistantHeirClaims() {
        long generation = binding().generation();
        cluster.powerOff(binding().owner().box());
        signUpEvery(Duration.ofMillis(300), ".shop.test");

        world.runFor(Duration.ofSeconds(45));

        assertThat(binding().generation()).isGreaterThan(generation);
    }

    @Test
    void aDistantOperatorCommits() {
        signUpEvery(Duration.ofMillis(20), ".test");
        world.runFor(Duration.ofSeconds(3));

        var added = cluster.changes.add(TestCluster.numbered("far", 1), false, Progress.NONE);
        world.runFor(Duration.ofSeconds(30));

        assertThat(added).isCompleted();
    }

    @Test
    void aDistantOperatorChangesTheWildcardsApp() {
        signUpEvery(Duration.ofMillis(200), ".shop.test");
        world.runFor(Duration.ofSeconds(3));

        var set = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE).set("shop", Map.of("env.V", "1"));

        assertThat(world.await(set).versions().current().keys()).containsEntry("env.V", "1");
    }

    @Test
    void aDistantDeployThatRunsOutOfTimeNamesNoLimitThatNobodyGave() {
        var deploy = new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE)
                .deploy("shop", Map.of("env.V", "1"), Duration.ofSeconds(1));

        assertThatThrownBy(() -> world.await(deploy)).hasMessageContaining("has not answered in time");
    }

    @Test
    void aDistantOperatorIsShownTheWildcardsApp() {
        // With no box to wait for, each fence is written at once.
        var boxless = new TestCluster(1, 1);
        boxless.add("*.shop.test", "shop");
        Context far = FarPath.from(boxless.context, FURTHER.multipliedBy(2));

        var reports = List.of(AppReport.ofApp(far, "shop"), AppReport.ofHostname(far, "www.shop.test"));
        for (int i = 0; i < 150; i++) {
            boxless.add("c" + i + ".shop.test", null);
            boxless.world.runFor(Duration.ofMillis(200));
        }

        assertThat(reports).allSatisfy(report -> assertThat(report).isCompleted());
    }

    private Binding binding() {
        return Binding.decode(0, world.body(Binding.key(0))).orElseThrow();
    }

    private void signUpEvery(Duration gap, String suffix) {
        if (!isOver) {
            signUps.add(near.add(List.of(new Assignment("c" + signUps.size() + suffix, null)), false, Progress.NONE));
            edge.after(gap, () -> signUpEvery(gap, suffix));
        }
    }
}
