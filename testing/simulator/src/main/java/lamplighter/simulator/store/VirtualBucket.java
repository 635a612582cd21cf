package lamplighter.simulator.store;

import static lamplighter.simulator.kernel.Timeline.SECOND;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.simulator.kernel.CpuCost;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;
import org.jspecify.annotations.Nullable;

/**
 * One process's S3 client. A request travels to the store, is admitted, is decided at some point of its latency, and
 * its answer travels back. A request that has left goes on whatever becomes of its sender.
 */
final class VirtualBucket implements Bucket {
    private static final long TIMEOUT = 10 * SECOND;
    /** A store that was paused reads the requests that waited within this long, in any order. */
    private static final long BACKLOG_TAKES = SECOND / 5;

    private static final int BYTES_PER_LIST_ENTRY = 215;
    private static final Failure TIMED_OUT = new Failure(Failure.Kind.UNAVAILABLE, "no reply within 10 s");
    private static final Failure NO_CONNECTION = new Failure(Failure.Kind.UNAVAILABLE, "connection refused");
    private static final Failure RESET = new Failure(Failure.Kind.UNAVAILABLE, "connection reset");
    private static final Failure INTERNAL_ERROR = new Failure(Failure.Kind.UNAVAILABLE, "500 InternalError");
    private static final Failure CONFLICT = new Failure(Failure.Kind.UNAVAILABLE, "409 ConditionalRequestConflict");
    private static final Failure SLOW_DOWN = new Failure(Failure.Kind.THROTTLED, "503 SlowDown");
    private static final Failure FORBIDDEN = new Failure(Failure.Kind.REJECTED, "403 InvalidAccessKeyId");

    /** Faults name a request by its key within the cluster. */
    private static final Pattern ROOT = Pattern.compile(Cluster.CONVERTED + "[0-9a-f]{16}/");

    private final World world;
    private final VirtualStore store;
    private final VirtualProcess process;
    private final Uplink uplink;
    private final String name;
    private final ObjectTable table;
    private final SeededRandom random;
    private final Connections connections;

    VirtualBucket(World world, VirtualStore store, VirtualProcess process, Uplink uplink, String name) {
        this.name = name;
        this.table = store.whereabouts().table(name);
        this.world = world;
        this.store = store;
        this.process = process;
        this.uplink = uplink;
        this.random = world.forkRandom();
        this.connections = new Connections(world, process);
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        new Exchange<>(Call.GET, "get " + key, () -> table.get(key, known), reply, reply::accept)
                .falselyAnswering(() -> table.deny(key))
                .send();
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        world.counters().add(Load.BYTES_WRITTEN, write.body().length);
        new Exchange<>(Call.PUT, "put " + write.key(), () -> table.put(uplink, write), reply, reply::accept)
                .falselyAnswering(write.replaces() == null ? null : PutResult.Refused::new)
                .send();
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        Supplier<ListResult> page = () -> table.list(prefix, continuation);
        new Exchange<>(Call.LIST, "list " + prefix, page, reply, reply::accept).send();
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        new Exchange<>(Call.DELETE, "delete " + key, () -> table.delete(uplink, key, version), reply, reply::accept)
                .send();
    }

    private final class Exchange<R> {
        private final Call call;
        private final String point;
        private Supplier<R> decision;
        private @Nullable Supplier<R> notFound;
        private final Consumer<R> reply;
        private final Consumer<Failure> failure;
        private long deadline;
        private long replyHeldFor;
        private boolean answered;

        Exchange(Call call, String point, Supplier<R> decision, Consumer<R> reply, Consumer<Failure> failure) {
            this.call = call;
            this.point = point.contains(Cluster.CONVERTED) ? ROOT.matcher(point).replaceFirst("") : point;
            this.decision = decision;
            this.reply = reply;
            this.failure = failure;
        }

        /** Gives the answer that stands for a 404. */
        Exchange<R> falselyAnswering(@Nullable Supplier<R> answer) {
            notFound = answer;
            return this;
        }

        void send() {
            if (!process.reach(point)) {
                return;
            }
            connections.take();
            deadline = world.now() + TIMEOUT;
            long travel = uplink.oneWay();
            Uplink.Holdup holdup = uplink.holdupOf(point);
            if (holdup != null) {
                travel += holdup.request().toNanos();
                replyHeldFor = holdup.reply().toNanos();
            }
            if (uplink.isCut() || store.isShut(name)) {
                timeOut();
            } else {
                proceedAfter(travel, this::arrive);
            }
        }

