package lamplighter.volume;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * One volume in the bucket, and all that can be done with it. Every call is retried for as long as the bucket is away. To give up,
 * cancel it, or close the {@link lamplighter.protocol.kernel.Scope} of the context.
 */
public record VolumeStore(Context context, VolumeId id) {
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
     * @param seen an earlier read, which saves a round trip if it is still true. Its objects may be fetched meanwhile.
     * @param leaseRunning asked before each write of the head, now and in every save
     */
    public Scheduler.Timer open(
            long generation,
            Mark floor,
            @Nullable View seen,
            BooleanSupplier leaseRunning,
            Consumer<OpenResult> reply) {
        return new Opening(this, generation, seen, leaseRunning, reply).start(floor);
    }

    /**
     * Deletes the objects that will never be needed again. Anybody may, at any time. An owner does so by itself.
     *
     * @param done told false if the head or one of its lists could not be read, in which case nothing was deleted
     */
    public void collect(Consumer<Boolean> done) {
        new Collector(this).collect(done);
    }

    /**
     * Deletes the head, which ends any owner's saves, and then every object. A put that was under way may land afterwards, so call
     * this again later. Nothing may open the volume from now on.
     */
    public void delete(Runnable done) {
        RetriedReads.delete(context, id.headKey(), () -> new Collector(this).deleteWhere(_ -> true, done));
    }

    ReadResult judge(GetResult.@Nullable Found found, Mark floor) {
        try {
            Head head = Head.read(id, found, floor);
            return found == null
                    ? new ReadResult.Absent()
                    : new ReadResult.Found(new View(context, id, head, found.tag()));
        } catch (Head.Unreadable e) {
            return e.loss();
        }
    }
}
