package lamplighter.protocol.state.move;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's bucket, wherever it has moved to. A node needs no notice of a move: a {@link Frozen} object refuses its write, and tells
 * it when it reads. So one that was paused or cut off throughout is as safe as the rest.
 *
 * <pre>
 * the source --finds a frozen object--> both, through a {@link Crossing} --the target awaits no more--> the target
 *     ^---- it has forgotten the move ----+
 * </pre>
 *
 * <p>Nothing can refuse the create of a new key. So a node remembers its {@link OwnCreates}, and takes them to the target
 * before it does anything else there, such as write a binding that names them.
 */
public final class MovingBucket implements Bucket {
    /** How often a node asks whether the move is over. */
    public static final Duration LOOK = Duration.ofSeconds(4);

    /** Without a look for this long, a box must take one before it beats. */
    private static final Duration LOOK_HOLDS = LOOK.multipliedBy(2);

    private static final int CARRIED_AT_ONCE = 64;
    private static final Failure CARRYING =
            new Failure(Failure.Kind.UNAVAILABLE, "the cluster is moving to another bucket");

    private record Route(BucketMove move, Crossing crossing, ClusterBucket place, MovingBucket target) {}

    private final Context context;
    private final Bucket source;
    private final Buckets buckets;
    private final Consumer<BucketMove> moved;

    private final OwnCreates created = new OwnCreates();

    private boolean mayArriveLate = true;
    private @Nullable Route route;
    private boolean over;
    private LocalTick lookedAt = LocalTick.LONG_AGO;

    /** Whether the cluster is still on its way to this bucket, so that a missing key is no sign of a move. */
    private boolean arriving;

    /**
     * @param context on the cluster's part of the bucket that the node was started with
     * @param moved hears of each move that the node has followed to its end
     */
    public MovingBucket(Context context, Buckets buckets, Consumer<BucketMove> moved) {
        this.context = context;
        this.source = context.bucket();
        this.buckets = buckets;
        this.moved = moved;
    }

    /** Where the last move that this node has followed goes, even if it is not over. */
    public Optional<BucketAddress> destination() {
        return Optional.ofNullable(route)
                .map(taken -> taken.target().destination().orElse(taken.move().to()));
    }

    /** For a command, which follows only a move that it has seen happen. A restore to the old address must not hit the fleet. */
    public void refuseOldAddress() {
        mayArriveLate = false;
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        if (route != null && !over && key.equals(Cluster.KEY)) {
            atHome(route, reply::accept, () -> source.get(key, known, reply), () -> get(key, known, reply));
            return;
        } else if (route != null) {
            onward(route, reply::accept, bucket -> bucket.get(key, known, reply));
            return;
        }
        long earlier = created.count();
        source.get(key, known, result -> {
            Runnable again = () -> get(key, known, reply);
            if (route != null) {
                again.run();
            } else if (result instanceof GetResult.Found found && Frozen.isOne(found.body())) {
                var lost = new Failure(
                        Failure.Kind.UNAVAILABLE,
                        "the cluster has moved to another bucket, and " + BucketMove.KEY + " no longer says which");
                lookForMove(
                        reply::accept,
                        again,
                        () -> lookIn(RosterHead.KEY, Frozen::moveIn, reply::accept, again, () -> reply.accept(lost)));
            } else if (key.equals(BucketMove.KEY)
                    && BucketMove.in(result).filter(BucketMove::hasBegun).isPresent()) {
                lookForMove(reply::accept, () -> reply.accept(result), again);
            } else if (result instanceof GetResult.Missing && !key.equals(BucketMove.KEY) && !arriving) {
                lookForMove(reply::accept, again, () -> reply.accept(result)); // It may have been created after a move.
            } else {
                if (key.equals(RosterHead.KEY) && !(result instanceof Failure)) {
                    mayArriveLate = true;
                    created.rosterWasNotFrozen(earlier);
                }
                reply.accept(result);
            }
        });
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        String key = write.key();
        if (route != null && !over && key.equals(Cluster.KEY)) {
            atHome(route, reply::accept, () -> source.put(write, reply), () -> put(write, reply));
            return;
        } else if (route != null) {
            Route taken = route;
            Runnable send = () -> onward(taken, reply::accept, bucket -> bucket.put(write, reply));
            if (!over && key.startsWith(Beat.PREFIX) && context.elapsed(lookedAt, lookHoldsFor(write))) {
                look(taken, reply::accept, send);
            } else {
                send.run();
            }
            return;
        }
        long earlier = created.count();
        source.put(write, result -> {
            // A create that is refused may have met an earlier copy of itself.
            if (write.replaces() == null && !(result instanceof Failure)) {
                if (created.add(key) && route != null) {
                    carry(route, List.of(key));
                }
            } else if (result instanceof PutResult.Applied && route == null) {
                created.written(write, earlier);
            }
            reply.accept(result);
        });
    }

    /** A box that hears no more from the source must stop within the wait of a {@code restore} there. */
    private static Duration lookHoldsFor(Write beat) {
        return Beat.decode(beat.key().substring(Beat.PREFIX.length()), beat.body())
                .map(sent -> Spans.min(LOOK_HOLDS, Timings.LONGEST_LEASE.minus(sent.lease())))
                .orElse(LOOK_HOLDS);
    }

