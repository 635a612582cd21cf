package lamplighter.volume;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/**
 * One volume in the bucket, and all that can be done with it. Every call is retried for as long as the bucket is away. To give up,
 * cancel it, or close the {@link lamplighter.protocol.kernel.Scope} of the context.
 */
public record VolumeStore(Context context, VolumeId id) {
    /** At once, where no app waits for the same connections. */
    static final int BULK_DELETES = 64;

    /** @param context one whose bucket takes a key that begins with another bucket's URL for an object there */
    public static VolumeStore of(Context context, AppVolume volume) {
        return new VolumeStore(inBucket(context, volume.bucket()), new VolumeId(volume.id()));
    }

    /** @param bucket null for the cluster's own */
    public static Context inBucket(Context context, @Nullable String bucket) {
        return bucket == null ? context : context.on(new PrefixedBucket(context.bucket(), bucket + "/"));
    }

    /**
     * Reads the head, and disturbs no owner. This is for standbys, early runs and backups.
     *
     * @param floor the latest mark known from elsewhere
     */
    public Scheduler.Timer read(Mark floor, Consumer<ReadResult> reply) {
        return RetriedReads.object(context, id.headKey(), found -> reply.accept(judge(found, floor)));
    }

    /**
     * Becomes the owner, and shuts out every earlier one. With {@link Mark#NEW}, it creates the volume if there is none.
     *
     * @param generation the app's. A volume that a higher one has opened is not opened.
     * @param incarnation the opener's, for the head's lineage. Null before bucket format 5.
     * @param seen an earlier read, which saves a round trip if it is still true. Its objects may be fetched meanwhile.
     * @param leaseRunning asked before each write of the head, now and in every save
     */
    public Scheduler.Timer open(
            long generation,
            @Nullable String incarnation,
            Mark floor,
            @Nullable View seen,
            BooleanSupplier leaseRunning,
            Consumer<OpenResult> reply) {
        return new Opening(this, generation, incarnation, seen, leaseRunning, reply).start(floor);
    }

    /**
     * Makes the edit on that head, and on no other. An owner that has the volume open, and has not saved since, is shut out.
     *
     * @param seen null if there was no volume. This then only makes an empty one, and answers that it was overtaken.
     * @param now dates the snapshot
     */
    public void edit(@Nullable View seen, VolumeEdit edit, StoreTime now, Consumer<EditResult> reply) {
        new Editing(this, seen == null ? new View(context, id, Head.NONE, null) : seen, edit, now, reply).start();
    }

    /** @param seen as for {@link #edit} */
    public Staging stage(@Nullable View seen) {
        return new Staging(this, seen == null ? Head.NONE : seen.head());
    }

    /**
     * Deletes the objects that will never be needed again. Anybody may, at any time. An owner does so by itself.
     *
     * @param done told false if the head or its base could not be read, or a snapshot was dropped meanwhile, in which case nothing was deleted
     */
    public void collect(Consumer<Boolean> done) {
        new Collector(this).collect(done);
    }

    /** Only its maker ever writes an object's key, so a refusal means that the bucket has spoilt an earlier copy. */
    CompletableFuture<Void> put(StoredObject object) {
        String key = id.key(object.id());
        return Futures.write(context, new Write(key, null, object.bytes()))
                .thenCompose(outcome ->
                        outcome instanceof ConditionalWrite.Lost(GetResult.Found spoilt, boolean _) && spoilt != null
                                ? Futures.delete(context, key).thenCompose(_ -> put(object))
                                : Futures.done());
    }

    ReadResult judge(GetResult.@Nullable Found found, Mark floor) {
        try {
            Head head = Head.read(id, found, floor);
            return found == null
                    ? new ReadResult.Absent()
                    : new ReadResult.Found(new View(context, id, head, new View.Stamp(found.tag(), found.modified())));
        } catch (Head.Unreadable e) {
            return e.loss();
        }
    }
}
