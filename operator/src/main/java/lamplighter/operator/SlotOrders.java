package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.StopTimeout;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Fold;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.roster.Owner;
import org.jspecify.annotations.Nullable;

/**
 * The orders that one process has for one slot. Each round reads the binding, answers those that have been carried out, and
 * places the rest in one write.
 *
 * <p>An operator may stall for any time while others finish its change and go on to the next, or restore the bucket. So a round reads
 * the binding, then asks the catalog whether each order is still due, and then writes on that very version of the binding. Whatever
 * overtakes an order after that must write the binding too.
 */
final class SlotOrders {
    /** About the time in which an owner that is told reads the binding, and answers. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    /** An owner that has not answered by then may have had no hint. The roster reaches it with no edge. */
    private static final Duration TOUCH_AFTER = Duration.ofSeconds(2);

    /** Longer than one turn of the boxes. Another operator is then taking every turn between them, and is asked for a gap. */
    private static final Duration ASK_AFTER = Duration.ofSeconds(5);

    /** For the definition of an app whose order is late. */
    private static final Duration LONGEST_READ = Duration.ofSeconds(2);

    /** More wait for these, so that the binding stays small. */
    private static final int MOST_IN_BINDING = 256;

    record Drafting(AppId app, BiFunction<Binding, SavedState, Optional<List<DefinitionEdit>>> drafter) {}

    private static final class Request {
        final Order order;
        final Predicate<Binding> wasDoneBefore;
        final Supplier<CompletableFuture<Boolean>> isStillDue;
        final @Nullable Drafting drafting;
        final CompletableFuture<Optional<Binding>> result = new CompletableFuture<>();

        /** When the roster is to be touched for it; null if it has been. */
        @Nullable
        LocalTick touchAt;

        boolean wasPlaced;
        Scheduler.Timer late = Scheduler.Timer.NONE;

        Request(
                Order order,
                Predicate<Binding> wasDoneBefore,
                Supplier<CompletableFuture<Boolean>> isStillDue,
                @Nullable Drafting drafting) {
            this.wasDoneBefore = wasDoneBefore;
            this.drafting = drafting;
            this.order = order;
            this.isStillDue = isStillDue;
        }
    }

    private final Context context;
    private final Orders orders;
    private final int slot;
    private final List<Request> requests = new ArrayList<>();

    private Scheduler.@Nullable Timer nextRound = Scheduler.Timer.NONE;
    private Duration pause = FIRST_PAUSE;
    private LocalTick waitingSince;
    private String obstacle = "";
    private @Nullable Binding lastRead;
    private @Nullable Owner sealed;

    SlotOrders(Context context, Orders orders, int slot) {
        this.context = context;
        this.orders = orders;
        this.slot = slot;
        waitingSince = context.now();
    }

    CompletableFuture<Optional<Binding>> add(
            Order order,
            Duration limit,
            Predicate<Binding> wasDoneBefore,
            Supplier<CompletableFuture<Boolean>> isStillDue,
            @Nullable Drafting drafting) {
        var request = new Request(order, wasDoneBefore, isStillDue, drafting);
        requests.add(request);
        request.late = context.after(limit, () -> allowForAStop(request));
        if (nextRound != null) {
            roundAfter(Duration.ZERO);
        }
        return request.result.whenComplete((_, _) -> request.late.cancel());
    }

    /** An app with a stop timeout of its own may need all of that beyond the limit. A deploy's limit is its caller's choice. */
    private void allowForAStop(Request request) {
        Binding binding = lastRead;
        AppId app = switch (request.order) {
            case Order.HandOver order -> order.app();
            case Order.Restart order when order.lull() == null -> order.app();
            case Order.Define order -> order.app();
            case Order.EditVolume order -> order.app();
            case Order.Stop order -> order.app();
            case Order.Drop order -> order.app();
            default -> null;
        };
        if (app == null || binding == null || !request.wasPlaced) {
            giveUp(request);
            return;
        }
        request.late = context.after(LONGEST_READ, () -> giveUp(request));
        var _ = Session.once(context, own -> own.slots().stateOf(app, binding)).thenAccept(state -> {
            request.late.cancel();
            Duration timeout = Stream.of(
                            state.versions().current(), state.versions().earlier())
                    .filter(Objects::nonNull)
                    .flatMap(version -> version.stopTimeout().stream())
                    .reduce(Duration.ZERO, Spans::max);
            if (!request.result.isDone()) {
                request.late = context.after(StopTimeout.longestStop(timeout), () -> giveUp(request));
            }
        });
    }

    private void giveUp(Request request) {
        request.result.completeExceptionally(OperatorException.unavailable(
                "the owner of slot %d has not answered in time%s; see 'lamplighter status', and try again"
                        .formatted(slot, obstacle)));
    }

    private void roundAfter(Duration delay) {
        if (nextRound != null) {
            nextRound.cancel();
        }
        nextRound = context.after(delay, this::round);
    }

