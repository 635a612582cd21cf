package lamplighter.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time and a bucket in memory, for testing one protocol class at a time. Calls take random times, so they
 * overlap and reorder, and the seed decides how.
 */
public final class TestWorld {
    /** As in the stand-in store. */
    private static final int LARGEST_OBJECT = 16 << 20;

    private static final long EPOCH_MILLIS = 1_800_000_000_000L;

    private record Task(long at, long order, Runnable work) {}

    private record Stored(byte[] body, ETag tag, StoreTime modified) {}

    /** One call, as the bucket received it. */
    public record Call(String machine, String kind, String key, LocalTick at) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
    private final SortedMap<String, Stored> objects = new TreeMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final Set<String> unreadable = new TreeSet<>();
    private final SplittableRandom random;
    private long nanos;
    private long serial;
    private Duration stampsBehind = Duration.ZERO;
    private Duration clockStep = Duration.ZERO;
    private String slowPrefix = "";
    private Duration slowBy = Duration.ZERO;
    private String lateKey = "";
    private List<String> lateMachines = List.of();
    private Duration lateBy = Duration.ZERO;
    private double lostReplies;
    private @Nullable Failure outage;
    private @Nullable String failingPrefix;
    private @Nullable String failingOnce;
    private Set<String> failed = new TreeSet<>();

    private boolean listingsBeginEmpty;

    public TestWorld(long seed) {
        random = new SplittableRandom(seed);
    }

    /** A machine that can lose power. Its calls that are on their way still land. */
    public final class Machine implements Scheduler, Bucket {
        private final String name;
        private final Context context = new Context(this, this, random.split(), (_, _) -> {});
        private final List<Runnable> held = new ArrayList<>();
        private boolean dead;
        private long callsUntilPause = Long.MAX_VALUE;
        private long pausedAt;
        private long pausedFor;

        private Machine(String name) {
            this.name = name;
        }

        public Context context() {
            return context;
        }

        public void kill() {
            dead = true;
        }

        /** It stops as it sends that call, counted from 1. Its clock stops too, so it never notices. */
        public void pauseAtCall(int call) {
            callsUntilPause = call;
        }

        public boolean isPaused() {
            return callsUntilPause <= 0;
        }

        public void resume() {
            pausedFor += isPaused() ? nanos - pausedAt : 0;
            callsUntilPause = Long.MAX_VALUE;
            held.forEach(Runnable::run);
            held.clear();
        }

        @Override
        public LocalTick now() {
            return new LocalTick((isPaused() ? pausedAt : nanos) - pausedFor);
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            boolean[] cancelled = {false};
            runAt(now().plus(delay), () -> {
                if (!dead && !cancelled[0]) {
                    task.run();
                }
            });
            return () -> cancelled[0] = true;
        }

        private void runAt(LocalTick due, Runnable task) {
            schedule(due.since(now()), () -> {
                if (isPaused()) {
                    held.add(() -> runAt(due, task));
                } else if (now().isBefore(due)) {
                    runAt(due, task);
                } else {
                    task.run();
                }
            });
        }

        @Override
        public void execute(Runnable task) {
            after(Duration.ZERO, task);
        }

        @Override
        public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
            call("get", key, reply, reply::accept, () -> {
                Stored stored = objects.get(key);
                return stored == null || unreadable.contains(key)
                        ? new GetResult.Missing(storeTime())
                        : stored.tag().equals(known)
                                ? new GetResult.Unchanged(storeTime())
                                : new GetResult.Found(stored.body(), stored.tag(), stored.modified(), storeTime());
            });
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            call("put", write.key(), reply, reply::accept, () -> {
                if (write.body().length > LARGEST_OBJECT) {
                    return new Failure(Failure.Kind.REJECTED, "400 EntityTooLarge");
                }
                Stored stored = objects.get(write.key());
                return Objects.equals(stored == null ? null : stored.tag(), write.replaces())
                        ? new PutResult.Applied(store(write.key(), write.body()), storeTime())
                        : new PutResult.Refused();
            });
        }

