package lamplighter.simulator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.Vacancies;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.Timeline;
import lamplighter.simulator.kernel.World;
import org.jspecify.annotations.Nullable;

/**
 * The bucket's objects and its clock: what plain S3 does with a request at the instant that it decides. It compares
 * tags and nothing else, so only the protocol stands between a stale writer and an object.
 */
public final class ObjectTable {
    /** Sees every change. */
    public interface Watcher {
        /** A node's put was applied, or, with no {@code after}, its delete. */
        void written(Uplink writer, String key, @Nullable StoredObject before, @Nullable StoredObject after);

        /** The object changed behind the protocol's back. */
        void damaged(String key, @Nullable StoredObject after);
    }

    /** Sees every put and delete as the store's log would. */
    public interface Log {
        /** @param write null for a delete; {@code after} is then null, as it is for a put that was refused */
        void decided(
                Uplink writer,
                String key,
                @Nullable Write write,
                @Nullable StoredObject before,
                @Nullable StoredObject after);
    }

    private static final int PAGE_SIZE = 1000;
    private static final int TRACED_BYTES = 1200;
    private static final Duration GHOSTS_AGE = Duration.ofHours(1);
    private static final long START_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final World world;
    private final SeededRandom random;
    private final Set<StoreQuirk> quirks;
    private final Map<String, StoredObject> objects = new HashMap<>();
    private final NavigableSet<String> keys = new TreeSet<>();
    private final Map<String, StoredObject> ghosts = new HashMap<>();
    private final Map<String, Long> hiddenUntil = new HashMap<>();
    private final Map<String, StoredObject> denied = new HashMap<>();
    private final Map<String, Runnable> creates = new HashMap<>();
    private final Whereabouts cluster;
    /** Where the cluster lies. Keys are relative to it, except in what a node asks. */
    private String root = "";

    private Log log = (_, _, _, _, _) -> {};
    private long clockOffsetMillis;
    private long dateLeadMillis;
    private long clockSteppedAt = Long.MIN_VALUE;
    private long highestOffsetMillis;
    private long listsDeletedUntil;
    private long listsEndEarlyUntil = Long.MIN_VALUE;
    private double listedShare = 1;
    private @Nullable String rejectedEnding;

    ObjectTable(World world, Set<StoreQuirk> quirks, Whereabouts cluster) {
        this.cluster = cluster;
        this.world = world;
        this.random = world.forkRandom();
        this.quirks = quirks;
        this.clockOffsetMillis = START_MILLIS + random.nextInt(1000);
        this.highestOffsetMillis = clockOffsetMillis;
    }

    /** The watcher follows the cluster when it moves. */
    public void watch(Watcher watcher) {
        cluster.watch(watcher);
    }

    public void logTo(Log newLog) {
        log = newLog;
    }

    public @Nullable StoredObject peek(String key) {
        StoredObject here = stored(key);
        return here == null ? cluster.yetToReach(this, key) : here;
    }

    public List<String> keysUnder(String prefix) {
        String from = root + prefix;
        return keys.tailSet(from).stream()
                .takeWhile(key -> key.startsWith(from))
                .map(key -> key.substring(root.length()))
                .toList();
    }

    @Nullable
    StoredObject stored(String key) {
        StoredObject object = objects.get(root.concat(key));
        return object != null && Vacancies.isOne(key, object.body().length) ? null : object;
    }

    String root() {
        return root;
    }

    /** The cluster has begun to move here, and so its clock has stepped to this one. */
    void receive(String newRoot, ObjectTable source) {
        root = newRoot;
        clockSteppedAt = world.now();
        highestOffsetMillis = Math.max(highestOffsetMillis, source.highestOffsetMillis);
    }

    /** For a bucket that the cluster has left. */
    public void empty() {
        List.copyOf(keys).forEach(key -> set(key, null));
    }

    public void stepClock(Duration step) {
        clockSteppedAt = world.now();
        clockOffsetMillis += step.toMillis();
        highestOffsetMillis = Math.max(highestOffsetMillis, clockOffsetMillis);
    }

    /** As a balancer does that writes {@code Date} by its own clock. The stamps stay as they are. */
    public void setDateAhead(Duration lead) {
        clockSteppedAt = world.now();
        dateLeadMillis = lead.toMillis();
    }

    /** Undoes every step back, so that the clock is later than any time that it has shown. */
    public void mendClock() {
        if (clockOffsetMillis < highestOffsetMillis) {
            stepClock(Duration.ofMillis(highestOffsetMillis - clockOffsetMillis));
        }
    }

