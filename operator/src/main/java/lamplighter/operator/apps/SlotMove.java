package lamplighter.operator.apps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.OperatorException.Kind;
import lamplighter.operator.Orders;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.link.Wire;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClass;

/**
 * Brings a slot to one box: it names that box as the heir, and then orders the owner to hand over (rule 9). The owner
 * declines if another app has joined the slot.
 *
 * <p>Each step follows from what is stored, so it is simply taken again if a warden or the owner has undone it.
 */
final class SlotMove {
    /** More than one, since an owner may decline a new heir before it has seen the order. */
    private static final int MOST_NAMINGS = 3;

    private final Session session;
    private final HostChanges changes;
    private final Orders orders;
    private final Member target;
    private final Set<BoxState> takesApps;
    private final Set<Integer> passedOver = new HashSet<>();
    private int namings;

    SlotMove(Session session, HostChanges changes, String box) {
        this(session, changes, box, Set.of(BoxState.SERVING));
    }

    /** @param takesApps the states in which the box will do */
    SlotMove(Session session, HostChanges changes, String box, Set<BoxState> takesApps) {
        this.takesApps = takesApps;
        this.session = session;
        this.changes = changes;
        orders = changes.orders();
        target = serving(session.rosters().roster(), box, Kind.NOT_FOUND);
    }

    /** Throws unless the app may use the box. */
    void checkAllowed(AppRow app) {
        Constraint constraint = session.rosters().roster().classOf(app.slot()).constraint();
        if (!target.profile().meets(constraint)) {
            throw OperatorException.conflict(
                    "app %s may not run on %s, which lacks the pool or a label that it requires; see 'lamplighter apps show %s'"
                            .formatted(app.name(), target.box(), app.name()));
        }
    }

    /** Completes with whether the box owns the slot, or false if the slot has another app than this one. */
    CompletableFuture<Boolean> bring(int slot, AppId app) {
        var declined = new AtomicBoolean();
        return Futures.until(session.context(), Session.POLL, () -> step(slot, app, declined))
                .thenApply(_ -> !declined.get());
    }

    /**
     * Completes with a slot for the app, which the box has just been seen to answer for. If the box has none of its class, an empty one is brought to it.
     */
    CompletableFuture<Integer> slotFor(AppRow app, SlotClass wanted) {
        passedOver.add(app.slot());
        Roster roster = session.rosters().roster();
        checkTarget(roster);
        roster.mayAwaitRider().forEach(passedOver::add);
        int[] own = IntStream.range(0, roster.slots())
                .filter(slot -> !passedOver.contains(slot) && roster.heirNumber(slot) == target.number())
                .filter(slot -> !wanted.apart() && roster.classOf(slot).equals(wanted))
                .toArray();
        if (own.length > 0) {
            int slot = own[session.context().random().nextInt(own.length)];
            passedOver.add(slot); // A slot that is too busy to be rebalanced may never reach its heir.
            // The app must not be stopped for a box that has just died.
            return orders.probe(slot)
                    .thenCompose(answer -> target.asOwner().equals(answer.owner())
                            ? completedFuture(slot)
                            : session.roster().thenCompose(_ -> slotFor(app, wanted)));
        } else if (roster.slots() >= Wire.MOST_SLOTS) {
            throw OperatorException.conflict(target.box() + " has no slot yet; try again");
        }
        return changes.emptySlot(wanted, target.number())
                .thenCompose(slot -> bring(slot, app.id())
                        .thenCompose(brought -> brought ? completedFuture(slot) : slotFor(app, wanted)));
    }

    /**
     * Names the box again as the slot's heir, which keeps rebalancing off the slot while an app is on its way there. A touch would hold up its
     * other apps' commits. Completes with false if the slot has been given to another box.
     */
    CompletableFuture<Boolean> pin(int slot) {
        return session.amendRoster(roster -> roster.heirNumber(slot) == target.number()
                        ? Optional.of(Change.NONE.withHeirs(new int[] {slot, target.number()}))
                        : Optional.empty())
                .thenApply(_ -> session.rosters().roster().heirNumber(slot) == target.number());
    }

    /** Whether a move named the slot's heir in that change. A warden's changes all list who has left, even if nobody has. */
    static boolean isMoveOf(int slot, Change change) {
        int[] pairs = change.heirs();
        return change.left() == null && pairs != null && pairs.length == 2 && pairs[0] == slot;
    }

    private void checkTarget(Roster roster) {
        if (serving(roster, target.box(), Kind.UNAVAILABLE).number() != target.number()) {
            throw OperatorException.conflict(target.box() + " has restarted; try again");
        }
    }

    private CompletableFuture<Boolean> step(int slot, AppId app, AtomicBoolean declined) {
        return Placed.read(session, slot).thenCompose(placed -> {
            Member owner = placed.owner();
            if (placed.roster().heirNumber(slot) != target.number()) {
                return nameHeir(slot).thenCompose(_ -> step(slot, app, declined));
            } else if (owner == null || owner.number() == target.number()) {
                return completedFuture(owner != null && !placed.hasRider());
            }
            return orders.give(slot, new Order.HandOver(app), Order.USUAL_LIMIT).thenApply(answer -> {
                declined.set(answer.owner() != null
                        && answer.generation() == placed.binding().generation());
                return declined.get();
            });
        });
    }

    private CompletableFuture<Void> nameHeir(int slot) {
        if (++namings > MOST_NAMINGS) {
            throw OperatorException.conflict(
                    "slot %d keeps being given to another box than %s; is it being moved by someone else?"
                            .formatted(slot, target.box()));
        }
        return session.amendRoster(roster -> {
            checkTarget(roster);
            return roster.heirNumber(slot) == target.number()
                    ? Optional.empty()
                    : Optional.of(Change.touching(slot).withHeirs(new int[] {slot, target.number()}));
        });
    }

    /** @param ifAbsent a box that dies during the move is a passing fault, and the caller may not even have named it */
    private Member serving(Roster roster, String box, Kind ifAbsent) {
        Member member = roster.named(box);
        if (member == null) {
            throw new OperatorException(ifAbsent, "no box named " + box + " is running; see 'lamplighter boxes'");
        }
        boolean drained = roster.isDrained(member.profile());
        if (drained || !takesApps.contains(member.state())) {
            throw OperatorException.conflict("%s is %s, and takes no apps"
                    .formatted(box, drained ? "drained" : member.state().text()));
        }
        return member;
    }
}