    private void round() {
        nextRound = null;
        List<Request> these = List.copyOf(requests);
        var _ = orders.session().run(session -> round(session, these)).whenComplete((again, failure) -> {
            if (failure != null) {
                fail(these, Futures.cause(failure));
            }
            boolean hasNew = requests.size() > these.size();
            requests.removeIf(request -> request.result.isDone());
            if (requests.isEmpty()) {
                orders.idle(slot);
            } else if (hasNew || Boolean.TRUE.equals(again)) {
                roundAfter(Duration.ZERO);
            } else {
                roundAfter(pause);
                pause = Spans.min(LONGEST_PAUSE, Spans.times(pause, 1.5));
            }
        });
    }

    /** Completes with whether to go again at once. Only a wait that lasts needs the roster, for a halt or a rider's end. */
    private CompletableFuture<Boolean> round(Session session, List<Request> these) {
        return (pause.equals(LONGEST_PAUSE) ? session.roster().thenCompose(_ -> lookForSeal(session)) : Futures.done())
                .thenCompose(_ -> session.slots().find(slot).thenCompose(stored -> {
                    if (stored.isEmpty()) {
                        fail(these, OperatorException.damage(Slots.damageTo(slot)));
                        return completedFuture(false);
                    }
                    Binding binding = stored.get().binding();
                    lastRead = binding;
                    List<Request> unplaced = these.stream()
                            .filter(request -> !review(session, request, binding))
                            .toList();
                    int room = Math.max(0, MOST_IN_BINDING - binding.orders().size());
                    return placeInTurn(
                            session, stored.get(), unplaced.stream().limit(room).toList());
                }));
    }

    /** A box stays a member after its seal for as long as no other runs. */
    private CompletableFuture<Void> lookForSeal(Session session) {
        Owner owner = lastRead == null ? null : lastRead.owner();
        return owner == null
                ? Futures.done()
                : new Beats(session)
                        .read(owner.box())
                        .thenAccept(stored -> stored.map(Beats.Stored::beat)
                                .filter(beat -> beat.incarnation().equals(owner.incarnation())
                                        && beat.isSealed()
                                        && beat.witnesses() == null)
                                .ifPresent(_ -> sealed = owner));
    }

    /** An owner that has stopped need not answer, except for a move: until the next claim, a late commit may change the state. */
    private boolean isLeftToNextClaim(Session session, Order order, Binding binding) {
        Owner owner = binding.owner();
        return (order instanceof Order.Fence
                        || order instanceof Order.Drop
                        || order instanceof Order.WriteBack
                        || order instanceof Order.EditVolume
                        || order instanceof Order.RecordVolumeSize
                        || order instanceof Order.Define)
                && binding.holds(order)
                && owner != null
                && (owner.equals(sealed) || session.rosters().roster().knowsStopped(owner));
    }

    /** Returns false if the order has yet to be placed, or has been lost with the binding. */
    private boolean review(Session session, Request request, Binding binding) {
        if (isLeftToNextClaim(session, request.order, binding)) {
            completeUnlessRidden(session, request, binding);
            return true;
        } else if (binding.holds(request.order) && binding.owner() != null) {
            if (!request.wasPlaced) {
                request.wasPlaced = true;
                request.touchAt =
                        context.now().plus(orders.announce(slot, request.order) ? TOUCH_AFTER : Duration.ZERO);
            }
            if (request.touchAt != null && !context.now().isBefore(request.touchAt)) {
                request.touchAt = null;
                var _ = session.run(_ -> orders.rivalsTurn.touch(session, slot));
            }
            return true;
        } else if (binding.holds(request.order)
                || !(request.wasDoneBefore.test(binding)
                        || (request.wasPlaced && leftItsFence(request.order, binding)))) {
            return request.result.isDone();
        }
        completeUnlessRidden(session, request, binding);
        return true;
    }

    /** A box that rides out an outage, cut off with its witnesses, hears of no order. */
    private void completeUnlessRidden(Session session, Request request, Binding binding) {
        binding.awaits().stream()
                .filter(earlier -> !session.rosters().roster().knowsStopped(earlier))
                .findFirst()
                .ifPresentOrElse(
                        rider -> obstacle = ", and " + rider.box() + " may be cut off, and still serve it as before",
                        () -> request.result.complete(Optional.of(binding)));
    }

    private static boolean leftItsFence(Order order, Binding binding) {
        return !(order instanceof Order.Fencing fencing) || binding.fences().show(fencing);
    }

