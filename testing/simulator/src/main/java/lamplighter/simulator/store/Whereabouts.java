package lamplighter.simulator.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import lamplighter.operator.move.Transfer;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Frozen;
import lamplighter.protocol.state.move.Vacancies;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.kernel.World;
import org.jspecify.annotations.Nullable;

/**
 * Which bucket holds the cluster. It shows watchers one history across a move, in which freezing and copying an object change nothing.
 * So every checker judges a moving fleet as it does any other. It fails a move that breaks that history.
 */
public final class Whereabouts {
    /** Counted, so that a test can tell that it has reached these. */
    public enum Seen {
        MOVE_BEGUN,
        MOVE_OVER,
        CREATED_IN_A_BUCKET_THAT_WAS_LEFT
    }

    private final World world;
    private final List<ObjectTable.Watcher> watchers = new ArrayList<>();
    private final Map<String, ObjectTable> tables = new HashMap<>();

    /** From the first move on, each key's latest version, wherever it lies. */
    private final Map<String, StoredObject> latest = new TreeMap<>();

    /** During a move, when each key last took an ordinary write in the source. */
    private final Map<String, Long> writtenInSource = new HashMap<>();

    /** With when each first did. Only these may be marked as outdated in the source, since that excuses their absence from the target. */
    private final Map<String, Long> reachedTarget = new HashMap<>();

    private Predicate<String> mayRun = _ -> true;
    private String bucket = VirtualStore.FIRST_BUCKET;
    private String settledBucket = bucket;
    private boolean hasMoved;
    private @Nullable ObjectTable lastSource;
    private @Nullable ObjectTable abandoned;

    Whereabouts(World world) {
        this.world = world;
    }

    /** The one that commands are given: the source, until a move is over. */
    public String address() {
        return settledBucket;
    }

    /** The target, once a move has begun. */
    public String bucket() {
        return bucket;
    }

    public boolean isMoving() {
        return !bucket.equals(settledBucket);
    }

    public ObjectTable table(String name) {
        return requireNonNull(tables.get(name), name);
    }

    /** Until when reads of the key give, or gave, a false 404 where it lies. That is a move's source, until the key has reached the target. */
    public long hiddenUntil(String key) {
        long inTarget = table(bucket).hiddenUntil(key);
        return lastSource == null
                ? inTarget
                : Math.max(
                        inTarget,
                        Math.min(lastSource.hiddenUntil(key), reachedTarget.getOrDefault(key, Long.MAX_VALUE)));
    }

    public ObjectTable add(String name, Set<StoreQuirk> quirks) {
        return tables.computeIfAbsent(name, _ -> new ObjectTable(world, quirks, this));
    }

    /** In a move, the source loses everything. What the target has is then nobody's, and the cluster is that empty bucket. */
    public void loseTheSource() {
        abandoned = table(bucket);
        bucket = settledBucket;
        table(bucket).empty();
        loseAll();
    }

    /** The same for the target, in a move or after it. */
    public void loseTheTarget() {
        abandoned = isMoving() ? table(settledBucket) : abandoned;
        settledBucket = bucket;
        table(bucket).restore(Map.of());
        loseAll();
    }

    /** A bucket loses objects of the move itself. Without the target's cluster object, its copy says whether the move is over. */
    public void loseOwnObjects(String name, String paths) {
        table(name).loseUnwatched(paths);
        Set<String> inTarget = table(bucket).backup().keySet();
        if (isMoving() && !inTarget.contains(Cluster.KEY) && inTarget.contains(Cluster.COPY_KEY)) {
            end();
        }
    }

    /** As that object's loss, but garbage takes its place. It does nothing before a move to that bucket has begun. */
    public void corruptClusterObjectOf(String target) {
        if (target.equals(bucket)) {
            loseOwnObjects(target, Cluster.KEY);
            table(target).corruptUnwatched(Cluster.KEY);
        }
    }

    private void loseAll() {
        for (String key : List.copyOf(latest.keySet())) {
            damaged(table(bucket), table(bucket).root() + key, null);
        }
    }