        private void arrive() {
            if (store.pauseLeft() > 0) {
                proceedAfter(store.pauseLeft() + random.nextLong(BACKLOG_TAKES), this::arrive);
                return;
            }
            if (store.isAway()) {
                if (store.isAwaySilently()) {
                    timeOut();
                } else {
                    fail(0, NO_CONNECTION);
                }
                return;
            }
            if (name.equals(store.whereabouts().address())) {
                uplink.reachedTheCluster();
            }
            world.counters().add(Load.REQUESTS);
            world.counters().add(call);
            if (uplink.rejects(point) || uplink.isLockedOutOf(name) || table.rejects(point)) {
                fail(store.refusalLatency(), FORBIDDEN);
                return;
            }
            Failure refusal = store.drawRefusal(call, point);
            if (refusal != null) {
                fail(store.refusalLatency(), refusal);
                return;
            }
            if (uplink.throttles(point) || !store.admitsOneMore()) {
                world.counters().add(Load.THROTTLED);
                fail(store.refusalLatency(), SLOW_DOWN);
                return;
            }
            long latency = store.drawLatency(call);
            RequestFault requestFault = store.drawMishap(call);
            if (requestFault == null) {
                decideWithin(latency);
            } else {
                suffer(requestFault, latency);
            }
        }

        private void suffer(RequestFault requestFault, long latency) {
            world.counters().add(requestFault);
            world.trace("bucket", () -> requestFault + ": " + process.name() + "'s " + point);
            switch (requestFault) {
                case STALL -> decideWithin(latency + random.nextLong(2 * SECOND, 30 * SECOND));
                case ERROR_BEFORE -> fail(latency, INTERNAL_ERROR);
                case CONFLICT -> fail(latency, CONFLICT);
                case REQUEST_LOST -> timeOut();
                case FALSE_404 -> {
                    decision = notFound == null ? decision : notFound;
                    decideWithin(latency);
                }
                case REPEATED -> {
                    Supplier<R> once = decision;
                    decision = () -> {
                        var _ = once.get();
                        return once.get();
                    };
                    decideWithin(latency);
                }
                case ERROR_AFTER, THROTTLED_AFTER -> {
                    fail(latency, requestFault == RequestFault.ERROR_AFTER ? INTERNAL_ERROR : SLOW_DOWN);
                    decideWithin(latency);
                }
                case REPLY_LOST -> {
                    timeOut();
                    decideWithin(latency);
                }
                case LANDS_LATE -> {
                    fail(latency, RESET);
                    proceedAfter(random.seconds(0.2, 240).toNanos(), () -> decideWithin(latency));
                }
            }
        }

        private void decideWithin(long latency) {
            long before = random.nextLong(latency + 1);
            proceedAfter(before, () -> {
                if (store.isAway()) {
                    timeOut();
                    return;
                }
                R result = decision.get();
                world.counters().add(Load.BYTES_READ, sizeOf(result));
                answerAfter(latency - before, () -> {
                    connections.giveBack();
                    process.spend(CpuCost.KILOBYTE, sizeOf(result) / 1000.0);
                    reply.accept(result);
                });
            });
        }

        private void proceedAfter(long delay, Runnable next) {
            if (world.now() + delay > deadline) {
                timeOut();
            }
            world.timeline().at(world.now() + delay, next);
        }

        private void fail(long delay, Failure why) {
            answerAfter(delay, () -> failure.accept(why));
        }

        private void answerAfter(long delay, Runnable answer) {
            long arrival = world.now() + delay + uplink.oneWay() + replyHeldFor;
            if (uplink.isCut() || arrival > deadline) {
                timeOut();
            } else {
                answerAt(arrival, answer);
            }
        }

        private void timeOut() {
            answerAt(deadline, () -> failure.accept(TIMED_OUT));
        }

        private void answerAt(long time, Runnable answer) {
            if (!answered) {
                answered = true;
                process.deliverAt(time, answer);
            }
        }
    }

    private static long sizeOf(Object result) {
        return switch (result) {
            case GetResult.Found found -> found.body().length;
            case ListResult.Page page -> (long) page.entries().size() * BYTES_PER_LIST_ENTRY;
            default -> 0;
        };
    }
}
