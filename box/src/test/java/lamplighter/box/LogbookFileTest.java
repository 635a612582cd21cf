package lamplighter.box;

import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import lamplighter.node.BootClock;
import lamplighter.protocol.agent.lease.Logbook;
import lamplighter.protocol.kernel.time.LocalTick;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogbookFileTest {
    private static final String BOOT_ID = "proc/sys/kernel/random/boot_id";

    @TempDir
    Path root;

    @BeforeEach
    void logABeat() throws Exception {
        write(BOOT_ID, "first");
        write("sys/class/dmi/id/product_uuid", "hardware");
        write("proc/1/stat", "1 (an (odd) name) S 0 1 1 0 -1 4194560 1 2 3 4 5 6 7 8 20 0 1 0 499 1000 100");
        new LogbookFile(root, root).landed("abc", 7, new LocalTick(5));
        eventually(
                "the entry is written",
                () -> new LogbookFile(root, root).found().isPresent());
    }

    @Test
    void aNewBootBeganWithItsFirstProcess() throws IOException {
        assertThat(found().boot()).isEqualTo(found().entry().boot());

        write(BOOT_ID, "second");

        assertThat(found().entry().sequence()).isEqualTo(7);
        assertThat(found().boot()).isNotEqualTo(found().entry().boot());
        assertThat(found().boot().hardware()).isEqualTo("hardware");
        assertThat(found().bootBegan().nanos()).isEqualTo(Duration.ofSeconds(5).toNanos());
    }

    @Test
    void aFirstProcessThatIsOlderThanTheClockCountsAsJustStarted() throws IOException {
        write("proc/1/stat", "1 (init) S 0 1 1 0 -1 4194560 1 2 3 4 5 6 7 8 20 0 1 0 1844674404416 1000 100");
        LocalTick before = BootClock.now();

        assertThat(found().bootBegan().nanos()).isGreaterThanOrEqualTo(before.nanos());
    }

    @Test
    void aTimeNamespaceIsAnotherBoot() throws IOException {
        write("proc/self/timens_offsets", "boottime 3600 0");

        assertThat(found().boot()).isNotEqualTo(found().entry().boot());
    }

    @Test
    void aMachineThatTellsNothingOfItselfHasJustBooted() {
        LocalTick now = BootClock.now();

        Logbook.Found found =
                new LogbookFile(root, root.resolve("empty")).found().orElseThrow();

        assertThat(found.boot().hardware()).isNull();
        assertThat(found.bootBegan()).isGreaterThanOrEqualTo(now);
    }

    @Test
    void aCopyIsNewThoughItKeepsItsTimes() throws IOException, InterruptedException {
        Thread.sleep(500);
        LocalTick copied = BootClock.now().minus(Duration.ofMillis(100));
        Path other = Files.createDirectory(root.resolve("other"));
        Files.copy(root.resolve("last-beat.json"), other.resolve("last-beat.json"), StandardCopyOption.COPY_ATTRIBUTES);

        assertThat(new LogbookFile(other, root).found().orElseThrow().changed()).isGreaterThan(copied);
    }

    @Test
    void aTornEntryProvesNothing() throws IOException {
        write("last-beat.json", Files.readString(root.resolve("last-beat.json")).replace(":7,", ":8,"));

        assertThat(new LogbookFile(root, root).found()).isEmpty();
    }

    private Logbook.Found found() {
        return new LogbookFile(root, root).found().orElseThrow();
    }

    private void write(String path, String text) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        Files.writeString(root.resolve(path), text + "\n");
    }
}
