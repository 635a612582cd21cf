package lamplighter.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two recoveries run at once, and the one that stalls must leave the recovered fleet alone. */
class RivalRecoveriesTest {
    private static final String SHOP = "shop.example";

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;
    private final HeldCalls first = new HeldCalls(world.context("first"));
    private final HeldCalls second = new HeldCalls(world.context("second"));
    private CompletableFuture<Recovery.Result> winner;
    private CompletableFuture<Recovery.Result> loser;

    @BeforeEach
    void bothWaitForTheLeases() {
        cluster.add(SHOP, null);
        cluster.startBoxes("a");
        cluster.commit(SHOP, "orders");
        loser = Recovery.run(first.context(), RiderPolicy.USUAL, Progress.NONE);
        world.runFor(Duration.ofSeconds(2));
        winner = Recovery.run(second.context(), RiderPolicy.USUAL, Progress.NONE);
        world.runFor(Duration.ofSeconds(5));
    }

    @Test
    void laterSettingsAreNotOutrankedByTheLosersCopy() {
        first.hold("put " + RosterHead.KEY);
        letTheSecondWin();
        letTheFirstLose();
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withBudget(1500)));

        cluster.recover();

        assertThat(cluster.status().roster().settings().budget()).isEqualTo(1500);
    }

    @Test
    void theLoserDoesNotJudgeANewerCatalogByTheStatesThatItRead() {
        first.hold("put " + CatalogHead.KEY);
        letTheSecondWin();
        cluster.settle();
        world.await(cluster.changes.deleteApp(SHOP));

        cluster.add(SHOP, null);

        letTheFirstLose();

        assertThat(cluster.rows()).extracting(Row::name).containsExactly(SHOP);
    }

    @Test
    void theLoserTakesNoSlotFromTheRecoveredFleet() {
        first.hold("put " + Binding.key(0));
        letTheSecondWin();
        AppTenure serving = cluster.serving(SHOP);

        letTheFirstLose();

        assertThat(cluster.commit(serving, "more orders")).isEqualTo(AppTenure.Commit.SAVED);
    }

    private void letTheSecondWin() {
        world.runUntil(first::holdsAny);
        world.await(winner);
    }

    private void letTheFirstLose() {
        first.release();
        assertThatThrownBy(() -> world.await(loser))
                .hasMessageFindingMatch("another roster was written|too much has changed since");
    }
}
