package lamplighter.operator.fleet;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import lamplighter.operator.Beats;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.status.BoxReport;
import lamplighter.operator.status.Traffic;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Fitness;
import lamplighter.protocol.warden.placement.Headroom;

/** The reasons to refuse a drain, an eviction or an undrain, all found before anything is written. */
record DrainChecks(Session session, DrainTarget target) {
    CompletableFuture<Meanwhile> checkKnown() {
        return session.roster().thenCompose(_ -> Meanwhile.of(session)).thenCompose(meanwhile -> {
            Roster roster = session.rosters().roster();
            String pool = target.pool();
            if (pool != null && target.members(roster).isEmpty() && !target.isMarked(roster)) {
                throw notFound("no box is in pool " + pool);
            }
            List<String> strangers = target.boxes().stream()
                    .filter(box -> roster.named(box) == null
                            && !isUnconfirmed(roster, box)
                            && !roster.drained().contains(box))
                    .toList();
            return session.each(
                            strangers,
                            box -> new Beats(session).read(box).thenAccept(beat -> {
                                if (beat.isEmpty()) {
                                    throw notFound("there is no box " + box);
                                }
                            }))
                    .thenApply(_ -> meanwhile);
        });
    }

    void checkPoolIsOpen(Roster roster) {
        for (Member member : target.members(roster)) {
            String pool = member.profile().pool();
            if (target.pool() == null && roster.drained().contains(Roster.poolMark(pool))) {
                throw OperatorException.conflict("all of %s's pool is drained; run 'lamplighter undrain --pool %s'"
                        .formatted(member.box(), pool));
            }
        }
    }

    /** Idle apps are left out, since they would only stay asleep. So are those that could not move anyway. */
    CompletableFuture<Void> checkRoom(Roster roster, Progress progress) {
        if (target.isMarked(roster)) {
            return Futures.done();
        }
        return Traffic.read(session, progress).thenAccept(traffic -> {
            Function<Member, Usage> usage = BoxReport.usageAmong(traffic.boxes());
            // A drain sends nothing to a sick box, or to one on probation. A new box is about to be tried.
            Set<Member> fit = Set.copyOf(Fitness.of(roster, _ -> false).fit());
            Predicate<Member> going = member ->
                    target.covers(member.profile()) || !(fit.contains(member) || member.state() == BoxState.UNTRIED);
            Predicate<SlotLoad> inUse =
                    load -> load.perMinute() > 0 || load.cost().requests() > 0;

            Set<Constraint> moving = target.members(roster).stream()
                    .flatMap(member -> usage.apply(member).slots().stream())
                    .filter(inUse)
                    .map(load -> roster.classOf(load.slot()).constraint())
                    .collect(toSet());
            Double share = new Headroom(roster, usage, inUse).shareOfMovableWithout(going, moving);
            if (share != null && share > 1) {
                throw OperatorException.conflict(
                        "nothing was drained: the apps in use would need %d%% of the memory, CPU or --max-awake of the boxes that are left for them; add boxes first, or give --force to move those that fit"
                                .formatted((long) Math.ceil(100 * share)));
            }
        });
    }

    static boolean isUnconfirmed(Roster roster, String box) {
        return roster.unconfirmed().stream().anyMatch(gone -> gone.box().equals(box));
    }

    private static OperatorException notFound(String what) {
        return OperatorException.notFound(what + "; see 'lamplighter boxes'");
    }
}
