package lamplighter.protocol.warden.placement;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Readiness;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Finds other boxes for the apps that their own turn away. They are dark, so nothing paces this. An app that shares its slot leaves
 * it, so that no neighbour is restarted (rule 17).
 */
public final class Spills {
    /**
     * An app that is broken everywhere moves this often and then stays. It still moves from a box that is in doubt to one that is proven.
     */
    public static final int MOST_MOVES = 2;

    private static final String FOR_ROOM = "for want of room";

    private Spills() {}

    static void plan(Step step, Balancer balancer) {
        Roster roster = step.placement.roster;
        for (int index : balancer.inTurn(roster.members().size())) {
            Member owner = roster.members().get(index);
            Beat.Load load = step.placement.loads.of(owner);
            for (Starts.TurnedAway app : load.starts().turnedAway()) {
                if (!step.isOver()
                        && balancer.maySplit(app.app())
                        && step.slotsOf(owner).anyMatch(slot -> slot == app.slot())
                        && step.knows(owner)) {
                    move(step, balancer, owner, app);
                }
            }
            load.unprepared().forEach(arriving -> findAnotherTaker(step, owner, arriving));
            load.withSlowTakers().forEach(waiting -> sendToStandingHeir(step, owner, waiting));
            if (owner.state() == BoxState.SERVING
                    && !step.placement.fitness.leaving().contains(owner.number())) {
                load.kept().stream()
                        .filter(kept -> kept.slot() < roster.slots()
                                && roster.heirNumber(kept.slot()) == kept.heir()
                                && roster.touchedIn(kept.slot()) == kept.touched()
                                && owner.profile().meets(step.placement.constraintOf(kept.slot())))
                        .forEach(kept -> step.leave(kept.slot(), owner));
            }
        }
    }

    /** For a slot that must leave its owner, which serves it meanwhile. An owner that may keep the slot calls the move off. */
    private static void findAnotherTaker(Step step, Member taker, Readiness.Arriving arriving) {
        int slot = arriving.slot();
        if (step.isOver()
                || !step.placement.fitness.leaving().contains(arriving.from())
                || step.slotsOf(taker).noneMatch(given -> given == slot)) {
            return;
        }
        Need need = step.placement.need(slot);
        if (need.avoids().size() <= MOST_MOVES && step.knows(taker)) {
            step.send(
                    need,
                    seat -> !need.avoids().contains(seat.member.box()) && seat.hasRoom(need.cost(), Placement.ROOM),
                    "that their heirs could not prepare");
        }
    }

    /** Only there, since any other box would begin the fetch again. */
    private static void sendToStandingHeir(Step step, Member owner, Readiness.Waiting waiting) {
        int slot = waiting.slot();
        Member taker = step.placement.roster.named(requireNonNull(waiting.slowTaker()));
        if (taker == null
                || step.isOver()
                || step.slotsOf(taker).noneMatch(given -> given == slot)
                || !step.knows(taker)) {
            return;
        }
        int standing = Loads.standingHeirIn(step.placement.loads.of(owner), slot);
        Need need = step.placement.need(slot);
        step.send(
                need,
                seat -> seat.member.number() == standing && seat.hasRoom(need.cost(), Placement.ROOM),
                "that cannot wait for their heirs to prepare");
    }

    private static void move(Step step, Balancer balancer, Member owner, Starts.TurnedAway app) {
        Placement placement = step.placement;
        Need whole = placement.need(app.slot());
        var avoids = new TreeSet<>(whole.avoids());
        avoids.addAll(app.failedOn());
        Cost cost = placement.loads.of(owner).apps().stream()
                .filter(listed -> app.app().id().equals(listed.id()))
                .map(AppLoad::cost)
                .findAny()
                .orElse(whole.cost().apps() == 1 ? whole.cost() : new Cost(0, 0, 0, 1));
        boolean alone = placement.roster.classOf(app.slot()).apart() || balancer.isAlone(app.app());
        var need = new Need(app.slot(), alone ? null : app.app(), cost, avoids, !app.noRoom());

        if (app.noRoom()) {
            findRoom(step, balancer, placement.seatOf(owner), need, app.failedOn());
        } else {
            findWorkingBox(step, balancer, placement.seatOf(owner), need, app.failedOn());
        }
    }

