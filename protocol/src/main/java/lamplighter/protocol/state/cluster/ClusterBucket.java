package lamplighter.protocol.state.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.CheckedGet;
import lamplighter.protocol.state.app.AppVolume;
import org.jspecify.annotations.Nullable;

/**
 * The bucket as a cluster sees it: under the root that the {@link Cluster} object names, if it names one. So a converted
 * cluster has the same keys as a new one, and no older release knows where they are.
 *
 * <p>A bucket of an older format shows only that object. Every other call fails, until it has been converted. So it is
 * if the bucket has lost that object, and {@link OldRemains} tell its format. Every call fails if there is a {@link LostRoot}.
 */
public final class ClusterBucket implements Bucket {
    /** All work begins with one of these, and a node that has lost its cluster keeps reading one. */
    private static final Set<String> POLLED = Set.of(Cluster.KEY, "roster", "catalog/head");

    private final Bucket whole;
    private @Nullable Bucket found;
    private Cluster.@Nullable Arrival arrival;
    private boolean hasHadRoot;

    public ClusterBucket(Bucket whole) {
        this.whole = whole;
    }

    /** For a cluster that is on its way to that root. */
    public ClusterBucket(Bucket whole, String root) {
        this(whole);
        found = new PrefixedBucket(whole, root);
    }

    /** Once the cluster has reached its root: the next call begins with the cluster object. */
    public void findAgain() {
        found = null;
        hasHadRoot = true;
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        if (isOfAVolume(key)) {
            whole.get(key, known, reply);
            return;
        }
        find(
                key,
                reply::accept,
                bucket -> bucket.get(key, known, result -> {
                    Runnable answer = () -> reply.accept(key.equals(Cluster.KEY) ? withFormerStamp(result) : result);
                    // A snapshot that brings a root back brings the old format's objects to the top as well.
                    boolean isDoubtful = result instanceof GetResult.Missing
                            || (result instanceof GetResult.Found && bucket.equals(whole));
                    if (isDoubtful && hasHadRoot && POLLED.contains(key)) {
                        followRestore(reply::accept, () -> {
                            if (bucket.equals(found)) {
                                answer.run();
                            } else {
                                get(key, known, reply);
                            }
                        });
                    } else {
                        answer.run();
                    }
                }));
    }

    private GetResult withFormerStamp(GetResult result) {
        return arrival != null
                        && result instanceof GetResult.Found object
                        && object.modified().equals(arrival.stamp())
                ? new GetResult.Found(object.body(), object.tag(), arrival.formerStamp(), object.now())
                : result;
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        placeOf(write.key(), reply::accept, bucket -> bucket.put(write, reply));
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        placeOf(prefix, reply::accept, bucket -> bucket.list(prefix, continuation, reply));
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        placeOf(key, reply::accept, bucket -> bucket.delete(key, version, reply));
    }

    private static boolean isOfAVolume(String key) {
        return key.startsWith(AppVolume.KEYS);
    }

    private void placeOf(String key, Consumer<Failure> failed, Consumer<Bucket> call) {
        if (isOfAVolume(key)) {
            call.accept(whole);
        } else {
            find("", failed, call);
        }
    }

    private void find(String toRead, Consumer<Failure> failed, Consumer<Bucket> call) {
        if (found != null) {
            call.accept(found);
            return;
        }
        Consumer<Bucket> use = bucket -> {
            found = requireNonNullElse(found, bucket); // Calls that looked together must agree.
            call.accept(found);
        };
        Consumer<String> reject = why -> failed.accept(new Failure(Failure.Kind.REJECTED, why));
        Consumer<Cluster> follow = cluster -> {
            if (cluster.isReady()) {
                use.accept(placeOf(cluster));
            } else if (toRead.equals(Cluster.KEY)) {
                call.accept(whole);
            } else {
                reject.accept(requireNonNull(cluster.objection()));
            }
        };
        var lost = new LostRoot(whole, failed, reject, () -> use.accept(whole));
        readEither(failed, follow, new OldRemains(whole, failed, reject, lost::look)::look);
    }

    /**
     * A recovery or a restore in an emptied bucket knows of no root, and works at the top. A node goes there as soon as a command
     * would, so that the command finds what the node has to tell it.
     */
    private void followRestore(Consumer<Failure> failed, Runnable done) {
        Consumer<Cluster> follow = cluster -> {
            if (cluster.isReady()) {
                found = placeOf(cluster);
            }
            done.run();
        };
        readEither(failed, follow, new LostRoot(whole, failed, _ -> done.run(), () -> {
            found = whole;
            done.run();
        })::look);
    }

    private void readEither(Consumer<Failure> failed, Consumer<Cluster> read, Runnable neither) {
        read(Cluster.KEY, failed, read, () -> read(Cluster.COPY_KEY, failed, read, neither));
    }

    private Bucket placeOf(Cluster cluster) {
        arrival = cluster.arrival();
        hasHadRoot |= cluster.root() != null;
        return cluster.root() == null || cluster.format() > Format.NEWEST
                ? whole
                : new PrefixedBucket(whole, cluster.root());
    }

    /** After a false 404 it would look for the cluster at the top, and find it lost. */
    private void read(String key, Consumer<Failure> failed, Consumer<Cluster> read, Runnable unreadable) {
        CheckedGet.send(whole, key, null, result -> {
            switch (result) {
                case Failure failure -> failed.accept(failure);
                case GetResult.Found object ->
                    Json.decode(object.body(), Cluster.class).ifPresentOrElse(read, unreadable);
                case GetResult.Missing _, GetResult.Unchanged _ -> unreadable.run();
            }
        });
    }
}
