package lamplighter.simulator.volume;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.simulator.check.Violation;
import org.jspecify.annotations.Nullable;

/** An owner's bucket and lease. Each put of the head follows a look at the lease of its own, which found it running. */
final class SavesInLease implements Bucket, BooleanSupplier {
    private final Bucket bucket;
    private final BooleanSupplier running;
    private boolean allowed;

    SavesInLease(Bucket bucket, BooleanSupplier running) {
        this.bucket = bucket;
        this.running = running;
    }

    @Override
    public boolean getAsBoolean() {
        allowed = running.getAsBoolean();
        return allowed;
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        if (write.key().equals(Site.VOLUME.headKey())) {
            if (!allowed) {
                throw new Violation(SavesInLease.class, "a head was sent with no running lease");
            }
            allowed = false;
        }
        bucket.put(write, reply);
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        bucket.get(key, known, reply);
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        bucket.list(prefix, continuation, reply);
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        bucket.delete(key, version, reply);
    }
}
