package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import lamplighter.keeper.FromKeeper.Cause;
import lamplighter.node.BootClock;
import org.junit.jupiter.api.Test;

/** What the gates rely on: the counters, saves, the lease, and early runs. */
class GatesTest extends WithMachine {
    @Test
    void everyKindOfChangeHoldsRepliesAndNoReadDoes() {
        TestVolume volume = machine.open("shop").mount();
        for (String change : List.of(
                "touch a",
                "echo x >>a",
                "truncate -s 9 a",
                "chmod 600 a",
                "chown 5 a",
                "touch -d 2001-01-01 a",
                "fallocate -l 9000 a",
                "fallocate -p -l 1 a",
                "ln a b",
                "ln -s a c",
                "mkfifo d",
                "mkdir e",
                "mv b e/",
                "rm e/b",
                "rmdir e",
                "echo x >alone-shm",
                "touch a-wal")) {
            long before = volume.counters().written();
            volume.run(change);
            assertThat(volume.counters().written()).as(change).isGreaterThan(before);
        }
        long written = volume.counters().written();

        volume.run("cat a c; ls -lR; df .; flock a true; chmod 600 a; chown 5 a; ! mkdir a");

        assertThat(volume.counters().written()).isEqualTo(written);
    }

    @Test
    void theCountersHaveTheMarkOfTheSaveThatTheyShow() {
        TestVolume volume = machine.open("shop").mount();
        volume.run("touch a");
        volume.gate();
        long first = volume.counters().mark();

        volume.run("touch b");
        volume.gate();

        assertThat(first).isGreaterThan(1);
        assertThat(volume.counters().mark()).isGreaterThan(first);
    }

    @Test
    void storesIntoAMappingHoldOutputOnceTheyAreSynced() {
        TestVolume volume = machine.open("shop").mount();
        volume.run("head -c 8192 /dev/zero >a; sync a .");
        long before = volume.counters().written();

        Sandbox.Script app = volume.start("""
                python3 -uc "import mmap, signal; f = open('a', 'r+b'); m = mmap.mmap(f.fileno(), 0); m[0] = 1
                m.flush(); print('synced'); signal.pause()"
                """);
        Machine.await("it has synced", () -> app.printed().equals("synced"));

        assertThat(volume.counters().written()).isGreaterThan(before);
    }

    @Test
    void lazyFilesHoldNoReplyAndAreSavedUnasked() throws IOException {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log", "/data/cache");
        volume.mount().gate();
        long written = volume.counters().written();

        volume.run("echo one >app.log; mkdir -p cache/a; echo two >cache/a/b; mv app.log old.log");

        assertThat(volume.counters().written()).isEqualTo(written);
        Machine heir = newMachine(bucket);
        Machine.await("an heir would find them", () -> {
            TestVolume seen = heir.load("shop", 1).mount();
            String found = seen.run("cat old.log cache/a/b 2>&1 || true");
            seen.abandon();
            return found.equals("one\ntwo");
        });
        volume.run("mv cache/a kept");
        assertThat(volume.counters().written()).isGreaterThan(written);
    }

    @Test
    void lazyFilesHoldOutputOnceTheyAreSynced() {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log");
        volume.mount();
        for (String change : List.of(
                "echo x >a.log; sync a.log",
                "echo x >>a.log; sync --data a.log",
                "mv a.log b.log; sync .",
                "echo x | dd of=b.log oflag=dsync conv=notrunc",
                "echo x | dd of=b.log oflag=sync conv=notrunc",
                "mkdir folder.log",
                "echo x >folder.log/a")) {
            long before = volume.counters().written();
            volume.run(change);
            assertThat(volume.counters().written()).as(change).isGreaterThan(before);
        }
    }

    @Test
    void nothingIsSavedUntilTheBucketHasAnswered() {
        TestVolume volume = machine.open("shop").mount();
        bucket.hold(HEAD_PUT);
        volume.run("echo x >a; sync a");
        long written = volume.counters().written();

        volume.send(new ToKeeper.Save(volume.handle, written));
        Machine.await("the head is sent", () -> bucket.held() > 0);
        volume.run("echo y >b");
        assertThat(volume.counters().saved()).isLessThan(written);

        bucket.release();
        volume.awaitSaved(written);
    }

    @Test
    void noHeadIsWrittenOutsideTheLease() {
        TestVolume volume = machine.open("shop").mount();
        volume.gate();
        machine.keeper.obey(new ToKeeper.Lease(BootClock.now().nanos()));
        long puts = bucket.count(HEAD_PUT);

        volume.run("echo x >a");
        volume.send(new ToKeeper.Save(volume.handle, Long.MAX_VALUE));
        // Each of these passes through the volume's queue, so by the last the save has been cut.
        volume.status();
        volume.status();
        volume.status();

        assertThat(bucket.count(HEAD_PUT)).isEqualTo(puts);
        machine.keeper.obey(new ToKeeper.Lease(Long.MAX_VALUE));
        volume.gate();
        assertThat(bucket.count(HEAD_PUT)).isEqualTo(puts + 1);
    }

    @Test
    void theLastSaveHasLazyFilesAndMappedPages() {
        TestVolume volume = machine.open("shop");
        volume.lazy = List.of("*.log");
        volume.mount().run("""
                echo lazy >a.log
                printf ...... >mapped
                python3 -c "import mmap, os; m = mmap.mmap(os.open('mapped', os.O_RDWR), 0); m[:] = b'mapped'; os._exit(0)"
                """);

        long mark = volume.close().mark();

        machine.loseCache();
        assertThat(machine.load("shop", mark).open().mount().run("cat a.log mapped"))
                .isEqualTo("lazy\nmapped");
    }

