package lamplighter.keeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;

/** A bucket that answers at once, unless a test holds a request. A request is named like {@code PUT volumes/shop/head}. */
final class MemoryBucket {
    private static final StoreTime NOW = new StoreTime(1_000_000);

    private final Map<String, byte[]> objects;
    private final List<String> requests = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();
    private final List<Map<String, byte[]>> moments = new ArrayList<>();
    private Predicate<String> holding = _ -> false;
    private boolean isRecording;

    MemoryBucket() {
        this(Map.of());
    }

    MemoryBucket(Map<String, byte[]> objects) {
        this.objects = new TreeMap<>(objects);
    }

    synchronized void hold(Predicate<String> request) {
        holding = request;
    }

    synchronized int held() {
        return held.size();
    }

    synchronized void release() {
        holding = _ -> false;
        held.forEach(Runnable::run);
        held.clear();
    }

    synchronized void releaseFirst() {
        held.removeFirst().run();
    }

    synchronized long count(Predicate<String> request) {
        return requests.stream().filter(request).count();
    }

    synchronized Map<String, byte[]> objects() {
        return new TreeMap<>(objects);
    }

    /** Null deletes it. */
    synchronized void set(String key, byte[] body) {
        objects.compute(key, (_, _) -> body);
    }

    /** From now on, keeps all that the bucket holds just after each head has landed. */
    synchronized void recordMoments() {
        isRecording = true;
    }

    synchronized List<Map<String, byte[]>> moments() {
        return List.copyOf(moments);
    }

    Context context(Scheduler scheduler) {
        return new Context(scheduler, new Client(scheduler), new Random(), (_, _) -> {});
    }

    private synchronized void submit(String request, Runnable work) {
        requests.add(request);
        if (holding.test(request)) {
            held.add(work);
        } else {
            work.run();
        }
    }

    private PutResult put(Write write) {
        byte[] old = objects.get(write.key());
        if (old == null ? write.replaces() != null : !ETag.usualFor(old).equals(write.replaces())) {
            return new PutResult.Refused();
        }
        objects.put(write.key(), write.body());
        if (isRecording && write.key().endsWith("/head")) {
            moments.add(objects());
        }
        return new PutResult.Applied(ETag.usualFor(write.body()), NOW);
    }

    private final class Client implements Bucket {
        private final Scheduler scheduler;

        Client(Scheduler scheduler) {
            this.scheduler = scheduler;
        }

        @Override
        public void get(String key, ETag known, Consumer<GetResult> reply) {
            call("GET " + key, reply, () -> {
                byte[] body = objects.get(key);
                return body == null
                        ? new GetResult.Missing(NOW)
                        : new GetResult.Found(body, ETag.usualFor(body), NOW, NOW);
            });
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            call("PUT " + write.key(), reply, () -> MemoryBucket.this.put(write));
        }

        @Override
        public void list(String prefix, String continuation, Consumer<ListResult> reply) {
            call("LIST " + prefix, reply, () -> {
                var entries = new ArrayList<ListResult.Entry>();
                objects.forEach((key, body) -> {
                    if (key.startsWith(prefix)) {
                        entries.add(new ListResult.Entry(key, ETag.usualFor(body), NOW, body.length));
                    }
                });
                return new ListResult.Page(entries, null, NOW);
            });
        }

        @Override
        public void delete(String key, ETag version, Consumer<DeleteResult> reply) {
            call("DELETE " + key, reply, () -> {
                objects.remove(key);
                return new DeleteResult.Deleted();
            });
        }

        private <R> void call(String request, Consumer<R> reply, Supplier<R> work) {
            submit(request, () -> {
                R result = work.get();
                scheduler.execute(() -> reply.accept(result));
            });
        }
    }
}
