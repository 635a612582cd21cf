package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import lamplighter.operator.Progress;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.AppId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rule 16: a row with another id, or none, never gets an app that exists unless the operator says so. */
class AppIdsTest {
    private static final Permits ADOPT = new Permits(false, true);

    private final TestCluster cluster = new TestCluster(1, 1);
    private final TestWorld world = cluster.world;
    private Assignment alices = new Assignment("", null);

    @BeforeEach
    void aliceHasTheShop() {
        cluster.add("alice.test", "shop");
        cluster.startBoxes("a");
        cluster.commit("alice.test", "hers");
        alices = world.await(Listing.assignments(cluster.context)).getFirst();
    }

    @Test
    void aNewAppOfTheSameNameAndSlotHasAnotherIdAndNoState() {
        TestCluster.Routed stale = cluster.routed("alice.test");
        AppTenure former = cluster.serving("alice.test");
        giveTheShopToBob();

        assertThat(cluster.explain("bob.test").app().id()).isNotEqualTo(alices.id());
        assertThat(cluster.admitting(stale)).isEmpty();
        assertThat(cluster.commit(former, "late")).isEqualTo(AppTenure.Commit.FENCED);
        assertThat(cluster.state("bob.test")).isNull();
    }

    @Test
    void anOldExportDoesNotGiveAFormerCustomerTheNextOnesState() {
        giveTheShopToBob();
        cluster.commit("bob.test", "his");

        assertThatThrownBy(() -> imports(alices)).hasMessageContainingAll("alice.test", "--adopt");
        assertThatThrownBy(() -> imports(new Assignment("alice.test", "shop"))).hasMessageContaining("no app_id");
        assertThatThrownBy(() -> imports(new Assignment("bob.test", "shop", alices.id())))
                .hasMessageContaining("--adopt");

        world.await(cluster.changes.add(List.of(alices), ADOPT, Progress.NONE));
        assertThat(cluster.state("alice.test")).isEqualTo("his");
    }

    @Test
    void aRowWithTheAppsIdJoinsIt() {
        assertThat(imports(alices, new Assignment("www.alice.test", "shop", alices.id())))
                .isEqualTo(new HostChanges.Added(1, 0, 1));
        assertThat(cluster.state("www.alice.test")).isEqualTo("hers");
    }

    @Test
    void anExportKeepsItsIdsInAnEmptyBucket() {
        var empty = new TestCluster(2, 1);

        empty.world.await(empty.changes.add(List.of(alices), new Permits(false, false), Progress.NONE));

        assertThat(empty.explain("alice.test").app().id()).isEqualTo(alices.id());
    }

    @Test
    void noTwoAppsGetOneId() {
        AppId fresh = AppId.random(cluster.context);

        assertThatThrownBy(() -> world.await(cluster.changes.add(
                        List.of(new Assignment("copy.test", "copy", alices.id())), ADOPT, Progress.NONE)))
                .hasMessageContaining("is that of app shop");
        assertThatThrownBy(() -> imports(new Assignment("a.test", "a", fresh), new Assignment("b.test", "b", fresh)))
                .hasMessageContaining("both given");
        assertThatThrownBy(() -> imports(
                        new Assignment("a.test", "a", fresh),
                        new Assignment("b.test", "a", AppId.random(cluster.context))))
                .hasMessageContaining("two ids");
    }

    @Test
    void aDeletedAppsIdNeverReturns() {
        world.await(cluster.changes.deleteApp("shop"));

        assertThatThrownBy(() -> imports(alices)).hasMessageContaining("was deleted");

        assertThatThrownBy(() ->
                        world.await(cluster.changes.add(List.of(alices), new Permits(true, true, true), Progress.NONE)))
                .hasMessageContaining("never used again");
    }

    private void giveTheShopToBob() {
        world.await(cluster.changes.deleteApp("shop"));
        cluster.add("bob.test", "shop");
    }

    private HostChanges.Added imports(Assignment... rows) {
        return world.await(cluster.changes.add(List.of(rows), new Permits(false, false), Progress.NONE));
    }
}
