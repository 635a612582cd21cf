package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
import lamplighter.volume.Tombstone;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** Finds volumes by listing, for apps whose own record of them is lost or is being replaced. */
public final class StoredVolumes {
    /**
     * @param bytes with its snapshots
     * @param savedAt null if it has no head, as during a first import
     */
    public record Listed(
            AppId app,
            AppVolume volume,
            long bytes,
            @Nullable StoreTime savedAt) {
        private Listed and(Listed other) {
            return new Listed(app, volume, bytes + other.bytes, savedAt != null ? savedAt : other.savedAt);
        }
    }

    private StoredVolumes() {}

    /**
     * Those that are not deleted.
     *
     * @param others the buckets to look in, besides the cluster's own
     * @param ids how their ids begin
     */
    public static CompletableFuture<List<Listed>> list(Context context, Collection<String> others, String ids) {
        return list(context, others, ids, false);
    }

    static CompletableFuture<List<Listed>> list(
            Context context, Collection<String> others, String ids, boolean evenIfDeleted) {
        var found = new TreeMap<String, Listed>();
        var deleted = new HashSet<String>();
        List<Optional<String>> buckets = Stream.concat(
                        Stream.of(Optional.<String>empty()),
                        others.stream().distinct().map(Optional::of))
                .toList();
        return Fanout.each(buckets, 1, bucket -> {
                    var listed = new CompletableFuture<Void>();
                    // It keeps no page, since there is a key for each MiB.
                    RetriedReads.list(
                            VolumeStore.inBucket(context, bucket.orElse(null)), AppVolume.KEYS + ids, page -> {
                                for (ListResult.Entry entry : page.entries()) {
                                    partOf(entry, bucket.orElse(null)).ifPresent(part -> {
                                        String place = part.volume().id() + bucket.orElse("");
                                        found.merge(place, part, Listed::and);
                                        if (!evenIfDeleted && part.savedAt() != null && Tombstone.isLikely(entry)) {
                                            deleted.add(place);
                                        }
                                    });
                                }
                                if (page.continuation() == null) {
                                    listed.complete(null);
                                }
                            });
                    return listed;
                })
                .thenApply(_ -> {
                    found.keySet().removeAll(deleted);
                    return List.copyOf(found.values());
                });
    }

    private static Optional<Listed> partOf(ListResult.Entry entry, @Nullable String bucket) {
        return VolumeId.ofKey(entry.key())
                .flatMap(id -> AppVolume.appOf(id.value())
                        .map(app -> new Listed(
                                app,
                                new AppVolume(id.value(), bucket, 1),
                                entry.size(),
                                VolumeId.isHeadKey(entry.key()) ? entry.modified() : null)));
    }

    /** Of one app's volumes, the one that was written last. */
    public static Optional<Listed> latest(List<Listed> volumes) {
        return volumes.reversed().stream()
                .filter(one -> one.savedAt() != null)
                .max(Comparator.comparingLong(
                        one -> requireNonNull(one.savedAt()).epochMillis()));
    }

    /**
     * Of one app's volumes, makes the one that was written last safe from every sweep. It passes over those that hold nothing, or that a
     * sweep has buried. The app must be in the catalog already, or the fleet halted.
     */
    public static CompletableFuture<Optional<AppVolume>> takeBackLatest(Context context, List<Listed> volumes) {
        Listed latest = latest(volumes).orElse(null);
        return latest == null
                ? completedFuture(Optional.empty())
                : Tombstone.forestall(VolumeStore.of(context, latest.volume()))
                        .thenCompose(isKept -> isKept
                                ? completedFuture(Optional.of(latest.volume()))
                                : takeBackLatest(
                                        context,
                                        volumes.stream()
                                                .filter(one -> !one.equals(latest))
                                                .toList()));
    }

    /** For a living app that lacks the record of its volume. */
    public static CompletableFuture<Optional<AppVolume>> takeBackLatest(Context context, Roster roster, AppId app) {
        return roster.format() < Format.V4
                ? completedFuture(Optional.empty())
                : list(context, roster.settings().volumeBuckets(), AppVolume.idPrefix(app))
                        .thenCompose(found -> takeBackLatest(context, found));
    }
}