        @Override
        public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
            call(
                    "list",
                    prefix,
                    reply,
                    reply::accept,
                    () -> listingsBeginEmpty && continuation == null
                            ? new ListResult.Page(List.of(), "more", storeTime())
                            : new ListResult.Page(
                                    keys(prefix).stream()
                                            .map(key -> new ListResult.Entry(
                                                    key,
                                                    objects.get(key).tag(),
                                                    objects.get(key).modified(),
                                                    body(key).length))
                                            .toList(),
                                    null,
                                    storeTime()));
        }

        @Override
        public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
            call("delete", key, reply, reply::accept, () -> {
                objects.remove(key);
                return new DeleteResult.Deleted();
            });
        }

        private <R> void call(String kind, String key, Consumer<R> reply, Consumer<Failure> fail, Supplier<R> apply) {
            if (--callsUntilPause == 0) {
                pausedAt = nanos;
            }
            if (isPaused()) {
                held.add(() -> call(kind, key, reply, fail, apply));
                return;
            }
            schedule(latency().plus(kind.equals("get") && key.startsWith(slowPrefix) ? slowBy : Duration.ZERO), () -> {
                calls.add(new Call(name, kind, key, now()));
                Failure failure = (name.equals(failingOnce) && failed.add(kind + " " + key))
                                || (failingPrefix != null && key.startsWith(failingPrefix))
                        ? new Failure(Failure.Kind.UNAVAILABLE, "500 InternalError")
                        : outage;
                R result = failure == null ? apply.get() : null;
                if (failure != null) {
                    after(latency(), () -> fail.accept(failure));
                } else if (random.nextDouble() < lostReplies) {
                    after(latency(), () -> fail.accept(new Failure(Failure.Kind.UNAVAILABLE, "the reply was lost")));
                } else {
                    after(
                            latency().plus(key.equals(lateKey) && lateMachines.contains(name) ? lateBy : Duration.ZERO),
                            () -> reply.accept(result));
                }
            });
        }
    }

    public Machine machine(String name) {
        return new Machine(name);
    }

    public Context context(String name) {
        return machine(name).context();
    }

    public void runFor(Duration span) {
        boolean[] over = {false};
        schedule(span, () -> over[0] = true);
        runUntil(() -> over[0]);
    }

    public void runUntil(BooleanSupplier condition) {
        long limit = nanos + Duration.ofMinutes(10).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(!tasks.isEmpty() && nanos < limit)
                    .as("still making progress")
                    .isTrue();
            Task task = tasks.remove();
            nanos = task.at();
            task.work().run();
        }
    }

    /** Runs until the future is done, and throws what it failed with. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        if (future.isCompletedExceptionally()) {
            throw (RuntimeException) future.exceptionNow();
        }
        return future.join();
    }

    public void loseReplies(double share) {
        lostReplies = share;
    }

    /** From now on, that machine's first call of each kind and key fails. Returns those that have, as they do. */
    public Set<String> failEachOnce(String machine) {
        failingOnce = machine;
        failed = new TreeSet<>();
        return failed;
    }

    /** Answers every call so, until given null. */
    public void failWith(@Nullable Failure failure) {
        outage = failure;
    }

    /** The calls since this was last asked. */
    public List<Call> takeCalls() {
        List<Call> taken = List.copyOf(calls);
        calls.clear();
        return taken;
    }

    public List<String> keys(String prefix) {
        return objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
    }

    public byte[] body(String key) {
        return objects.get(key).body();
    }

    public ETag store(String key, byte[] body) {
        var tag = new ETag(Long.toString(++serial));
        objects.put(key, new Stored(body, tag, new StoreTime(storeTime().epochMillis() - stampsBehind.toMillis())));
        return tag;
    }

    /** Makes the store's clock this much fast. */
    public void setClockStep(Duration step) {
        clockStep = step;
    }

    /** As when a balancer, whose clock is fast, writes the time of each reply. */
    public void setStampsBehind(Duration lag) {
        stampsBehind = lag;
    }

    /** From now on the first page of each listing has nothing but a continuation, as Azure's may. */
    public void beginListingsEmpty() {
        listingsBeginEmpty = true;
    }

    public void erase(String key) {
        objects.remove(key);
    }

    /** Changes the body, and neither its tag, its size nor its stamp. */
    public void rot(String key) {
        Stored stored = objects.get(key);
        objects.put(key, new Stored(new byte[stored.body().length], stored.tag(), stored.modified()));
    }

    /** Every call for a key or a listing under that prefix fails, until given null. */
    public void failUnder(@Nullable String prefix) {
        failingPrefix = prefix;
    }

    /** From now on a get of the key says that it is missing, and listings still show it. */
    public void hideFromGets(String key) {
        unreadable.add(key);
    }

    public void slowReadsUnder(String prefix, Duration by) {
        slowPrefix = prefix;
        slowBy = by;
    }

    /** Those machines' calls on that key take effect as usual, and their replies come late. */
    public void delayRepliesOn(String key, Duration by, String... machines) {
        lateMachines = List.of(machines);
        lateKey = key;
        lateBy = by;
    }

    /** Running the result puts the bucket back as it is now. */
    public Runnable backUp() {
        var copy = new TreeMap<>(objects);
        return () -> {
            objects.clear();
            objects.putAll(copy);
        };
    }

    public StoreTime storeTime() {
        return new StoreTime(
                EPOCH_MILLIS + clockStep.toMillis() + Duration.ofNanos(nanos).toSeconds() * 1000);
    }

    private Duration latency() {
        return Duration.ofMillis(random.nextLong(2, 40));
    }

    private void schedule(Duration delay, Runnable work) {
        tasks.add(new Task(nanos + delay.toNanos(), ++serial, work));
    }
}
