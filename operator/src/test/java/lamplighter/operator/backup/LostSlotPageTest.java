package lamplighter.operator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.operator.Progress;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store has lost one page of the catalog's family of slots. With the larger pages, no family has leaves. */
class LostSlotPageTest {
    private static final int SLOTS = 8;

    @ParameterizedTest
    @ValueSource(ints = {32, 1024})
    void everySlotHasTheRowsThatItHadWhicheverPageItIs(int pageSize) {
        TestCluster cluster = changedOften(pageSize);
        TestWorld world = cluster.world;
        var reader = new CatalogReader(cluster.context);
        Catalog whole = world.await(reader.read(List.of(Range.SLOTS)));

        for (PageRef page : whole.head().pagesOf(Range.SLOTS)) {
            byte[] body = world.body(page.key());
            world.store(page.key(), new byte[9]);
            Catalog read = world.await(reader.head());
            for (int slot = 0; slot < SLOTS; slot++) {
                var range = List.of(Range.ofSlot(slot));
                read = world.await(reader.following(read, _ -> range));
                assertThat(read.rowsOfSlots(Set.of(slot))).isNotEmpty().isEqualTo(whole.rowsOfSlots(Set.of(slot)));
            }
            world.store(page.key(), body);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 1024})
    void appsStartAndABackupIsWholeButStatusNamesThePage(int pageSize) {
        TestCluster cluster = changedOften(pageSize);
        cluster.startBoxes("b");
        AppTenure app = cluster.serving("a99.example");
        String lost = cluster.head().pagesOf(Range.SLOTS).getFirst().key();
        cluster.world.erase(lost);

        assertThat(cluster.state(app)).isNull();
        var backup = Backup.run(cluster.context, new ArchiveInMemory(new TreeMap<>()), Progress.NONE);
        assertThat(cluster.world.await(backup).hostnames())
                .isEqualTo(cluster.head().hostnames());
        assertThatThrownBy(cluster::status).hasMessageContainingAll(lost, "recover");
    }

    private static TestCluster changedOften(int pageSize) {
        var cluster = new TestCluster(1, SLOTS, pageSize);
        cluster.add(TestCluster.numbered("a", 200));
        cluster.startBoxes("a");
        for (int n = 0; n < 10; n++) {
            cluster.world.await(cluster.changes.deleteApp("a1" + n + ".example"));
            cluster.replace("a2" + n + ".example", "a0.example");
            AppRow app = cluster.routed("a3" + n + ".example").app();
            cluster.world.await(TestCluster.moveApp(cluster.changes, app, (app.slot() + 1) % SLOTS));
        }
        cluster.shutDown("a");
        assertThat(cluster.head().pagesOf(Range.SLOTS)).isNotEmpty();
        return cluster;
    }
}
