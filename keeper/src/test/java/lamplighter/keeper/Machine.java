package lamplighter.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.keeper.cache.DiskCache;
import lamplighter.protocol.kernel.Format;

/** A box for tests: a keeper with its cache, and a sandbox to mount in. */
final class Machine implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(3);

    /** Below the ids that boxes give to real containers. */
    private static final int FIRST_IDS = 0x4000_0000;

    final Path folder;
    final Path cache;
    final Link keeper;
    final Sandbox sandbox;
    int format = Format.NEWEST;
    private final Map<Integer, TestVolume> volumes = new ConcurrentHashMap<>();
    private final List<Sandbox> sandboxes = new ArrayList<>();

    /** The way to a keeper. */
    interface Link {
        void obey(ToKeeper order);
    }

    interface Starter {
        Link start(Path cache, Consumer<FromKeeper> news) throws IOException;
    }

    /** With a keeper in this JVM. */
    Machine(MemoryBucket bucket, long heapBytes) throws IOException {
        this((cache, news) ->
                new Keeper((_, loop, _) -> bucket.context(loop), new DiskCache(cache, 1 << 30), heapBytes, news)::obey);
    }

    Machine(Starter starter) throws IOException {
        require(
                Files.isWritable(Path.of("/dev/fuse"))
                        && Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0),
                "root and /dev/fuse");
        folder = Files.createTempDirectory("keeper");
        Files.setAttribute(folder, "unix:mode", 0755);
        cache = folder.resolve("cache");
        keeper = starter.start(cache, news -> volumes.get(news.handle()).hear(news));
        keeper.obey(new ToKeeper.Lease(Long.MAX_VALUE));
        sandbox = newSandbox();
    }

    /** Skips the test without it, except where every test must run. */
    static void require(boolean present, String what) {
        assumeTrue(present || System.getenv("LAMPLIGHTER_TEST_REQUIRE_TOOLS") != null, "needs " + what);
        assertThat(present).as(what).isTrue();
    }

    static void await(String what, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - start).as("the wait until " + what).isLessThan(PATIENCE.toNanos());
            LockSupport.parkNanos(2_000_000);
        }
    }

    /** With ids of its own. */
    Sandbox newSandbox() throws IOException {
        sandboxes.add(new Sandbox(folder.resolve("home" + sandboxes.size()), FIRST_IDS + (sandboxes.size() << 16)));
        return sandboxes.getLast();
    }

    TestVolume load(String name, long floor) {
        var volume = new TestVolume(this, volumes.size());
        volumes.put(volume.handle, volume);
        keeper.obey(new ToKeeper.Load(volume.handle, name, null, floor, volume.countersFile.toString(), format));
        return volume;
    }

    TestVolume open(String name) {
        return load(name, 0).open();
    }

    void loseCache() {
        delete(cache);
    }

    private static void delete(Path root) {
        try (var paths = Files.walk(root)) {
            paths.sorted(Comparator.reverseOrder())
                    .forEach(path -> path.toFile().delete());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        volumes.values().forEach(volume -> keeper.obey(new ToKeeper.Abandon(volume.handle)));
        if (keeper instanceof KeeperProcess process) {
            process.kill();
        } else {
            volumes.values().forEach(TestVolume::end);
        }
        sandboxes.forEach(Sandbox::close);
        delete(folder);
    }
}
