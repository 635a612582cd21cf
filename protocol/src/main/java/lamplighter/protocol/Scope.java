package lamplighter.protocol;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.bucket.Bucket;
import lamplighter.protocol.bucket.DeleteResult;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.ListResult;
import lamplighter.protocol.bucket.PutResult;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import org.jspecify.annotations.Nullable;

/** A part of a node that can end as a whole: once it is closed, none of its timers or replies is delivered. */
public final class Scope {
    private final Context context;
    private boolean closed;

    public Scope(Context outer) {
        context = new Context(
                new ScopedScheduler(outer.scheduler()),
                new ScopedBucket(outer.bucket()),
                outer.random(),
                outer.events(),
                outer.climate(),
                outer.decoder());
    }

    public Context context() {
        return context;
    }

    public void close() {
        closed = true;
    }

    /** For a callback that reaches this part from outside. */
    public Runnable whileOpen(Runnable task) {
        return () -> {
            if (!closed) {
                task.run();
            }
        };
    }

    public <T> Consumer<T> whileOpen(Consumer<T> reply) {
        return value -> {
            if (!closed) {
                reply.accept(value);
            }
        };
    }

    private final class ScopedScheduler implements Scheduler {
        private final Scheduler outer;

        ScopedScheduler(Scheduler outer) {
            this.outer = outer;
        }

        @Override
        public LocalTick now() {
            return outer.now();
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            return outer.after(delay, whileOpen(task));
        }

        @Override
        public void execute(Runnable task) {
            outer.execute(whileOpen(task));
        }
    }

    private final class ScopedBucket implements Bucket {
        private final Bucket outer;

        ScopedBucket(Bucket outer) {
            this.outer = outer;
        }

        @Override
        public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
            outer.get(key, known, whileOpen(reply));
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            outer.put(write, whileOpen(reply));
        }

        @Override
        public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
            outer.list(prefix, continuation, whileOpen(reply));
        }

        @Override
        public void delete(String key, Consumer<DeleteResult> reply) {
            outer.delete(key, whileOpen(reply));
        }
    }
}
