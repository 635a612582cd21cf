package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.SlotClass;
import org.junit.jupiter.api.Test;

class SlotClassesTest {
    private static final Constraint EUROPE = pools("eu");

    private TestCluster cluster = new TestCluster(1, 8192);

    @Test
    void signUpsWithOneConstraintShareTheirSlotsAndTheirWritesOfTheRoster() {
        int count = Integer.getInteger("apps", 1000);
        long before = roster().epoch();

        for (int first = 0; first < count; first += first < 200 ? 1 : 50) {
            create(cluster.changes, first, first < 200 ? 1 : 50, _ -> EUROPE);
        }

        Roster roster = roster();
        assertThat(apps())
                .hasSize(count)
                .allMatch(app -> roster.classOf(app.slot()).equals(SlotClass.shared(EUROPE)));
        assertThat(roster.slots()).isBetween(count / 2, count * 3 / 4);
        assertThat(roster.epoch() - before).isLessThan(50);
        assertThat(fullest()).isLessThanOrEqualTo(2);
    }

    @Test
    void aConstraintForEachAppTakesASlotForEach() {
        for (int first = 0; first < 1000; first += 50) {
            create(cluster.changes, first, 50, app -> pools("customer-" + app));
        }

        assertThat(roster().slots()).isEqualTo(1000);
    }

    @Test
    void aSmallLimitBoundsTheSlotsOfAClass() {
        cluster = new TestCluster(1, 8);

        create(cluster.changes, 0, 2000, _ -> EUROPE);

        assertThat(roster().slots()).isBetween(8, 80);
    }

    @Test
    void slotsThatAppsHaveLeftAreUsedAgain() {
        for (int round = 0; round < 5; round++) {
            create(cluster.changes, 20 * round, 20, app -> pools("customer-" + app));
            Roster roster = roster();
            assertThat(apps())
                    .allMatch(app -> roster.classOf(app.slot())
                            .constraint()
                            .equals(pools("customer-" + app.name().substring(3))));
            apps().forEach(app -> cluster.world.await(cluster.changes.deleteApp(app.name())));
            cluster.world.runFor(Duration.ofSeconds(15));
        }

        assertThat(roster().slots()).isEqualTo(20);
    }

    @Test
    void plainAppsAreNeverDealtIntoASlotThatHasAClass() {
        for (int limit : new int[] {1, 2, 16}) {
            cluster = new TestCluster(limit, limit);
            cluster.add(TestCluster.numbered("first", 2));
            cluster.world.await(ClassMove.setApart(
                    cluster.context, cluster.changes, app("first0.example").ref()));
            cluster.world.await(ClassMove.steer(
                    cluster.context, cluster.changes, app("first1.example").ref(), EUROPE));

            cluster.add(TestCluster.numbered("later", 50));

            Roster roster = roster();
            assertThat(apps())
                    .allMatch(app ->
                            roster.classes().isPlain(app.slot()) == app.name().startsWith("later"));
        }
    }

    @Test
    void rivalsThatOpenSlotsAtOnceEachGetTheirOwnClass() {
        var all = new ArrayList<CompletableFuture<?>>();
        for (int rival = 0; rival < 6; rival++) {
            Context context = cluster.world.context("rival-" + rival);
            Constraint wanted = rival % 2 == 0 ? Constraint.NONE : pools("p" + rival);
            all.add(new HostChanges(context)
                    .registryOf("app" + rival)
                    .create(AppId.random(context), false, _ -> wanted, Map.of()));
        }
        all.forEach(cluster.world::await);

        Roster roster = roster();
        assertThat(IntStream.range(0, 6))
                .allMatch(rival -> roster.classOf(app("app" + rival).slot())
                        .constraint()
                        .equals(rival % 2 == 0 ? Constraint.NONE : pools("p" + rival)));
    }

    @Test
    void anAppLeavesItsSlotForItsClassEvenIfItIsAlone() {
        cluster = new TestCluster(1, 2);
        cluster.add(TestCluster.numbered("a", 3));
        cluster.startBoxes("a", "eu-1");
        cluster.commit("a0.example", "kept");

        int ofTheLoneApp = cluster.world.await(ClassMove.steer(
                cluster.context, cluster.changes, app("a1.example").ref(), EUROPE));
        assertThat(roster().classOf(ofTheLoneApp)).isEqualTo(SlotClass.shared(EUROPE));
        assertThat(roster().classes().isPlain(1))
                .as("an app that is being dealt there does not move")
                .isTrue();
        int slot = cluster.world.await(ClassMove.steer(
                cluster.context, cluster.changes, app("a0.example").ref(), EUROPE));

        assertThat(roster().classOf(slot)).isEqualTo(SlotClass.shared(EUROPE));
        assertThat(roster().classes().isPlain(app("a2.example").slot())).isTrue();
        assertThat(cluster.explain("a0.example").slotStatus().server().box()).isEqualTo("eu-1");
        assertThat(cluster.state("a0.example")).isEqualTo("kept");
    }

