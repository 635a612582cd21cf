package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import lamplighter.protocol.state.app.VolumeEdit;
import org.junit.jupiter.api.Test;

/** A run that is mounted with a checkpoint keeps its writes and folders only once output has waited for them. */
class ProvisionalMountTest extends WithMachine {
    private static final String LIST = "ls ..; cat *";

    @Test
    void aRunThatNothingHasLeftIsTakenBack() throws IOException {
        TestVolume volume = onTrial();
        volume.run("echo new >a; echo more >b");
        volume.close();

        assertThat(machine.open("shop").mount().run(LIST)).isEqualTo("data\nold");
    }

    @Test
    void aSaveThatNobodyAskedForLetsNoOutputPass() throws IOException {
        TestVolume volume = onTrial();
        volume.run("echo new >a");
        snapshot(volume, "manual-1");

        assertThat(volume.counters().saved()).isLessThan(volume.counters().written());
        volume.abandon();
        assertThat(machine.open("shop").mount().run(LIST)).isEqualTo("data\nold");
    }

    @Test
    void itsFirstOutputMakesEvenLaterWritesStay() throws IOException {
        TestVolume volume = onTrial();
        assertThat(volume.counters().saved()).isLessThan(volume.counters().written());
        volume.gate();
        volume.run("echo new >a");
        volume.close();

        assertThat(machine.open("shop").mount().run(LIST)).isEqualTo("assets\ndata\nnew");
    }

    private TestVolume onTrial() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run("echo old >a");
        snapshot(volume.unmount(), "deploy-2");
        volume.root = Files.createTempDirectory(machine.folder, "mount");
        volume.send(new ToKeeper.Mount(
                volume.handle,
                volume.sandbox.namespace(),
                null,
                volume.root.toString(),
                volume.sandbox.ids,
                List.of(new ToKeeper.Folder("/assets", null), new ToKeeper.Folder("/data", null)),
                volume.user,
                volume.quota,
                volume.lazy,
                "deploy-2",
                null));
        volume.next(FromKeeper.Mounted.class);
        return volume;
    }

    private static void snapshot(TestVolume volume, String id) {
        volume.send(new ToKeeper.Edit(volume.handle, VolumeEdit.taking(id)));
        volume.next(FromKeeper.Edited.class);
    }
}
