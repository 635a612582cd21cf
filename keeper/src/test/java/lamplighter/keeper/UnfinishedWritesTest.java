package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import lamplighter.volume.tree.Quota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An app reads only what the keeper has taken, and whatever the keeper has taken stays. */
class UnfinishedWritesTest extends WithMachine {
    private static final String DATABASE = "SQLite format 3";

    @Test
    void noReaderSeesAWriteThatTheCountersDoNotShow() throws IOException {
        readDuringAWrite("text", "O_RDONLY", "reader");
    }

    @ParameterizedTest
    @CsvSource({
        "O_RDONLY, reader",
        "O_RDONLY, writer",
        "O_RDONLY|O_NOFOLLOW, reader",
        "O_RDONLY|O_NOFOLLOW, writer",
        "O_RDWR, reader",
        "O_RDWR, writer"
    })
    void norDoesOneThatReadsADatabaseWithoutItsLocks(String flags, String first) throws IOException {
        readDuringAWrite(DATABASE, flags, first);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/unlocked-read-of-a-database.md", withExceptions = AssertionError.class)
    void norDoesOneThatOpensItJustAsSqlitesWritersDo() throws IOException {
        readDuringAWrite(DATABASE, "O_RDWR|O_NOFOLLOW", "writer");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal", "delete"})
    void sqliteReadsWithoutTheKeeper(String journal) throws IOException {
        TestVolume volume = machine.open("shop").mount();
        Sandbox.Script app = volume.start("python3 ~/cached_queries.py " + journal);
        whilePaused(volume, app, "answered", () -> {});
    }

    private void readDuringAWrite(String header, String flags, String first) throws IOException {
        TestVolume volume = machine.open("shop").mount();
        Sandbox.Script app = volume.start("python3 ~/overtaking.py '%s' '%s' %s".formatted(header, flags, first));
        whilePaused(volume, app, "waiting", () -> {
            assertThat(volume.counters().written()).isEqualTo(volume.counters().saved());
            assertThat(app.printed()).doesNotContain("saw new");
        });
    }

    private void whilePaused(TestVolume volume, Sandbox.Script app, String awaited, Runnable check) throws IOException {
        Machine.await("it is ready", () -> app.printed().contains("ready"));
        volume.gate();
        var resume = new CompletableFuture<Void>();
        try {
            volume.pauseUntil(resume);
            Files.createFile(machine.sandbox.home.resolve("paused"));
            Machine.await("it has tried to read", () -> app.printed().contains(awaited));
            check.run();
        } finally {
            resume.complete(null);
        }
        app.result();
    }

    @Test
    void aRefusedWriteIntoAHoleIsNeitherReadNorSaved() {
        TestVolume volume = machine.open("shop");
        volume.quota = new Quota(1 << 20, 100);

        assertThat(volume.mount().run("""
                truncate -s 8192 sparse; ! head -c 2000000 /dev/zero >filler 2>/dev/null
                ! head -c 200000 /dev/zero | dd of=filler bs=1 oflag=append conv=notrunc 2>/dev/null
                python3 -c "
                import errno, mmap, os
                file = os.open('sparse', os.O_RDWR)
                page = mmap.mmap(file, 8192)
                page[0]
                try:
                    os.pwrite(file, b'refused', 100)
                except OSError as error:
                    print(errno.errorcode[error.errno])
                print(b'refused' in os.pread(file, 200, 0), b'refused' in page[:])
                page[0] = 1
                page.flush()"
                """)).isEqualTo("ENOSPC\nFalse False");
        volume.close();

        assertThat(machine.open("shop").mount().run("tr -d '\\0' <sparse | od -An -tx1"))
                .isEqualTo("01");
    }

    @Test
    void callsAndAMappingMayWriteOnePageAtOnce() {
        machine.open("shop").mount().run("python3 ~/shared_page.py");
    }

    @Test
    void aWriteTakesAwayTheSetUserIdBit() {
        assertThat(machine.open("shop").mount().run("touch a; chmod 6755 a; echo x >>a; stat -c %a,%s a"))
                .isEqualTo("755,2");
    }
}
