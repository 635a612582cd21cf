package lamplighter.operator.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.PausedProcess;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rule 22. {@code bench/upgrade.py} checks the same with the programs of the last release. */
class FormatRaiseTest {
    private static final String SHOP = "shop.example";
    private static final Duration A_FEW_BEATS = Duration.ofSeconds(5);

    private final TestCluster cluster = TestCluster.ofFormat3(1, 8);
    private final TestWorld world = cluster.world;

    @BeforeEach
    void aFleetWithState() {
        cluster.add(SHOP, null);
        cluster.startBoxes("a", "b");
        cluster.commit(SHOP, "orders");
    }

    @Test
    void untilTheRaiseNothingIsWrittenThatAnOlderReleaseWouldRefuse() {
        cluster.shutDown("a");
        cluster.recover();
        cluster.settle();

        assertThat(format()).isEqualTo(3);
        assertThat(world.keys(""))
                .filteredOn(key -> new String(world.body(key), UTF_8).contains("\"format\""))
                .containsExactly(Cluster.KEY);
        assertThat(statedBy(Cluster.KEY)).isEqualTo(3);
    }

    @Test
    void theFleetServesOnWithTheSameIncarnations() {
        List<Member> members = cluster.status().roster().members();
        var run = cluster.serving(SHOP);

        assertThat(world.await(FormatRaise.dryRun(cluster.context))).isTrue();
        assertThat(format()).isEqualTo(3);
        assertThat(raise()).isTrue();
        world.runFor(Duration.ofMinutes(3));

        assertThat(raise()).isFalse();
        assertThat(cluster.status().roster().members()).isEqualTo(members);
        assertThat(cluster.serving(SHOP)).isSameAs(run);
        assertThat(cluster.box("a").roster().format()).isEqualTo(5);
        assertThat(statedBy(RosterHead.KEY))
                .as("so an older release stops at its next read")
                .isEqualTo(5);
        assertThat(statedBy(Cluster.KEY)).isEqualTo(5);
    }

    @Test
    void anOlderGuardHoldsItBack() {
        cluster.oldGuards.add("b");
        world.runFor(A_FEW_BEATS);

        assertThatThrownBy(this::raise).hasMessageContaining("older guard: b.");
        assertThat(statedBy(Cluster.KEY)).isEqualTo(3);

        cluster.oldGuards.clear();
        world.runFor(A_FEW_BEATS);
        assertThat(raise()).isTrue();
    }

    @Test
    void anOlderBoxHoldsItBackUntilItIsSealed() {
        cluster.powerOff("b");
        String beat = new String(world.body(Beat.key("b")), UTF_8);
        world.store(
                Beat.key("b"),
                beat.replaceAll(",\"formats\":\\{.*?}|,\"checksum\":\".{8}\"", "")
                        .getBytes(UTF_8));

        assertThatThrownBy(this::raise).hasMessageContaining("declared dead: b.");

        world.runFor(Duration.ofSeconds(45));
        assertThat(raise()).isTrue();
    }

    @Test
    void anOlderEdgeHoldsItBackWhileItIsLinked() {
        var edge = cluster.box("a").accept(new Link<>() {
            @Override
            public void send(ToEdge message) {}

            @Override
            public void close() {}
        });
        edge.received(new ToBox.Hello(cluster.status().roster().named("a").incarnation(), "e1/1", "pool", 0));
        for (int serial = 1; serial <= 25; serial++) {
            edge.received(new ToBox.Hint(serial, 0, List.of(), 0, ToBox.Reach.UNKNOWN));
            world.runFor(Duration.ofMillis(200));
        }

        assertThatThrownBy(this::raise).hasMessageContainingAll("these edges", ": e1.");

        edge.closed();
        world.runFor(A_FEW_BEATS);
        assertThat(raise()).isTrue();
    }

    @Test
    void noOlderBoxIsAdmittedAfterwards() {
        raise();
        cluster.oldGuards.add("late");
        cluster.launchBox("test", "late");
        world.runFor(Duration.ofSeconds(30));
        assertThat(cluster.status().roster().named("late")).isNull();

        cluster.oldGuards.clear();
        world.runFor(Duration.ofSeconds(30));
        assertThat(cluster.status().roster().named("late")).isNotNull();
    }

    @Test
    void anOlderEdgeThatTakesNewObjectsForCorruptHaltsNobody() {
        raise();
        world.runUntil(() -> cluster.box("a").roster().format() == 5
                && cluster.box("b").roster().format() == 5);

        reportDamage(4);
        assertThat(cluster.box("a").unfit()).isNull();

        reportDamage(5);
        assertThat(cluster.box("a").unfit()).isEqualTo("corrupt");
    }

    static IntStream replies() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("replies")
    void anOlderBoxThatJoinsDuringTheRaiseIsNeverAMemberOfTheNewFormat(int reply) {
        var paused = new PausedProcess(world.context("slow"), reply);
        CompletableFuture<Boolean> raise = FormatRaise.run(paused.context());
        world.runUntil(() -> paused.isPaused() || raise.isDone());

        cluster.oldGuards.add("late");
        cluster.launchBox("test", "late");
        world.runFor(A_FEW_BEATS);
        paused.resume();
        world.runUntil(raise::isDone);

        boolean wasAdmitted = cluster.status().roster().named("late") != null;
        assertThat(format()).isEqualTo(wasAdmitted ? 3 : 5);
        assertThat(raise.isCompletedExceptionally()).isEqualTo(wasAdmitted);
    }

