package lamplighter.operator.volumes;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.Progress;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.HeldCalls;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.Test;

/** A deletion or a sweep stops before each of its calls in turn, and its clock stops too. The app comes back, and the call goes on. */
class PausedSweepTest {
    private static final String SHOP = WithVolumes.SHOP;

    @Test
    void aDeletionHarmsNoAppThatWasRestoredAlone() {
        atEachCall(Fleet::deletion, fleet -> fleet.restoreApp(SHOP));
    }

    @Test
    void aDeletionHarmsNoAppThatWasRestoredWithTheFleet() {
        atEachCall(Fleet::deletion, Fleet::restoreAll);
    }

    /** The second restore drops the app, which is no deletion. */
    @Test
    void aLateSweepHarmsNoVolumeThatABackupLacks() {
        for (int call = 1; ; call++) {
            var fleet = new Fleet();
            AppId id = fleet.cluster.routed(SHOP).app().id();
            fleet.world.await(fleet.cluster.changes.deleteApp(SHOP));
            var without = new ArchiveInMemory(new TreeMap<>());
            fleet.world.await(Backup.run(fleet.cluster.context, without, Progress.NONE));
            fleet.restoreApp(SHOP);
            fleet.replace(SHOP, "second");
            var volume = fleet.volumeOf(SHOP);
            var keys = fleet.keysOf(volume);

            Paused sweep = fleet.pause(call, context -> new DeletedVolumes(context).sweep(id));
            fleet.world.await(Restore.of(without, Progress.NONE)
                    .checkingKeys(false)
                    .run(fleet.cluster.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
            sweep.resume();

            assertThat(fleet.keysOf(volume)).as("paused at call %d", call).isEqualTo(keys);
            if (!sweep.wasPaused()) {
                return;
            }
        }
    }

    /** The first sweep has left the volume, or part of it. It is not the app's again unless no sweep can delete it. */
    @Test
    void aSweepHarmsNoVolumeThatALossOfStateGaveBack() {
        for (int call = 1; ; call++) {
            var fleet = new Fleet();
            fleet.backUpBeforeItHadAVolume();
            Paused deletion = fleet.pause(call, context -> new HostChanges(context).deleteApp("c.example"));
            fleet.world.await(
                    fleet.cluster.changes.settle(fleet.cluster.catalog().unsettled()));
            fleet.restoreApp("c.example");
            fleet.loseTheStateOf("c.example");
            fleet.replace("c.example", "confirmed");

            deletion.resume();

            if (fleet.cluster.catalog().app("c.example") != null) {
                assertThat(fleet.text("c.example"))
                        .as("paused at call %d", call)
                        .isEqualTo("confirmed");
            }
            if (!deletion.wasPaused()) {
                return;
            }
        }
    }

    /** The import's first put of a head lands after the tombstone has gone, which a second sweep is still about to remove. */
    @Test
    void aSweepHarmsNoAppThatWasRestoredAfterALateFirstImport() {
        var fleet = new Fleet();
        fleet.cluster.add("c.example", null);
        fleet.define("c.example");
        fleet.archive.files().clear();
        fleet.backUp();
        AppId id = fleet.cluster.routed("c.example").app().id();
        var importer = new HeldCalls(fleet.world.context("importer"));
        var _ = WithVolumes.commands(importer.context(), "c.example").replace(_ -> {
            return staging -> WithVolumes.uploadOf("late").into(staging).thenApply(result -> {
                importer.hold("put "
                        + fleet.world
                                .keys(AppVolume.KEYS + AppVolume.idPrefix(id))
                                .getFirst()
                                .replaceAll("[^/]+$", "head"));
                return result;
            });
        });
        fleet.world.runUntil(importer::holdsAny);
        String head = new VolumeId(fleet.volumeOf("c.example").id()).headKey();
        fleet.world.await(fleet.cluster.changes.deleteApp("c.example"));
        fleet.world.setClockStep(ofHours(2));
        var sweeper = new HeldCalls(fleet.world.context("sweeper"));
        sweeper.hold("delete " + head);
        var _ = new DeletedVolumes(sweeper.context()).sweep(id);
        fleet.world.runUntil(sweeper::holdsAny);
        fleet.world.await(new DeletedVolumes(fleet.cluster.context).sweep(id));
        importer.release();
        fleet.world.runFor(ofSeconds(2));
        assertThat(fleet.world.keys(head)).containsExactly(head);
        fleet.restoreApp("c.example");
        fleet.replace("c.example", "confirmed");

        sweeper.release();
        fleet.world.runFor(ofSeconds(2));

        assertThat(fleet.text("c.example")).isEqualTo("confirmed");
    }

    private static void atEachCall(Function<Context, CompletableFuture<?>> command, Consumer<Fleet> restore) {
        int restored = 0;
        for (int call = 1; ; call++) {
            var fleet = new Fleet();
            Paused paused = fleet.pause(call, command);
            fleet.world.await(
                    fleet.cluster.changes.settle(fleet.cluster.catalog().unsettled()));
            // Until the row has changed, the deletion may still take effect afterwards.
            if (fleet.cluster.catalog().app(SHOP) == null) {
                restored++;
                restore.accept(fleet);
                fleet.replace(SHOP, "confirmed");
                fleet.outlastTheNotes();

                paused.resume();

                assertThat(fleet.text(SHOP)).as("paused at call %d", call).isEqualTo("confirmed");
            }
            if (!paused.wasPaused()) {
                assertThat(restored).isGreaterThan(20);
                return;
            }
        }
    }

    private record Paused(TestWorld world, TestWorld.Machine machine, boolean wasPaused) {
        void resume() {
            machine.resume();
            world.runFor(ofSeconds(20));
        }
    }

    private static final class Fleet extends WithVolumes {
        Fleet() {
            backUp();
        }

        static CompletableFuture<?> deletion(Context context) {
            return new HostChanges(context).deleteApp(SHOP);
        }

        Paused pause(int call, Function<Context, CompletableFuture<?>> command) {
            TestWorld.Machine machine = world.machine("paused");
            machine.pauseAtCall(call);
            CompletableFuture<?> result = command.apply(machine.context());
            world.runUntil(() -> result.isDone() || machine.isPaused());
            return new Paused(world, machine, machine.isPaused());
        }

        void restoreAll() {
            restore(cluster);
            cluster.settle();
        }

        void backUpBeforeItHadAVolume() {
            cluster.add("c.example", null);
            define("c.example");
            archive.files().clear();
            backUp();
            replace("c.example", "of the deleted one");
        }

        void outlastTheNotes() {
            new DeletedVolumes(world.context("edge")).keepSweeping();
            world.setClockStep(ofHours(2));
            world.runFor(ofMinutes(2));
        }
    }
}
