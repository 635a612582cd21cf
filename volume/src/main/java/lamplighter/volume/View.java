package lamplighter.volume;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/**
 * A volume as one read of its head found it, or one of its snapshots. A view writes nothing and holds nothing back from collection.
 * So it gives the right bytes or says that it is outdated, which a snapshot's view is only once that snapshot has been dropped.
 */
public final class View implements Version {
    private final Context context;
    private final VolumeId volume;
    private final Head head;
    private final @Nullable Stamp stamp;
    private final @Nullable Inventory snapshot;
    private final Downloads downloads;

    /** What the store says of the head. */
    record Stamp(ETag tag, StoreTime written) {}

    /** @param stamp null if there is no head */
    View(Context context, VolumeId volume, Head head, @Nullable Stamp stamp) {
        this(context, volume, head, stamp, null, present -> Arrays.equals(present.root(), head.root()));
    }

    private View(
            Context context,
            VolumeId volume,
            Head head,
            @Nullable Stamp stamp,
            @Nullable Inventory snapshot,
            Predicate<Head> stillNeeded) {
        this.context = context;
        this.volume = volume;
        this.head = head;
        this.stamp = stamp;
        this.snapshot = snapshot;
        downloads = new Downloads(
                context, volume, (_, present) -> stillNeeded.test(present) ? null : new FetchResult.Outdated());
    }

    @Override
    public byte[] root() {
        return snapshot == null ? head.root() : snapshot.root();
    }

    @Override
    public List<ObjectId> hot() {
        return snapshot == null ? head.hot() : List.of();
    }

    @Override
    public void fetch(ObjectId id, Consumer<FetchResult> reply) {
        for (StoredObject carried : head.carried()) {
            if (carried.id().equals(id)) {
                reply.accept(new FetchResult.Fetched(carried));
                return;
            }
        }
        downloads.fetch(id, reply);
    }

    public Mark mark() {
        return head.mark();
    }

    /** When the head was last written. */
    public StoreTime savedAt() {
        return Objects.requireNonNull(stamp).written();
    }

    /** Oldest first. */
    public List<Snapshot> snapshots() {
        return head.snapshots();
    }

    /** The snapshot that has all that was confirmed, if this has changes that the next opening would take back (rule 30). */
    public @Nullable String checkpoint() {
        return head.checkpoint();
    }

    /** The snapshot from before a run of that version whose writes were not taken back, if there was such a run. */
    public Optional<String> beforeKeptWritesOf(long version) {
        return head.snapshots().stream()
                .map(Snapshot::id)
                .filter(id -> id.startsWith(Retention.DEPLOY.id(version + "-")))
                .filter(id -> !id.equals(head.checkpoint()) && head.snapshot(Retention.undoing(id)) == null)
                .findFirst();
    }

    /** A view of one of the snapshots. */
    public void snapshot(String id, Consumer<ReadResult> reply) {
        Snapshot listed = head.snapshot(id);
        if (listed == null) {
            reply.accept(new ReadResult.Absent());
            return;
        }
        inventory(
                listed,
                found -> reply.accept(
                        new ReadResult.Found(new View(context, volume, head, stamp, found, listing(listed)))),
                failure -> reply.accept(failure instanceof Ending.StateLost lost ? lost : new ReadResult.Absent()));
    }

    /** Tells of a loss that no opening can get past, or of nothing. */
    public void check(Consumer<Ending.@Nullable StateLost> reply) {
        base(_ -> reply.accept(null), failure -> reply.accept(failure instanceof Ending.StateLost lost ? lost : null));
    }

    public boolean shows(VolumeEdit edit) {
        return head.snapshot(edit.snapshot()) != null;
    }

    /** Why an edit that this does not show can never be made, or null. */
    public @Nullable String objectionTo(VolumeEdit edit) {
        return Editing.objection(head, edit);
    }

    Head head() {
        return head;
    }

    @Nullable
    ETag tag() {
        return stamp == null ? null : stamp.tag();
    }

    /** The same, with calls on another context. */
    View on(Context other) {
        return new View(other, volume, head, stamp);
    }

    void inventory(Snapshot listed, Consumer<Inventory> found, Consumer<FetchResult> failed) {
        load(listed.object(), listing(listed), found, failed);
    }

    /** The objects in the base of the head's manifest. */
    void base(Consumer<Collection<ObjectId>> found, Consumer<FetchResult> failed) {
        ObjectId base = head.manifest().base();
        if (base == null) {
            found.accept(List.of());
            return;
        }
        load(
                base,
                present -> Objects.equals(present.manifest().base(), base),
                inventory -> found.accept(inventory.objects()),
                failed);
    }

    void load(ObjectId id, Predicate<Head> stillNeeded, Consumer<Inventory> found, Consumer<FetchResult> failed) {
        new View(context, volume, head, stamp, null, stillNeeded).fetch(id, result -> {
            if (result instanceof FetchResult.Fetched(StoredObject object)) {
                found.accept(Inventory.decode(object));
            } else {
                failed.accept(result);
            }
        });
    }

    private static Predicate<Head> listing(Snapshot snapshot) {
        return present -> present.snapshots().contains(snapshot);
    }
}
