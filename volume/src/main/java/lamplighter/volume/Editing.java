package lamplighter.volume;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link VolumeEdit} by one conditional put on a head that was read before, however long before. To others it is an opening at the
 * same generation that saves once. So it keeps the rule of {@link Head}, and needs no lease: if an owner has saved since the read, it
 * changes nothing, and otherwise the owner's next save is refused.
 */
final class Editing {
    private final VolumeStore store;
    private final View seen;
    private final VolumeEdit edit;
    private final StoreTime now;
    private final Consumer<EditResult> reply;

    Editing(VolumeStore store, View seen, VolumeEdit edit, StoreTime now, Consumer<EditResult> reply) {
        this.store = store;
        this.seen = seen;
        this.edit = edit;
        this.now = now;
        this.reply = reply;
    }

    static @Nullable String objection(Head head, VolumeEdit edit) {
        if (edit.restore() != null && head.snapshot(edit.restore()) == null) {
            return "there is no snapshot " + edit.restore();
        }
        ObjectId list = edit.staged() == null ? null : ObjectId.parse(edit.staged());
        // A head of that opening or a later one has let collectors at the upload.
        return edit.staged() != null && (list == null || list.opening() <= head.opening())
                ? "another import or restore has overtaken this one"
                : null;
    }

    void start() {
        Head head = seen.head();
        int next = Math.incrementExact(head.opening());
        String objection = objection(head, edit);
        if (head.snapshot(edit.snapshot()) != null) {
            reply.accept(new EditResult.Made(head.mark()));
        } else if (objection != null) {
            reply.accept(new SaveResult.Refused(objection));
        } else if (edit.restore() != null) {
            seen.inventory(
                    requireNonNull(head.snapshot(edit.restore())), version -> draft(next, version), this::failed);
        } else if (edit.staged() != null) {
            ObjectId list = requireNonNull(ObjectId.parse(edit.staged()));
            seen.load(
                    list,
                    present -> present.opening() < list.opening(),
                    version -> draft(list.opening(), version),
                    this::failed);
        } else {
            draft(next, null);
        }
    }

    /** Its snapshot has provisional changes only if it is there to take them back. */
    private void draft(int opening, @Nullable Inventory replacement) {
        String checkpoint = seen.head().checkpoint();
        if (checkpoint == null || checkpoint.equals(edit.restore())) {
            draft(opening, replacement, null);
        } else {
            seen.inventory(
                    requireNonNull(seen.head().snapshot(checkpoint)),
                    confirmed -> draft(opening, replacement, confirmed),
                    this::failed);
        }
    }

    /** @param kept what the snapshot holds, unless that is the head's own version */
    private void draft(int opening, @Nullable Inventory replacement, @Nullable Inventory kept) {
        seen.base(
                inBase -> {
                    Head opened = seen.head()
                            .openedAs(
                                    opening,
                                    seen.head().generation(),
                                    store.context().random().nextLong(),
                                    seen.head().lineage());
                    var made = new ArrayList<StoredObject>();
                    var draft = new Draft(opened, inBase, made::add);
                    String refusal = kept == null
                            ? draft.takeSnapshot(edit.snapshot(), now)
                            : draft.takeSnapshot(edit.snapshot(), now, kept);
                    if (refusal != null) {
                        reply.accept(new SaveResult.Refused(refusal));
                        return;
                    }
                    if (replacement != null) {
                        draft.restore(replacement);
                    } else {
                        draft.setCheckpoint(seen.head().checkpoint());
                    }
                    write(draft.cut(now).carrying(opened.carried()), made);
                },
                this::failed);
    }

    private void write(Head head, List<StoredObject> made) {
        Context context = store.context();
        Futures.then(
                context.scheduler(),
                Fanout.each(made, made.size(), store::put),
                _ -> ConditionalWrite.start(
                        context,
                        new Write(store.id().headKey(), seen.tag(), head.encode(store.id())),
                        outcome -> reply.accept(
                                outcome instanceof ConditionalWrite.Landed
                                        ? new EditResult.Made(head.mark())
                                        : new EditResult.Overtaken())));
    }

    private void failed(FetchResult why) {
        reply.accept(why instanceof Ending.StateLost lost ? lost : new EditResult.Overtaken());
    }
}
