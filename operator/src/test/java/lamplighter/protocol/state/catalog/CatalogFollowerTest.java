package lamplighter.protocol.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import lamplighter.operator.Progress;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.bucket.Failure;
import org.junit.jupiter.api.Test;

class CatalogFollowerTest {
    private static final Duration A_POLL = Duration.ofSeconds(1);

    private final TestCluster cluster = new TestCluster(1, 64);
    private final TestWorld world = cluster.world;

    @Test
    void anExactNameWinsAndAWildcardCoversOneLabel() {
        cluster.add("*.shop.example", "any");
        cluster.add("www.shop.example", "www");
        CatalogFollower follower = follow();

        assertThat(follower.lookup("www.shop.example").app().name()).isEqualTo("www");
        assertThat(follower.lookup("mail.shop.example").app().name()).isEqualTo("any");
        assertThat(follower.lookup("a.b.shop.example")).isNull();
        assertThat(follower.lookup("shop.example")).isNull();
    }

    @Test
    void aSavedViewGivesWayToAnotherOfTheSameVersion() {
        Runnable restore = world.backUp();
        cluster.add("lost.example", null);
        Catalog saved = follow().view();
        restore.run();
        world.await(new HostChanges(world.context("other")).add(TestCluster.numbered("a", 1), false, Progress.NONE));
        var follower = new CatalogFollower(world.context("restarted"), () -> {});

        follower.resume(saved, 0);
        follower.start();
        world.runFor(A_POLL);

        assertThat(follower.version()).isEqualTo(saved.head().version());
        assertThat(follower.lookup("lost.example")).isNull();
        assertThat(follower.lookup("a0.example")).isNotNull();
    }

    @Test
    void smallChangesCostNoPage() {
        cluster.add(TestCluster.numbered("a", 2000));
        CatalogFollower follower = follow();
        world.takeCalls();

        cluster.add("new.example", null);
        cluster.remove("a0.example");
        world.runFor(A_POLL);

        assertThat(follower.lookup("new.example")).isNotNull();
        assertThat(follower.lookup("a0.example")).isNull();
        assertThat(follower.view().hosts()).hasSize(2000);
        assertThat(world.takeCalls())
                .filteredOn(call -> call.machine().equals("edge"))
                .allMatch(call -> call.key().equals(CatalogHead.KEY));
    }

    @Test
    void deletingAnAppLeavesItsFormerHostnameAlone() {
        cluster.add("shop.example", "old");
        CatalogFollower follower = follow();
        cluster.replace("shop.example", "new");
        world.await(cluster.changes.deleteApp("old"));
        world.runFor(A_POLL);

        assertThat(follower.lookup("shop.example").app().name()).isEqualTo("new");
        assertThat(follow().lookup("shop.example").app().name()).isEqualTo("new");
    }

    @Test
    void aPageThatIsReplacedDuringTheLoadIsNoDamage() {
        cluster.add(TestCluster.numbered("a", 2000));
        var reader = new CatalogReader(world.context("slow"));
        Catalog old = world.await(reader.head());
        world.runFor(Duration.ofSeconds(11));
        cluster.add(TestCluster.numbered("b", 2000));
        world.await(cluster.changes.tidied());
        assertThat(world.keys(PageRef.PREFIX))
                .doesNotContain(old.head().pages().getFirst().key());

        assertThat(world.await(reader.pages(old, List.of(Range.NAMES))).rows()).hasSize(2 * 4000);
    }

    @Test
    void anOldDiskIsDamageEvenOnceItsVersionHasCaughtUp() {
        Runnable restore = world.backUp();
        cluster.add("lost.example", null);
        CatalogFollower follower = follow();

        restore.run();
        world.runFor(A_POLL);
        assertThat(follower.damage()).contains("went back");

        var unaware = new HostChanges(world.context("unaware"));
        TestCluster.numbered("a", 40).forEach(one -> world.await(unaware.add(List.of(one), false, Progress.NONE)));
        world.runFor(A_POLL);
        assertThat(follower.damage()).isNotNull();

        cluster.recover();
        world.runFor(A_POLL);
        assertThat(follower.damage()).isNull();
        assertThat(follower.view().hosts()).hasSize(40);
    }

    @Test
    void aReaderThatMissedManyVersionsTellsAnotherHistoryFromItsOwn() {
        cluster.add("removed.example", null);
        Runnable restore = world.backUp();
        var before = new CatalogReader(world.context("before"));
        world.await(before.head());
        cluster.remove("removed.example");
        var after = new CatalogReader(world.context("after"));
        world.await(after.head());

        restore.run();
        var unaware = new HostChanges(world.context("unaware"));
        TestCluster.numbered("a", 40).forEach(one -> world.await(unaware.add(List.of(one), false, Progress.NONE)));

        assertThat(world.await(before.head()).head().hostnames()).isEqualTo(41);
        assertThatThrownBy(() -> world.await(after.head())).hasMessageContaining("went back");
    }