    @ParameterizedTest
    @MethodSource("replies")
    void aStoppedFleetIsNotTakenForACopyWhereverTheRaiseIsInterrupted(int reply) {
        cluster.shutDown("a");
        cluster.shutDown("b");
        var paused = new PausedProcess(world.context("killed"), reply);
        CompletableFuture<Boolean> raise = FormatRaise.run(paused.context());
        world.runUntil(() -> paused.isPaused() || raise.isDone());

        raise();
        cluster.startBoxes("c");

        assertThat(format()).isEqualTo(5);
        assertThat(cluster.state(SHOP)).isEqualTo("orders");
    }

    @Test
    void aClusterOfFormat4IsRaisedOnceItsGuardsKnowFormat5() {
        var later = TestCluster.ofFormat(4, 1, 8);
        later.add(SHOP, null);
        later.oldGuards.add("a");
        later.startBoxes("a");
        var run = later.serving(SHOP);
        assertThatThrownBy(() -> later.world.await(FormatRaise.run(later.context)))
                .hasMessageContainingAll("stays 4", "older guard: a.");

        later.oldGuards.clear();
        later.world.runFor(A_FEW_BEATS);

        assertThat(later.world.await(FormatRaise.run(later.context))).isTrue();
        assertThat(later.status().roster().format()).isEqualTo(5);
        assertThat(later.serving(SHOP)).isSameAs(run);
    }

    @ParameterizedTest
    @MethodSource("replies")
    void aRaiseThatAnOlderReleaseLeftHalfDoneMayBeInterruptedAgain(int reply) {
        cluster.shutDown("a");
        cluster.shutDown("b");
        Cluster stored = Json.decode(world.body(Cluster.KEY), Cluster.class).orElseThrow();
        world.store(
                Cluster.KEY,
                Json.encode(stored.raised(4, cluster.status().roster().start().home())));
        world.runFor(A_FEW_BEATS);
        var paused = new PausedProcess(world.context("killed"), reply);
        CompletableFuture<Boolean> raise = FormatRaise.run(paused.context());
        world.runUntil(() -> paused.isPaused() || raise.isDone());

        raise();

        assertThat(format()).isEqualTo(5);
    }

    @Test
    void aWardensSlowReadOfTheClusterObjectDoesNotUndoTheRaise() {
        world.delayRepliesOn(Cluster.KEY, Duration.ofSeconds(3), "a", "b");
        world.takeCalls();
        world.runUntil(
                () -> world.takeCalls().stream().anyMatch(call -> call.key().equals(Cluster.KEY)));

        raise();
        world.runFor(Duration.ofSeconds(15));

        assertThat(format()).isEqualTo(5);
    }

    @Test
    void aCopyOfARaisedBucketIsStillFoundOut() {
        raise();
        cluster.shutDown("a");
        cluster.shutDown("b");
        world.runFor(A_FEW_BEATS);
        world.keys("").forEach(key -> world.store(key, world.body(key)));

        assertThatThrownBy(cluster::status).hasMessageContaining("is a copy");
    }

    @Test
    void theFormatOutlastsTheLossOfTheRosterOrTheClusterObject() {
        raise();
        for (String key : List.of(RosterHead.KEY, Cluster.KEY)) {
            world.erase(key);
            world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));

            assertThat(List.of(format(), statedBy(Cluster.KEY))).containsOnly(5);
        }
    }

    @Test
    void aRestoreGivesTheNewerOfTheBucketsFormatAndTheBackups() {
        Runnable backToFormat3 = world.backUp();
        ArchiveInMemory older = backUp();
        raise();
        ArchiveInMemory newer = backUp();

        restore(older);
        assertThat(format()).isEqualTo(5);

        cluster.settle();
        cluster.shutDown("a");
        cluster.shutDown("b");
        backToFormat3.run();
        restore(newer);
        assertThat(List.of(format(), statedBy(Cluster.KEY))).containsOnly(5);
    }

    @Test
    void lostStateIsNotGivenFromABackupOfANewerFormat() {
        Runnable backToFormat3 = world.backUp();
        raise();
        ArchiveInMemory newer = backUp();
        cluster.shutDown("a");
        cluster.shutDown("b");
        backToFormat3.run();

        assertThatThrownBy(() -> world.await(LostStateRestore.run(cluster.context, newer, Progress.NONE)))
                .hasMessageContaining("needs format 5");
    }

    private ArchiveInMemory backUp() {
        var archive = new ArchiveInMemory(new HashMap<>());
        world.await(Backup.run(cluster.context, archive, Progress.NONE));
        return archive;
    }

    private void restore(ArchiveInMemory archive) {
        world.await(Restore.run(cluster.context, archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
    }

    private void reportDamage(int knownFormat) {
        RosterHead head =
                Json.decode(world.body(RosterHead.KEY), RosterHead.class).orElseThrow();
        var report = new DamageReport(head.cluster(), head.floor(), head.revision(), "corrupt", knownFormat);
        world.store(
                EdgeDirectory.KEY, Json.encode(EdgeDirectory.Listing.in(null).withDamage(report)));
        world.runFor(Duration.ofSeconds(20));
    }

    private boolean raise() {
        return world.await(FormatRaise.run(cluster.context));
    }

    private int format() {
        return cluster.status().roster().format();
    }

    private int statedBy(String key) {
        return Json.formatOf(world.body(key)).orElseThrow();
    }
}
