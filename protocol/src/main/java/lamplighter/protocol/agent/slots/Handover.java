package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Closed;
import lamplighter.protocol.state.beat.Kept;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.budget.Job;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an open {@link Holding} closes for a planned move. Until then the slot serves, and nothing is final.
 *
 * <pre>
 * serving --a reason, and its turn--> awaiting its taker --it is ready--> awaiting a quiet moment --it comes--> (the holding retires)
 *    ^------ the reason has gone; or the move is optional, and the taker cannot prepare or the slot is too busy ------+
 * </pre>
 *
 * A slot goes for one app's sake only if it has no other as it closes, whatever it had when the move began (rule 17).
 * It first waits until the bucket has its {@linkplain PageChecks pages}. With ride-out it also waits for the {@link WriteProbe}, and backs out if that takes long.
 */
final class Handover {
    /**
     * @param urgent whether requests that outlast the drain timeout may be cut for it
     * @param patience how long a {@link TakerWait} may last. An urgent move then goes ahead, and any other is called off.
     */
    record Reason(String text, boolean urgent, Duration patience) {
        static final Reason REBALANCING = new Reason("rebalancing", false, Duration.ofMinutes(10));
        static final Reason DRAINED = new Reason("it was drained", true, FOR_GOOD);
    }

    private static final Duration FOR_GOOD = ChronoUnit.CENTURIES.getDuration();

    private static final Reason ORDERED = new Reason("an operator moved its app", true, FOR_GOOD);

    private static final Reason FORBIDDEN = new Reason("its apps may not run there", true, FOR_GOOD);

    /** An operator's order follows its touch within this time, and says which app is meant. */
    private static final Duration ORDER_FOLLOWS_WITHIN = Duration.ofSeconds(2);

    /** A slot that was too busy is not tried again sooner. */
    private static final Duration BUSY_FOR = Duration.ofMinutes(1);

    /** Most slots are released sooner, and would only swell the beat. */
    private static final Duration CLOSED_IS_NEWS_AFTER = Duration.ofSeconds(3);

    private final OwnershipContext ownership;
    private final Context context;
    private final Holding holding;
    private final Consumer<String> retire;
    private Supplier<@Nullable Reason> why = () -> null;
    private boolean ordered;
    private boolean isForOneApp;
    private @Nullable Job queued;
    private boolean hasTurn;
    private LocalTick touchedAt = LocalTick.LONG_AGO;
    private @Nullable Reason awaited;
    private @Nullable CompletableFuture<Boolean> pagesChecked;
    private @Nullable TakerWait takerWait;
    private long wait;
    private boolean quiet;
    private boolean backedOut;
    private Duration patience = BucketHealth.OUTAGE;
    private @Nullable LocalTick closedAt;
    private LocalTick busyUntil = LocalTick.LONG_AGO;

