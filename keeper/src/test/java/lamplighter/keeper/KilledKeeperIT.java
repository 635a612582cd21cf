package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KilledKeeperIT {
    @Test
    void itDiesWhileItWaitsForItsOwnMountAndItsAppGoesOn(@TempDir Path data) throws IOException {
        try (var store = new StoreProcess(data);
                var machine = store.newMachine()) {
            // A volume that is not opened takes 16 MiB, and then lets the write-back wait.
            TestVolume volume = machine.load("shop", 0).mount();
            Sandbox.Script app = volume.start("""
                    truncate -s 24M a
                    python3 -uc "import mmap, os; m = mmap.mmap(os.open('a', os.O_RDWR), 0); m[:] = os.urandom(len(m)); m.close()"
                    """);
            Machine.await("it has mapped the file", () -> volume.counters().nextWriteBack() > 0);
            Machine.await("it is full", () -> volume.status().bytes() >= 15 << 20);
            long writeBack = volume.counters().nextWriteBack();
            volume.send(new ToKeeper.Save(volume.handle, 0));
            volume.status();
            assertThat(volume.counters().writtenBack()).isLessThan(writeBack);

            Process keeper = ((KeeperProcess) machine.keeper).process;
            keeper.toHandle().destroyForcibly();

            app.exitCode();
            Machine.await("the keeper has gone", () -> !keeper.isAlive());
        }
    }
}
