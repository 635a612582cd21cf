package lamplighter.box;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import lamplighter.protocol.Json;
import lamplighter.protocol.box.Memory;
import org.jspecify.annotations.Nullable;

/** A box's {@link Memory}, in its data folder. A thread of its own writes the latest, so a bad disk stops nothing else. */
final class MemoryFile implements Memory {
    private static final System.Logger LOG = System.getLogger(MemoryFile.class.getName());
    private static final int FLUSH_SECONDS = 2;

    private final Path file;
    private final Path draft;
    private final AtomicReference<@Nullable Seen> unwritten = new AtomicReference<>();
    private final Executor writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("memory").daemon().factory());
    private boolean failing;

    MemoryFile(Path data) {
        file = data.resolve("bucket-seen.json");
        draft = data.resolve("bucket-seen.json.new");
    }

    @Override
    public Optional<Seen> recall() {
        try {
            Optional<Seen> seen = Json.decode(Files.readAllBytes(file), Seen.class);
            if (seen.isEmpty()) {
                warn("is corrupt");
            }
            return seen;
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            warn("cannot be read (" + e + ")");
            return Optional.empty();
        }
    }

    @Override
    public void keep(Seen seen) {
        if (unwritten.getAndSet(seen) == null) {
            writer.execute(this::write);
        }
    }

    /** Waits a moment for what has been kept to reach the disk. */
    void flush() {
        CompletableFuture.supplyAsync(() -> true, writer)
                .completeOnTimeout(false, FLUSH_SECONDS, SECONDS)
                .join();
    }

    private void write() {
        byte[] body = Json.encode(requireNonNull(unwritten.getAndSet(null)));
        try {
            Files.deleteIfExists(draft);
            Files.write(draft, body, CREATE_NEW, SYNC);
            Files.move(draft, file, ATOMIC_MOVE);
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                warn("cannot be written (" + e + ")");
            }
            failing = true;
        }
    }

    private void warn(String trouble) {
        LOG.log(WARNING, file + " " + trouble + ", so this box may not notice a restore while it was stopped");
    }
}