    /** @param names tells whether the roster names a box */
    public void knowBoxesBy(Predicate<String> names) {
        mayRun = names;
    }

    void watch(ObjectTable.Watcher watcher) {
        watchers.add(watcher);
    }

    @Nullable
    StoredObject yetToReach(ObjectTable table, String key) {
        return isMoving()
                        && table.equals(table(bucket))
                        && !isOutdated(table(settledBucket).stored(key))
                ? thawed(table(settledBucket).stored(key))
                : null;
    }

    void damaged(ObjectTable table, String path, @Nullable StoredObject after) {
        if (table.equals(table(bucket)) && path.startsWith(table.root())) {
            String key = path.substring(table.root().length());
            latest.compute(key, (_, _) -> hasMoved ? after : null);
            watchers.forEach(watcher -> watcher.damaged(key, after));
        }
    }

    void written(
            ObjectTable table,
            Uplink writer,
            String path,
            @Nullable StoredObject before,
            @Nullable StoredObject after) {
        if (path.equals(Cluster.KEY) && after != null && isMoving() && table.equals(table(bucket))) {
            Json.decode(after.body(), Cluster.class).filter(Cluster::isReady).ifPresent(_ -> end());
        } else if (path.equals(table.root() + BucketMove.KEY) && after != null && table.equals(table(settledBucket))) {
            Json.decode(after.body(), BucketMove.class)
                    .filter(BucketMove::hasBegun)
                    .ifPresent(this::begin);
        } else if (!hasMoved && table.equals(table(bucket))) {
            watchers.forEach(watcher -> watcher.written(writer, path, before, after));
        } else if (hasMoved && !table.equals(abandoned) && path.startsWith(table.root())) {
            writtenAfterAMove(table, writer, path.substring(table.root().length()), before, after);
        } else if (hasMoved && table.equals(table(bucket)) && path.startsWith(AppVolume.KEYS)) {
            reachedTarget.putIfAbsent(path, world.now()); // These lie beside the move's root.
        }
    }

    private void writtenAfterAMove(
            ObjectTable table, Uplink writer, String key, @Nullable StoredObject before, @Nullable StoredObject after) {
        StoredObject known = latest.get(key);
        StoredObject next = thawed(after);
        if (table.equals(table(bucket))) {
            reachedTarget.putIfAbsent(key, world.now());
        } else {
            if (before != null && after != null && Frozen.isOne(before.body())) {
                if (isOutdated(after)
                        && isSame(thawed(before), next)
                        && (!table.equals(table(settledBucket)) || reachedTarget.containsKey(key))) {
                    return;
                }
                throw new IllegalStateException("%s wrote over the frozen %s".formatted(writer, key));
            }
            boolean isProbe = next != null && next.body().length == 0;
            if (isProbe
                    || !Transfer.takes(key)
                    || table(bucket).stored(key) != null
                    || !isSame(known, thawed(before))) {
                return;
            } else if (after != null && !Frozen.isOne(after.body())) {
                writtenInSource.put(key, world.now());
                world.counters().add(Seen.CREATED_IN_A_BUCKET_THAT_WAS_LEFT, isMoving() ? 0 : 1);
            }
        }
        if (known != null
                && next != null
                && key.startsWith(Binding.PREFIX)
                && !Checksum.holds(next.body())
                && !isOverABinding(before)) {
            return; // The copy of a key begins with a vacancy, and may be that of a placeholder.
        }
        latest.compute(key, (_, _) -> next);
        boolean isCopiedBeat =
                known != null && next != null && Arrays.equals(Beat.respelled(known.body()), next.body());
        if (!isSame(known, next) && !isCopiedBeat) {
            watchers.forEach(watcher -> watcher.written(writer, key, known, next));
        }
    }

