package lamplighter.operator.backup;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.recovery.SlotContents;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Reads slots for a backup. From the first lost page or binding that it meets, owners have one round of their checks in which to write theirs back. */
final class RepairedSlots {
    private static final Duration BETWEEN_READS = Duration.ofSeconds(5);

    private final Session session;
    private final Progress progress;
    private @Nullable LocalTick firstLoss;

    RepairedSlots(Session session, Progress progress) {
        this.session = session;
        this.progress = progress;
    }

    CompletableFuture<SlotContents> read(int slot) {
        return binding(slot)
                .thenCompose(binding -> SlotContents.current(session, binding))
                .thenCompose(
                        contents -> contents.isWhole() || contents.binding().owner() == null || !mayWait()
                                ? completedFuture(contents)
                                : Futures.sleep(session.context(), BETWEEN_READS)
                                        .thenCompose(_ -> read(slot)));
    }

    CompletableFuture<Binding> binding(int slot) {
        return session.slots().find(slot).thenCompose(stored -> {
            if (stored.isPresent()) {
                return completedFuture(stored.get().binding());
            } else if (!mayWait()) {
                throw OperatorException.damage(Slots.damageTo(slot));
            }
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
