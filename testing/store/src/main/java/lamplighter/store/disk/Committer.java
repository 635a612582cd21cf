package lamplighter.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides every write on one thread, which makes conditions atomic, and syncs those that waited together in one batch.
 * No outcome is given before its batch is on disk: even a refusal may rest on an earlier write of the same batch.
 *
 * <p>After a failed sync nobody knows what the disk holds, so the committer stops for good and reports why.
 */
public final class Committer implements AutoCloseable {
    private static final int MAX_BATCH_WRITES = 512;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private record Pending(long number, Write write, CompletableFuture<Outcome> outcome) {
        int bytes() {
            Write.Content content = write.content();
            return content == null ? 0 : content.body().length;
        }

        boolean isLarge() {
            return bytes() >= Rocks.LARGE_BYTES;
        }
    }

    private final Disk disk;
    private final @Nullable AuditLog audit;
    private final InstantSource clock;
    private final Consumer<Throwable> onFailure;
    private final Thread thread =
            Thread.ofPlatform().name("store-committer").daemon().unstarted(this::run);

    /**
     * Bounded by the server's memory budget, which each request holds until it has its outcome. Small writes go first, since a
     * real bucket does not make a beat wait for other clients' uploads.
     */
    private final BlockingQueue<Pending> queue = new PriorityBlockingQueue<>(
            MAX_BATCH_WRITES, Comparator.comparing(Pending::isLarge).thenComparingLong(Pending::number));

    private final AtomicLong submitted = new AtomicLong();

    private Committer(Disk disk, @Nullable AuditLog audit, InstantSource clock, Consumer<Throwable> onFailure) {
        this.disk = disk;
        this.audit = audit;
        this.clock = clock;
        this.onFailure = onFailure;
    }

    public static Committer start(
            Disk disk, @Nullable Path auditLog, InstantSource clock, Consumer<Throwable> onFailure) throws IOException {
        var audit = auditLog == null ? null : AuditLog.open(auditLog, disk.auditTail());
        var committer = new Committer(disk, audit, clock, onFailure);
        committer.thread.start();
        return committer;
    }

    /** The outcome never comes if the committer stops first. */
    public CompletableFuture<Outcome> submit(Write write) {
        var pending = new Pending(submitted.getAndIncrement(), write, new CompletableFuture<>());
        queue.add(pending);
        return pending.outcome();
    }

    /** Blocks until the bucket is on disk. A failure is reported as any other failed write is, and thrown. */
    public void createBucket(String name) {
        try {
            disk.createBucket(name, clock.instant().getEpochSecond());
        } catch (UncheckedIOException e) {
            onFailure.accept(e);
            throw e;
        }
    }

    private void run() {
        try (audit) {
            while (!Thread.currentThread().isInterrupted()) {
                commit(nextBatch());
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }

    private List<Pending> nextBatch() throws InterruptedException {
        var batch = new ArrayList<Pending>();
        long bytes = 0;
        for (Pending next = queue.take(); next != null; next = queue.poll()) {
            batch.add(next);
            bytes += next.bytes();
            if (batch.size() == MAX_BATCH_WRITES || bytes >= MAX_BATCH_BYTES) {
                break;
            }
        }
        return batch;
    }

    private void commit(List<Pending> batch) throws IOException {
        long now = clock.millis();
        var changes = new HashMap<Address, Optional<StoredObject>>();
        var decisions = new ArrayList<Decision>(batch.size());
        for (Pending pending : batch) {
            Write write = pending.write();
            Optional<StoredObject> changed = changes.get(write.address());
            Entry current = changed == null
                    ? disk.entry(write.address())
                    : changed.map(StoredObject::entry).orElse(null);
            Outcome outcome = write.judge(current);
            if (outcome == Outcome.APPLIED) {
                changes.put(
                        write.address(), Optional.ofNullable(write.content()).map(c -> c.stamped(now / 1000)));
            }
            decisions.add(new Decision(now, write, current, outcome));
        }
        byte[] tail = audit == null ? new byte[0] : audit.tailFor(decisions);
        if (!changes.isEmpty()) {
            disk.commit(changes, tail);
        }
        if (audit != null) {
            audit.append(tail);
        }
        for (int i = 0; i < batch.size(); i++) {
            batch.get(i).outcome().complete(decisions.get(i).outcome());
        }
    }

    /** Finishes the batch in hand and drops the writes behind it, none of which was acknowledged. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while the last batch was being committed", e);
        }
    }
}
