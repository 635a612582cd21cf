package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.Ending;
import lamplighter.volume.FetchResult;
import lamplighter.volume.ObjectId;
import lamplighter.volume.ReadResult;
import lamplighter.volume.Retention;
import lamplighter.volume.StoredObject;
import lamplighter.volume.View;
import lamplighter.volume.tree.Damage;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Piece;
import org.jspecify.annotations.Nullable;

/**
 * Copies one version of a volume, which has every save that was confirmed before the copy began. It fetches only what the root uses.
 *
 * <p>It only reads, so the owner may collect an object first. The copy then goes on to the present version, and keeps the objects that the
 * two share. If the app outruns that too, the copy asks for a snapshot, which holds still.
 */
public final class Download {
    public sealed interface Result {}

    public record Copied(VolumeCopy copy, long bytes) implements Result {}

    /** The volume has yet to be made. */
    public record Absent() implements Result {}

    public record Lost(String reason) implements Result {}

    /** Hears how many more bytes have been copied, and how many more are wanted. */
    public interface Meter {
        void add(long fetched, long wanted);

        /** One for any number of volumes, which counts in MiB. */
        static Meter showing(String stage, Progress progress) {
            long[] sums = new long[2];
            return (fetched, wanted) ->
                    progress.update(stage + ", in MiB", (sums[0] += fetched) >> 20, (sums[1] += wanted) >> 20);
        }
    }

    private static final int GETS_AT_ONCE = 16;
    private static final int ROUNDS_BEFORE_A_SNAPSHOT = 3;
    private static final int MOST_ROUNDS = 40;

    private final Heads heads;
    private final ObjectFiles files;
    private final Meter meter;
    private final Function<VolumeEdit, CompletableFuture<?>> takeSnapshot;
    private final Set<ObjectId> fetched = new LinkedHashSet<>();
    private @Nullable String snapshot;
    private int rounds;

    /** @param takeSnapshot may fail, as it does with a key that may not write */
    public Download(
            Heads heads, ObjectFiles files, Meter meter, Function<VolumeEdit, CompletableFuture<?>> takeSnapshot) {
        this.heads = heads;
        this.files = files;
        this.meter = meter;
        this.takeSnapshot = takeSnapshot;
    }

    /** For {@code takeSnapshot}. It has a session of its own, which a refused write may end. */
    public static Function<VolumeEdit, CompletableFuture<?>> askingOwner(
            Context context, AppRef app, AppVolume volume) {
        return edit -> Session.once(
                context, own -> new AppAtHand(own, new HostChanges(context), app.name(), app.id()).edit(volume, edit));
    }

    /** It leaves only the files of the copy that it completes with. */
    public CompletableFuture<Result> run() {
        return round().thenApply(result -> {
            if (!(result instanceof Copied)) {
                keepOnly(Set.of());
            }
            return result;
        });
    }

    private CompletableFuture<Result> round() {
        return heads.read().thenCompose(this::pinned).thenCompose(read -> switch (read) {
            case ReadResult.Found(View view) ->
                copy(view)
                        .thenCompose(result ->
                                result.map(CompletableFuture::completedFuture).orElseGet(this::again));
            case ReadResult.Absent() -> completedFuture(new Absent());
            case Ending.StateLost lost -> completedFuture(new Lost(lost.reason()));
        });
    }

    /** A new version's provisional writes are left out, since they may be taken back (rule 30). */
    private CompletableFuture<ReadResult> pinned(ReadResult read) {
        if (!(read instanceof ReadResult.Found(View view))) {
            return completedFuture(read);
        }
        String id = view.checkpoint() == null ? snapshot : view.checkpoint();
        if (id == null) {
            return completedFuture(read);
        }
        var kept = new CompletableFuture<ReadResult>();
        view.snapshot(id, kept::complete);
        return kept.thenCompose(result -> !(result instanceof ReadResult.Absent)
                ? completedFuture(result)
                : view.checkpoint() == null
                        ? completedFuture(read)
                        : heads.read().thenCompose(this::pinned));
    }

    private CompletableFuture<Result> again() {
        if (++rounds == MOST_ROUNDS) {
            throw OperatorException.unavailable(
                    "volume %s changes faster than it can be copied, and no snapshot could be taken. Try again with a key that may write"
                            .formatted(heads.volume().id()));
        } else if (rounds != ROUNDS_BEFORE_A_SNAPSHOT) {
            return round();
        }
        snapshot = Retention.COPY.id(heads.session().context().uniqueId());
        return takeSnapshot
                .apply(VolumeEdit.taking(snapshot))
                .handle((_, _) -> true)
                .thenCompose(_ -> round());
    }

    /** Completes with nothing if that version has been collected. */
    private CompletableFuture<Optional<Result>> copy(View view) {
        var copy = new VolumeCopy(view.root(), files);
        try {
            return fetch(
                            view,
                            Index.layersOf(view.root()).stream()
                                    .map(Piece::object)
                                    .toList())
                    .thenCompose(
                            miss -> miss.isPresent() ? completedFuture(resultOf(miss.get())) : copyFiles(view, copy));
        } catch (Damage damage) {
            return corrupt(damage);
        }
    }

    private CompletableFuture<Optional<Result>> copyFiles(View view, VolumeCopy copy) {
        try {
            Set<ObjectId> used = copy.index().objects();
            keepOnly(used);
            // The newest first, since those are the soonest to be overwritten.
            return fetch(view, new TreeSet<>(used).reversed())
                    .thenApply(miss -> miss.isPresent()
                            ? resultOf(miss.get())
                            : Optional.of(new Copied(
                                    copy,
                                    copy.root().length
                                            + used.stream()
                                                    .mapToLong(StoredObject::storedLength)
                                                    .sum())));
        } catch (Damage damage) {
            return corrupt(damage);
        }
    }

    /** Completes with the worst that came in place of an object. It goes on past one that was collected, since the next round needs the rest. */
    private CompletableFuture<Optional<FetchResult>> fetch(View view, Collection<ObjectId> objects) {
        List<ObjectId> wanted =
                objects.stream().filter(id -> !fetched.contains(id)).toList();
        meter.add(0, wanted.stream().mapToLong(ObjectId::length).sum());
        var misses = new ArrayList<FetchResult>();
        return Fanout.each(wanted, GETS_AT_ONCE, id -> {
                    var reply = new CompletableFuture<FetchResult>();
                    view.fetch(id, reply::complete);
                    return reply.thenAccept(result -> {
                        if (result instanceof FetchResult.Fetched(StoredObject object)) {
                            files.write(object);
                            fetched.add(id);
                        } else {
                            misses.add(result);
                        }
                        meter.add(id.length(), 0);
                    });
                })
                .thenApply(_ -> misses.stream().max(Comparator.comparing(miss -> miss instanceof Ending)));
    }

    private void keepOnly(Set<ObjectId> used) {
        fetched.stream().filter(id -> !used.contains(id)).forEach(files::delete);
        fetched.retainAll(used);
    }

    private static Optional<Result> resultOf(FetchResult miss) {
        return miss instanceof Ending loss ? Optional.of(new Lost(loss.reason())) : Optional.empty();
    }

    private CompletableFuture<Optional<Result>> corrupt(Damage damage) {
        return completedFuture(Optional.of(new Lost(
                "the index in %s is corrupt: %s".formatted(heads.store().id().headKey(), damage.getMessage()))));
    }
}