    /** By how much the clock is behind the latest time that it may have shown. */
    public Duration clockLag() {
        return Duration.ofMillis(highestOffsetMillis - clockOffsetMillis);
    }

    public boolean clockSteppedSince(long time) {
        return clockSteppedAt >= time;
    }

    public Map<String, StoredObject> backup() {
        return new HashMap<>(objects);
    }

    public void restore(Map<String, StoredObject> backup) {
        var affected = new TreeSet<>(keysUnder(""));
        StoredObject top = backup.get(Cluster.KEY);
        root = top == null
                ? ""
                : Json.decode(top.body(), Cluster.class).map(Cluster::root).orElse("");
        var paths = new TreeSet<>(keys);
        paths.addAll(backup.keySet());
        affected.forEach(key -> paths.add(root + key));
        paths.forEach(path -> damage(path, backup.get(path)));
    }

    /** One object goes back to an earlier version. */
    public void putBack(String key, StoredObject earlier) {
        damage(root + key, earlier);
    }

    /** The same by copying, which keeps the tag and gives a new stamp. */
    public void copyBack(String key, StoredObject earlier) {
        damage(root + key, new StoredObject(earlier.body(), earlier.tag(), stamp()));
    }

    public void lose(String key) {
        damage(root + key, null);
    }

    /** Loses any object with such a path from the top of the bucket. For those that no watcher follows. */
    void loseUnwatched(String pattern) {
        List.copyOf(keys).stream().filter(path -> path.matches(pattern)).forEach(path -> set(path, null));
    }

    void corruptUnwatched(String path) {
        set(path, StoredObject.of(new byte[] {'{'}, stamp(), shows(StoreQuirk.OPAQUE_TAGS)));
    }

    /** A copy of the put that last created the key, which lands when it is run. */
    public Runnable copyOfCreate(String key) {
        return creates.getOrDefault(root + key, () -> {});
    }

    public void corrupt(String key, byte[] body) {
        damage(root + key, StoredObject.of(body, stamp(), shows(StoreQuirk.OPAQUE_TAGS)));
    }

    /** For a time, a key that a node deletes stays in listings until it is written again, as on SeaweedFS. */
    public void keepListingDeleted(Duration length) {
        listsDeletedUntil = Math.max(listsDeletedUntil, world.now() + length.toNanos());
    }

    /** For a time, a listing shows only the first part of its keys, and claims to be whole. SeaweedFS does that among deleted keys. */
    public void endListingsEarly(double share, Duration length) {
        listedShare = share;
        listsEndEarlyUntil = Math.max(listsEndEarlyUntil, world.now() + length.toNanos());
    }

    /** As Azure does with a name that ends in a dot. */
    public void rejectKeysEndingIn(String ending) {
        rejectedEnding = ending;
    }

    boolean rejects(String point) {
        return rejectedEnding != null && point.endsWith(rejectedEnding);
    }

    boolean hasEndedListingsEarly() {
        return listsEndEarlyUntil != Long.MIN_VALUE;
    }

    void hide(String key, Duration length) {
        hiddenUntil.merge(root + key, world.now() + length.toNanos(), Math::max);
    }

    /** Until when reads of the key give, or gave, a false 404. */
    public long hiddenUntil(String key) {
        return hiddenUntil.getOrDefault(root + key, Long.MIN_VALUE / 2);
    }

    GetResult get(String key, @Nullable ETag known) {
        StoredObject found = objects.get(key);
        if (found == null || world.now() < hiddenUntil.getOrDefault(key, 0L)) {
            return deny(key);
        }
        return found.tag().equals(known)
                ? new GetResult.Unchanged(date())
                : new GetResult.Found(found.body(), found.tag(), found.modified(), date());
    }

    /** A 404, whether or not the object is there. */
    GetResult deny(String key) {
        StoredObject found = objects.get(key);
        if (found != null) {
            denied.put(key, found);
        }
        return new GetResult.Missing(date());
    }

    /** Whether the store has given a 404 for the version that it holds, and that version's stamp is so old. */
    public boolean hasDenied(String key, Duration age) {
        StoredObject found = stored(key);
        return found != null
                && found.equals(denied.get(root + key))
                && date().since(found.modified()).plus(StoreTime.WOBBLE).compareTo(age) >= 0;
    }