    @Test
    void aVolumeThatStayedOpenIsMountedAgainWithNoRequest() throws IOException {
        TestVolume volume = machine.open("shop").mount();
        String sum = volume.run("head -c 3000000 /dev/urandom >a; sha1sum a");
        volume.unmount();
        bucket.hold(_ -> true);

        volume.sandbox = machine.newSandbox();

        assertThat(volume.mount().run("sha1sum a")).isEqualTo(sum);
    }

    @Test
    void aVolumeIsSavedThoughItsNamespaceHasGone() throws IOException {
        TestVolume volume = machine.open("shop");
        volume.sandbox = machine.newSandbox();
        volume.mount().run("echo x >a");

        volume.sandbox.close();
        volume.send(new ToKeeper.Unmount(volume.handle));

        long changes = volume.next(FromKeeper.Unmounted.class).changes();
        assertThat(changes).isEqualTo(volume.counters().written());
        volume.next(FromKeeper.Saved.class, saved -> saved.changes() >= changes);
    }

    @Test
    void anOwnerThatWasReplacedConfirmsNothingMore() throws IOException {
        TestVolume old = machine.open("shop").mount();
        Counters counters = old.counters();
        old.gate();
        TestVolume heir = newMachine(bucket).open("shop");

        old.run("echo late >a || true"); // A save that nobody asked for may end it first.
        old.send(new ToKeeper.Save(old.handle, counters.written()));

        assertThat(old.end().cause()).isEqualTo(Cause.SUPERSEDED);
        assertThat(counters.written()).isGreaterThan(counters.saved());
        assertThat(heir.mount().run("ls")).isEmpty();
    }

    @Test
    void anEarlyRunSavesNothingUntilTheVolumeIsOpened() throws IOException {
        TestVolume owner = machine.open("shop").mount();
        owner.run("echo old >a");
        owner.close();
        var stored = bucket.objects();
        TestVolume early = newMachine(bucket).load("shop", 1).mount();

        var script = early.start("cat a; head -c 30000000 /dev/zero >b");
        Machine.await("it has filled its memory", () -> early.status().bytes() >= 16 << 20);
        early.send(new ToKeeper.Save(early.handle, Long.MAX_VALUE));

        assertThat(early.status().bytes()).isLessThan(18 << 20);
        assertThat(early.counters().saved()).isNegative();
        assertThat(bucket.objects()).isEqualTo(stored);
        early.open();
        assertThat(script.result()).isEqualTo("old");
        early.close();
        assertThat(machine.open("shop").mount().run("tr -d '\\0' <b; wc -c <b")).isEqualTo("30000000");
    }

    @Test
    void aHeldVolumeIsOpenedButSavedOnlyOnceItIsReleased() {
        TestVolume owner = machine.open("shop").mount();
        owner.run("echo old >a");
        owner.close();

        TestVolume lost = heldAfter("echo lost >a");
        lost.send(new ToKeeper.Unmount(lost.handle));
        lost.next(FromKeeper.Unmounted.class);
        assertThat(lost.counters().saved()).isNegative();
        lost.send(new ToKeeper.Abandon(lost.handle));
        lost.end();

        TestVolume adopted = heldAfter("echo adopted >>a");
        adopted.send(new ToKeeper.Hold(adopted.handle, false));
        assertThat(adopted.next(FromKeeper.Saved.class).changes()).isPositive();
        assertThat(machine.open("shop").mount().run("cat a | xargs")).isEqualTo("old adopted");
    }

    private TestVolume heldAfter(String script) {
        TestVolume early = machine.load("shop", 1);
        early.send(new ToKeeper.Hold(early.handle, true));
        early.mount().run(script);
        early.open().send(new ToKeeper.Save(early.handle, Long.MAX_VALUE));
        return early;
    }

    @Test
    void anEarlyRunMayEmptyWholeObjects() {
        TestVolume owner = machine.open("shop").mount();
        owner.run("head -c 2000000 /dev/urandom >old");
        owner.close();
        TestVolume early = machine.load("shop", 1).mount();
        String sum = early.run(": >old; head -c 2000000 /dev/urandom >new; sha1sum *");

        early.open().close();

        machine.loseCache();
        assertThat(machine.open("shop").mount().run("sha1sum *")).isEqualTo(sum);
    }

    @Test
    void aVolumeIsLoadedAndMountedWhileItIsBeingOpened() {
        TestVolume owner = machine.open("shop").mount();
        owner.run("echo old >a");
        owner.close();
        bucket.hold(_ -> true);
        TestVolume heir = machine.load("shop", 1);
        heir.send(new ToKeeper.Open(heir.handle, 1, 1, null));
        heir.askToMount();
        heir.status();

        bucket.releaseFirst();

        heir.next(FromKeeper.Mounted.class);
        assertThat(heir.run("cat a")).isEqualTo("old");
        bucket.release();
        heir.next(FromKeeper.Opened.class);
    }

    @Test
    void anEarlyRunEndsIfTheVolumeChangedAndAStandbyJustLoadsItAgain() throws IOException {
        TestVolume owner = machine.open("shop").mount();
        owner.run("echo old >a");
        owner.gate();
        TestVolume early = newMachine(bucket).load("shop", 1).mount();
        TestVolume standby = newMachine(bucket).load("shop", 1);
        standby.next(FromKeeper.Loaded.class);
        early.run("echo early >b");
        owner.run("echo new >a");
        owner.gate();

        early.send(new ToKeeper.Open(early.handle, 1, 0, null));

        assertThat(early.end().cause()).isEqualTo(Cause.OUTDATED);
        assertThat(standby.open().mount().run("cat *")).isEqualTo("new");
    }
}