    Handover(OwnershipContext ownership, Holding holding, Consumer<String> retire) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.holding = holding;
        this.retire = retire;
    }

    /**
     * The roster wants the slot elsewhere. It goes in its turn, if there is still a reason by then.
     *
     * @param touched whether an operator has just touched the slot too, as {@code apps move} does ahead of its order
     */
    void request(Supplier<@Nullable Reason> reason, boolean touched) {
        why = reason;
        isForOneApp |= touched;
        touchedAt = touched ? context.now() : touchedAt;
        if (holding.isOpen() && queued == null && !hasTurn && due() != null) {
            queued = ownership.budget().enqueue(Priority.RELEASE, context.now(), _ -> {
                leaveQueue();
                hasTurn = true;
                holding.proceed();
            });
        }
    }

    void leaveQueue() {
        if (queued != null) {
            queued.end();
            queued = null;
        }
    }

    /** @param isOrdered whether the binding carries an operator's order, which needs no turn */
    void review(boolean isOrdered) {
        if (!holding.isOpen()) {
            endTakerWait();
            return;
        }
        ordered = isOrdered;
        isForOneApp |=
                turnedAway().anyMatch(app -> holding.hasNeighbourOf(app.app().id()));
        isForOneApp &= why.get() != null;
        Reason reason = current();
        if (reason == null) {
            if (hasTurn) {
                pagesChecked = null;
            }
            hasTurn = false;
            endTakerWait();
            cancelWait();
        } else if ((isForOneApp || hasAppOnTrial())
                && !reason.urgent()
                && ownership.apps().isBusy(holding.slot())) {
            keep(); // Until an order says which app is meant, or the turn is over.
            review(false);
        } else if (!ownership.mayClose(holding.slot())) {
            cancelWait();
        } else if (awaitsTaker(reason)) {
            cancelWait();
            callOffIfInVain(reason, requireNonNull(takerWait));
        } else if (isUnreachable() || pagesAreStored()) {
            closeWhenQuiet(reason);
        }
    }

    Optional<TakerWait> takerWait() {
        return Optional.ofNullable(takerWait).filter(_ -> holding.isOpen());
    }

    /** Whether an operator's order to hand over is to be declined. */
    boolean takerHasFailed() {
        return takerWait().flatMap(TakerWait::failure).isPresent();
    }

    /** The slot of a box that edges cannot reach is dark already. */
    private boolean awaitsTaker(Reason reason) {
        Member taker = ownership.roster().heir(holding.slot());
        if (ownership.apps().prepareLead().isZero()
                || isUnreachable()
                || taker == null
                || taker.number() == ownership.self().number()) {
            endTakerWait();
            return false;
        } else if (takerWait == null || takerWait.taker.number() != taker.number()) {
            endTakerWait();
            takerWait = new TakerWait(ownership, holding.slot(), taker, holding::proceed);
        }
        takerWait.spareStarts(!reason.urgent() || isIn(BoxState.SLOW));
        if (reason.patience().isZero()) {
            takerWait.end();
        } else if (!takerWait.isOver()
                && reason.urgent()
                && (takerWait.hasLasted(reason.patience()) || ownership.mustStopWithin(Duration.ZERO))) {
            context.report(
                    Event.HANDOVER_PUT_OFF,
                    "slot %d can wait no longer for %s".formatted(holding.slot(), takerWait.describe()));
            takerWait.end();
        } else if (reason.urgent()
                && (takerWait.hasLasted(reason.patience().dividedBy(2))
                        || ownership.mustStopWithin(
                                ownership.apps().prepareLead().dividedBy(2)))) {
            takerWait.becomeLate();
        }
        return !takerWait.isOver();
    }

    private void callOffIfInVain(Reason reason, TakerWait forTaker) {
        if (!reason.urgent() && (forTaker.failure().isPresent() || forTaker.hasLasted(reason.patience()))) {
            context.report(
                    Event.REBALANCING,
                    "keeping slot %d: it has waited in vain for %s".formatted(holding.slot(), forTaker.describe()));
            keep();
            review(false);
        }
    }

    private void endTakerWait() {
        if (takerWait != null) {
            takerWait.end();
            takerWait = null;
        }
    }

    /** The box may have the only copy of one, and gives that up with the slot. If not, the holding is told to proceed once they are. */
    boolean pagesAreStored() {
        if (pagesChecked == null) {
            // A drained box may be turned off as soon as it is empty, and unlike a shutdown a drain has no deadline.
            pagesChecked = ownership.pageChecks().checkLast(List.of(holding), () -> Reason.DRAINED.equals(why.get()));
            if (!pagesChecked.isDone()) {
                Futures.then(context.scheduler(), pagesChecked, _ -> holding.proceed());
            }
        }
        return pagesChecked.isDone();
    }

    boolean hasCheckedPages() {
        return pagesChecked != null && pagesChecked.getNow(false);
    }

    /** Its slots are dark while they wait, so their pages are checked after they have gone. */
    private boolean isUnreachable() {
        return isIn(BoxState.UNREACHABLE);
    }

    private boolean isIn(BoxState state) {
        Member self = ownership.roster().member(ownership.self().number());
        return self != null && self.state() == state;
    }

    private void closeWhenQuiet(Reason reason) {
        if (quiet || !ownership.apps().isBusy(holding.slot())) {
            if (ownership.writeProbe().passes(holding)) {
                wait++;
                retire.accept(reason.text());
            }
        } else if ((awaited == null || awaited.urgent() != reason.urgent())
                && (!backedOut || ownership.writeProbe().passes(holding))) {
            awaitQuiet(reason);
        }
    }

    /**
     * Requests are held for a step that needs the bucket. If it takes long, the slot serves again until a beat lands. Each
     * try gets twice the time of the last, so that a bucket which is only slow cannot prevent the move.
     */
    void backOutIfStalled(BooleanSupplier stalled, Runnable serveAgain) {
        if (!ownership.roster().settings().rideOut()) {
            return;
        }
        long thisWait = wait;
        context.after(patience, () -> {
            if (thisWait == wait && stalled.getAsBoolean()) {
                context.report(
                        Event.HANDOVER_PUT_OFF,
                        "serving slot %d until the bucket takes writes again".formatted(holding.slot()));
                patience = patience.multipliedBy(2);
                backedOut = true;
                pagesChecked = null;
                cancelWait();
                serveAgain.run();
            }
        });
    }

    /** The slot had closed, and opens again. Its next quiet moment comes only once the save has landed. */
    void awaitsASave() {
        context.report(
                Event.HANDOVER_PUT_OFF,
                "serving slot %d until the last save of a volume in it has landed".formatted(holding.slot()));
        pagesChecked = null;
        cancelWait();
    }

    private void awaitQuiet(Reason reason) {
        awaited = reason;
        backedOut = false;
        long thisWait = ++wait;
        ownership
                .apps()
                .awaitQuiet(
                        holding,
                        reason.urgent(),
                        found -> context.scheduler().execute(() -> {
                            if (thisWait == wait && holding.isOpen()) {
                                waited(found);
                            }
                        }));
    }

    /** If the box died of its harm just after it had left, that death would count in its favour. */
    private boolean hasAppOnTrial() {
        return !ownership.trials().in(holding).apps().isEmpty();
    }

    private void cancelWait() {
        quiet = false;
        if (awaited != null) {
            awaited = null;
            wait++;
            ownership.apps().cancelQuiet(holding);
        }
    }

    /** What to tell the wardens, if the slot does not go where they want it. */
    Optional<Kept> kept() {
        Roster roster = ownership.roster();
        int slot = holding.slot();
        boolean declines = holding.isOpen()
                && !ordered
                && context.now().isBefore(busyUntil)
                && context.elapsed(touchedAt, ORDER_FOLLOWS_WITHIN)
                && why.get() != null
                && due() == null;
        return declines
                ? Optional.of(new Kept(slot, roster.heirNumber(slot), roster.touchedIn(slot)))
                : Optional.empty();
    }

    void closes() {
        closedAt = context.now();
    }

    /** What to tell {@code status}, if the slot's release is slow to follow its close. */
    Optional<Closed> closed() {
        return Optional.ofNullable(closedAt)
                .filter(at -> !holding.isOpen() && context.elapsed(at, CLOSED_IS_NEWS_AFTER))
                .map(at -> new Closed(holding.slot(), context.now().since(at).toMillis()));
    }

    private Stream<Starts.TurnedAway> turnedAway() {
        return holding.startFailures().turnedAway(holding.binding(), context.now());
    }

    private @Nullable Reason current() {
        return ordered ? ORDERED : hasTurn ? due() : null;
    }

    private @Nullable Reason due() {
        Reason reason = why.get();
        if (reason == null || reason.urgent()) {
            return reason;
        }
        Member self = ownership.roster().member(ownership.self().number());
        if (self != null
                && !self.profile()
                        .meets(ownership.roster().classOf(holding.slot()).constraint())) {
            return FORBIDDEN;
        }
        Reason named = isForOneApp ? new Reason(ORDERED.text(), false, reason.patience()) : reason;
        return turnedAway()
                .filter(app -> !holding.hasNeighbourOf(app.app().id()))
                .map(app -> new Reason(holding.startFailures().reasonToMove(app), true, Duration.ZERO))
                .findAny()
                .orElse(context.now().isBefore(busyUntil) ? null : named);
    }

    private void waited(boolean found) {
        Reason reason = current();
        quiet = found;
        if (found) {
            backOutIfStalled(holding::isOpen, holding::proceed);
        } else if (reason != null && !reason.urgent()) {
            context.report(
                    Event.REBALANCING, "keeping slot %d: a move would cut its requests".formatted(holding.slot()));
            keep();
        }
        // It judges the order again. An app may have become a neighbour during the wait, and nothing else says so.
        holding.proceed();
    }

    private void keep() {
        busyUntil = context.now().plus(BUSY_FOR);
        context.at(busyUntil, () -> request(why, false));
    }
}
