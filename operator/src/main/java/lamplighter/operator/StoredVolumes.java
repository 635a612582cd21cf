package lamplighter.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** Finds volumes by listing, for apps whose own record of them is lost or is being replaced. */
public final class StoredVolumes {
    private StoredVolumes() {}

    /**
     * For each app, its volume that was written last. One that a deletion may yet sweep is left out.
     *
     * @param others the buckets to look in, besides the cluster's own
     * @param app null for all
     */
    public static CompletableFuture<Map<AppId, AppVolume>> find(
            Context context, Collection<String> others, @Nullable AppId app) {
        String ids = app == null ? "" : AppVolume.idPrefix(app);
        // The notes first, since a note goes only after its volumes.
        return DeletedVolumes.noted(context, ids).thenCompose(deleted -> latest(context, others, ids, deleted));
    }

    private static CompletableFuture<Map<AppId, AppVolume>> latest(
            Context context, Collection<String> others, String ids, Set<AppId> deleted) {
        var found = new TreeMap<AppId, AppVolume>();
        var writtenAt = new HashMap<AppId, StoreTime>();
        List<Optional<String>> buckets = Stream.concat(
                        Stream.of(Optional.<String>empty()),
                        others.stream().distinct().map(Optional::of))
                .toList();
        return Fanout.each(
                        buckets,
                        1,
                        bucket -> eachHead(
                                VolumeStore.inBucket(context, bucket.orElse(null)),
                                ids,
                                (id, at) -> AppVolume.appOf(id.value())
                                        .filter(owner -> !deleted.contains(owner)
                                                && at.since(writtenAt.getOrDefault(owner, new StoreTime(0)))
                                                        .isPositive())
                                        .ifPresent(owner -> {
                                            writtenAt.put(owner, at);
                                            found.put(owner, new AppVolume(id.value(), bucket.orElse(null), 1));
                                        })))
                .thenApply(_ -> found);
    }

    /** For a living app that has lost its record. If a deletion has a note of it, a restore has since made the volume that it last wrote to. */
    public static CompletableFuture<Optional<AppVolume>> lastUsedBy(Context context, Roster roster, AppId app) {
        return roster.format() < Format.NEWEST
                ? completedFuture(Optional.empty())
                : latest(context, roster.settings().volumeBuckets(), AppVolume.idPrefix(app), Set.of())
                        .thenApply(found -> Optional.ofNullable(found.get(app)));
    }

    private static CompletableFuture<Void> eachHead(
            Context inBucket, String ids, BiConsumer<VolumeId, StoreTime> head) {
        return eachObject(inBucket, ids, (id, entry) -> {
            if (VolumeId.isHeadKey(entry.key())) {
                head.accept(id, entry.modified());
            }
        });
    }

    /** It keeps no page, since there is a key for each MiB. */
    public static CompletableFuture<Void> eachObject(
            Context inBucket, String ids, BiConsumer<VolumeId, ListResult.Entry> object) {
        var listed = new CompletableFuture<Void>();
        RetriedReads.list(inBucket, AppVolume.KEYS + ids, page -> {
            page.entries().forEach(entry -> VolumeId.ofKey(entry.key()).ifPresent(id -> object.accept(id, entry)));
            if (page.continuation() == null) {
                listed.complete(null);
            }
        });
        return listed;
    }
}
