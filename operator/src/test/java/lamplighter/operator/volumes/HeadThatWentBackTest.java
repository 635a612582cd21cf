package lamplighter.operator.volumes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.catalog.AppRow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The owner's beat says that the volume had come further than its head has. The app's record does not. */
class HeadThatWentBackTest extends WithVolumes {
    private AppVolume behind;

    @BeforeEach
    void theStoreForgetsSaves() {
        backUp();
        behind = volumeOf(SHOP);
        AppRow app = cluster.routed(SHOP).app();
        var reached = VolumeMark.of(behind.savedUpTo(behind.mark() + 20));
        var load =
                new AppLoad(SHOP, app.id(), app.slot(), 1, 0, 0, Resources.NONE, 0, false, null, null, null, reached);
        List.of("a", "b").forEach(box -> cluster.loads.put(box, List.of(load)));
        world.runFor(ofSeconds(30));
    }

    @Test
    void anExportIsRefusedAndTheReportSaysWhy() {
        assertThatThrownBy(() -> text(SHOP)).hasMessageContaining("went back");
        assertThat(world.await(VolumeReport.of(cluster.context, SHOP)).damage()).contains("went back");
    }

    @Test
    void aBackupNamesTheLoss() {
        archive.files().clear();

        assertThat(backUp().lostApps()).containsExactly(SHOP);
    }

    @Test
    void anImportMakesAVolumeThatABoxWouldOpen() {
        replace(SHOP, "imported");

        assertThat(volumeOf(SHOP).id()).isNotEqualTo(behind.id());
        assertThat(text(SHOP)).isEqualTo("imported");
    }

    @Test
    void soDoesARestoreOfTheApp() {
        restoreApp(SHOP);

        assertThat(volumeOf(SHOP).id()).isNotEqualTo(behind.id());
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
    }
}
