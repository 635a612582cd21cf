package lamplighter.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.bucket.Failure;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.hosts.HostChanges;
import org.junit.jupiter.api.Test;

class CatalogFollowerTest {
    private static final Duration A_POLL = Duration.ofSeconds(1);

    private final Desk desk = new Desk(1, 64);
    private final Bench bench = desk.bench;

    @Test
    void anExactNameWinsAndAWildcardCoversOneLabel() {
        desk.add("*.shop.example", "any");
        desk.add("www.shop.example", "www");
        CatalogFollower follower = follow();

        assertThat(follower.lookup("www.shop.example").app()).isEqualTo("www");
        assertThat(follower.lookup("mail.shop.example").app()).isEqualTo("any");
        assertThat(follower.lookup("a.b.shop.example")).isNull();
        assertThat(follower.lookup("shop.example")).isNull();
    }

    @Test
    void smallChangesCostNoPage() {
        desk.add(Desk.numbered("a", 2000));
        CatalogFollower follower = follow();
        bench.takeCalls();

        desk.add("new.example", null);
        desk.remove("a0.example");
        bench.runFor(A_POLL);

        assertThat(follower.lookup("new.example")).isNotNull();
        assertThat(follower.lookup("a0.example")).isNull();
        assertThat(follower.rows()).hasSize(2000);
        assertThat(bench.takeCalls())
                .filteredOn(call -> call.machine().equals("edge"))
                .allMatch(call -> call.key().equals(CatalogHead.KEY));
    }

    @Test
    void deletingAnAppLeavesItsFormerHostnameAlone() {
        desk.add("shop.example", "old");
        CatalogFollower follower = follow();
        desk.replace("shop.example", "new");
        bench.await(desk.changes.deleteApp("old"));
        bench.runFor(A_POLL);

        assertThat(follower.lookup("shop.example").app()).isEqualTo("new");
        assertThat(follow().lookup("shop.example").app()).isEqualTo("new");
    }

    @Test
    void aPageThatIsReplacedDuringTheLoadIsNoDamage() {
        desk.add(Desk.numbered("a", 2000));
        var reader = new CatalogReader(bench.context("slow"));
        Catalog old = bench.await(reader.head());
        bench.runFor(Duration.ofSeconds(11));
        desk.add(Desk.numbered("b", 2000));
        bench.await(desk.changes.tidied());
        assertThat(bench.keys(PageRef.PREFIX))
                .doesNotContain(old.head().pages().getFirst().key());

        assertThat(bench.await(reader.pages(old, PageRef.namePages(), null)).rows())
                .hasSize(4000);
    }

    @Test
    void anOldDiskIsDamageEvenOnceItsVersionHasCaughtUp() {
        Runnable restore = bench.backUp();
        desk.add("lost.example", null);
        CatalogFollower follower = follow();

        restore.run();
        bench.runFor(A_POLL);
        assertThat(follower.damage()).contains("went back");

        var unaware = new HostChanges(bench.context("unaware"));
        Desk.numbered("a", 40).forEach(one -> bench.await(unaware.add(List.of(one), false, Progress.NONE)));
        bench.runFor(A_POLL);
        assertThat(follower.damage()).isNotNull();

        desk.recover();
        bench.runFor(A_POLL);
        assertThat(follower.damage()).isNull();
        assertThat(follower.rows()).hasSize(40);
    }

    @Test
    void aHeadThatIsGoneIsDamage() {
        CatalogFollower follower = follow();
        bench.erase(CatalogHead.KEY);
        bench.runFor(A_POLL);

        assertThat(follower.damage()).isEqualTo("catalog/head is missing");
    }

    @Test
    void aHeadThatTurnsOutToBeIntactEndsTheDamage() {
        desk.add("shop.example", null);
        CatalogFollower follower = follow();
        byte[] head = bench.body(CatalogHead.KEY);
        bench.erase(CatalogHead.KEY);
        bench.runFor(A_POLL);
        assertThat(follower.damage()).isNotNull();

        bench.store(CatalogHead.KEY, head);
        bench.runFor(A_POLL);

        assertThat(follower.damage()).isNull();
    }

    @Test
    void aMissingPageIsNeverTakenForAnEmptyOne() {
        desk.add(Desk.numbered("a", 2000));
        String key = desk.head().pages().getFirst().key();
        bench.erase(key);

        CatalogFollower follower = follow();

        assertThat(follower.damage()).isEqualTo(key + " is missing");
        assertThat(follower.version()).isEqualTo(-1);
    }

    @Test
    void aBoxReadsOnlyItsSlotsAndAnswersFromThemInAnOutage() {
        desk.add(Desk.numbered("a", 1280));
        var rows = new SlotRows(bench.context("box"));
        bench.takeCalls();

        assertThat(bench.await(rows.read(Set.of(3, 5))))
                .hasSize(40)
                .allMatch(row -> row.slot() == 3 || row.slot() == 5);
        assertThat(bench.await(rows.read(Set.of(3)))).hasSize(20);
        assertThat(bench.takeCalls())
                .filteredOn(call -> call.machine().equals("box"))
                .hasSize(3);

        desk.remove("a3.example");
        bench.runFor(A_POLL);
        assertThat(bench.await(rows.read(Set.of(3, 5)))).hasSize(39);

        bench.failWith(new Failure(Failure.Kind.UNAVAILABLE, "no route"));
        bench.runFor(A_POLL);
        assertThat(bench.await(rows.read(Set.of(3, 5)))).hasSize(39);
        assertThatThrownBy(() -> bench.await(rows.read(Set.of(6)))).hasMessageContaining("cannot be read");
    }

    private CatalogFollower follow() {
        var follower = new CatalogFollower(bench.context("edge"), () -> {});
        follower.start();
        bench.runUntil(() -> follower.version() >= 0 || follower.damage() != null);
        return follower;
    }
}