    @Test
    void appsThatAreSetApartAtOnceGetASlotEach() {
        cluster = new TestCluster(1, 1);
        cluster.add(TestCluster.numbered("a", 8));
        cluster.startBoxes("a", "b");

        apps().subList(0, 6).stream()
                .map(app -> {
                    Context own = cluster.world.context("mover-" + app.name());
                    return ClassMove.setApart(own, new HostChanges(own), app.ref());
                })
                .toList()
                .forEach(cluster.world::await);

        Roster roster = roster();
        assertThat(apps().stream()
                        .map(AppRow::slot)
                        .filter(slot -> roster.classOf(slot).apart()))
                .hasSize(6)
                .doesNotHaveDuplicates();
    }

    @Test
    void anAppThatMustLeaveSharesASlotOnceNoMoreMayBeSetApart() {
        cluster = new TestCluster(1, 1);
        cluster.add(TestCluster.numbered("a", 2));
        cluster.startBoxes("a", "b");
        IntStream.range(0, 256)
                .mapToObj(_ -> cluster.changes.emptySlot(SlotClass.apart(EUROPE), 1))
                .toList()
                .forEach(cluster.world::await);
        String to = cluster.explain("a0.example").slotStatus().server().box().equals("a") ? "b" : "a";

        assertThat(cluster.world.await(AppMove.outOf(
                        cluster.context, cluster.changes, app("a0.example").ref(), 0, to, false)))
                .isTrue();

        assertThat(cluster.explain("a0.example").slotStatus().server().box()).isEqualTo(to);
        assertThat(roster().classes().slots()).hasSize(256);
    }

    @Test
    void aMoveKeepsToTheBoxesThatTheAppMayUse() {
        cluster = new TestCluster(1, 1);
        cluster.add(TestCluster.numbered("a", 3));
        cluster.startBoxes("a", "eu-1", "eu-2");
        for (String name : List.of("a0.example", "a1.example")) {
            cluster.world.await(
                    ClassMove.steer(cluster.context, cluster.changes, app(name).ref(), EUROPE));
        }
        String from = cluster.explain("a0.example").slotStatus().server().box();

        assertThatThrownBy(() -> move("a0.example", "a")).hasMessageContaining("may not run on a,");
        AppMove.Result moved = move("a0.example", null);

        assertThat(moved.to()).startsWith("eu-").isNotEqualTo(from);
        assertThat(roster().classOf(moved.slot())).isEqualTo(SlotClass.shared(EUROPE));
        assertThat(cluster.explain("a1.example").slotStatus().server().box()).isEqualTo(from);
    }

    @Test
    void classesOutliveTheRoster() {
        create(cluster.changes, 0, 5, _ -> EUROPE);
        cluster.startBoxes("eu-1");
        cluster.world.erase(RosterHead.KEY);
        cluster.world.runFor(Duration.ofSeconds(30));

        cluster.recover();

        Roster roster = roster();
        assertThat(apps()).hasSize(5).allMatch(app -> roster.classOf(app.slot()).equals(SlotClass.shared(EUROPE)));
    }

    private static Constraint pools(String pools) {
        return Definition.NONE.with(1, Map.of("pools", pools)).constraint();
    }

    private void create(HostChanges changes, int first, int count, IntFunction<Constraint> constraint) {
        IntStream.range(first, first + count)
                .mapToObj(n -> changes.registryOf("app" + n)
                        .create(AppId.random(cluster.context), false, _ -> constraint.apply(n), Map.of()))
                .toList()
                .forEach(cluster.world::await);
    }

    private AppMove.Result move(String app, String to) {
        return cluster.world.await(AppMove.run(cluster.context, app, to, Duration.ofMinutes(1), Progress.NONE));
    }

    private Roster roster() {
        return cluster.world.await(Session.once(cluster.context, Session::roster));
    }

    private AppRow app(String name) {
        return cluster.catalog().app(name);
    }

    private List<AppRow> apps() {
        return cluster.catalog()
                .rows()
                .filter(row -> row instanceof AppRow && !row.isGone())
                .map(AppRow.class::cast)
                .toList();
    }

    private long fullest() {
        return apps().stream().collect(Collectors.groupingBy(AppRow::slot, Collectors.counting())).values().stream()
                .reduce(0L, Math::max);
    }
}
