package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.move.MoveInSight;
import lamplighter.volume.EditResult;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;
import lamplighter.volume.ReadResult;
import lamplighter.volume.SaveResult;
import lamplighter.volume.View;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** An operator's reads and edits of one volume's head. */
public record Heads(Session session, AppVolume volume) {
    /** Each may end the app's run, and only a rival edit or a new owner makes one fail. */
    private static final int MOST_ATTEMPTS = 8;

    /** Far less than a snapshot is kept, which is all that shows that an edit has been made. */
    private static final Duration LONGEST_EDIT = Duration.ofMinutes(15);

    public VolumeStore store() {
        return VolumeStore.of(session.context(), volume);
    }

    public CompletableFuture<ReadResult> read() {
        var result = new CompletableFuture<ReadResult>();
        store().read(new Mark(volume.mark()), result::complete);
        return result;
    }

    /** As {@link #read}, and a volume that nobody could open counts as lost. */
    public CompletableFuture<ReadResult> readWhole() {
        return read().thenCompose(read -> {
            var result = new CompletableFuture<ReadResult>();
            if (read instanceof ReadResult.Found(View view)) {
                view.check(loss -> result.complete(loss == null ? read : loss));
            } else {
                result.complete(read);
            }
            return result;
        });
    }

    /** Null if the volume has yet to be made. It throws if the volume is lost. */
    static @Nullable View viewOf(ReadResult result) {
        return switch (result) {
            case ReadResult.Found(View view) -> view;
            case ReadResult.Absent() -> null;
            case Ending.StateLost lost -> throw loss(lost.reason());
        };
    }

    static OperatorException loss(String reason) {
        return new OperatorException(
                OperatorException.Kind.UNUSABLE,
                "the volume is damaged: %s. Bring it back with 'lamplighter restore DIR --app APP' or 'lamplighter volumes import'"
                        .formatted(reason));
    }

    /**
     * An owner that has the volume open makes the edit, which changes the head. So a head that is the same before and after the owner was
     * asked is open nowhere, and to edit it here disturbs no run.
     *
     * @param askOwner completes once the owner, if there is one, has had its turn
     */
    public CompletableFuture<Mark> edit(VolumeEdit edit, Supplier<CompletableFuture<?>> askOwner) {
        LocalTick began = session.context().now();
        Runnable checkInTime = () -> {
            if (session.context().elapsed(began, LONGEST_EDIT)) {
                throw Meanwhile.heldUp();
            }
        };
        // Before it too, since the upload may lie in a bucket that the cluster has left.
        return refuseToBeStranded()
                .thenCompose(_ -> attempt(edit, askOwner, checkInTime, MOST_ATTEMPTS))
                .thenCompose(mark -> refuseToBeStranded().thenApply(_ -> mark));
    }

    private CompletableFuture<Void> refuseToBeStranded() {
        if (volume.mark() > 0 || volume.bucket() != null) {
            return Futures.done();
        }
        var answer = new CompletableFuture<Boolean>();
        MoveInSight.since(session.context(), session.startedAt(), answer::complete);
        return answer.thenAccept(isInSight -> {
            if (isInSight) {
                throw OperatorException.unavailable(
                        "no volume can be made during 'lamplighter cluster move'; repeat this once that has ended");
            }
        });
    }

    private CompletableFuture<Mark> attempt(
            VolumeEdit edit, Supplier<CompletableFuture<?>> askOwner, Runnable checkInTime, int left) {
        return read().thenApply(Heads::viewOf).thenCompose(before -> {
            String objection = before == null ? null : before.objectionTo(edit);
            if (before != null && before.shows(edit)) {
                return completedFuture(before.mark());
            } else if (objection != null) {
                throw OperatorException.conflict(objection);
            } else if (left == 0) {
                throw OperatorException.unavailable(
                        "the volume keeps changing hands; see 'lamplighter apps show', and try again");
            }
            checkInTime.run();
            return askOwner.get()
                    .thenCompose(_ -> read())
                    .thenApply(Heads::viewOf)
                    .thenCompose(after -> markOf(after).equals(markOf(before))
                            ? editHere(after, edit)
                            : completedFuture(new EditResult.Overtaken()))
                    .thenCompose(result -> switch (result) {
                        case EditResult.Made(Mark mark) -> completedFuture(mark);
                        case EditResult.Overtaken() -> attempt(edit, askOwner, checkInTime, left - 1);
                        case SaveResult.Refused(String reason) -> throw OperatorException.conflict(reason);
                        case Ending.StateLost lost -> throw loss(lost.reason());
                    });
        });
    }

    private CompletableFuture<EditResult> editHere(@Nullable View seen, VolumeEdit edit) {
        var result = new CompletableFuture<EditResult>();
        store().edit(seen, edit, session.rosters().storeClock(), result::complete);
        return result;
    }

    private static Mark markOf(@Nullable View view) {
        return view == null ? Mark.NEW : view.mark();
    }
}
