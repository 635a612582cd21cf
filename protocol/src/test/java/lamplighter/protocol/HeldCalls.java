package lamplighter.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import org.jspecify.annotations.Nullable;

/** A path to the bucket on which a test can hold up one kind of call, such as {@code "put roster"}. */
public class HeldCalls implements Bucket {
    private final Context outer;
    private final List<Runnable> held = new ArrayList<>();
    private String holding = "";

    public HeldCalls(Context outer) {
        this.outer = outer;
    }

    public Context context() {
        return new Context(outer.scheduler(), this, outer.random(), (_, _) -> {});
    }

    public void hold(String call) {
        holding = call;
    }

    public boolean holdsAny() {
        return !held.isEmpty();
    }

    public void release() {
        holding = "";
        held.forEach(Runnable::run);
        held.clear();
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        pass("get " + key, () -> outer.bucket().get(key, known, reply));
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        pass("put " + write.key(), () -> outer.bucket().put(write, reply));
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        outer.bucket().list(prefix, continuation, reply);
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        pass("delete " + key, () -> outer.bucket().delete(key, version, reply));
    }

    private void pass(String call, Runnable send) {
        if (call.equals(holding)) {
            held.add(send);
        } else {
            send.run();
        }
    }
}