    private void begin(BucketMove move) {
        ObjectTable source = table(settledBucket);
        source.keysUnder("").forEach(key -> latest.compute(key, (_, _) -> source.stored(key)));
        writtenInSource.clear();
        reachedTarget.clear();
        hasMoved = true;
        lastSource = source;
        bucket = move.to().bucket();
        table(bucket).receive(move.root(), source);
        world.counters().add(Seen.MOVE_BEGUN);
    }

    /** A key may stay behind only if it is so new that nothing in the target can name it. Its creator then answers for it. */
    private void end() {
        ObjectTable source = table(settledBucket);
        ObjectTable target = table(bucket);
        long lastNaming = writtenInSource.entrySet().stream()
                .filter(write -> target.stored(write.getKey()) != null && mayNameOthers(write.getKey()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
        for (String key : source.keysUnder("")) {
            Optional<StoredObject> left = Optional.ofNullable(source.stored(key));
            Optional<Frozen> frozen = left.map(StoredObject::body).flatMap(Frozen::decode);
            if (left.isEmpty()
                    || key.equals(Cluster.KEY)
                    || key.startsWith(BucketMove.KEY)
                    || (frozen.isPresent() && (target.stored(key) != null || isOutdated(left.get())))) {
                continue;
            }
            if (frozen.filter(version -> version.tag() == null || Vacancies.isOne(key, version.body().length))
                            .isEmpty()
                    && !(source.hasEndedListingsEarly() && isGarbage(key))
                    && writtenInSource.getOrDefault(key, 0L) <= lastNaming) {
                throw new IllegalStateException("the move is over, and has not frozen and copied " + key);
            }
        }
        settledBucket = bucket;
        world.counters().add(Seen.MOVE_OVER);
    }

    /** A page, snapshot or beat that no current object names. Only a listing can find it. */
    private boolean isGarbage(String key) {
        if (key.startsWith(Beat.PREFIX)) {
            return !mayRun.test(key.substring(Beat.PREFIX.length()));
        } else if (key.startsWith(StatePage.PREFIX)) {
            String folder = key.substring(0, key.lastIndexOf('/') + 1);
            return !reaches(Binding.PREFIX + key.split("/", -1)[1], key, folder);
        } else if (key.startsWith(PageRef.PREFIX)) {
            return !names(CatalogHead.KEY, key) && !names(CatalogHead.COPY_KEY, key);
        }
        return RosterHead.Snapshot.epochOfKey(key).isPresent() && !names(RosterHead.KEY, key);
    }

    private boolean reaches(String from, String page, String folder) {
        return names(from, page)
                || table(settledBucket).keysUnder(folder).stream()
                        .anyMatch(between -> names(from, between) && reaches(between, page, folder));
    }

    /** Each page's key ends in a digest or a unique id. */
    private boolean names(String key, String page) {
        StoredObject object = latest.get(key);
        String name = key.startsWith(Binding.PREFIX) || key.startsWith(StatePage.PREFIX)
                ? page.substring(page.lastIndexOf('/') + 1)
                : page.substring(page.lastIndexOf('-') + 1);
        return object != null && new String(object.body(), ISO_8859_1).contains(name);
    }

    private static boolean isOutdated(@Nullable StoredObject object) {
        return object != null
                && Frozen.decode(object.body()).map(Frozen::outdatedBy).isPresent();
    }

    private static boolean isOverABinding(@Nullable StoredObject before) {
        return before != null && Checksum.holds(before.body());
    }

    private static boolean mayNameOthers(String key) {
        return key.startsWith(Binding.PREFIX) || key.equals(CatalogHead.KEY) || key.equals(RosterHead.KEY);
    }

    private static boolean isSame(@Nullable StoredObject one, @Nullable StoredObject other) {
        return Arrays.equals(one == null ? null : one.body(), other == null ? null : other.body());
    }

    private static @Nullable StoredObject thawed(@Nullable StoredObject object) {
        return object == null
                ? null
                : Frozen.decode(object.body())
                        .map(frozen -> new StoredObject(frozen.body(), object.tag(), object.modified()))
                        .orElse(object);
    }
}
