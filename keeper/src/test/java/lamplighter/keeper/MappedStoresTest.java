package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.tree.Quota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an app stores into a mapping is kept like a write, though it never calls {@code msync}. */
class MappedStoresTest extends WithMachine {
    private static final String MAP = "f = os.open('a', os.O_RDWR); m = mmap.mmap(f, 0); ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                MAP + "m[:3] = b'new'",
                MAP + "os.close(f); os.rename('a', 'b'); os.link('b', 'a'); m[:3] = b'new'",
                "r = open('a', 'rb'); r.read(); " + MAP + "m[:3] = b'new'",
                "os.rename('a', 'a.log'); m = mmap.mmap(os.open('a.log', os.O_RDWR), 0); m[:3] = b'new'; os.rename('a.log', 'a')"
            })
    void outputWaitsForThem(String code) throws IOException {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log");
        volume.mount().run("printf old >a");
        startAndHold(volume, code);

        volume.gate();

        assertThat(heirSees()).isEqualTo("new");
    }

    @Test
    void soDoesAPacket() throws IOException {
        Path home = machine.sandbox.home;
        Path root = Files.createDirectory(machine.folder.resolve("mount"));
        Sandbox.Script app = machine.sandbox.start(home, """
                mkfifo go
                exec unshare --net sh -ec '
                ip link add near type veth peer far; ip address add 192.0.2.1/24 dev near; ip link set near up; ip link set far up
                echo $$; cat go; cd %s/data
                python3 -c "import mmap, os, signal, socket; $0; socket.socket(type=socket.SOCK_DGRAM).sendto(m, $1); signal.pause()"
                ' "%s" "('192.0.2.2', 9)"
                """.formatted(root, MAP + "m[:3] = b'new'"));
        Machine.await("it has a network", () -> !app.printed().isEmpty());
        TestVolume volume = machine.open("shop").mount();
        volume.run("printf old >a");
        volume.unmount();
        volume.send(new ToKeeper.Mount(
                volume.handle,
                machine.sandbox.namespace(),
                "/proc/" + Long.parseLong(app.printed()) + "/ns/net",
                root.toString(),
                machine.sandbox.ids,
                volume.folders,
                volume.user,
                volume.quota,
                volume.lazy));
        volume.next(FromKeeper.Mounted.class);

        machine.sandbox.run(": >go");

        volume.awaitSaved(volume.next(FromKeeper.Wanted.class).changes());
        assertThat(heirSees()).isEqualTo("new");
    }

    @Test
    void aSnapshotHasThem() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run("printf old >a");
        startAndHold(volume, MAP + "m[:3] = b'new'");

        volume.send(new ToKeeper.Edit(volume.handle, VolumeEdit.taking("manual-1")));
        volume.next(FromKeeper.Edited.class);

        assertThat(heirSees()).isEqualTo("new");
    }

    @Test
    void noSaveHasALaterWriteWithoutThem() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        volume.run("printf old >a");
        startAndHold(volume, MAP + "m[:3] = b'new'; os.mkdir('later')");
        long later = volume.counters().written();

        volume.next(FromKeeper.Saved.class, saved -> saved.changes() >= later);

        assertThat(heirSees()).isEqualTo("new");
    }

    @Test
    void aSaveShowsOneMomentOfAnAppThatKeepsStoring() throws IOException {
        try (var cgroup = new AppCgroup()) {
            countAndSave(cgroup);
        }
    }

    private void countAndSave(AppCgroup cgroup) throws IOException {
        TestVolume volume = machine.open("shop");
        volume.cgroup = cgroup.folder.toString();
        volume.mount();
        Sandbox.Script app = volume.start("""
                truncate -s 8 a b
                python3 -uc "
                import mmap, os
                a, b = (memoryview(mmap.mmap(os.open(name, os.O_RDWR), 0)).cast('Q') for name in 'ab')
                a[0] = b[0] = 1
                print('counting')
                while True:
                    a[0] += 1
                    b[0] += 1"
                """);
        Machine.await("it counts", () -> app.printed().equals("counting"));
        cgroup.take(app.process().toHandle());

        for (int i = 0; i < 200; i++) {
            volume.gate();
            TestVolume heir = machine.load("shop", 1).mount();
            String lead = heir.run("echo $(($(od -An -tu8 a) - $(od -An -tu8 b)))");
            heir.abandon();
            assertThat(lead).isIn("0", "1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "f = os.open('a', os.O_RDWR); os.pread(f, 3, 0); os.pwrite(f, b'new', 0)",
                "m = mmap.mmap(os.open('a', os.O_RDONLY), 0, prot=mmap.PROT_READ); m[0]",
                "m = mmap.mmap(os.open('a.log', os.O_RDWR), 0); m[0] = 1",
                "import sqlite3; d = sqlite3.connect('db'); d.executescript('pragma journal_mode=wal; create table t(x); select * from t')"
            })
    void otherAppsWaitForNoWriteBack(String code) {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log");
        volume.mount().run("printf old | tee a a.log");

        startAndHold(volume, code);

        assertThat(volume.counters().nextWriteBack()).isZero();
    }

    @Test
    void aStoreThatWasUndoneCostsNoSaveAndAWriteBackSyncsNoLazyFile() {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log");
        volume.mount().run("printf old >a");
        volume.gate();
        long written = volume.counters().written();
        startAndHold(volume, MAP + "m[:3] = b'new'; m[:3] = b'old'; os.mknod('b.log')");

        volume.gate();

        assertThat(volume.counters().writtenBack()).isPositive();
        assertThat(volume.counters().written()).isEqualTo(written);
    }

    @Test
    void outputThatFollowsStoresWhichAnUnmountHasLostNeverPasses() {
        TestVolume volume = machine.open("shop").mount();
        volume.run("printf old >a");
        startAndHold(volume, MAP + "m[:3] = b'new'");

        volume.unmount();
        long awaited = volume.counters().nextWriteBack();
        volume.send(new ToKeeper.Save(volume.handle, 0));
        volume.status();

        assertThat(volume.counters().writtenBack()).isLessThan(awaited);
    }

    @Test
    void storesThatDoNotFitEndTheVolumeAndAreNeverConfirmed() {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(1 << 20, 10);
        Counters counters = volume.counters();
        volume.mount().run("truncate -s 4M a");

        volume.start("python3 -c \"import mmap, os; " + MAP + "m[:] = os.urandom(len(m))\"")
                .exitCode();
        volume.send(new ToKeeper.Close(volume.handle));

        assertThat(volume.end().cause()).isEqualTo(FromKeeper.Cause.FAILED);
        assertThat(volume.end().reason()).contains("does not fit its volume-size");
        assertThat(counters.written()).isGreaterThan(counters.saved());
    }

    @Test
    void theKernelKeepsOnlyAFewSecondsOfThem() throws IOException {
        String device = machine.open("shop").mount().run("stat -c %Hd:%Ld .");

        String most = Files.readString(Path.of("/sys/class/bdi", device, "max_bytes"));

        // The kernel keeps it as a share of the machine's limit, which follows the free memory.
        assertThat(Long.parseLong(most.strip())).isLessThan(64 << 20);
    }

    @Test
    void newStoresWaitForASlowWriteBackAndNoLonger() {
        TestVolume volume = machine.open("shop").mount();
        File limit = Path.of("/sys/class/bdi", volume.run("truncate -s 128M a; stat -c %Hd:%Ld ."), "max_bytes")
                .toFile();
        bucket.hold(request -> request.startsWith("PUT "));
        Sandbox.Script app = volume.start("python3 -uc \"import mmap, os, signal; " + MAP
                + "[m.write(os.urandom(1 << 20)) for _ in range(128)]; print('done'); signal.pause()\"");

        Machine.await("no more pages may be changed", () -> contentOf(limit).equals("0\n"));

        bucket.release();
        Machine.await("it has stored all", () -> app.printed().equals("done"));
        volume.gate();
        Machine.await("pages may be changed again", () -> !contentOf(limit).equals("0\n"));
    }

    private static void startAndHold(TestVolume volume, String code) {
        Sandbox.Script app =
                volume.start("python3 -uc \"import mmap, os, signal; " + code + "; print('done'); signal.pause()\"");
        Machine.await(
                "it has said so",
                () -> app.printed().equals("done") || !app.process().isAlive());
        assertThat(app.printed()).isEqualTo("done");
    }

    private String heirSees() throws IOException {
        return newMachine(bucket).load("shop", 1).mount().run("cat a");
    }
}