    /** One store's continuation means nothing to another, so a listing that a move overtakes begins again. */
    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        if (route == null) {
            source.list(prefix, continuation, result -> {
                if (route == null) {
                    reply.accept(result);
                } else {
                    list(prefix, null, reply);
                }
            });
            return;
        }
        String mark = route.move().id();
        String from =
                continuation != null && continuation.startsWith(mark) ? continuation.substring(mark.length()) : null;
        onward(
                route,
                reply::accept,
                bucket -> bucket.list(
                        prefix,
                        from,
                        result -> reply.accept(
                                result instanceof ListResult.Page page && page.continuation() != null
                                        ? new ListResult.Page(page.entries(), mark + page.continuation(), page.now())
                                        : result)));
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        if (route == null) {
            source.delete(key, version, reply);
        } else {
            onward(route, reply::accept, bucket -> bucket.delete(key, version, reply));
        }
    }

    /** A bucket is told from a copy by the cluster object's stamp, which the target vouches for only once the move is over. */
    private void atHome(Route known, Consumer<Failure> failed, Runnable inSource, Runnable again) {
        known.crossing().ifUnderWay(failed, inSource, again);
    }

    private void onward(Route known, Consumer<Failure> failed, Consumer<Bucket> call) {
        if (created.isEmpty()) {
            call.accept(over ? known.target() : known.crossing());
        } else {
            context.scheduler().execute(() -> failed.accept(CARRYING));
        }
    }

    private void lookForMove(Consumer<Failure> failed, Runnable found, Runnable none) {
        lookIn(BucketMove.KEY, BucketMove::in, failed, found, none);
    }

    private void lookIn(
            String key,
            Function<GetResult, Optional<BucketMove>> decode,
            Consumer<Failure> failed,
            Runnable found,
            Runnable none) {
        source.get(key, null, result -> {
            BucketMove move = decode.apply(result).filter(BucketMove::hasBegun).orElse(null);
            if (result instanceof Failure failure) {
                failed.accept(failure);
            } else if (move == null) {
                none.run();
            } else if (mayArriveLate) {
                follow(move);
                found.run();
            } else {
                var gone = new Failure(
                        Failure.Kind.REJECTED,
                        "the cluster has moved; use " + move.to().flags());
                routeOf(move)
                        .crossing()
                        .ifUnderWay(
                                failed,
                                () -> {
                                    follow(move);
                                    found.run();
                                },
                                () -> failed.accept(gone));
            }
        });
    }

    /** Also for a part of a node that seldom calls the bucket, and might not do so before the source is gone. */
    public void follow(BucketMove move) {
        if (route == null) {
            Route taken = routeOf(move);
            route = taken;
            lookedAt = context.now();
            context.bucketHealth().moves().begin(move.clock());
            context.report(Event.BUCKET_MOVING, "following the cluster to " + move.to());
            carry(taken, created.keys());
            awaitEnd(taken);
        } else if (!route.move().id().equals(move.id())) {
            route.target().follow(move);
        }
    }

    private Route routeOf(BucketMove move) {
        Bucket whole = buckets.open(move.to());
        var place = new ClusterBucket(whole, move.root());
        var target = new MovingBucket(context.on(place), buckets, moved);
        target.arriving = true;
        // A recovery in the emptied target works outside the move's root, where a repeated read would miss everything.
        Runnable whenOver = () -> {
            if (route != null && route.move().id().equals(move.id())) {
                end(route);
            }
        };
        return new Route(move, new Crossing(context, move, target, whole, whenOver), place, target);
    }

    private void carry(Route known, List<String> keys) {
        var _ = Fanout.each(
                keys,
                CARRIED_AT_ONCE,
                key -> Futures.<String>retried(context, (failed, done) -> {
                            if (known.equals(route)) {
                                known.crossing().carryOwn(key, failed, () -> done.accept(key));
                            } else {
                                done.accept(key);
                            }
                        })
                        .thenAccept(created::remove));
    }

    private void awaitEnd(Route known) {
        context.after(context.jitter(LOOK), () -> {
            if (isOn(known)) {
                awaitEnd(known);
                look(known, _ -> {}, () -> {});
            }
        });
    }

    private boolean isOn(Route known) {
        return !over && known.equals(route);
    }

    private void look(Route known, Consumer<Failure> failed, Runnable stands) {
        LocalTick began = context.now();
        known.crossing().check().ask(failed, standing -> {
            switch (standing) {
                case UNDER_WAY -> {
                    lookedAt = lookedAt.orLater(began);
                    stands.run();
                }
                case OVER -> {
                    end(known);
                    stands.run();
                }
                case FORGOTTEN -> {
                    turnBack(known);
                    failed.accept(Crossing.FORGOTTEN);
                }
            }
        });
    }

    /** The node then finds the source's roster missing or old, and stops as it would have without a move (rule 3). */
    private void turnBack(Route known) {
        if (isOn(known)) {
            route = null;
            created.keys().forEach(created::remove);
            context.bucketHealth().moves().end(context.now());
            context.report(Event.BUCKET_UNUSABLE, Crossing.FORGOTTEN.reason());
        }
    }

    private void end(Route known) {
        if (isOn(known)) {
            over = true;
            known.place().findAgain();
            known.target().arriving = false;
            if (!known.target().over) {
                context.report(
                        Event.BUCKET_MOVED,
                        "the cluster has moved; from now on use "
                                + known.move().to().flags());
                moved.accept(known.move());
            }
            // Last, since a volume that is loaded after this is taken to lie in the target.
            context.bucketHealth().moves().end(context.now());
        }
    }
}
