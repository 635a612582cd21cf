package lamplighter.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.PausedProcess;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.roster.SlotClass;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stalls a command at each of its calls to the bucket in turn, while its app's life ends, and another may begin under the same id. */
class StalledCommandsTest {
    private static final String SHOP = "shop.test";
    private static final Map<String, String> KEYS = Map.of("env.CUSTOMER", "first");

    private TestCluster cluster;
    private ArchiveInMemory backup;
    private AppRow shop;

    @Test
    void aDeletionLeavesAnAppThatWasImportedAgainAfterItsRepeat() {
        atEachCall(
                context -> new HostChanges(context).deleteApp(SHOP),
                () -> {
                    cluster.world.await(cluster.changes.deleteApp(SHOP));
                    importShop();
                },
                where -> assertThat(cluster.state(SHOP)).as(where).isEqualTo("since the import"));
    }

    @Test
    void aDeletionGoesOnThoughItsAppIsMovedMeanwhile() {
        open();
        var path = new HeldCalls(cluster.world.context("command"));
        path.hold("put catalog/head");
        var deletion = new HostChanges(path.context()).deleteApp(SHOP);
        cluster.world.runUntil(path::holdsAny);
        cluster.world.await(TestCluster.moveApp(cluster.changes, shop, 0));
        path.release();

        assertThat(cluster.world.await(deletion)).isEqualTo(1);
        assertThat(slotsWith(shop.id())).isEmpty();
    }

    @Test
    void aCreationDoesNotBringBackTheAppThatItsRepeatMade() {
        atEachCall(
                context -> definitions(context).create("new", KEYS),
                () -> {
                    var repeat = definitions(cluster.context).create("new", KEYS);
                    cluster.world.runUntil(repeat::isDone); // It is refused if the first had got far enough.
                    cluster.world.await(cluster.changes.deleteApp("new"));
                },
                where -> assertThat(cluster.catalog().app("new")).as(where).isNull());
    }

    static Stream<Named<Function<Context, CompletableFuture<?>>>> commandsThatWriteABinding() {
        return Stream.of(
                named("apps set", context -> definitions(context).set(SHOP, KEYS)),
                named("apps deploy", context -> definitions(context).deploy(SHOP, KEYS, Duration.ofMinutes(3))));
    }

    @ParameterizedTest
    @MethodSource("commandsThatWriteABinding")
    void aRestoreAndAnImportLeaveTheAppInOneSlot(Function<Context, CompletableFuture<?>> command) {
        atEachCall(command, this::restoreAndImport, this::assertOnlyItsSlotHasShop);
    }

    @Test
    void aMoveCarriesNothingIntoARestoredBucket() {
        atEachCall(
                context -> new HostChanges(context).moveApp(shop, 2, SlotClass.PLAIN),
                this::restoreAndImport,
                this::assertOnlyItsSlotHasShop);
    }

    @Test
    void aDeletionIsNotUndoneByAMoveOfTheSameProcess() {
        open();
        var target = new HeldCalls(cluster.world.context("edge"));
        var source = new HeldCalls(target.context());
        var changes = new HostChanges(source.context());
        source.hold("put " + Binding.key(shop.slot()));
        var move = TestCluster.moveApp(changes, shop, 0);
        cluster.world.runUntil(source::holdsAny);
        source.release();
        source.hold("get " + Binding.key(shop.slot()));
        cluster.world.runFor(Duration.ofSeconds(5));
        target.hold("put " + Binding.key(0));
        var deletion = changes.deleteApp(SHOP);
        cluster.world.runUntil(target::holdsAny);
        // The move's order for the target now waits behind the deletion's, whose write is about to lose.
        source.release();
        cluster.world.runFor(Duration.ofSeconds(5));
        cluster.commit("home.test", "a neighbour's");
        target.release();
        cluster.world.await(move);
        cluster.world.await(deletion);

        assertThat(slotsWith(shop.id())).isEmpty();
    }

    private void open() {
        cluster = new TestCluster(1, 8);
        cluster.add("home.test", null);
        cluster.startBoxes("a", "b");
        backup = new ArchiveInMemory(new TreeMap<>());
        cluster.world.await(Backup.run(cluster.context, backup, Progress.NONE));
        cluster.add(SHOP, null);
        cluster.add("blog.test", null);
        cluster.world.await(definitions(cluster.context).set(SHOP, Map.of("env.V", "1")));
        cluster.commit(SHOP, "of its first life");
        shop = cluster.routed(SHOP).app();
    }

    /** The slots that the app had, and was going to, are opened afresh for other apps. */
    private void restoreAndImport() {
        List.of("a", "b").forEach(cluster::powerOff);
        cluster.world.keys("").forEach(cluster.world::erase);
        Context operator = cluster.world.context("restore");
        cluster.world.await(Restore.run(operator, backup, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        cluster.startBoxes("c");
        cluster.world.await(new HostChanges(operator).add(TestCluster.numbered("other", 2), false, Progress.NONE));
        importShop();
    }

    private void importShop() {
        cluster.forgetDeleted(SHOP, shop.id());
        var export = List.of(new Assignment(SHOP, SHOP, shop.id()));
        cluster.world.await(
                new HostChanges(cluster.world.context("import")).add(export, new Permits(false, true), Progress.NONE));
        cluster.world.runFor(Duration.ofSeconds(3));
        cluster.commit(SHOP, "since the import");
    }

    private void assertOnlyItsSlotHasShop(String where) {
        assertThat(slotsWith(shop.id()))
                .as(where)
                .containsExactly(cluster.routed(SHOP).app().slot());
        assertThat(cluster.state(SHOP)).as(where).isEqualTo("since the import");
    }

    private List<Integer> slotsWith(AppId app) {
        return IntStream.range(0, cluster.status().roster().slots())
                .filter(slot -> {
                    SavedState state = cluster.world.await(Session.once(
                            cluster.context,
                            session -> session.slots()
                                    .read(slot)
                                    .thenCompose(stored -> session.slots().stateOf(app, stored.binding()))));
                    return state.bytes() != null || state.isDefined();
                })
                .boxed()
                .toList();
    }

    private void atEachCall(
            Function<Context, CompletableFuture<?>> command, Runnable meanwhile, Consumer<String> check) {
        for (int reply = 0; ; reply++) {
            open();
            var process = new PausedProcess(cluster.world.context("command"), reply);
            CompletableFuture<?> stalled = command.apply(process.context());
            cluster.world.runUntil(() -> process.isPaused() || stalled.isDone());
            if (!process.isPaused()) {
                assertThat(reply).isPositive();
                return;
            }
            cluster.world.runFor(Duration.ofMillis(100));
            meanwhile.run();
            process.resume();
            cluster.world.runUntil(stalled::isDone);
            if (stalled.isCompletedExceptionally()) {
                assertThat(stalled.exceptionNow()).isInstanceOf(OperatorException.class);
            }
            cluster.world.runFor(Duration.ofSeconds(3));
            check.accept("paused at reply " + reply);
        }
    }

    private static AppDefinitions definitions(Context context) {
        return new AppDefinitions(context, new HostChanges(context), (_, _, _, value) -> value);
    }
}
