package lamplighter.volume;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.RetriedReads;
import org.jspecify.annotations.Nullable;

/**
 * Lists a volume, and deletes what was made before a head and is not named by it. No later head can name such an object, so the
 * collector needs no lease and no clock, and may pause anywhere for any time.
 */
final class Collector {
    static final int DELETES_AT_ONCE = 4;

    /** An upload that has stored nothing for so long is given up. If it was only paused, it is refused when it goes on. */
    private static final Duration UPLOAD_ABANDONED = Duration.ofDays(1);

    private final VolumeStore store;
    private final Set<ObjectId> named = new HashSet<>();

    /** The objects of the snapshots that the bucket has lost. Each may name any older object, and may have been restored since. */
    private final NavigableSet<ObjectId> lostSnapshots = new TreeSet<>();

    /** For each opening that has objects, how long ago the last was stored. */
    private final NavigableMap<Integer, Duration> idleFor = new TreeMap<>();

    Collector(VolumeStore store) {
        this.store = store;
    }

    void collect(Consumer<Boolean> done) {
        store.read(Mark.NEW, result -> {
            if (!(result instanceof ReadResult.Found(View view))) {
                done.accept(false);
                return;
            }
            Manifest manifest = view.head().manifest();
            view.base(
                    inBase -> {
                        named.addAll(manifest.appliedTo(inBase));
                        if (manifest.base() != null) {
                            named.add(manifest.base());
                        }
                        readSnapshots(view, 0, done);
                    },
                    _ -> done.accept(false));
        });
    }

    /** After a collection: the last opening beyond that one, if it and all between are {@linkplain Staging uploads} that were abandoned. */
    Optional<Integer> abandonedAfter(int opening) {
        return idleFor.tailMap(opening, false).entrySet().stream()
                .takeWhile(upload -> upload.getValue().compareTo(UPLOAD_ABANDONED) >= 0)
                .map(Map.Entry::getKey)
                .max(Integer::compare);
    }

    void deleteWhere(Predicate<String> isGarbage, int atOnce, Runnable done) {
        list(
                isGarbage,
                keys -> Futures.then(
                        store.context().scheduler(),
                        Fanout.each(keys, atOnce, key -> Futures.delete(store.context(), key)),
                        _ -> done.run()));
    }

    /** Every object that the head may name, and garbage besides. */
    void madeBefore(Head head, Consumer<List<ObjectId>> found) {
        list(
                _ -> true,
                keys -> found.accept(Stream.concat(
                                keys.stream()
                                        .map(this::idOf)
                                        .filter(Objects::nonNull)
                                        .filter(head::isAfter),
                                head.carried().stream().map(StoredObject::id))
                        .toList()));
    }

    private void list(Predicate<String> isWanted, Consumer<List<String>> found) {
        List<String> keys = new ArrayList<>();
        RetriedReads.list(store.context(), store.id().prefix(), page -> {
            for (ListResult.Entry entry : page.entries()) {
                ObjectId id = idOf(entry.key());
                if (id != null) {
                    idleFor.merge(id.opening(), page.now().since(entry.modified()), Comparators::min);
                }
                if (isWanted.test(entry.key())) {
                    keys.add(entry.key());
                }
            }
            if (page.continuation() == null) {
                found.accept(keys);
            }
        });
    }

    private void readSnapshots(View view, int next, Consumer<Boolean> done) {
        if (next == view.snapshots().size()) {
            deleteWhere(key -> isGarbage(view.head(), key), DELETES_AT_ONCE, () -> done.accept(true));
            return;
        }
        Snapshot snapshot = view.snapshots().get(next);
        view.inventory(
                snapshot,
                inventory -> {
                    named.add(snapshot.object());
                    named.addAll(inventory.objects());
                    readSnapshots(view, next + 1, done);
                },
                failure -> {
                    if (failure instanceof Ending.StateLost) {
                        lostSnapshots.add(snapshot.object());
                        readSnapshots(view, next + 1, done);
                    } else {
                        // It was only dropped, but a restore before that has named its objects again.
                        done.accept(false);
                    }
                });
    }

    private boolean isGarbage(Head head, String key) {
        ObjectId id = idOf(key);
        return id != null && head.isAfter(id) && !named.contains(id) && lostSnapshots.ceiling(id) == null;
    }

    private @Nullable ObjectId idOf(String key) {
        return ObjectId.parse(key.substring(store.id().prefix().length()));
    }
}
