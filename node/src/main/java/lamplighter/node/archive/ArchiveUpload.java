package lamplighter.node.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.volumes.Upload;
import lamplighter.protocol.state.app.Definition;
import lamplighter.volume.ObjectId;
import lamplighter.volume.Staging;
import lamplighter.volume.StoredObject;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Quota;

/** Uploads an archive as it is read. A thread of its own reads and unpacks it, and waits while too many puts are under way. */
public final class ArchiveUpload implements Upload {
    private final CheckedInputStream checked;
    private final TarReader archive;
    private final int putsAtOnce;
    private final Definition definition;
    private final boolean mayBeEmpty;
    private final Executor protocol;
    private final LongConsumer progress;
    private final Semaphore room;

    /**
     * @param putsAtOnce of 1 MiB each
     * @param progress hears how much of the archive has been read
     */
    public ArchiveUpload(
            InputStream in,
            Definition definition,
            boolean mayBeEmpty,
            int putsAtOnce,
            Executor protocol,
            LongConsumer progress) {
        this.putsAtOnce = putsAtOnce;
        room = new Semaphore(putsAtOnce);
        checked = new CheckedInputStream(in, new CRC32C());
        archive = new TarReader(checked);
        this.definition = definition;
        this.mayBeEmpty = mayBeEmpty;
        this.protocol = protocol;
        this.progress = progress;
    }

    @Override
    public CompletableFuture<Upload.Result> into(Staging staging) {
        return onItsThread(() -> unpack(staging));
    }

    /** It guards against a caller's mistake, and nobody gains by a collision. So a checksum will do, which does not slow the import. */
    @Override
    public CompletableFuture<String> digest() {
        return onItsThread(() -> {
            try {
                checked.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw unusable(e);
            }
            return "%08x".formatted(checked.getChecksum().getValue());
        });
    }

    private static OperatorException unusable(Exception why) {
        return new OperatorException(
                OperatorException.Kind.INVALID,
                "nothing was changed, since the archive cannot be used: " + why.getMessage());
    }

    private <T> CompletableFuture<T> onItsThread(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                        work, task -> Thread.ofPlatform().daemon().start(task))
                .whenCompleteAsync((_, _) -> {}, protocol);
    }

    private Upload.Result unpack(Staging staging) {
        var sink = new ObjectSink() {
            @Override
            public ObjectId add(byte[] body) {
                StoredObject object = staging.make(body);
                room.acquireUninterruptibly();
                protocol.execute(() -> {
                    var _ = staging.put(object).thenRun(room::release);
                });
                progress.accept(archive.position());
                return object.id();
            }

            // The new head will not name it, so a collector deletes it.
            @Override
            public void drop(ObjectId object) {}
        };
        try {
            return new Unpacking(archive, definition.folders(), Quota.of(definition.volumeBytes()), sink)
                    .run(mayBeEmpty);
        } catch (BadArchive | IOException e) {
            throw unusable(e);
        } finally {
            room.acquireUninterruptibly(putsAtOnce);
        }
    }
}
