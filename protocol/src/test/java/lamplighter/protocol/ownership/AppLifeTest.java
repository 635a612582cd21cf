package lamplighter.protocol.ownership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.operator.Progress;
import org.junit.jupiter.api.Test;

class AppLifeTest {
    private static final String SHOP = "shop.example";

    @Test
    void anAppIsTheSameThroughMovesNewHostnamesAndItsNeighboursDeletions() {
        TestCluster cluster = clusterWithShop(1);
        AppLife.Mark before = shop(cluster).mark();

        cluster.remove(SHOP);
        cluster.add(SHOP, SHOP);
        deleteNeighbours(cluster, 100);
        cluster.startBoxes("b");
        cluster.shutDown("a");

        assertThat(shop(cluster).continues(before)).isTrue();
    }

    @Test
    void theNextAppOfItsNameIsAnotherEvenOnceTheSlotHasForgottenTheDeletion() {
        TestCluster cluster = clusterWithShop(1);
        AppLife.Mark first = shop(cluster).mark();

        cluster.world.await(cluster.changes.deleteApp(SHOP));
        cluster.add(SHOP, null);
        assertThat(shop(cluster).isSuccessor()).isTrue();
        assertThat(shop(cluster).continues(first)).isFalse();

        deleteNeighbours(cluster, 150);
        AppLife.Mark second = shop(cluster).mark();
        deleteNeighbours(cluster, 150);
        assertThat(shop(cluster).deleted()).isZero();
        assertThat(shop(cluster).continues(first)).isFalse();
        assertThat(shop(cluster).continues(second)).isTrue();
    }

    @Test
    void soIsOneThatComesBackInAnotherSlot() {
        TestCluster cluster = clusterWithShop(4);
        AppLife first = shop(cluster);

        cluster.world.await(cluster.changes.deleteApp(SHOP));
        cluster.world.await(cluster.changes.collect(0, Progress.NONE));
        cluster.add(SHOP, null);

        assertThat(shop(cluster).slot()).isNotEqualTo(first.slot());
        assertThat(shop(cluster).continues(first.mark())).isFalse();
    }

    @Test
    void aListThatAnOlderReleaseWroteMayHaveBeenCutAt32() {
        String purged = IntStream.rangeClosed(10, 42)
                .mapToObj(i -> "\"app-" + i + "\":" + i)
                .collect(Collectors.joining(","));
        String stored = """
                {"slot":4,"generation":3,"sequence":8,"write":"w","catalog":42,"cause":"","since":1,"states":{},"purged":{%s}}""".formatted(purged);

        PurgeHistory history =
                PurgeHistory.of(Binding.decode(4, stored.getBytes(UTF_8)).orElseThrow());

        assertThat(history.forgotten()).isEqualTo(11);
        assertThat(history.older()).hasSize(33);
    }

    private static TestCluster clusterWithShop(int slots) {
        var cluster = new TestCluster(1, slots);
        cluster.add(SHOP, null);
        cluster.startBoxes("a");
        return cluster;
    }

    private static void deleteNeighbours(TestCluster cluster, int count) {
        for (int i = 0; i < count; i++) {
            String name = "n" + cluster.head().version() + ".example";
            cluster.add(name, null);
            cluster.world.await(cluster.changes.deleteApp(name));
        }
    }

    private static AppLife shop(TestCluster cluster) {
        cluster.settle();
        return cluster.serving(SHOP).lifeOf(SHOP);
    }
}
