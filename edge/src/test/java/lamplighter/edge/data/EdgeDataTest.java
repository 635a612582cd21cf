package lamplighter.edge.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EdgeDataTest {
    @TempDir
    Path folder;

    @TempDir
    Path memory;

    private record Run(String witness, String key, Optional<String> ledger) {}

    /** Starts an edge that saves one ledger, which is also its name if it needs a new one. */
    private Run run(String ledger) throws IOException {
        try (var data = new EdgeData(folder, "edge-1", memory, Runnable::run, ledger)) {
            var opened = new CompletableFuture<Optional<byte[]>>();
            data.open(opened::complete);
            Optional<String> found = opened.join().map(bytes -> new String(bytes, UTF_8));
            var saved = new CompletableFuture<Void>();
            data.save(ledger.getBytes(UTF_8), () -> saved.complete(null));
            saved.join();
            return new Run(data.name(), data.identity().fingerprint(), found);
        }
    }

    @Test
    void aWholeDiskGivesTheSameKeyAndWitness() throws IOException {
        String key = run("first").key();
        run("second");

        assertThat(run("third")).isEqualTo(new Run("first", key, Optional.of("second")));
        assertThat(Files.getPosixFilePermissions(folder.resolve("edge-1.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void anOldDiskGivesANewWitness() throws IOException {
        String key = run("first").key();
        byte[] snapshot = Files.readAllBytes(folder.resolve("witness.json"));
        run("second");
        Files.write(folder.resolve("witness.json"), snapshot);

        assertThat(run("third")).isEqualTo(new Run("third", key, Optional.empty()));
    }

    @Test
    void soDoesARebootOrAMachineWithoutSharedMemory(@TempDir Path afterReboot) throws IOException {
        run("first");
        memory = afterReboot;
        assertThat(run("second").witness()).isEqualTo("second");

        memory = afterReboot.resolve("missing");
        run("third");
        assertThat(run("fourth").witness()).isEqualTo("fourth");
    }

    @Test
    void soDoesALedgerThatCouldNotBeWritten() throws IOException {
        run("first");
        Files.createDirectories(folder.resolve("witness.json.new/in-the-way"));
        assertThat(run("second").witness()).isEqualTo("first");

        assertThat(run("third").witness()).isEqualTo("third");
    }

    @Test
    void corruptFilesAreReplaced() throws IOException {
        String key = run("first").key();
        Files.writeString(folder.resolve("witness.json"), "{");
        Files.writeString(folder.resolve("edge-1.key"), "{}");

        Run next = run("second");

        assertThat(next.key()).isNotEqualTo(key);
        assertThat(run("third")).isEqualTo(new Run("second", next.key(), Optional.of("second")));
    }
}