    PutResult put(Uplink writer, Write write) {
        StoredObject before = objects.get(write.key());
        boolean allowed =
                before == null ? write.replaces() == null : before.tag().equals(write.replaces());
        if (!allowed) {
            world.trace("bucket", () -> "refuses " + writer + "'s put of " + write.key());
            log.decided(writer, write.key(), write, before, null);
            return new PutResult.Refused();
        }
        var after = StoredObject.of(write.body(), stamp(), shows(StoreQuirk.OPAQUE_TAGS));
        world.trace("bucket", () -> "applies " + writer + "'s put of " + write.key() + " " + excerpt(write.body()));
        world.imprint(after.tag().hashCode());
        set(write.key(), after);
        if (before == null) {
            creates.put(write.key(), () -> put(writer, write));
        }
        log.decided(writer, write.key(), write, before, after);
        cluster.written(this, writer, write.key(), before, after);
        return new PutResult.Applied(after.tag(), date());
    }

    DeleteResult delete(Uplink writer, String key, @Nullable ETag version) {
        StoredObject before = objects.get(key);
        if (before != null && (version == null || version.equals(before.tag()) || shows(StoreQuirk.DELETES_BLINDLY))) {
            world.trace("bucket", () -> "applies " + writer + "'s delete of " + key);
            set(key, null);
            creates.remove(key);
            if (world.now() < listsDeletedUntil) {
                var longAgo = new StoreTime(before.modified().epochMillis() - GHOSTS_AGE.toMillis());
                ghosts.put(key, new StoredObject(before.body(), before.tag(), longAgo));
            }
            log.decided(writer, key, null, before, null);
            cluster.written(this, writer, key, before, null);
        }
        return new DeleteResult.Deleted();
    }

    ListResult list(String prefix, @Nullable String continuation) {
        boolean cutShort = random.chance(0.2) && shows(StoreQuirk.SHORT_PAGES);
        int room = cutShort ? random.nextInt(random.nextBoolean() ? 8 : PAGE_SIZE) : PAGE_SIZE;
        var entries = new ArrayList<ListResult.Entry>();
        String next = null;
        for (String key : listedKeys().tailSet(continuation == null ? prefix : continuation)) {
            StoredObject object = objects.getOrDefault(key, ghosts.get(key));
            if (object == null || !key.startsWith(prefix)) {
                break;
            }
            if (entries.size() == room) {
                next = key;
                break;
            }
            entries.add(new ListResult.Entry(key, object.tag(), object.modified(), object.body().length));
        }
        if (world.now() < listsEndEarlyUntil && !objects.containsKey(prefix)) {
            entries.subList((int) Math.ceil(entries.size() * listedShare), entries.size())
                    .clear();
            next = cutShort ? next : null;
        }
        if (shows(StoreQuirk.UNORDERED_PAGES)) {
            Collections.shuffle(entries, random);
        }
        return new ListResult.Page(entries, next, date());
    }

    private NavigableSet<String> listedKeys() {
        if (world.now() >= listsDeletedUntil) {
            ghosts.clear();
        }
        if (ghosts.isEmpty()) {
            return keys;
        }
        var all = new TreeSet<>(keys);
        all.addAll(ghosts.keySet());
        return all;
    }

    private void damage(String key, @Nullable StoredObject after) {
        set(key, after);
        cluster.damaged(this, key, after);
    }

    private void set(String key, @Nullable StoredObject object) {
        ghosts.remove(key);
        if (object == null) {
            objects.remove(key);
            keys.remove(key);
        } else if (objects.put(key, object) == null) {
            keys.add(key);
        }
    }

    private StoreTime stamp() {
        return wholeSecond(frontEndMillis() + (shows(StoreQuirk.STAMPS_ROUND_UP) ? 999 : 0));
    }

    public StoreTime date() {
        return wholeSecond(frontEndMillis() + dateLeadMillis);
    }

    private long frontEndMillis() {
        long error = shows(StoreQuirk.FRONT_ENDS_DISAGREE) ? random.between(-500, 500) : 0;
        return clockOffsetMillis + world.now() / Timeline.MILLISECOND + error;
    }

    private boolean shows(StoreQuirk quirk) {
        boolean present = quirks.contains(quirk);
        if (present) {
            world.counters().add(quirk);
        }
        return present;
    }

    private static StoreTime wholeSecond(long millis) {
        return new StoreTime(millis - millis % 1000);
    }

    private static String excerpt(byte[] body) {
        return body.length > 0 && body[0] == '{'
                ? new String(body, 0, Math.min(body.length, TRACED_BYTES), UTF_8).strip()
                : "(" + body.length + " bytes)";
    }
}