    @Test
    void aHeadThatIsGoneIsDamage() {
        CatalogFollower follower = follow();
        world.erase(CatalogHead.KEY);
        world.runFor(A_POLL);

        assertThat(follower.damage()).isEqualTo("catalog/head is missing");
    }

    @Test
    void aHeadThatTurnsOutToBeIntactEndsTheDamage() {
        cluster.add("shop.example", null);
        CatalogFollower follower = follow();
        byte[] head = world.body(CatalogHead.KEY);
        world.erase(CatalogHead.KEY);
        world.runFor(A_POLL);
        assertThat(follower.damage()).isNotNull();

        world.store(CatalogHead.KEY, head);
        world.runFor(A_POLL);

        assertThat(follower.damage()).isNull();
    }

    @Test
    void aMissingPageIsNeverTakenForAnEmptyOne() {
        cluster.add(TestCluster.numbered("a", 2000));
        String key = cluster.head().pages().getFirst().key();
        world.erase(key);

        CatalogFollower follower = follow();

        assertThat(follower.damage()).isEqualTo(key + " is missing");
        assertThat(follower.version()).isEqualTo(-1);
    }

    @Test
    void aBoxReadsOnlyItsSlotsAndAnswersFromThemInAnOutage() {
        var cluster = new TestCluster(1, 64, 32); // A page for each slot.
        TestWorld world = cluster.world;
        cluster.add(TestCluster.numbered("a", 1280));
        var rows = new SlotRows(world.context("box"));
        world.takeCalls();

        assertThat(world.await(rows.read(Set.of(3, 5))).granted())
                .hasSize(40)
                .allMatch(row -> row.slot() == 3 || row.slot() == 5);
        assertThat(world.await(rows.read(Set.of(3))).granted()).hasSize(20);
        assertThat(world.takeCalls())
                .filteredOn(call -> call.machine().equals("box"))
                .as("the head, its copy, the buffer, and the two leaves that each slot meets")
                .hasSize(7);

        cluster.remove("a3.example");
        world.runFor(A_POLL);
        assertThat(world.await(rows.read(Set.of(3, 5))).granted()).hasSize(39);

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "no route"));
        world.runFor(A_POLL);
        assertThat(world.await(rows.read(Set.of(3, 5))).granted()).hasSize(39);
        assertThatThrownBy(() -> world.await(rows.read(Set.of(6)))).hasMessageContaining("cannot be read");
    }

    private CatalogFollower follow() {
        var follower = new CatalogFollower(world.context("edge"), () -> {});
        follower.start();
        world.runUntil(() -> follower.version() >= 0 || follower.damage() != null);
        return follower;
    }

    @Test
    void aNewEdgeRoutesByNoHeadThatIsBehindItsCopy() {
        byte[] older = world.body(CatalogHead.KEY);
        cluster.add("new.example", null);
        world.store(CatalogHead.KEY, older);

        CatalogFollower follower = follow();
        world.runFor(Duration.ofSeconds(10));
        assertThat(follower.damage()).contains("went back");
        assertThat(follower.view()).isNull();

        world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        world.runFor(A_POLL);
        assertThat(follower.lookup("new.example")).isNotNull();
    }

    @Test
    void aCopyThatCannotBeReadHoldsUpNoReaderAndIsComparedLater() {
        byte[] older = world.body(CatalogHead.KEY);
        cluster.add("new.example", null);
        world.store(CatalogHead.KEY, older);
        var path = new HeldCalls(world.context("reader"));
        path.hold("get " + CatalogHead.COPY_KEY);
        var reader = new CatalogReader(path.context());

        var read = reader.head();
        world.runFor(Duration.ofSeconds(5));
        assertThat(read).isCompleted();

        path.release();
        world.runFor(Duration.ofSeconds(30));
        var _ = reader.head();
        world.runFor(A_POLL);
        assertThatThrownBy(() -> world.await(reader.head())).hasMessageContaining("went back");
    }

    @Test
    void aCopyThatWasOnlyReadLaterIsNoDamage() {
        var slow = new HeldCalls(world.context("slow"));
        slow.hold("get " + CatalogHead.COPY_KEY);
        var read = new CatalogReader(slow.context()).head();
        world.runFor(A_POLL);
        cluster.add("new.example", null);
        slow.release();

        assertThat(world.await(read).head().hostnames()).isOne();
    }

    @Test
    void aSavedViewIsStillKnownToBeLaterThanTheFloor() {
        cluster.add("shop.example", null);
        CatalogFollower first = follow();
        long floor = first.version() + 1000;
        first.noteFloor(floor);
        world.runFor(A_POLL.multipliedBy(2));
        var restarted = new CatalogFollower(world.context("restarted"), () -> {});

        restarted.resume(first.view(), first.recoveredUpTo());

        assertThat(restarted.recoveredUpTo()).isEqualTo(floor);
    }
}
