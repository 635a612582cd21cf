package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import lamplighter.operator.Progress;
import lamplighter.operator.backup.AppRestore;
import lamplighter.operator.backup.Archive;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.state.app.Versions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppSuspensionTest extends DefinedFleet {
    private final Archive archive = new ArchiveInMemory(new TreeMap<>());

    @Test
    void itIsNoVersionAndNoDeployIsTried() {
        deploy("command=v1");
        deploy("command=v2");
        Versions before = stored();

        suspend();

        assertThat(stored().withSuspension(null)).isEqualTo(before);
        assertThatThrownBy(() -> deploy("command=v3")).hasMessageContaining("is suspended");
        assertThatThrownBy(() -> world.await(definitions.rollback(SHOP, LIMIT))).hasMessageContaining("is suspended");
        world.await(definitions.resume(SHOP));
        assertThat(world.await(definitions.rollback(SHOP, LIMIT))
                        .versions()
                        .current()
                        .command())
                .hasValue("v1");
    }

    /** The app has never been defined, so the suspension is all that its slot has of it. */
    @ParameterizedTest
    @ValueSource(strings = {"set", "move", "import", "restore", "recover", "lost catalog"})
    void itOutlasts(String meanwhile) {
        suspend();

        switch (meanwhile) {
            case "set" -> set("command=v1", "always-on=on");
            case "move" -> moveShop();
            case "import" -> {
                world.await(cluster.changes.remove(List.of(SHOP), Progress.NONE));
                cluster.add(SHOP, SHOP);
            }
            case "restore" -> {
                world.await(Backup.run(cluster.context, archive, Progress.NONE));
                world.await(Restore.run(cluster.context, archive, RiderPolicy.USUAL, Progress.NONE));
            }
            case "recover" -> cluster.recover();
            default -> {
                world.keys("catalog/").forEach(world::erase);
                cluster.recover();
            }
        }
        cluster.settle();

        assertThat(stored().isSuspended()).isTrue();
        assertThat(cluster.catalog().app(SHOP).defined()).isTrue();
    }

    @Test
    void restoringOneAppNeitherResumesNorSuspendsIt() {
        deploy("command=v1");
        world.await(Backup.run(cluster.context, archive, Progress.NONE));
        suspend();
        restoreShop(archive);
        assertThat(stored().isSuspended()).isTrue();

        var later = new ArchiveInMemory(new TreeMap<>());
        world.await(Backup.run(cluster.context, later, Progress.NONE));
        world.await(definitions.resume(SHOP));
        restoreShop(later);
        assertThat(stored().isSuspended()).isFalse();

        world.await(cluster.changes.deleteApp(SHOP));
        restoreShop(later);
        assertThat(stored().isSuspended())
                .as("a deleted app, as its backup has it")
                .isTrue();
    }

    @Test
    void aLateRepeatChangesNothingEvenIfItsFirstCallDidNot() {
        world.await(given(null, "paid").resume(SHOP));
        String seen = tag();
        world.await(given(seen, "abuse").suspend(SHOP));

        assertThat(world.await(given(null, "paid").resume(SHOP)).versions().isSuspended())
                .isTrue();
        assertThatThrownBy(() -> world.await(given(seen, null).resume(SHOP))).hasMessageContaining("precondition");
        assertThatThrownBy(() -> world.await(given(null, "abuse").resume(SHOP))).hasMessageContaining("another change");
        assertThat(stored().isSuspended()).isTrue();

        world.await(given(tag(), null).resume(SHOP));
        world.await(given(seen, "abuse").suspend(SHOP));
        assertThat(stored().isSuspended()).isFalse();
    }

    @Test
    void aCommandThatIsKilledAtAnyStepIsFinishedByItsRepeat() {
        boolean hadEnded = false;
        for (int millis = 0; !hadEnded; millis += 3) {
            String name = "new-" + millis;
            cluster.add(name + ".example", name);
            TestWorld.Machine killed = world.machine(name);
            var first = definitionsOf(killed.context()).suspend(name);
            world.runFor(Duration.ofMillis(millis));
            hadEnded = first.isDone();
            killed.kill();

            world.await(definitions.suspend(name));

            AppReport report = world.await(AppReport.ofApp(cluster.context, name));
            assertThat(report.versions().isSuspended()).isTrue();
            assertThat(report.app().defined()).isTrue();
        }
    }

    @Test
    void itIsNotReportedForWantOfABox() {
        set("pools=nowhere");
        cluster.settle();
        assertThat(cluster.status().allWell()).isFalse();

        suspend();

        assertThat(cluster.status().allWell()).isTrue();
        assertThat(cluster.explain(SHOP).whyDark()).isNull();
        assertThat(world.await(Listing.read(cluster.context, entry -> entry.whyDark() != null, Progress.NONE))
                        .hostnames())
                .isEmpty();
    }

    @Test
    void format3RefusesIt() {
        var old = TestCluster.ofFormat3(1, 2);
        old.add(SHOP, SHOP);

        assertThatThrownBy(() -> old.world.await(definitionsOf(old.context).suspend(SHOP)))
                .hasMessageContaining("needs format 4");
    }

    private void suspend() {
        assertThat(world.await(definitions.suspend(SHOP)).versions().isSuspended())
                .isTrue();
    }

    private void restoreShop(Archive from) {
        world.await(new AppRestore(from, SHOP, Progress.NONE)
                .run(cluster.context, new HostChanges(cluster.context), SHOP, false, false));
    }

    private String tag() {
        return AppDefinitions.tagOf(cluster.routed(SHOP).app().ref(), stored());
    }
}
