package lamplighter.operator.recovery;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.StoredSlots;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Branch;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * Has running owners write back the bindings and pages that the bucket has lost. That comes before a recovery's halt, at which they give
 * up their copies. An owner that does not answer in time holds no recovery up, and a fleet that is halted already has no owners.
 */
public final class OwnersCopies {
    /** An owner hears of a touch with its next read of the roster, and then needs a few calls. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final String STAGE = "Asking owners for lost state";

    private final Session session;
    private final Context context;
    private final Orders orders;
    private final Progress progress;
    private final Set<String> running = new HashSet<>();
    private final SortedSet<Integer> missing = new TreeSet<>();
    private final SortedSet<Integer> paged = new TreeSet<>();
    private LocalTick lastReturn = LocalTick.LONG_AGO;

    private OwnersCopies(Session session, Progress progress) {
        this.session = session;
        this.progress = progress;
        context = session.context();
        orders = Orders.amidDamage(context);
    }

    static CompletableFuture<Void> writeBack(Context context, Progress progress) {
        return Session.amidDamage(context)
                .runLast(session -> Futures.decoded(session.context(), RosterHead.KEY, RosterHead.class)
                        .thenCompose(
                                head -> head.isEmpty() ? Futures.done() : new OwnersCopies(session, progress).run()))
                .exceptionally(failure -> passOver(failure, OperatorException.Kind.UNUSABLE));
    }

    private CompletableFuture<Void> run() {
        return session.roster()
                .thenCompose(_ -> new Beats(session).running().thenAccept(running::addAll))
                .thenCompose(_ -> running.isEmpty()
                        ? Futures.done()
                        : countSlots()
                                .thenCompose(slots -> session.each(
                                        IntStream.range(0, slots).boxed().toList(),
                                        "Looking for lost state",
                                        progress,
                                        this::look)))
                .thenCompose(_ -> awaitBindings())
                .thenCompose(_ -> Session.each(paged, SlotContents.SLOTS_AT_ONCE, STAGE, progress, this::awaitPages));
    }

    private CompletableFuture<Integer> countSlots() {
        return session.rosters().head() != null
                ? CompletableFuture.completedFuture(session.rosters().roster().slots())
                : Futures.list(context, Binding.PREFIX)
                        .thenCompose(listing -> StoredSlots.find(session, 0, listing))
                        .thenApply(slots -> slots.isEmpty() ? 0 : slots.last() + 1);
    }

    private CompletableFuture<Void> look(int slot) {
        return session.slots().find(slot).thenAccept(stored -> {
            if (stored.isEmpty()) {
                missing.add(slot);
                return;
            } else if (missing.remove(slot)) {
                lastReturn = context.now();
            }
            Binding binding = stored.get().binding();
            Owner owner = binding.owner();
            if (owner != null
                    && running.contains(owner.incarnation())
                    && !binding.state().pages().isEmpty()) {
                paged.add(slot);
            }
        });
    }

    /** Nothing says who owned a missing binding, so this waits for as long as any keep coming back. */
    private CompletableFuture<Void> awaitBindings() {
        return CompletableFuture.allOf(
                        missing.stream().map(session.bindingWrites()::touch).toArray(CompletableFuture[]::new))
                .thenCompose(_ -> {
                    lastReturn = context.now();
                    return Futures.until(
                            context,
                            Duration.ofSeconds(1),
                            () -> session.each(List.copyOf(missing), STAGE, progress, this::look)
                                    .thenApply(_ -> missing.isEmpty() || context.elapsed(lastReturn, PATIENCE)));
                });
    }

    private CompletableFuture<?> awaitPages(int slot) {
        return session.slots()
                .read(slot)
                .thenCompose(stored -> SlotContents.current(session, stored.binding()))
                .thenCompose(contents -> repair(session, orders, contents))
                .thenAccept(_ -> {})
                .exceptionally(failure ->
                        passOver(failure, OperatorException.Kind.UNUSABLE, OperatorException.Kind.UNAVAILABLE));
    }

    /** Asks the slot's owner for its lost pages. Completes with the slot as it is then, or with nothing if no answer came. */
    public static CompletableFuture<Optional<SlotContents>> repair(
            Session session, Orders orders, SlotContents contents) {
        int slot = contents.binding().slot();
        List<Branch> lost = contents.lostPages();
        if (lost.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(contents));
        }
        return session.each(lost, page -> orders.give(slot, new Order.WriteBack(page.first()), PATIENCE))
                .thenApply(_ -> true)
                .exceptionally(failure -> {
                    passOver(failure, OperatorException.Kind.UNUSABLE, OperatorException.Kind.UNAVAILABLE);
                    return false;
                })
                .thenCompose(answered -> !answered
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : session.slots()
                                .read(slot)
                                .thenCompose(stored -> SlotContents.current(session, stored.binding()))
                                // A page that has come back may name others that are lost.
                                .thenCompose(later -> lost.containsAll(later.lostPages())
                                        ? CompletableFuture.completedFuture(Optional.of(later))
                                        : repair(session, orders, later)));
    }

    private static @Nullable Void passOver(Throwable failure, OperatorException.Kind... kinds) {
        if (Futures.cause(failure) instanceof OperatorException refusal
                && List.of(kinds).contains(refusal.kind())) {
            return null;
        }
        throw new CompletionException(Futures.cause(failure));
    }
}
