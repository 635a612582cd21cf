package lamplighter.operator.volumes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import lamplighter.operator.Session;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.DefinitionEdit;
import org.junit.jupiter.api.Test;

/** An interrupted {@code restore --app} of an app that has no definition, in a format that has no status for a restore. */
class UndefinedAppsRestoreTest extends WithVolumes {
    private static final String APP = "plain.example";

    UndefinedAppsRestoreTest() {
        super(TestCluster.ofFormat(Format.V4, 1, 2));
        cluster.add(APP, null);
    }

    @Test
    void aSetDoesNotStartItWithOneTimesFilesAndAnothersState() {
        write("first");
        cluster.commit(APP, "first");
        backUp();
        write("later");
        cluster.commit(APP, "later");
        interruptRestoreOf(APP, 1);
        assertThat(text(APP)).isEqualTo("first");

        assertThatThrownBy(() -> define(APP)).hasMessageContaining("is being restored");

        assertThat(versions(APP).mayRun()).isFalse();
        restoreApp(APP);
        assertThat(cluster.state(APP)).isEqualTo("first");
        define(APP);
    }

    /** A recovery or a backup would take the missing record for a loss, or for a deletion. */
    @Test
    void theCatalogNeverSaysThatItHasARecordWhichItLacks() {
        cluster.commit(APP, "first");
        backUp();
        for (int calls = 1; !cluster.routed(APP).app().defined(); calls++) {
            assertThat(interrupt(calls, context -> restoringApp(context, APP, APP)))
                    .isTrue();
        }

        assertThat(world.await(AppReport.ofApp(cluster.context, APP)).state().isDefined())
                .isTrue();
    }

    /** Into a volume such as its box's image gives it. */
    private void write(String text) {
        world.await(Session.once(cluster.context, session -> {
            var app = new AppAtHand(session, cluster.changes, APP, null);
            return app.amend((ref, state) -> Optional.<DefinitionEdit>of(new DefinitionEdit.Replace(
                                    ref,
                                    Versions.NONE.withVolume(
                                            new AppVolume(AppVolume.newId(ref.id(), cluster.context), null, 0))))
                            .filter(_ -> state.versions().volume() == null))
                    .thenCompose(_ -> app.read())
                    .thenCompose(found -> Replacing.stage(app, found, found.volume(), uploadOf(text), "undo-" + text))
                    .thenCompose(Replacing::finish);
        }));
    }
}
