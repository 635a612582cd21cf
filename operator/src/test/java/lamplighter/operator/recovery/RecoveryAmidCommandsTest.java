package lamplighter.operator.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.PausedPath;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.PageRef;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stops each command at each of its writes to the bucket in turn, and recovers or restores. No confirmed commit or hostname is lost, and no
 * app is called lost. Random faults hardly ever hit a window of one call.
 */
class RecoveryAmidCommandsTest {
    private static final String SHOP = "shop.test";
    private static final String BLOG = "blog.test";
    private static final Predicate<String> CHANGING =
            Pattern.compile("(put|delete) .*").asMatchPredicate();
    private static final Predicate<String> WRITING = Pattern.compile("put .*").asMatchPredicate();
    private static final Predicate<String> REBUILDING =
            Pattern.compile("put (apps|catalog)/.*").asMatchPredicate();

    /** @param removes whether it may take {@link #SHOP} away from its app */
    record Command(BiFunction<Context, TestCluster, CompletableFuture<?>> run, boolean removes) {}

    static Stream<Named<Command>> moves() {
        return Stream.of(named("a move to a lower slot", move(0)), named("a move to a higher slot", move(2)));
    }

    static Stream<Named<Command>> commands() {
        return Stream.concat(
                moves(),
                Stream.of(
                        named("apps delete", new Command((own, _) -> new HostChanges(own).deleteApp(SHOP), true)),
                        named("hosts add --replace", add(List.of(new Assignment(SHOP, BLOG)), true)),
                        named("an import that rewrites the pages", add(TestCluster.numbered("new", 40), false)),
                        named("apps create", new Command((own, _) -> create(own), false))));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aKilledCommandAndOneLostObjectOfTheCatalogLoseNothing(Command command) {
        for (String lost : List.of("nothing", CatalogHead.KEY, CatalogHead.COPY_KEY, PageRef.PREFIX)) {
            for (int call = 0; ; call++) {
                var trial = new Trial(command, call, "without " + lost);
                if (!trial.isStopped()) {
                    break;
                }
                trial.killAndCommit();
                trial.world.keys(lost).stream().limit(1).forEach(trial.world::erase);
                trial.check(trial.recover());
            }
        }
    }

    @ParameterizedTest
    @MethodSource("moves")
    void withNoCatalogLeftAnAppThatWasMovingKeepsItsLastCommit(Command command) {
        for (int call = 0; ; call++) {
            var trial = new Trial(command, call, "without a catalog");
            if (!trial.isStopped()) {
                break;
            }
            trial.killAndCommit();
            List.of(CatalogHead.KEY, CatalogHead.COPY_KEY).forEach(trial.world::erase);
            trial.checkStates(trial.recover());
        }
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aCommandThatGoesOnAtAnyWriteOfARecoveryLosesNothing(Command command) {
        atEachPair(command, (trial, recovery) -> {
            CompletableFuture<Recovery.Result> result = trial.beginRecovery(recovery);
            trial.resume();
            recovery.resume();
            trial.check(trial.world.await(result));
            return result;
        });
    }

    @ParameterizedTest
    @MethodSource("commands")
    void norIfThatRecoveryDiesThereAndTheHeadIsLost(Command command) {
        atEachPair(command, (trial, recovery) -> {
            CompletableFuture<Recovery.Result> result = trial.beginRecovery(recovery);
            recovery.kill();
            trial.resume();
            trial.world.erase(CatalogHead.KEY);
            trial.check(trial.recover());
            return result;
        });
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aCommandThatGoesOnAtAnyWriteOfARestoreLosesNothingOfTheBackup(Command command) {
        atEachPair(command, (trial, restore) -> {
            var result = Restore.run(restore.context(), trial.earlierBackup, RiderPolicy.NONE_CUT_OFF, Progress.NONE);
            trial.world.runUntil(() -> restore.isPaused() || result.isDone());
            trial.wasOverlapped = restore.isPaused();
            trial.resume();
            restore.resume();
            trial.check(trial.world.await(result).recovery());
            return result;
        });
    }

    @ParameterizedTest
    @MethodSource("moves")
    void anAppWhoseNewSlotIsLostUnderAStalledMoveNeverStartsEmpty(Command command) {
        atEachPair(command, (trial, recovery) -> {
            AppRow.Move move = trial.cluster.catalog().app(SHOP).move();
            List.of("a", "b").forEach(trial.cluster::powerOff);
            trial.world.runFor(Duration.ofSeconds(1));
            trial.world.erase(Binding.key(move == null ? 3 : move.other()));
            CompletableFuture<Recovery.Result> result = trial.beginRecovery(recovery);
            trial.resume();
            recovery.resume();
            trial.world.await(result);
            assertThat(trial.stateOf(SHOP).isNone()).as(trial.where).isFalse();
            return result;
        });
    }

    @Test
    void anAppThatLosesTheHeadAndItsNewSlotIsNamed() {
        int setBack = 0;
        for (int call = 0; ; call++) {
            var trial = new Trial(move(0), call, "without the head and slot 0");
            if (!trial.isStopped()) {
                assertThat(setBack).isPositive();
                return;
            }
            trial.killAndCommit();
            List.of("a", "b").forEach(trial.cluster::powerOff);
            trial.world.runFor(Duration.ofSeconds(1));
            List.of(CatalogHead.KEY, Binding.key(0)).forEach(trial.world::erase);

            Recovery.Result result = trial.recover();

            if (!result.lostApps().contains(SHOP)
                    && !new String(trial.stateOf(SHOP).bytes(), UTF_8).equals(trial.confirmed.get(SHOP))) {
                assertThat(result.losses()).as(trial.where).anyMatch(loss -> loss.contains(SHOP));
                setBack++;
            }
        }
    }

    @Test
    void anInterruptedCreateCanBeRepeatedAfterARecoveryOrARestore() {
        var outcomes = new TreeMap<Boolean, Integer>();
        var command = new Command((own, _) -> create(own), false);
        for (int call = 0; ; call++) {
            for (boolean restores : List.of(false, true)) {
                var trial = new Trial(command, call, restores ? "restored" : "recovered");
                if (!trial.isStopped()) {
                    assertThat(outcomes).containsKeys(false, true);
                    return;
                }
                trial.killAndCommit();
                boolean wasDefined = trial.cluster.catalog().app("made") != null
                        && trial.stateOf("made").isDefined();
                if (restores) {
                    trial.backUpAndRestore();
                } else {
                    trial.recover();
                    trial.recover();
                }
                trial.cluster.settle();
                if (!wasDefined) {
                    trial.world.await(create(trial.cluster.context));
                }
                trial.cluster.add("made.test", "made");
                assertThat(trial.stateOf("made").versions().current().keys())
                        .as(trial.where)
                        .containsEntry("env.MODE", "live");
                outcomes.merge(wasDefined, 1, Integer::sum);
            }
        }
    }

    @Test
    void aSplitGoesOnAfterARecoveryOrARestore() {
        var trial = new Trial(new Command((own, _) -> new HostChanges(own).raiseSlotLimit(8), false), 1000, "");
        assertThat(trial.cluster.head().splitting()).isTrue();
        trial.recover();
        assertThat(trial.cluster.head().splitting()).isTrue();
        trial.backUpAndRestore();
        assertThat(trial.cluster.head().splitting()).isTrue();
    }

    /** For each write of the command, and each of a rebuild. */
    private static void atEachPair(Command command, BiFunction<Trial, PausedPath, CompletableFuture<?>> sequel) {
        for (int call = 0; ; call++) {
            for (int write = 0; ; write++) {
                var trial = new Trial(command, WRITING, call, "at write " + write);
                if (!trial.isStopped()) {
                    assertThat(call).isPositive();
                    return;
                }
                var _ = sequel.apply(trial, new PausedPath(trial.world, REBUILDING, write));
                if (!trial.wasOverlapped) {
                    assertThat(write).isPositive();
                    break;
                }
            }
        }
    }

    private static Command move(int to) {
        return new Command(
                (own, cluster) -> TestCluster.moveApp(
                        new HostChanges(own), cluster.routed(SHOP).app(), to),
                false);
    }

    private static Command add(List<Assignment> assignments, boolean replaces) {
        return new Command((own, _) -> new HostChanges(own).add(assignments, replaces, Progress.NONE), replaces);
    }

    private static CompletableFuture<?> create(Context context) {
        return new AppDefinitions(context, new HostChanges(context), Sealer.NONE)
                .create("made", Map.of("env.MODE", "live"));
    }

    /** A fleet, and a command that has run up to one of its calls. */
    private static final class Trial {
        final TestCluster cluster = new TestCluster(1, 4, 64);
        final TestWorld world = cluster.world;
        final Map<String, String> confirmed = new TreeMap<>();
        final ArchiveInMemory earlierBackup = new ArchiveInMemory(new TreeMap<>());
        final List<HostRow> hostnames;
        final Command command;
        final PausedPath path;
        final CompletableFuture<?> outcome;
        final String where;
        boolean wasOverlapped;

        Trial(Command command, int call, String how) {
            this(command, CHANGING, call, how);
        }

        Trial(Command command, Predicate<String> counts, int call, String how) {
            this.command = command;
            where = "stopped at call %d, %s".formatted(call, how);
            cluster.add(BLOG, null);
            cluster.add(SHOP, null);
            cluster.add(TestCluster.numbered("other", 40));
            cluster.startBoxes("a", "b");
            List.of(BLOG, SHOP).forEach(app -> {
                cluster.commit(app, "of " + app);
                confirmed.put(app, "of " + app);
            });
            hostnames = cluster.rows();
            world.await(Backup.run(cluster.context, earlierBackup, Progress.NONE));
            path = new PausedPath(world, counts, call);
            outcome = command.run().apply(path.context(), cluster);
            world.runUntil(() -> path.isPaused() || outcome.isDone());
            world.runFor(Duration.ofSeconds(1));
        }

        boolean isStopped() {
            return path.isPaused();
        }

        /** The app commits wherever an edge would now route it. */
        void killAndCommit() {
            path.kill();
            world.runFor(Duration.ofSeconds(3));
            AppRow app = cluster.catalog().app(SHOP);
            if (app != null && app.status() != AppRow.Status.MOVING && !app.isDeleting()) {
                var routed = new TestCluster.Routed(SHOP, app, cluster.head().version());
                assertThat(cluster.commit(cluster.admitting(routed).getFirst(), "later"))
                        .isEqualTo(AppTenure.Commit.SAVED);
                confirmed.put(SHOP, "later");
            }
        }

        void resume() {
            path.resume();
            world.runFor(Duration.ofSeconds(3));
            if (outcome.isCompletedExceptionally()) {
                assertThat(outcome.exceptionNow()).as(where).isInstanceOf(OperatorException.class);
            }
        }

        CompletableFuture<Recovery.Result> beginRecovery(PausedPath its) {
            var result = Recovery.run(its.context(), RiderPolicy.NONE_CUT_OFF, Progress.NONE);
            world.runUntil(() -> its.isPaused() || result.isDone());
            wasOverlapped = its.isPaused();
            world.runFor(Duration.ofMillis(100));
            return result;
        }

        Recovery.Result recover() {
            return world.await(Recovery.run(cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        }

        void backUpAndRestore() {
            var archive = new ArchiveInMemory(new TreeMap<>());
            world.await(Backup.run(cluster.context, archive, Progress.NONE));
            world.await(Restore.run(cluster.context, archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
        }

        void check(Recovery.Result result) {
            checkStates(result);
            assertThat(cluster.rows().stream().map(HostRow::name))
                    .as(where)
                    .containsAll(hostnames.stream()
                            .map(HostRow::name)
                            .filter(name -> !(command.removes() && name.equals(SHOP)))
                            .toList());
        }

        void checkStates(Recovery.Result result) {
            assertThat(result.lostApps()).as(where).isEmpty();
            confirmed.forEach((app, state) -> {
                if (!(command.removes() && app.equals(SHOP) && cluster.catalog().app(app) == null)) {
                    assertThat(stateOf(app).bytes()).as(where).asString(UTF_8).isEqualTo(state);
                }
            });
        }

        SavedState stateOf(String app) {
            return world.await(AppReport.ofApp(cluster.context, app)).state();
        }
    }
}
