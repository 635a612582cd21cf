package lamplighter.operator.apps;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.LossWatch;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.BoxReport;
import lamplighter.operator.status.Traffic;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.SlotClass;
import org.jspecify.annotations.Nullable;

/**
 * Moves one app to another box, and no other app (rule 17). An app that shares its slot goes to one of that box's slots, with
 * its state. One that is alone takes its slot along, which is quicker.
 */
public final class AppMove {
    /** @param from null if the app had no owner */
    public record Result(int slot, @Nullable String from, String to) {
        private static Result parse(String stored) {
            String[] parts = stored.split(",", -1);
            return new Result(Integer.parseInt(parts[0]), Strings.emptyToNull(parts[1]), parts[2]);
        }

        private String stored() {
            return slot + "," + Strings.nullToEmpty(from) + "," + to;
        }
    }

    private final Session session;
    private final HostChanges changes;

    /** If so the wardens must be told. */
    private final boolean byOperator;

    private final boolean urgent;

    private AppMove(Session session, HostChanges changes, boolean byOperator, boolean urgent) {
        this.urgent = urgent;
        this.byOperator = byOperator;
        this.session = session;
        this.changes = changes;
    }

    /**
     * Completes once the box owns the app.
     *
     * @param to null for the serving box with the fewest requests for its weight
     */
    public static CompletableFuture<Result> run(
            Context context, String name, @Nullable String to, Duration limit, Progress progress) {
        Object[] command = {"apps move", name, Objects.toString(to, "")};
        return AppConditions.once(
                        context,
                        List.of(name),
                        () -> moveTo(context, name, to, limit, progress, command)
                                .thenApply(Result::stored),
                        command)
                .thenApply(Result::parse);
    }

    private static CompletableFuture<Result> moveTo(
            Context context, String name, @Nullable String to, Duration limit, Progress progress, Object[] command) {
        var changes = new HostChanges(context);
        return Session.once(
                context,
                session -> Placed.app(session, changes, name)
                        .thenApply(app -> AppConditions.checkId(context, app))
                        .thenCompose(app -> Meanwhile.of(session).thenApply(meanwhile -> {
                            meanwhile.checkNone(
                                    change -> SlotMove.isMoveOf(app.slot(), change),
                                    "somebody has moved " + name + ", or an app of its slot,");
                            return app;
                        }))
                        .thenCompose(app -> Placed.read(session, app.slot())
                                .thenCompose(placed -> (to != null
                                                ? completedFuture(to)
                                                : quietest(
                                                        session,
                                                        placed.roster()
                                                                .classOf(app.slot())
                                                                .constraint(),
                                                        placed.box(),
                                                        progress))
                                        .thenCompose(box -> AppConditions.fix(
                                                context,
                                                app,
                                                new Result(app.slot(), placed.box(), box).stored(),
                                                command))
                                        .thenApply(plan -> stillMeant(Result.parse(plan), placed, name))
                                        .thenCompose(plan -> session.within(
                                                        limit,
                                                        "%s has not reached %s within %s, but may be on its way; see 'lamplighter apps show %s'"
                                                                .formatted(name, plan.to(), Spans.text(limit), name),
                                                        () -> LossWatch.over(
                                                                session,
                                                                placed.box(),
                                                                name,
                                                                () -> new AppMove(session, changes, true, true)
                                                                        .move(app, placed, plan.to())))
                                                .thenApply(slot -> new Result(slot, plan.from(), plan.to()))))));
    }

    /** The request's first call may have moved the app already, and somebody else may have moved it on. */
    private static Result stillMeant(Result plan, Placed now, String name) {
        String box = now.box();
        if (box != null && plan.from() != null && !box.equals(plan.from()) && !box.equals(plan.to())) {
            throw OperatorException.conflict(
                    "app %s has gone to %s since this request was first made, and is left there".formatted(name, box));
        }
        return plan;
    }

    /**
     * For a box that the app is to leave. It goes to a slot that is set apart for it. Completes with false if it has its slot to itself, and nothing was done.
     *
     * @param box null to leave the choice to the wardens
     */
    public static CompletableFuture<Boolean> outOf(
            Context context, HostChanges changes, AppRef app, int slot, @Nullable String box, boolean urgent) {
        return Session.once(
                context,
                session -> session.within(
                        Order.USUAL_LIMIT,
                        "the move has not ended in time",
                        () -> new AppMove(session, changes, false, urgent).moveOut(app, slot, box)));
    }

