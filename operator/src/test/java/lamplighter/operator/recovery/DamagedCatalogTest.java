package lamplighter.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.operator.Progress;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.PausedPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.PageRef;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedCatalogTest {
    private static final String SHOP = "app0.example";

    private final TestCluster cluster = new TestCluster(1, 2, 64);
    private final TestWorld world = cluster.world;
    private List<Assignment> export = List.of();

    @BeforeEach
    void aFleetWithPagesOfHostnamesHasStopped() {
        cluster.add(TestCluster.numbered("app", 40));
        cluster.startBoxes("a");
        cluster.commit(SHOP, "orders");
        cluster.shutDown("a");
        export = cluster.rows().stream()
                .map(row -> new Assignment(
                        row.name(), row.app(), cluster.catalog().app(row.app()).id()))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {CatalogHead.KEY, CatalogHead.COPY_KEY, PageRef.PREFIX})
    void oneLostObjectLosesNothingThoughEveryOtherComesGarbledAtFirst(String lost) {
        world.erase(world.keys(lost).getFirst());
        var asked = new HashSet<String>();
        var garbling = new HeldCalls(world.context("garbling")) {
            @Override
            public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
                super.get(
                        key,
                        known,
                        result -> reply.accept(
                                result instanceof GetResult.Found found && key.startsWith("catalog/") && asked.add(key)
                                        ? new GetResult.Found(new byte[9], found.tag(), found.modified(), found.now())
                                        : result));
            }
        };

        assertThat(world.await(Recovery.run(garbling.context(), RiderPolicy.NONE_CUT_OFF, Progress.NONE))
                        .losses())
                .isEmpty();

        assertThat(cluster.rows()).hasSize(40);
    }

    @Test
    void aListBringsBackTheHostnamesOfALostCatalog() {
        world.keys("catalog/").forEach(world::erase);
        recover();

        importList(false);

        cluster.startBoxes("b");
        assertThat(cluster.state(SHOP)).isEqualTo("orders");
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog/.*|apps/0", ".*"})
    void butAnAppThatWentWithItsStateStartsEmptyOnlyOnTheOperatorsWord(String lost) {
        world.keys("").stream().filter(key -> key.matches(lost)).forEach(world::erase);
        var interrupted = new PausedPath(world, ("put " + CatalogHead.KEY)::equals, 0);
        var _ = Recovery.run(interrupted.context(), RiderPolicy.NONE_CUT_OFF, Progress.NONE);
        world.runUntil(interrupted::isPaused);
        interrupted.kill();

        assertThat(recover().losses()).anyMatch(loss -> loss.contains("--start-empty"));

        assertThatThrownBy(() -> importList(false)).hasMessageContaining("--start-empty");
        importList(true);
        assertThat(cluster.rows()).hasSize(40);
    }

    private Recovery.Result recover() {
        return world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
    }

    private void importList(boolean startEmpty) {
        world.await(new HostChanges(cluster.context).add(export, new Permits(false, false, startEmpty), Progress.NONE));
    }
}
