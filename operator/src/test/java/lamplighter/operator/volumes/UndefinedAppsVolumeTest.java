package lamplighter.operator.volumes;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.LostApps;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.StatePage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The app has its volume from its box's image, so its row in the catalog does not say that it has a record to lose. */
class UndefinedAppsVolumeTest extends WithVolumes {
    private static final String APP = "plain.example";

    private AppVolume volume;

    @BeforeEach
    void itHasAVolumeAndNoBoxHasACopyOfItsRecord() {
        cluster.add(APP, null);
        world.await(Session.once(cluster.context, session -> {
            var app = new AppAtHand(session, cluster.changes, APP, null);
            return app.read()
                    .thenCompose(found -> {
                        AppVolume made = app.newVolume(found);
                        return app.amend((ref, _) ->
                                Optional.of(new DefinitionEdit.Replace(ref, Versions.NONE.withVolume(made))));
                    })
                    .thenCompose(_ -> app.read())
                    .thenCompose(found -> Replacing.stage(app, found, found.volume(), uploadOf("kept"), "undo-1"))
                    .thenCompose(Replacing::finish);
        }));
        volume = volumeOf(APP);
        assertThat(cluster.routed(APP).app().defined()).isFalse();
        world.runFor(ofMinutes(3));
        List.of("a", "b").forEach(cluster::shutDown);
    }

    @Test
    void aRecoveryGivesItBackWhenItsBindingIsLost() {
        world.erase(Binding.key(cluster.routed(APP).app().slot()));

        assertThat(cluster.recover().lostApps()).contains(APP);

        assertHasItsVolume(cluster);
    }

    @Test
    void andWhenItsPageIsLost() {
        losePages();

        cluster.recover();

        assertHasItsVolume(cluster);
    }

    @Test
    void soDoesAConfirmationWithNoRecovery() {
        losePages();
        cluster.startBoxes("c");

        world.await(LostApps.confirm(cluster.context, List.of(APP)));

        assertHasItsVolume(cluster);
    }

    @Test
    void aBackupHasItThoughItsPageIsLost() {
        losePages();
        backUp();

        TestCluster other = emptyBucket();
        restore(other);

        assertThat(text(other, APP)).isEqualTo("kept");
    }

    @Test
    void aDeletionTakesItAlong() {
        cluster.startBoxes("c");

        world.await(cluster.changes.deleteApp(APP));

        assertThat(world.await(Orphans.list(cluster.context))).isEmpty();
    }

    private void losePages() {
        world.keys(StatePage.PREFIX).forEach(world::erase);
        assertThat(versions(APP).status()).isEqualTo(Versions.Status.LOST);
    }

    private void assertHasItsVolume(TestCluster fleet) {
        assertThat(versions(APP).hasVolume(volume.id())).isTrue();
        assertThat(text(fleet, APP)).isEqualTo("kept");
    }
}
