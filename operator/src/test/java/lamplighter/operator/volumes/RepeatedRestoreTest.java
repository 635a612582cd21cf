package lamplighter.operator.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.operator.backup.AppRestore;
import lamplighter.volume.Retention;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which snapshot {@code restore --app} names as the volume from before, when it is not the first try. */
class RepeatedRestoreTest extends WithVolumes {
    @BeforeEach
    void theVolumeHasChangedSinceTheBackup() {
        backUp();
        replace(SHOP, "real");
    }

    @Test
    void aRepeatNamesWhatItsFirstTryReplaced() {
        interruptOnceItHasReplacedTheVolume();

        assertHolds(restoreApp(SHOP).undo(), "real");
    }

    @Test
    void manyRepeatsDoNotCrowdThatSnapshotOut() {
        for (int tries = 0; tries <= Retention.UNDO.kept(); tries++) {
            interruptOnceItHasReplacedTheVolume();
        }

        assertHolds(restoreApp(SHOP).undo(), "real");
    }

    @Test
    void aRepeatNamesNoneIfTheVolumeWasDeletedWithItsApp() {
        world.await(cluster.changes.deleteApp(SHOP));
        interruptRestoreOf(SHOP, 2); // The first write makes an empty volume.
        assertThat(versions(SHOP).isBeingRestored()).isTrue();

        assertThat(restoreApp(SHOP).undo()).isNull();
    }

    @Test
    void aRestoreAfterOneThatLetTheAppRunNamesBoth() {
        String first = restoreApp(SHOP).undo();
        replace(SHOP, "written since");

        AppRestore.Result second = restoreApp(SHOP);

        assertThat(second.earlierUndo()).isEqualTo(first);
        assertHolds(second.undo(), "written since");
        assertHolds(first, "real");
    }

    private void assertHolds(String snapshot, String text) {
        assertThat(text(SHOP)).isNotEqualTo(text);
        world.await(commands(SHOP).restore(snapshot));
        assertThat(text(SHOP)).isEqualTo(text);
    }

    private void interruptOnceItHasReplacedTheVolume() {
        interruptRestoreOf(SHOP, 1);
        assertThat(versions(SHOP).mayRun()).isFalse();
        assertThat(text(SHOP)).isEqualTo("first of " + SHOP);
    }
}
