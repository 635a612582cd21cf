package lamplighter.volume;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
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
 *
 * <p>Where there is no head it only makes an empty one, and the caller tries again. A put that expects no head can land after the
 * volume's {@link Tombstone} has gone, so it must hold nothing that a restore would take back.
 */
final class Editing {
    private final VolumeStore store;
    private final View seen;
    private final VolumeEdit edit;
    private final StoreTime now;
    private final Consumer<EditResult> reply;
    private final List<StoredObject> made = new ArrayList<>();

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
        } else if (seen.tag() == null) {
            write(head.openedBy(0, null, store.context().random().nextLong()), new EditResult.Overtaken());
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

    /** Its snapshot has provisional changes only if it is there to take them back, or replaces a volume that has lost its checkpoint. */
    private void draft(int opening, @Nullable Inventory replacement) {
        String checkpoint = seen.head().checkpoint();
        if (checkpoint == null || checkpoint.equals(edit.restore())) {
            draft(opening, replacement, null);
        } else {
            seen.inventory(
                    requireNonNull(seen.head().snapshot(checkpoint)),
                    confirmed -> draft(opening, replacement, confirmed),
                    despiteLoss(() -> draft(opening, replacement, null)));
        }
    }

    /** @param kept what the snapshot holds, unless that is the head's own version */
    private void draft(int opening, @Nullable Inventory replacement, @Nullable Inventory kept) {
        seen.base(
                inBase -> finish(open(opening, inBase), replacement, kept),
                despiteLoss(() -> new Collector(store).madeBefore(seen.head(), stored -> {
                    // The put lands only if the head has not changed, so all that the base named was there to be
                    // listed.
                    Draft draft = open(opening, stored);
                    draft.forgetBase();
                    finish(draft, replacement, kept);
                })));
    }

    private Draft open(int opening, Collection<ObjectId> inBase) {
        Head head = seen.head();
        return new Draft(
                head.openedAs(
                        opening, head.generation(), store.context().random().nextLong(), head.lineage()),
                inBase,
                made::add);
    }

    private void finish(Draft draft, @Nullable Inventory replacement, @Nullable Inventory kept) {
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
        Head head = draft.cut(now).carrying(seen.head().carried());
        write(head, new EditResult.Made(head.mark()));
    }

    private void write(Head head, EditResult ifLanded) {
        Context context = store.context();
        Futures.then(
                context.scheduler(),
                Fanout.each(made, Math.max(1, made.size()), store::put),
                _ -> ConditionalWrite.start(
                        context,
                        new Write(store.id().headKey(), seen.tag(), head.encode(store.id())),
                        outcome -> reply.accept(
                                outcome instanceof ConditionalWrite.Landed ? ifLanded : new EditResult.Overtaken())));
    }

    /** A replacement is how an operator mends a volume, so no loss in the version that it replaces may stop it. */
    private Consumer<FetchResult> despiteLoss(Runnable goOn) {
        return why -> {
            if (why instanceof Ending.StateLost && edit.replaces()) {
                goOn.run();
            } else {
                failed(why);
            }
        };
    }

    private void failed(FetchResult why) {
        reply.accept(why instanceof Ending.StateLost lost ? lost : new EditResult.Overtaken());
    }
}
