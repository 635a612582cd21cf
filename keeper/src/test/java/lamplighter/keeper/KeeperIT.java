package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeeperIT {
    @Test
    void theLargestTreeThatItAcceptsCanBeWrittenWholeWithinItsHeap(@TempDir Path data) throws IOException {
        try (var store = new StoreProcess(data);
                var machine = store.newMachine("-Xmx116m")) {
            TestVolume volume = machine.open("shop").mount();
            String links = volume.run("""
                    python3 -c "
                    import contextlib, os
                    with contextlib.suppress(OSError):
                        for n in range(20000): os.symlink('y' * 4000, str(n))
                    for name in os.listdir(): os.utime(name, follow_symlinks=False)
                    print(len(os.listdir()))"
                    """);
            volume.gate();
            volume.run("touch -h *");

            assertThat(volume.close().cause()).isEqualTo(FromKeeper.Cause.CLOSED);
            assertThat(machine.open("shop").mount().run("ls | wc -l")).isEqualTo(links);
        }
    }

    @Test
    void itEndsWithItsParentAndAnotherServesWhatWasConfirmed(@TempDir Path data) throws IOException {
        try (var store = new StoreProcess(data);
                var first = store.newMachine();
                var heir = store.newMachine()) {
            TestVolume volume = first.open("shop").mount();
            Process keeper = ((KeeperProcess) first.keeper).process;
            keeper.toHandle().destroy();
            String sum =
                    volume.run("head -c 5000000 /dev/urandom >big; python3 ~/bank.py move db wal 2 20; sha1sum big");
            volume.gate();

            keeper.getOutputStream().close();

            assertThat(keeper.onExit().join().exitValue()).isZero();
            assertThat(first.sandbox.run("cat " + volume.data() + "/big 2>&1 || true"))
                    .contains("not connected");
            assertThat(heir.open("shop").mount().run("sha1sum big; python3 ~/bank.py audit db"))
                    .isEqualTo(sum + "\n40");
        }
    }
}
