package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogHead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A command stalls before it has read anything, while its name passes from one customer to the next. */
class LateFirstReadTest {
    private static final String SHOP = "shop.example";
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;
    private final HeldCalls slow = new HeldCalls(world.context("slow"));

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    LateFirstReadTest() {
        cluster.add(SHOP, "alice");
    }

    static Stream<Named<BiFunction<Context, HostChanges, CompletableFuture<?>>>> commands() {
        return Stream.of(
                named("hosts remove", (_, changes) -> remove(changes)),
                named(
                        "hosts add --replace",
                        (_, changes) -> changes.add(List.of(new Assignment(SHOP, "carol")), true, Progress.NONE)),
                named(
                        "hosts add --app",
                        (_, changes) ->
                                changes.add(List.of(new Assignment("www.example", "alice")), false, Progress.NONE)),
                named("apps delete", (_, changes) -> changes.deleteApp("alice")),
                named(
                        "apps set",
                        (context, changes) ->
                                new AppDefinitions(context, changes, Sealer.NONE).set("alice", Map.of("env.A", "1"))));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void itLeavesALaterCustomerAlone(BiFunction<Context, HostChanges, CompletableFuture<?>> command) {
        var stalled = stall(changes -> command.apply(slow.context(), changes));
        world.runFor(A_WHILE);
        world.await(cluster.changes.deleteApp("alice"));
        cluster.add(SHOP, "alice");
        long version = cluster.head().version();

        slow.release();

        assertThatThrownBy(() -> world.await(stalled)).hasMessageContaining("is left as it is");
        assertThat(cluster.head().version()).isEqualTo(version);
    }

    @ParameterizedTest
    @MethodSource("commands")
    void alsoIfTheCatalogWasRebuiltSince(BiFunction<Context, HostChanges, CompletableFuture<?>> command) {
        HostChanges given = new HostChanges(cluster.context).givenAt(cluster.context.now());
        world.runFor(A_WHILE);
        world.await(cluster.changes.deleteApp("alice"));
        cluster.add(SHOP, "alice");
        var _ = cluster.recover();
        long version = cluster.head().version();

        assertThatThrownBy(() -> world.await(command.apply(cluster.context, given)))
                .hasMessageContaining("is left as it is");
        assertThat(cluster.head().version()).isEqualTo(version);
    }

    @Test
    void itGoesOnIfTheCatalogWasRebuiltJustBeforeIt() {
        var _ = cluster.recover();
        var stalled = stall(LateFirstReadTest::remove);
        world.runFor(A_WHILE);
        slow.release();

        assertThat(world.await(stalled)).isEqualTo(1);
    }

    @Test
    void alsoIfItStalledBeforeItsFirstCall() {
        HostChanges given = cluster.changes.givenAt(cluster.context.now());
        world.runFor(A_WHILE);
        world.await(cluster.changes.add(List.of(new Assignment(SHOP, "bob")), true, Progress.NONE));

        assertThatThrownBy(() -> world.await(remove(given))).hasMessageContaining("may have changed hands");
        assertThat(world.await(remove(cluster.changes))).isOne();
    }

    @Test
    void orWhileTheReplyWithTheStoresTimeWaited() {
        var resumed = new CompletableFuture<Void>();
        var stopped = new HeldCalls(world.context("stopped")) {
            @Override
            public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
                super.get(key, known, result -> {
                    var _ = resumed.thenRun(() -> reply.accept(result));
                });
            }
        };
        stopped.hold("get catalog/head");
        var stalled = remove(new HostChanges(stopped.context()));
        world.runFor(A_WHILE);
        passOn(SHOP);

        resumed.complete(null);
        stopped.release();

        assertThatThrownBy(() -> world.await(stalled)).hasMessageContaining("may have changed hands");
    }

    @Test
    void itGoesOnIfItsNameChangedHandsJustBeforeItAndOnlyOthersSince() {
        cluster.add("other.example", "carol");
        passOn(SHOP);
        var stalled = stall(LateFirstReadTest::remove);
        world.runFor(A_WHILE);
        passOn("other.example");

        slow.release();

        assertThat(world.await(stalled)).isEqualTo(1);
    }

    @Test
    void itGivesUpIfTheHeadNoLongerReachesBackToIt() {
        HostChanges given = cluster.changes.givenAt(cluster.context.now());
        world.runFor(A_WHILE);
        passOn(SHOP);
        cluster.add("other.example", "carol");
        for (int i = 0; i < CatalogHead.TIMES_KEPT; i++) {
            world.runFor(A_WHILE);
            passOn("other.example");
        }

        assertThatThrownBy(() -> world.await(remove(given))).hasMessageContaining("held up for too long");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/N13-stall-before-the-first-read.md", withExceptions = Gap.class)
    void evenIfTheNamePassesOnWithinMomentsOfTheCommand() {
        var stalled = stall(LateFirstReadTest::remove);
        passOn(SHOP);

        slow.release();
        world.runUntil(stalled::isDone);

        if (cluster.rows().stream().noneMatch(row -> row.isLive() && row.app().equals("bob"))) {
            throw new Gap();
        }
    }

    @Test
    void evenIfItWasGivenWhileARestoreLoaded() {
        var archive = new ArchiveInMemory(new TreeMap<>());
        world.await(Backup.run(cluster.context, archive, Progress.NONE));
        passOn(SHOP);
        slow.hold("put " + Binding.key(0));
        var restore = Restore.run(slow.context(), archive, RiderPolicy.USUAL, Progress.NONE);
        world.runUntil(slow::holdsAny);
        world.runFor(A_WHILE);
        HostChanges given = new HostChanges(cluster.context).givenAt(cluster.context.now());
        world.runFor(A_WHILE);
        slow.release();
        world.await(restore);
        assertThat(cluster.rows()).anyMatch(row -> row.isLive() && row.app().equals("alice"));

        world.runUntil(remove(given)::isDone);

        assertThat(cluster.rows()).anyMatch(row -> row.isLive() && row.app().equals("alice"));
    }

    private CompletableFuture<?> stall(Function<HostChanges, CompletableFuture<?>> command) {
        slow.hold("get catalog/head");
        CompletableFuture<?> stalled = command.apply(new HostChanges(slow.context()));
        world.runUntil(slow::holdsAny);
        return stalled;
    }

    private void passOn(String hostname) {
        cluster.remove(hostname);
        cluster.add(hostname, "bob");
    }

    private static CompletableFuture<Integer> remove(HostChanges changes) {
        return changes.remove(List.of(SHOP), Progress.NONE);
    }
}