    /** Into a slot with that constraint on that box, which the app has left for a deploy that has failed. */
    static CompletableFuture<Integer> backTo(
            Context context, HostChanges changes, AppRow app, Constraint constraint, String box) {
        return Session.once(
                context,
                session -> session.within(
                        Order.USUAL_LIMIT,
                        "the move has not ended in time",
                        () -> session.roster()
                                .thenCompose(_ -> new AppMove(session, changes, true, true)
                                        .transfer(
                                                app,
                                                new SlotClass(constraint, false),
                                                new SlotMove(session, changes, box)))));
    }

    private CompletableFuture<Boolean> moveOut(AppRef ref, int slot, @Nullable String box) {
        return isAlone(slot)
                .thenCompose(alone -> alone
                        ? completedFuture(false)
                        : Placed.app(session, changes, ref.name())
                                .thenCompose(app -> !app.id().equals(ref.id()) || app.slot() != slot
                                        ? completedFuture(slot)
                                        : setApart(app, box))
                                .thenApply(_ -> true));
    }

    /** Once no more may be set apart, the app shares a slot of that box. */
    private CompletableFuture<Integer> setApart(AppRow app, @Nullable String box) {
        return box == null
                ? ClassMove.setApart(session.context(), changes, app.ref())
                : changes.hasRoomApart()
                        .thenCompose(apart -> transfer(
                                app,
                                new SlotClass(classOf(app).constraint(), apart),
                                new SlotMove(session, changes, box, Set.of(BoxState.SERVING, BoxState.PROBATION))));
    }

    /** Completes with the app's slot. */
    private CompletableFuture<Integer> move(AppRow app, Placed placed, String box) {
        var slotMove = new SlotMove(session, changes, box);
        slotMove.checkAllowed(app);
        return (box.equals(placed.box()) ? completedFuture(true) : isAlone(app.slot()))
                .thenCompose(withSlot -> withSlot ? slotMove.bring(app.slot(), app.id()) : completedFuture(false))
                .thenCompose(brought -> brought ? completedFuture(app.slot()) : transfer(app, classOf(app), slotMove));
    }

    private CompletableFuture<Integer> transfer(AppRow app, SlotClass wanted, SlotMove to) {
        return to.slotFor(app, wanted)
                .thenCompose(slot -> new TakerPreparation(session, changes.orders(), app, slot)
                        .ifServing()
                        .thenCompose(_ -> awaitLull(app))
                        .thenCompose(_ -> byOperator ? to.pin(slot) : completedFuture(true))
                        .thenCompose(isThere -> isThere ? changes.moveApp(app, slot, wanted) : completedFuture(false))
                        .thenCompose(moved -> moved ? completedFuture(slot) : again(app, wanted, to)));
    }

    private CompletableFuture<Void> awaitLull(AppRow app) {
        return changes.orders().awaitLull(app, urgent).thenAccept(found -> {
            if (!found) {
                throw OperatorException.conflict("that would cut a request or work that it has in hand");
            }
        });
    }

    /** Another app or box has taken the slot, unless this one has moved. */
    private CompletableFuture<Integer> again(AppRow read, SlotClass wanted, SlotMove to) {
        return Placed.app(session, changes, read.name()).thenCompose(app -> {
            if (!app.id().equals(read.id()) || !Objects.equals(app.move(), read.move())) {
                throw OperatorException.conflict(
                        "app %s was moved or deleted while this ran, and is left as it is".formatted(read.name()));
            }
            return transfer(app, wanted, to);
        });
    }

    private SlotClass classOf(AppRow app) {
        return session.rosters().roster().classOf(app.slot());
    }

    private CompletableFuture<Boolean> isAlone(int slot) {
        return session.catalog(List.of())
                .thenApply(catalog -> catalog.head().counts().appsIn(slot) <= 1);
    }

    private static CompletableFuture<String> quietest(
            Session session, Constraint constraint, @Nullable String besides, Progress progress) {
        return Traffic.read(session, progress)
                .thenApply(traffic -> traffic.boxes().stream()
                        .filter(box -> box.state().equals(BoxState.SERVING.text())
                                && !box.name().equals(besides)
                                && requireNonNull(box.beat()).profile().meets(constraint))
                        .min(Comparator.comparingDouble((BoxReport box) -> Traffic.perMinute(box) / weight(box))
                                .thenComparingDouble(
                                        box -> requireNonNull(box.beat()).load().slots() / weight(box)))
                        .map(BoxReport::name)
                        .orElseThrow(() -> OperatorException.conflict(
                                "no other box that the app may use is serving; see 'lamplighter boxes'")));
    }

    private static double weight(BoxReport box) {
        return requireNonNull(box.beat()).profile().weight();
    }
}