    private static void findRoom(Step step, Balancer balancer, Seat owner, Need need, List<String> failedOn) {
        // A box that had no room for it a moment ago must have plenty now. Less CPU than it asks for is better than
        // none.
        Predicate<Seat> hasRoom = seat -> !failedOn.contains(seat.member.box())
                && seat.hasRoom(
                        need.cost().withCpuOfAtMost(seat.limits.milliCores() / 2),
                        need.avoids().contains(seat.member.box()) ? Placement.AMPLE_ROOM : Placement.ROOM);
        if (!step.send(need, hasRoom, FOR_ROOM)
                && !step.sendToReserve(need, hasRoom, FOR_ROOM)
                && !balancer.isPassedOver(owner.member)) {
            shedNeighbours(step, balancer, owner, need);
        }
    }

    /** For an app that no other box may take, or has a gap for. They go only where they leave plenty, so none comes back. */
    private static void shedNeighbours(Step step, Balancer balancer, Seat owner, Need need) {
        Placement placement = step.placement;
        Predicate<Integer> isInItsWay = slot -> slot != need.slot() && !placement.isIdle(slot);
        List<Need> movable = step.looseSlotsOf(owner.member)
                .filter(isInItsWay)
                .sorted(Comparator.comparingLong(slot -> -placement.costOf(slot).mebibytes()))
                .map(placement::need)
                .filter(other -> step.shares(placement.constraintOf(other.slot())).seats.stream()
                        .anyMatch(seat -> takes(seat, owner, other)))
                .toList();
        Cost lacking = step.slotsOf(owner.member)
                .filter(isInItsWay)
                .map(placement::costOf)
                .reduce(need.cost(), Cost::plus)
                .minus(owner.limits);
        // The box has said that it is full, so one app goes whatever the figures are.
        Predicate<Cost> isEnough = freed ->
                freed.apps() > 0 && (owner.limits.mebibytes() == 0 || freed.mebibytes() >= lacking.mebibytes());
        if (!isEnough.test(movable.stream().map(Need::cost).reduce(Cost.NONE, Cost::plus))) {
            return;
        }
        int before = step.made();
        Cost freed = Cost.NONE;
        for (Need other : movable) {
            if (step.isOver() || !balancer.mayRestart() || isEnough.test(freed)) {
                break;
            }
            List<Seat> seats = step.shares(placement.constraintOf(other.slot())).seats;
            if (step.offer(other, box -> takes(seats.get(box), owner, other), FOR_ROOM)) {
                freed = freed.plus(other.cost());
            }
        }
        if (step.made() > before) {
            balancer.relieved(owner.member);
            balancer.passOver(owner.member);
        }
    }

    private static boolean takes(Seat seat, Seat owner, Need neighbour) {
        return seat != owner && !seat.doubted && seat.hasRoom(neighbour.cost(), Placement.AMPLE_ROOM);
    }

    private static void findWorkingBox(Step step, Balancer balancer, Seat owner, Need need, List<String> failedOn) {
        String reason = "for apps that do not start";
        boolean hasMoveLeft = failedOn.size() < MOST_MOVES;
        boolean isLastMove = failedOn.size() == MOST_MOVES - 1;
        Predicate<Seat> untried = seat -> !failedOn.contains(seat.member.box());
        int home = balancer.workedOn(need.slot());
        Predicate<Seat> isHome = untried.and(seat -> seat.member.number() == home);
        boolean sent = hasMoveLeft
                && ((home != 0 && step.send(need, isHome, reason))
                        || (home != 0 && isLastMove && step.sendBack(need, isHome, reason))
                        || step.send(need, untried, reason)
                        || (home != 0 && step.sendBack(need, isHome, reason)));
        // While it has a move left, even to a box where it has failed. That may have been its own trouble, and pass;
        // here it may never start.
        Predicate<Seat> trusted = seat -> seat.proven && !seat.doubted && (hasMoveLeft || untried.test(seat));
        if (!sent && owner.doubted && !step.send(need, trusted, reason)) {
            step.sendBack(need, trusted, reason);
        }
    }
}
