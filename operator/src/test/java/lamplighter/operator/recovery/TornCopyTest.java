package lamplighter.operator.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.backup.AppRestore;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.CatalogHead;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A plain copy of a running fleet's bucket has each object from another moment. */
class TornCopyTest {
    private static final String SHOP = "shop.example";

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;
    private boolean isRunning = true;

    @BeforeEach
    void anAppWithStateInSlot0() {
        cluster.add(SHOP, null);
        cluster.add(TestCluster.numbered("other", 7));
        cluster.startBoxes("a", "b");
        cluster.commit(SHOP, "the first customer's");
    }

    @Test
    void theNextAppOfANameDoesNotGetTheStateOfOneThatWasDeletedDuringTheCopy() {
        Runnable olderBindings = copy(Binding.PREFIX);
        deleteShop();
        cluster.add(SHOP, null);

        recoverFrom(olderBindings);

        assertThat(cluster.routed(SHOP).app().slot()).isZero();
        assertThat(cluster.state(SHOP)).isNull();
    }

    @Test
    void anAlwaysOnAppIsWokenUnderTheNameThatRecoveryGaveIt() {
        Runnable olderCatalog = catalog();
        deleteShop();
        cluster.add("another.example", SHOP);
        world.await(
                new AppDefinitions(cluster.context, cluster.changes, Sealer.NONE).set(SHOP, Map.of("always-on", "on")));
        AppId id = cluster.routed("another.example").app().id();

        recoverFrom(olderCatalog);
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.woken).extracting(TestCluster.Wake::app).contains("recovered-" + id);
    }

    @Test
    void stateThatTheCatalogKnowsToBeDeletedIsDropped() {
        Runnable olderBindings = copy(Binding.PREFIX);
        AppId id = cluster.routed(SHOP).app().id();
        deleteShop();

        assertThat(recoverFrom(olderBindings).losses()).isEmpty();

        assertThat(new String(world.body(Binding.key(0)), UTF_8)).doesNotContain(id.text());
        assertThatThrownBy(() -> world.await(cluster.changes.add(
                        List.of(new Assignment(SHOP, SHOP, id)), new Permits(false, false), Progress.NONE)))
                .hasMessageContaining("was deleted");
    }

    @Test
    void anAppThatIsNewerThanAnOldDiskComesBackEmptyOnlyOnTheOperatorsWord() {
        Runnable oldDisk = world.backUp();
        cluster.add("later.example", null);
        cluster.commit("later.example", "confirmed");
        var export = List.of(new Assignment(
                "later.example",
                "later.example",
                cluster.routed("later.example").app().id()));
        recoverFrom(oldDisk);

        assertThatThrownBy(() -> world.await(cluster.changes.add(export, new Permits(false, false), Progress.NONE)))
                .hasMessageContaining("--start-empty");
        assertThat(world.await(cluster.changes.add(export, new Permits(false, false, true), Progress.NONE))
                        .added())
                .isOne();
    }

    @Test
    void anAppThatWasImportedAgainAfterItsDeletionKeepsItsNewState() {
        AppId id = cluster.routed(SHOP).app().id();
        deleteShop();
        cluster.forgetDeleted(SHOP, id);
        Runnable olderCatalog = catalog();
        world.await(
                cluster.changes.add(List.of(new Assignment(SHOP, SHOP, id)), new Permits(false, true), Progress.NONE));
        cluster.commit(SHOP, "since the import");

        assertThat(recoverFrom(olderCatalog).losses())
                .singleElement()
                .asString()
                .contains(SHOP);

        cluster.add(SHOP, SHOP);
        assertThat(cluster.state(SHOP)).isEqualTo("since the import");
    }

    /** Each app that is made meanwhile takes a turn in the deal, so the restored app comes to each slot. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void soDoesOneThatWasRestoredThoughTheCatalogGoesBackIntoItsDeletion(int madeMeanwhile) {
        var backup = new ArchiveInMemory(new TreeMap<>());
        world.await(Backup.run(cluster.context, backup, Progress.NONE));
        var deletion = cluster.changes.deleteApp(SHOP);
        world.runUntil(() -> cluster.catalog().app(SHOP).isDeleting());
        Runnable olderCatalog = copy(CatalogHead.KEY);
        Runnable olderSpare = () -> world.erase(CatalogHead.COPY_KEY);
        world.await(deletion);
        IntStream.range(0, madeMeanwhile).forEach(app -> cluster.add(app + ".example", null));
        world.await(
                new AppRestore(backup, SHOP, Progress.NONE).run(cluster.context, cluster.changes, null, false, false));
        cluster.commit(SHOP, "since the restore");

        assertThat(recoverFrom(() -> List.of(olderCatalog, olderSpare).forEach(Runnable::run))
                        .losses())
                .anyMatch(loss -> loss.contains(SHOP));

        cluster.add(SHOP, SHOP);
        assertThat(cluster.state(SHOP)).isEqualTo("since the restore");
    }

    @Test
    void butADeletionThatWasOnlyInterruptedIsFinished() {
        AppId id = cluster.routed(SHOP).app().id();
        stop();
        TestWorld.Machine deleter = world.machine("deleter");
        var _ = new HostChanges(deleter.context()).deleteApp(SHOP);
        world.runUntil(() -> cluster.catalog().app(SHOP).isDeleting());
        deleter.kill();

        assertThat(recoverFrom(() -> {}).losses()).isEmpty();

        assertThat(cluster.catalog().app(SHOP)).isNull();
        assertThat(text(Binding.key(0))).doesNotContain(id.text());
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K65-import-after-a-restore-makes-empty-apps.md", withExceptions = Gap.class)
    void anAppThatIsNewerThanAnOldDiskWithNoCatalogDoesNotComeBackEmpty() {
        Runnable oldDisk = world.backUp();
        cluster.add("later.example", null);
        cluster.commit("later.example", "confirmed");
        var export = List.of(new Assignment(
                "later.example",
                "later.example",
                cluster.routed("later.example").app().id()));
        recoverFrom(() -> {
            oldDisk.run();
            List.of(CatalogHead.KEY, CatalogHead.COPY_KEY).forEach(world::erase);
        });

        if (catchThrowable(() -> world.await(cluster.changes.add(export, new Permits(false, false), Progress.NONE)))
                == null) {
            throw new Gap();
        }
    }

    private static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @Test
    void anAppWhoseDeletionOnlyTheBindingsHaveIsLostAndItsSuccessorKeepsItsOwnState() {
        Runnable olderCatalog = catalog();
        deleteShop();
        cluster.add("another.example", SHOP);
        cluster.commit("another.example", "the second customer's");
        String successor =
                "recovered-" + cluster.routed("another.example").app().id();

        Recovery.Result result = recoverFrom(olderCatalog);

        assertThat(result.lostApps()).containsExactly(SHOP);
        assertThat(result.losses()).singleElement().asString().contains(successor);
        assertThat(cluster.read(cluster.serving(SHOP))).isInstanceOf(AppTenure.State.Lost.class);
        cluster.add("another.example", successor);
        assertThat(cluster.state("another.example")).isEqualTo("the second customer's");
    }

    @Test
    void anAppKeepsWhatItCommittedAfterAMoveThatTheCatalogAndItsOldSlotHaveLost() {
        Runnable olderCatalog = catalog();
        Runnable olderSlot = copy(Binding.key(0));
        world.await(TestCluster.moveApp(cluster.changes, cluster.routed(SHOP).app(), 1));
        cluster.commit(SHOP, "newer");

        recoverFrom(() -> List.of(olderCatalog, olderSlot).forEach(Runnable::run));

        assertThat(cluster.state(SHOP)).isEqualTo("newer");
    }

    /** The catalog, the slot that it leaves and the slot that it reaches, each from any of the moments between the move's writes. */
    @Test
    void anAppThatMovedDuringTheCopyHasItsStateOrIsNamedAsLost() {
        var moments =
                List.<Map<String, Runnable>>of(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
        var move = TestCluster.moveApp(cluster.changes, cluster.routed(SHOP).app(), 1);
        world.runUntil(() -> {
            moments.get(0).computeIfAbsent(text(CatalogHead.KEY), _ -> catalog());
            moments.get(1).computeIfAbsent(text(Binding.key(0)), _ -> copy(Binding.key(0)));
            moments.get(2).computeIfAbsent(text(Binding.key(1)), _ -> copy(Binding.key(1)));
            return move.isDone();
        });

        var outcomes = new TreeSet<Boolean>();
        for (Runnable catalog : moments.get(0).values()) {
            for (Runnable from : moments.get(1).values()) {
                for (Runnable to : moments.get(2).values()) {
                    stop();
                    List.of(catalog, from, to).forEach(Runnable::run);
                    String saved = Base64.getEncoder().encodeToString("the first customer's".getBytes(UTF_8));
                    boolean isThere = IntStream.of(0, 1)
                            .mapToObj(slot -> Binding.decode(slot, world.body(Binding.key(slot)))
                                    .orElseThrow())
                            .anyMatch(
                                    binding -> text(Binding.key(binding.slot())).contains(saved)
                                            && binding.orders().stream().noneMatch(Order.Drop.class::isInstance));

                    assertThat(recoverFrom(() -> {}).lostApps()).isEqualTo(isThere ? List.of() : List.of(SHOP));

                    if (isThere) {
                        assertThat(cluster.state(SHOP)).isEqualTo("the first customer's");
                        assertThat(text(Binding.key(0)) + text(Binding.key(1))).containsOnlyOnce(saved);
                    } else {
                        assertThat(cluster.read(cluster.serving(SHOP))).isInstanceOf(AppTenure.State.Lost.class);
                    }
                    assertThat(cluster.catalog().unsettled()).isEmpty();
                    outcomes.add(isThere);
                }
            }
        }
        assertThat(outcomes).hasSize(2);
    }

    @Test
    void aCopyOfOneMomentCastsNoDoubtOnAnAppWithNoState() {
        world.await(TestCluster.moveApp(
                cluster.changes, cluster.routed("other0.example").app(), 3));
        cluster.replace("other1.example", SHOP);

        assertThat(cluster.recover().lostApps()).isEmpty();
        cluster.settle();
        assertThat(cluster.recover().lostApps()).isEmpty();
    }

    @Test
    void changesThatWereDecidedAreFinished() {
        stop();
        TestWorld.Machine interrupted = world.machine("interrupted");
        var changes = new HostChanges(interrupted.context());
        var _ = changes.deleteApp(SHOP);
        var _ = changes.add(List.of(new Assignment("other0.example", "other1.example")), true, Progress.NONE);
        world.runFor(Duration.ofSeconds(2));
        interrupted.kill();
        assertThat(cluster.catalog().unsettled()).hasSize(3);

        assertThat(recoverFrom(() -> {}).losses()).isEmpty();

        assertThat(cluster.catalog().unsettled()).isEmpty();
        assertThat(cluster.catalog().app(SHOP)).isNull();
        assertThat(text(Binding.key(0))).doesNotContain(SHOP);
        assertThat(cluster.serving("other0.example").app().name()).isEqualTo("other1.example");
    }

    @Test
    void anEdgeWithACatalogFromBeforeTheRecoveryGetsNothingIn() {
        TestCluster.Routed before = cluster.routed(SHOP);

        cluster.recover();
        cluster.settle();

        assertThat(cluster.admitting(before)).isEmpty();
    }

    private void stop() {
        if (isRunning) {
            List.of("a", "b").forEach(cluster::powerOff);
            world.runFor(Duration.ofSeconds(1));
        }
        isRunning = false;
    }

    private Recovery.Result recoverFrom(Runnable damage) {
        stop();
        damage.run();
        Recovery.Result result = cluster.recover();
        cluster.startBoxes("a", "b");
        isRunning = true;
        return result;
    }

    private void deleteShop() {
        world.await(cluster.changes.deleteApp(SHOP));
    }

    private String text(String key) {
        return new String(world.body(key), UTF_8);
    }

    /** With the slots that the test leaves alone. */
    private Runnable catalog() {
        List<Runnable> parts = Stream.of(CatalogHead.KEY, CatalogHead.COPY_KEY, Binding.key(2), Binding.key(3))
                .map(this::copy)
                .toList();
        return () -> parts.forEach(Runnable::run);
    }

    /** Running the result puts these objects back as they are now. */
    private Runnable copy(String prefix) {
        var objects = new TreeMap<String, byte[]>();
        world.keys(prefix).forEach(key -> objects.put(key, world.body(key)));
        return () -> objects.forEach(world::store);
    }
}
