package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import lamplighter.keeper.bucket.BucketClient;
import lamplighter.node.ProtocolThread;
import lamplighter.s3.Dialect;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real keepers are killed, paused and overtaken while SQLite writes and a collector runs without rest. Each heir has an empty disk, and must find
 * every record that a gate let pass. {@code KEEPER_RUNS=60} makes it a long test.
 */
class KeeperFaultsIT {
    private static final int RUNS = Integer.parseInt(System.getenv().getOrDefault("KEEPER_RUNS", "6"));
    private static final String VOLUME = "shop";
    private static final int SAVES_BEFORE_A_FAULT = 6;

    private final List<AtomicInteger> confirmed = new ArrayList<>();
    private final AtomicInteger collections = new AtomicInteger();

    @Test
    void nothingConfirmedIsLost(@TempDir Path data) throws IOException {
        try (var store = new StoreProcess(data, "--profile=reference");
                var collector = new ProtocolThread("collector");
                var client = new BucketClient(
                        StoreConfig.of(
                                Location.parse("s3://fleet"),
                                StoreConfig.parseEndpoint(store.endpoint),
                                Dialect.PLAIN,
                                System.getenv()),
                        (_, _) -> {})) {
            collector.execute(
                    () -> collect(new VolumeStore(client.context(null, collector, () -> {}), new VolumeId(VOLUME))));
            for (int run = 0; run < RUNS; run += 3) {
                pauseOvertakeAndKill(store, run % 2 == 0 ? "wal" : "delete");
            }
            new Run(store).close();
            System.out.printf(
                    "%d runs confirmed %d records beside %d collections%n",
                    confirmed.size(),
                    confirmed.stream().mapToInt(AtomicInteger::get).sum(),
                    collections.get());
        }
    }

    /** No lease ever ends, so each old owner goes on as if its clock had stood still. */
    private void pauseOvertakeAndKill(StoreProcess store, String journal) throws IOException {
        try (var paused = new Run(store)) {
            paused.write(journal);
            paused.signal("STOP");
            try (var overtaken = new Run(store)) {
                overtaken.write(journal);
                paused.signal("CONT");
                assertThat(paused.volume.end().cause()).isEqualTo(FromKeeper.Cause.SUPERSEDED);
                // This opening races with saves, so one that was under way is refused.
                try (var killed = new Run(store)) {
                    assertThat(overtaken.volume.end().cause()).isEqualTo(FromKeeper.Cause.SUPERSEDED);
                    killed.write(journal);
                    killed.signal("KILL");
                }
            }
        }
    }

    private void collect(VolumeStore store) {
        store.collect(finished -> {
            collections.addAndGet(finished ? 1 : 0);
            store.context().after(Duration.ofMillis(10), () -> collect(store));
        });
    }

    /** One owner, on a new machine. It begins by checking what the earlier ones confirmed. */
    private final class Run implements AutoCloseable {
        final TestVolume volume;
        private final Machine machine;
        private final AtomicInteger saves = new AtomicInteger();
        private Sandbox.Script writer;
        private Thread gate;
        private volatile boolean closed;

        Run(StoreProcess store) throws IOException {
            machine = store.newMachine();
            try (var script = getClass().getResourceAsStream("ledger.py")) {
                Files.copy(script, machine.sandbox.home.resolve("ledger.py"));
                volume = machine.open(VOLUME).mount();
                check();
            } catch (IOException | RuntimeException | AssertionError e) {
                machine.close();
                throw e;
            }
        }

        void write(String journal) {
            var records = new AtomicInteger();
            writer = volume.start("exec python3 ~/ledger.py write db %s %d".formatted(journal, confirmed.size()));
            confirmed.add(records);
            Counters counters = volume.counters();
            gate = Thread.ofPlatform().start(() -> confirm(counters, records));
            awaitSaves();
        }

        private void awaitSaves() {
            int savesWanted = saves.get() + SAVES_BEFORE_A_FAULT;
            int collectionsWanted = collections.get() + 2;
            Machine.await("it has saved and been collected", () -> {
                assertThat(writer.process().isAlive()).as(writer::printed).isTrue();
                return saves.get() >= savesWanted && collections.get() >= collectionsWanted;
            });
        }

        void signal(String name) throws IOException {
            String pid = Long.toString(((KeeperProcess) machine.keeper).process.pid());
            assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                            .start()
                            .onExit()
                            .join()
                            .exitValue())
                    .isZero();
        }

        @Override
        public void close() {
            closed = true;
            machine.close();
            if (writer != null) {
                writer.process().destroyForcibly().onExit().join();
                Machine.await("its gate has stopped", () -> !gate.isAlive());
            }
        }

        private void check() {
            if (!confirmed.isEmpty()) {
                List<String> found = volume.run("python3 ~/ledger.py count db " + confirmed.size())
                        .lines()
                        .toList();
                for (int run = 0; run < confirmed.size(); run++) {
                    assertThat(Integer.parseInt(found.get(run)))
                            .as("the records of run " + run)
                            .isGreaterThanOrEqualTo(confirmed.get(run).get());
                }
            }
        }

        /** Does what a box does before it lets a reply leave, for a new reply every few milliseconds. */
        private void confirm(Counters counters, AtomicInteger records) {
            record Held(int records, long written) {}
            var replies = new ArrayDeque<Held>();
            while (!closed) {
                int committed =
                        (int) writer.printed().chars().filter(c -> c == '#').count();
                replies.add(new Held(committed, counters.written()));
                volume.send(new ToKeeper.Save(volume.handle, replies.getLast().written()));
                int before = records.get();
                while (!replies.isEmpty() && replies.getFirst().written() <= counters.saved()) {
                    records.set(replies.remove().records());
                }
                saves.addAndGet(records.get() > before ? 1 : 0);
                LockSupport.parkNanos(5_000_000);
            }
        }
    }
}
