package lamplighter.e2e.containers;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import lamplighter.e2e.Daemon;
import lamplighter.keeper.Counters;
import lamplighter.keeper.FromKeeper;
import lamplighter.runner.process.Program;
import lamplighter.runner.run.Ending;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guard's part in volumes: it starts the keeper, mounts for each run, and stays in charge whatever the keeper does. */
class VolumeMountsIT {
    private VolumeBox box;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        box = new VolumeBox(dir);
    }

    @AfterEach
    void stop() throws IOException {
        box.close();
    }

    @Test
    void foldersBeginAsTheImageHasThemAndKeepTheirOwnersInEveryLaterContainer() throws IOException {
        TestImages.sh("""
                cd $1; umask 22; mkdir -p srv/db var etc; echo seed >srv/db/a; chown -R 70:71 srv/db; chmod 700 srv/db
                ln -s /srv var/lib; ln -s /root out; echo app:x:1000:1000::/:/bin/sh >etc/passwd; echo app:x:1000: >etc/group
                """, box.image);
        assertThat(box.keeper()).as("a box that needs no keeper has none").isEmpty();
        String[] folders = {"/var/lib/db", "/new/inner", "/new", "/out"};
        VolumeBox.Volume volume = box.open("shop");
        VolumeBox.Container first = volume.start(folders);

        assertThat(first.sh("stat -c '%u:%g %a' /var/lib/db /var/lib/db/a; cat /var/lib/db/a; ls -A /out/"))
                .isEqualTo("70:71 700\n70:71 644\nseed");
        assertThat(first.sh("""
                rm /var/lib/db/a; echo lost >/elsewhere; chown app:app /new/inner
                su app -c 'echo kept >/new/inner/b; touch /new/c'""")).isEqualTo("touch: /new/c: Permission denied");
        first.kill();
        volume.close();
        box.loseCache();

        assertThat(box.open("shop")
                        .start(folders)
                        .sh("ls /var/lib/db; test -e /elsewhere || stat -c %u:%g /new/inner/b; cat /new/inner/b"))
                .isEqualTo("1000:1000\nkept");
    }

    @Test
    void aRefusedMountEndsTheRunAndLeavesTheVolumeUsable() throws IOException {
        TestImages.sh("mkdir $1/data; head -c 3000000 /dev/zero >$1/data/big", box.image);
        VolumeBox.Volume volume = box.open("shop");
        volume.quotaBytes = 1 << 20;

        Ending ending = volume.start("/data").end();

        assertThat(ending.kind()).isEqualTo(Ending.Kind.UNAVAILABLE);
        assertThat(ending.why()).contains("does not fit its quota");
        assertThat(volume.start("/bin/sh").end().why()).contains("cannot have a volume at /bin/sh");
        volume.quotaBytes = 8 << 20;
        assertThat(volume.start("/data").sh("wc -c </data/big")).isEqualTo("3000000");
    }

    @Test
    void aKeeperThatDiesOrHangsEndsItsRunsAndAnotherTakesOver() throws IOException {
        for (String signal : List.of("KILL", "STOP")) {
            VolumeBox.Volume volume = box.open("shop");
            VolumeBox.Container container = volume.start("/data");
            container.sh("echo " + signal + " >>/data/log");
            volume.gate();
            Counters counters = volume.counters();

            Daemon.signal(signal, List.of(box.keeper().orElseThrow()));

            assertThat(container.end().kind()).isEqualTo(Ending.Kind.INTERRUPTED);
            assertThat(volume.end().cause()).isEqualTo(FromKeeper.Cause.FAILED);
            await().atMost(PATIENCE).until(() -> counters.written() > counters.saved());
        }
        assertThat(box.open("shop").start("/data").sh("cat /data/log")).isEqualTo("KILL\nSTOP");
        assertThat(box.hasLostGuard()).isFalse();
    }

    @Test
    void aStoppedKeeperGoesWithItsGuardAndFreesThoseWhoWait() throws IOException {
        VolumeBox.Volume volume = box.open("shop");
        VolumeBox.Container container = volume.start("/data");
        container.sh("true");
        ProcessHandle keeper = box.keeper().orElseThrow();
        ProcessHandle guard = keeper.parent().orElseThrow();
        assertThat(Files.readString(Path.of("/proc/" + keeper.pid() + "/cgroup")))
                .contains("/keeper\n");
        Daemon.signal("STOP", List.of(keeper));

        try (Socket _ = container.begin("echo a >/data/a")) {
            guard.destroyForcibly();

            assertThat(container.end().kind()).isEqualTo(Ending.Kind.INTERRUPTED);
        }
        assertThat(volume.end().cause()).isEqualTo(FromKeeper.Cause.FAILED);
        await().atMost(PATIENCE).until(() -> box.keeper().isEmpty());
    }

    @Test
    void aProcessThatWaitsForTheBucketDefeatsNeitherAKillNorAFreeze() throws IOException {
        VolumeBox.Volume volume = box.open("shop");
        VolumeBox.Container writer = volume.start("/data");
        writer.sh("head -c 8000000 /dev/urandom >/data/big; md5sum /data/big >/data/sum");
        writer.kill();
        box.open("other").start("/data").sh("true");
        volume.close();
        volume = box.open("shop");
        VolumeBox.Container killed = volume.start("/data");
        killed.sh("true");
        box.bucket.setCut(true);

        try (Socket _ = beginToWait(killed)) {
            assertThat(killed.kill().why()).isEqualTo("killed");
        }
        VolumeBox.Container frozen = volume.start("/data");
        try (Socket _ = beginToWait(frozen)) {
            box.lease(Duration.ofSeconds(1));
            await("it and its neighbour are frozen, not killed")
                    .atMost(PATIENCE)
                    .until(box::isFrozen);
            ProcessHandle reader = reader();
            long before = readCalls(reader);
            box.bucket.setCut(false);
            await("it runs no code, though its read can be answered")
                    .during(Duration.ofSeconds(2))
                    .atMost(PATIENCE)
                    .until(() -> readCalls(reader) <= before + 1);
            box.lease(Duration.ofHours(1));

            assertThat(frozen.sh("md5sum -c /data/sum")).isEqualTo("/data/big: OK");
        }
    }

    @Test
    void aStopsTimeStandsStillWhileItsRunWaitsForTheBucketAndAnEndlessReaderIsStillKilled() throws IOException {
        VolumeBox.Volume volume = box.open("shop");
        VolumeBox.Container writer = volume.start("/data");
        writer.sh("head -c 8000000 /dev/urandom >/data/big");
        writer.kill();
        volume.close();
        volume = box.open("shop");
        volume.quotaBytes = 64 << 20;
        VolumeBox.Container container = volume.start("/data");
        container.sh("true");
        box.bucket.setCut(true);

        try (Socket _ = beginToWait(container)) {
            container.askToStop();
            await().during(Duration.ofSeconds(6)).atMost(PATIENCE).until(() -> !container.isGone());
            box.bucket.setCut(false);

            assertThat(container.end().outstayed()).isTrue();
        }
    }

    private static ProcessHandle reader() {
        return ProcessHandle.current()
                .descendants()
                .filter(process -> TestImages.sh("cat /proc/$1/comm || true", process.pid())
                        .strip()
                        .equals("dd"))
                .findFirst()
                .orElseThrow();
    }

    private static long readCalls(ProcessHandle process) {
        return Long.parseLong(TestImages.sh("awk '/syscr/ {print $2}' /proc/$1/io", process.pid())
                .strip());
    }

    @Test
    void aKilledRunKeepsItsMountUntilItsMappedPagesAreWrittenBack() throws IOException {
        assumeTrue(Program.find("gcc").isPresent(), "gcc is not installed");
        TestImages.sh("umask 22; echo \"$2\" | gcc -static -x c -o $1/bin/mapper -", box.image, """
                #include <fcntl.h>
                #include <sys/mman.h>
                #include <unistd.h>
                int main(void) {
                    int size = 32 << 20, file = open("/data/map", O_RDWR | O_CREAT, 0600);
                    if (ftruncate(file, size)) return 1;
                    char *pages = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
                    for (int at = 0; at < size; at += 8192) pages[at] = 1;
                    return write(1, "stored", 6) + pause();
                }""");
        VolumeBox.Volume volume = box.open("shop");
        VolumeBox.Container container = volume.start("/data");
        try (Socket mapper = container.begin("mapper")) {
            assertThat(mapper.getInputStream().readNBytes(6)).asString().isEqualTo("stored");
        }
        ProcessHandle keeper = box.keeper().orElseThrow();

        // So the order to unmount, if there were one, would come before nearly all of the pages.
        Daemon.signal("STOP", List.of(keeper));
        container.beginToKill();
        sleepUninterruptibly(Duration.ofSeconds(1));
        Daemon.signal("CONT", List.of(keeper));
        container.end();

        assertThat(volume.start("/data").sh("tr -d '\\0' </data/map | wc -c")).isEqualTo("4096");
    }

    @Test
    void aWriteLeaseIsRefusedSoThatAWriteBackCannotKillItsHolder() throws IOException {
        assumeTrue(Program.find("gcc").isPresent(), "gcc is not installed");
        TestImages.sh("umask 22; echo \"$2\" | gcc -static -x c -o $1/bin/leaser -", box.image, """
                #define _GNU_SOURCE
                #include <errno.h>
                #include <fcntl.h>
                #include <stdio.h>
                #include <sys/mman.h>
                #include <unistd.h>
                int main(void) {
                    int file = open("/data/map", O_RDWR | O_CREAT, 0600);
                    if (ftruncate(file, 3)) return 1;
                    int isRefused = fcntl(file, F_SETLEASE, F_WRLCK) < 0 && errno == EAGAIN;
                    *(char *) mmap(0, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) = 'x';
                    int other = fcntl(open("/data/other", O_RDONLY | O_CREAT, 0600), F_SETLEASE, F_RDLCK);
                    printf("%d %d %d", isRefused, other, fcntl(file, F_SETFD, FD_CLOEXEC));
                }""");

        assertThat(box.open("shop").start("/data").sh("leaser")).isEqualTo("1 0 0");
    }

    /** Returns once a process of it is in a read that the keeper has taken and cannot answer. */
    private Socket beginToWait(VolumeBox.Container container) throws IOException {
        Socket socket = container.begin(
                "trap '' TERM; until false; do dd if=/data/big of=/dev/null bs=4096 iflag=direct; done");
        await().atMost(PATIENCE).until(() -> {
            box.loseCache();
            return container
                    .sh(
                            "for i in 1 2 3 4 5; do cat /proc/$(pidof dd)/wchan; grep rchar /proc/$(pidof dd)/io; sleep 0.1; done | uniq")
                    .matches("(request_wait_answer|fuse)\\w*rchar: \\d+");
        });
        return socket;
    }
}
