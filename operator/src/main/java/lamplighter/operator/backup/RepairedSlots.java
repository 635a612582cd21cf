package lamplighter.operator.backup;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.recovery.OwnersCopies;
import lamplighter.operator.recovery.SlotContents;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Reads slots for a backup, and asks their owners to write back what the bucket has lost. A backup that may not write gets no answer.
 * So from the first loss that it meets, it also gives the owners one round of their own checks.
 */
final class RepairedSlots {
    private static final Duration BETWEEN_READS = Duration.ofSeconds(5);

    private final Context writing;
    private final Session session;
    private final Orders orders;
    private final Progress progress;
    private @Nullable LocalTick firstLoss;

    /** @param writing outside the session, which a refused write must not end */
    RepairedSlots(Context writing, Session session, Progress progress) {
        this.session = session;
        this.progress = progress;
        orders = new Orders(writing);
        this.writing = writing;
    }

    CompletableFuture<SlotContents> read(int slot) {
        return binding(slot)
                .thenCompose(binding -> SlotContents.current(session, binding))
                .thenCompose(contents -> contents.binding().owner() == null
                        ? completedFuture(contents)
                        : OwnersCopies.repair(session, orders, contents)
                                .thenCompose(repaired -> repaired.isPresent() || !mayWait()
                                        ? completedFuture(repaired.orElse(contents))
                                        : Futures.sleep(session.context(), BETWEEN_READS)
                                                .thenCompose(_ -> read(slot))));
    }

    CompletableFuture<Binding> binding(int slot) {
        return session.slots().find(slot).thenCompose(stored -> {
            if (stored.isPresent()) {
                return completedFuture(stored.get().binding());
            } else if (!mayWait()) {
                throw OperatorException.damage(Slots.damageTo(slot));
            }
            // The owner answers a touch by reading its binding.
            var _ = Session.once(
                    writing,
                    own -> own.roster().thenCompose(_ -> own.bindingWrites().touch(slot)));
            return Futures.sleep(session.context(), BETWEEN_READS).thenCompose(_ -> binding(slot));
        });
    }

    private boolean mayWait() {
        LocalTick now = session.context().now();
        firstLoss = requireNonNullElse(firstLoss, now);
        Duration waited = now.since(firstLoss);
        Roster roster = session.rosters().roster();
        Duration limit = roster.timings().pageRound(roster.slots()).plus(BETWEEN_READS);
        if (waited.compareTo(limit) >= 0) {
            return false;
        }
        progress.update("Waiting for owners to write lost state back", waited.toSeconds(), limit.toSeconds());
        return true;
    }
}
