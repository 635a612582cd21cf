package lamplighter.protocol.operator.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.Json;
import lamplighter.protocol.cluster.Cluster;
import lamplighter.protocol.link.EdgeDirectory;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.link.EdgeRegistration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FormatUpgradeTest {
    private static final String OLD_EDGE = """
            {"write":"w","edges":[{"name":"e1","pool":"p","key":"old"}]}""";

    private final Desk desk = new Desk(1, 16);
    private final Bench bench = desk.bench;

    @BeforeEach
    void aBucketOfFormat1() {
        assertThat(cluster().format()).isEqualTo(2);
        bench.store(Cluster.KEY, Json.encode(new Cluster(1, cluster().id())));
        desk.add(Desk.numbered("a", 4));
    }

    @Test
    void anEdgeRaisesItOnlyOnceTheLastOldNodeIsGone() {
        String id = cluster().id();
        bench.store(EdgeDirectory.KEY, OLD_EDGE.getBytes(UTF_8));
        desk.startBoxesOf("0.3.0", "a");
        desk.startBoxes("b");
        FormatUpgrade.keepTrying(bench.context("edge"));
        bench.runFor(Duration.ofMinutes(1));
        assertThat(inspect()).isEqualTo(new FormatUpgrade.State(1, List.of("a"), List.of("e1")));

        desk.powerOff("a");
        desk.startBoxes("a");
        bench.runFor(Duration.ofMinutes(1));
        assertThat(inspect()).isEqualTo(new FormatUpgrade.State(1, List.of(), List.of("e1")));

        EdgeRegistration.renew(desk.context, new EdgeProfile("e1", "p", "new"), _ -> {});
        bench.runFor(Duration.ofSeconds(15));
        assertThat(cluster()).isEqualTo(new Cluster(2, id));
    }

    @Test
    void anOldBoxThatHasJustStoppedMayComeBack() {
        desk.startBoxesOf("0.3.0", "a");
        desk.startBoxes("b");
        desk.powerOff("a");
        desk.settle();
        assertThat(ifReady().oldBoxes()).containsExactly("a");

        bench.runFor(Duration.ofMinutes(3));
        assertThat(ifReady().isCurrent()).isTrue();
    }

    @Test
    void aFleetThatIsStoppedIsRaisedOnlyOnRequest() {
        assertThat(ifReady().isCurrent()).isFalse();
        assertThat(bench.await(FormatUpgrade.now(desk.context, false))).isTrue();
        assertThat(cluster().format()).isEqualTo(2);
    }

    @Test
    void forceOverlooksListedEdgesButNoRunningBox() {
        bench.store(EdgeDirectory.KEY, OLD_EDGE.getBytes(UTF_8));
        desk.startBoxesOf("0.2.0", "a");
        desk.startBoxes("b");
        assertThatThrownBy(() -> bench.await(FormatUpgrade.now(desk.context, true)))
                .hasMessageContaining("box a");

        desk.powerOff("a");
        desk.settle();
        assertThatThrownBy(() -> bench.await(FormatUpgrade.now(desk.context, false)))
                .hasMessageContaining("edge e1");
        assertThat(bench.await(FormatUpgrade.now(desk.context, true))).isTrue();
    }

    @Test
    void aSettingThatAnOldWardenWouldDropWaitsForTheUpgrade() {
        desk.startBoxesOf("0.3.0", "a");
        assertThat(bench.await(ClusterSettings.set(desk.context, old -> old.withBudget(900)))
                        .budget())
                .isEqualTo(900);
        assertThatThrownBy(() -> bench.await(ClusterSettings.set(desk.context, old -> old.withRetryReads(true))))
                .hasMessageContaining("box a");

        desk.powerOff("a");
        desk.startBoxes("a");
        bench.runFor(Duration.ofMinutes(1));
        bench.await(ClusterSettings.set(desk.context, old -> old.withRetryReads(true)));
        assertThat(cluster().format()).isEqualTo(2);
    }

    @Test
    void recoveringALostClusterObjectStrandsNoOldBox() {
        desk.startBoxesOf("0.3.0", "a");
        bench.erase(Cluster.KEY);

        desk.recover();

        assertThat(cluster().format()).isOne();
    }

    @Test
    void aNewerFormatIsRefused() {
        bench.store(Cluster.KEY, Json.encode(new Cluster(3, cluster().id())));

        assertThatThrownBy(desk::status).hasMessageContaining("upgrade Lamplighter");
        assertThatThrownBy(this::ifReady).hasMessageContaining("upgrade Lamplighter");
    }

    private FormatUpgrade.State inspect() {
        return bench.await(FormatUpgrade.inspect(desk.context));
    }

    private FormatUpgrade.State ifReady() {
        return bench.await(FormatUpgrade.ifReady(desk.context));
    }

    private Cluster cluster() {
        return Json.decode(bench.body(Cluster.KEY), Cluster.class).orElseThrow();
    }
}
