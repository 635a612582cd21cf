package lamplighter.edge.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.edge.data.RouteFilesTest.routes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.DamageReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EdgeDataTest {
    private static final BucketAddress FLEET = new BucketAddress("s3://fleet", null);
    private static final BucketAddress OTHER = new BucketAddress("s3://fleet", "http://127.0.0.1:1");

    @TempDir
    Path folder;

    @TempDir
    Path memory;

    private record Run(String witness, String key, Optional<String> ledger) {}

    /** Starts an edge that saves one ledger, which is also its name if it needs a new one. */
    private Run run(String ledger) throws IOException {
        return run(ledger, FLEET, _ -> {});
    }

    @Test
    void itRemembersWhereTheRosterOfItsOwnBucketStood() throws IOException {
        var kept = routes("cluster");
        run("first", FLEET, data -> {
            assertThat(data.lastSeen()).isEmpty();
            data.keep(kept);
        });

        run(
                "second",
                FLEET,
                data -> assertThat(data.lastSeen()).contains(kept.head().position()));
        run("third", OTHER, data -> assertThat(data.lastSeen()).isEmpty());
    }

    @Test
    void itKeepsProofAgainstItsOwnBucketUntilItHasRoutesAgain() throws IOException {
        var proof = new DamageReport("cluster", 1, 2, "it went back", 4);
        run("first", FLEET, data -> data.discard(proof));
        run("second", FLEET, data -> data.discard(null));

        run("third", OTHER, data -> assertThat(data.lastFound()).isEmpty());
        run("fourth", FLEET, data -> {
            assertThat(data.lastFound()).contains(proof);
            data.keep(routes("cluster"));
        });
        run("fifth", FLEET, data -> assertThat(data.lastFound()).isEmpty());
    }

    private Optional<String> clusterRecalledAt(BucketAddress bucket) throws IOException {
        var recalled = new CompletableFuture<Optional<String>>();
        run(
                "reader",
                bucket,
                data -> recalled.complete(
                        data.savedRoutes().map(kept -> kept.head().cluster())));
        return recalled.join();
    }

    private Run run(String ledger, BucketAddress bucket, Consumer<EdgeData> work) throws IOException {
        try (var data = new EdgeData(folder, "edge-1", bucket, memory, Runnable::run, ledger)) {
            var opened = new CompletableFuture<Optional<byte[]>>();
            data.open(opened::complete);
            Optional<String> found = opened.join().map(bytes -> new String(bytes, UTF_8));
            var saved = new CompletableFuture<Void>();
            data.save(ledger.getBytes(UTF_8), () -> saved.complete(null));
            saved.join();
            work.accept(data);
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

    /** Closing waits only so long for a slow disk. */
    static void await(Callable<Boolean> written) {
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
            while (!written.call()) {
                Thread.sleep(10);
            }
        });
    }

    private static void keep(EdgeData data, String cluster) {
        data.keep(routes(cluster));
        await(() -> data.savedRoutes()
                .filter(kept -> kept.head().cluster().equals(cluster))
                .isPresent());
    }

    @Test
    void routesAndTheLedgerAreUsedOnlyWithTheBucketThatTheyCameFrom() throws IOException {
        run("first", FLEET, data -> keep(data, "real"));

        assertThat(run("second", OTHER, _ -> {}).witness()).isEqualTo("second");
        assertThat(clusterRecalledAt(OTHER)).isEmpty();
        assertThat(clusterRecalledAt(FLEET))
                .as("a mistaken start loses no routes")
                .contains("real");

        run("third", OTHER, data -> keep(data, "drill"));
        assertThat(clusterRecalledAt(FLEET)).isEmpty();
        assertThat(clusterRecalledAt(OTHER)).contains("drill");
    }

    @Test
    void afterAMoveEitherAddressWillDo() throws IOException {
        run("first", FLEET, data -> {
            keep(data, "real");
            data.alsoAt(OTHER);
            await(() -> new BucketLabel(folder.resolve("routes/bucket.json"), OTHER).origin()
                    == BucketLabel.Origin.THIS_BUCKET);
        });
        run("second", FLEET, data -> keep(data, "real"));

        assertThat(run("third", OTHER, _ -> {}).witness()).isEqualTo("first");
        assertThat(clusterRecalledAt(OTHER)).contains("real");
        assertThat(clusterRecalledAt(FLEET)).contains("real");
    }

    @Test
    void routesThatNameNoBucketAreUsedOnlyWhereTheyWereWritten(@TempDir Path anotherMachine) throws IOException {
        run("first", FLEET, data -> keep(data, "real"));
        Files.delete(folder.resolve("routes/bucket.json"));
        assertThat(clusterRecalledAt(FLEET)).contains("real");

        memory = anotherMachine;
        assertThat(clusterRecalledAt(OTHER)).isEmpty();
        assertThat(clusterRecalledAt(OTHER)).as("at its second start there").isEmpty();
    }
}