    /** Each wait is short, so that the next round sees the box's write, and answers those that it has carried out. */
    private CompletableFuture<Boolean> placeInTurn(Session session, Slots.Stored stored, List<Request> unplaced) {
        Duration gap = orders.rivalsTurn.left(session, stored.binding());
        Duration left = Spans.max(gap, orders.boxesTurn.left(stored.binding()));
        if (unplaced.isEmpty() || gap.isPositive()) {
            waitingSince = context.now();
        } else if (left.isPositive() && context.elapsed(waitingSince, ASK_AFTER)) {
            waitingSince = context.now();
            var _ = session.run(_ -> orders.rivalsTurn.touch(session, slot));
        }
        if (left.isZero() || unplaced.isEmpty()) {
            return place(session, stored, unplaced);
        }
        return (left.compareTo(LONGEST_PAUSE) > 0
                        ? session.roster().thenApply(roster -> !roster.members().isEmpty())
                        : completedFuture(true))
                .thenCompose(hasBoxes -> hasBoxes
                        ? Futures.sleep(context, Spans.min(left, Session.POLL)).thenApply(_ -> true)
                        : place(session, stored, unplaced));
    }

    private CompletableFuture<Boolean> place(Session session, Slots.Stored stored, List<Request> unplaced) {
        Binding binding = stored.binding();
        var states = new HashMap<AppId, CompletableFuture<SavedState>>();
        // A recovery writes the bindings first, and replaces the catalog last. Until then only its halt shows
        // it.
        return (binding.isUnclaimedSinceRestart() && !unplaced.isEmpty() ? session.roster() : Futures.done())
                .thenCompose(_ -> Fanout.each(
                        unplaced,
                        MOST_IN_BINDING,
                        request -> CompletableFuture.allOf(
                                dropIfOvertaken(request),
                                request.drafting == null
                                        ? Futures.done()
                                        : states.computeIfAbsent(
                                                request.drafting.app(),
                                                app -> session.slots().stateOf(app, binding)))))
                .thenCompose(_ -> {
                    BindingEdit edit = binding.next(context.uniqueId());
                    unplaced.stream()
                            .filter(request -> !request.result.isDone())
                            .forEach(request -> draft(request, binding, states, edit));
                    List<Request> due = unplaced.stream()
                            .filter(request -> !request.result.isDone())
                            .toList();
                    due.forEach(request -> edit.order(request.order));
                    return due.isEmpty() ? completedFuture(false) : write(session, stored, edit, due);
                });
    }

    /** A later request for the same app sees the edits of an earlier one. */
    private static void draft(
            Request request, Binding binding, Map<AppId, CompletableFuture<SavedState>> states, BindingEdit next) {
        if (request.drafting == null) {
            return;
        }
        SavedState state = requireNonNull(states.get(request.drafting.app())).join();
        try {
            Optional<List<DefinitionEdit>> edits = request.drafting.drafter().apply(binding, state);
            for (DefinitionEdit edit : edits.orElse(List.of())) {
                next.edit(edit);
                state = state.with(edit.applyTo(state.versions()));
            }
            states.put(request.drafting.app(), completedFuture(state));
            if (edits.isEmpty()) {
                request.result.complete(Optional.empty());
            }
        } catch (RuntimeException refusal) {
            request.result.completeExceptionally(refusal);
        }
    }

    /** With no owner nothing runs, so the result is written at once, and nobody else would fold its edits. */
    private CompletableFuture<Boolean> write(
            Session session, Slots.Stored stored, BindingEdit edit, List<Request> due) {
        boolean isOwned = stored.binding().owner() != null;
        Binding unfolded = edit.carryOut(_ -> !isOwned).finish();
        CompletableFuture<Binding> folded = isOwned || unfolded.state().edits().isEmpty()
                ? completedFuture(unfolded)
                : Fold.of(unfolded, StateTree.Pages.in(session.context()), session.context())
                        .thenApply(Fold.Result::binding);
        return folded.thenCompose(next -> session.bindingWrites()
                .tryWrite(stored, next)
                .thenApply(landed -> {
                    if (landed) {
                        pause = FIRST_PAUSE;
                        var _ = orders.boxesTurn.left(next);
                        orders.rivalsTurn.wrote(next);
                        waitingSince = context.now();
                        for (Request request : due) {
                            request.wasPlaced = !isOwned;
                            review(session, request, next);
                        }
                    }
                    return !landed;
                }));
    }

    /** The check is its caller's own, so its failure is that caller's alone (rule 33). The round waits for it no longer than the caller does. */
    private static CompletableFuture<?> dropIfOvertaken(Request request) {
        CompletableFuture<?> checked = Futures.done()
                .thenCompose(_ -> request.isStillDue.get())
                .whenComplete((due, failure) -> {
                    if (failure != null) {
                        request.result.completeExceptionally(Futures.cause(failure));
                    } else if (!due) {
                        request.result.complete(Optional.empty());
                    }
                });
        return CompletableFuture.anyOf(checked, request.result).exceptionally(_ -> null);
    }

    private static void fail(List<Request> these, Throwable failure) {
        these.forEach(request -> request.result.completeExceptionally(failure));
    }
}
