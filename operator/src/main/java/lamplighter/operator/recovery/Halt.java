package lamplighter.operator.recovery;

import static java.util.Objects.requireNonNullElse;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Recovery}'s halt of the roster, and the check that it still stands. Any number of recoveries may wait under one halt.
 * Only the last to {@linkplain #claim claim} it may write, and restart the fleet.
 */
final class Halt {
    static final String CAUSE = "an operator ran 'lamplighter recover'";

    static final String RECOVERED = "the bucket was recovered";
    private static final String FENCING = "an operator ran 'lamplighter recover' or 'restore', which has not finished";
    private static final String SALVAGING = CAUSE + ", which has begun to write";
    private static final String RESTORING = "an operator ran 'lamplighter restore', which has begun to write";

    private final Context context;
    private final boolean isRestore;
    private @Nullable RosterHead halted;
    private boolean isClaimed;

    Halt(Context context, boolean isRestore) {
        this.context = context;
        this.isRestore = isRestore;
    }

    static boolean isClaim(RosterHead.Step step) {
        return SALVAGING.equals(step.change().halt())
                || RESTORING.equals(step.change().halt());
    }

    static boolean isOn(RosterHead head) {
        return says(head, FENCING) || head.steps().stream().anyMatch(Halt::isClaim);
    }

    /** A roster that is missing or corrupt admits nobody as it is. */
    CompletableFuture<Void> impose() {
        return Futures.object(context, RosterHead.KEY).thenCompose(found -> {
            RosterHead head = headIn(found);
            refuseHalfRestored(head);
            if (head != null) {
                Meanwhile.checkNotRecovered(
                        context.sender(), head.floor(), found.get().now());
            }
            if (head == null || isOn(head)) {
                halted = head;
                return Futures.done();
            }
            halted = head.with(
                    Change.halting(FENCING), context.uniqueId(), found.get().now());
            return Futures.write(context, new Write(RosterHead.KEY, found.get().tag(), Json.encode(halted)))
                    .thenCompose(outcome -> outcome instanceof ConditionalWrite.Landed ? Futures.done() : impose());
        });
    }

    /** @param standIn the roster to halt if the bucket has none */
    CompletableFuture<Void> claim(RosterHead standIn, StoreTime now) {
        return confirm().thenCompose(found -> {
            refuseHalfRestored(headIn(found));
            RosterHead claimed = requireNonNullElse(headIn(found), standIn)
                    .with(Change.halting(isRestore ? RESTORING : SALVAGING), context.uniqueId(), now);
            return Futures.write(context, Write.over(found.orElse(null), RosterHead.KEY, Json.encode(claimed)))
                    .thenAccept(_ -> {
                        // If it lost, the next confirmation fails.
                        halted = claimed;
                        isClaimed = true;
                    });
        });
    }

    /** The roster as {@link #impose} left it, or null if it found none that was readable. */
    @Nullable
    RosterHead written() {
        return halted;
    }

    /** Reads the roster, and fails unless the halt stands. Boxes may have joined any other, unfenced. */
    CompletableFuture<Optional<GetResult.Found>> confirm() {
        return Futures.object(context, RosterHead.KEY).thenApply(found -> {
            RosterHead head = headIn(found);
            if (head != null
                    && (halted == null
                            || !head.writes().contains(halted.writes().getLast())
                            || (isClaimed && head.revision() != halted.revision()))) {
                throw undone("another roster was written meanwhile");
            } else if (head == null && halted != null) {
                throw undone("the roster was lost meanwhile");
            }
            return found;
        });
    }

    /** Such a bucket is a mixture that only another restore can mend. */
    private void refuseHalfRestored(@Nullable RosterHead head) {
        if (head != null && !isRestore && says(head, RESTORING)) {
            throw OperatorException.conflict(
                    "a restore has not finished, and the bucket holds only part of its backup; run 'lamplighter restore DIR' again");
        }
    }

    private static boolean says(RosterHead head, String reason) {
        return head.steps().stream()
                .anyMatch(step -> reason.equals(step.change().halt()));
    }

    private static @Nullable RosterHead headIn(Optional<GetResult.Found> found) {
        return found.flatMap(object -> Json.decode(object.body(), RosterHead.class))
                .orElse(null);
    }

    static OperatorException undone(String evidence) {
        return OperatorException.conflict(evidence
                + ": another recovery has taken over, or the bucket has lost more data. If 'lamplighter status'"
                + " does not show every hostname served, run 'lamplighter recover' again");
    }
}
