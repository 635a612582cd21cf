package lamplighter.box;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.node.BootClock;
import lamplighter.node.DurableFiles;
import lamplighter.protocol.agent.slots.PageCache;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.StatePage;
import org.jspecify.annotations.Nullable;

/** A {@link PageCache} in a folder. A thread of its own does the I/O, so a slow disk delays no beat. */
final class PageFiles implements PageCache {
    static final long USUAL_BYTES = 1L << 30;

    private static final System.Logger LOG = System.getLogger(PageFiles.class.getName());

    /** Beyond this, the disk is too slow, and pages are dropped rather than kept in memory for it. */
    private static final int MOST_UNWRITTEN_BYTES = 16 << 20;

    /** After this a read counts as a miss, so that the bucket can stand in for a disk that hangs. */
    private static final Duration LONGEST_READ = Duration.ofSeconds(2);

    private static final Duration REST_AFTER_FAILURE = Duration.ofMinutes(1);

    /** A file's name is its key in this code, so that no key from the bucket becomes a path. */
    private static final BaseEncoding NAMES = BaseEncoding.base32().omitPadding();

    private record Copy(Path file, int bytes) {}

    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("pages").factory());
    private final Path folder;
    private final long mostBytes;
    private final TreeMap<String, Copy> copies = new TreeMap<>();
    private final AtomicLong kept = new AtomicLong();
    private final AtomicLong unwritten = new AtomicLong();
    private volatile LocalTick restsUntil = LocalTick.LONG_AGO;

    PageFiles(Path folder, long mostBytes) {
        this.folder = folder;
        this.mostBytes = mostBytes;
    }

    /** Before its first use, and once no earlier agent uses the folder. */
    void inherit() {
        thread.execute(this::list);
    }

    @Override
    public void keys(Consumer<List<String>> reply) {
        thread.execute(() -> reply.accept(List.copyOf(copies.keySet())));
    }

    @Override
    public void get(String key, Consumer<byte @Nullable []> reply) {
        var _ = CompletableFuture.supplyAsync(() -> read(key), thread)
                .completeOnTimeout(Optional.empty(), LONGEST_READ.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(body -> reply.accept(body.orElse(null)));
    }

    @Override
    public boolean isFull() {
        return kept.get() + unwritten.get() >= mostBytes
                || unwritten.get() >= MOST_UNWRITTEN_BYTES
                || BootClock.now().isBefore(restsUntil);
    }

    @Override
    public void put(String key, byte[] body) {
        if (!isFull()) {
            unwritten.addAndGet(body.length);
            thread.execute(() -> {
                drop(key); // It may be corrupt.
                copies.computeIfAbsent(key, _ -> write(key, body));
                unwritten.addAndGet(-body.length);
            });
        }
    }

    @Override
    public void keepOnly(int slot, Predicate<String> keys) {
        String prefix = StatePage.prefix(slot);
        thread.execute(() -> List.copyOf(
                        copies.subMap(prefix, prefix + Character.MAX_VALUE).keySet())
                .stream()
                .filter(keys.negate())
                .forEach(this::drop));
    }

    private void list() {
        try (var files = Files.list(folder)) {
            files.forEach(this::adopt);
        } catch (NoSuchFileException _) {
            // It is made for the first page.
        } catch (IOException e) {
            rest(e);
        }
    }

    /** The files of 0.7.0 were numbered, and do not say whose they are. */
    private void adopt(Path file) {
        String name = file.getFileName().toString();
        String key = NAMES.canDecode(name) ? new String(NAMES.decode(name), UTF_8) : "";
        if (StatePage.isKey(key)) {
            int bytes = (int) file.toFile().length();
            copies.put(key, new Copy(file, bytes));
            kept.addAndGet(bytes);
        } else {
            delete(file);
        }
    }

    private Optional<byte[]> read(String key) {
        Copy copy = copies.get(key);
        try {
            return copy == null ? Optional.empty() : Optional.of(Files.readAllBytes(copy.file()));
        } catch (IOException _) {
            drop(key);
            return Optional.empty();
        }
    }

    private @Nullable Copy write(String key, byte[] body) {
        Path file = folder.resolve(NAMES.encode(key.getBytes(UTF_8)));
        try {
            // The pages hold every app's state, which no app's user may read.
            Files.createDirectories(folder, DurableFiles.PRIVATE_FOLDER);
            Files.write(file, body);
            kept.addAndGet(body.length);
            return new Copy(file, body.length);
        } catch (IOException e) {
            rest(e);
            delete(file);
            return null;
        }
    }

    private void drop(String key) {
        Copy copy = copies.remove(key);
        if (copy != null) {
            kept.addAndGet(-copy.bytes());
            delete(copy.file());
        }
    }

    private void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            rest(e);
        }
    }

    private void rest(IOException cause) {
        if (restsUntil.isBefore(BootClock.now())) {
            restsUntil = BootClock.now().plus(REST_AFTER_FAILURE);
            LOG.log(WARNING, "cannot keep state in " + folder + ", so some apps could not wake in an outage: " + cause);
        }
    }
}
