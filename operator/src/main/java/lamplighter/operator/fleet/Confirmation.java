package lamplighter.operator.fleet;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.RosterConditions;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * An operator's word that boxes are down. Under {@code ride-out=on}, a box that died with all its witnesses looks exactly
 * like one that is cut off with them and still serves, so its heirs wake none of its apps without that word.
 */
public final class Confirmation {
    private Confirmation() {}

    /** Completes with those that heirs were waiting for. The word is about one incarnation, so it stays true however late it comes. */
    public static CompletableFuture<List<BoxIncarnation>> confirmDown(Context context, List<BoxIncarnation> down) {
        return Session.once(
                context,
                session -> session.roster().thenCompose(seen -> {
                    Meanwhile.checkAwaited(session.sender());
                    var conditions = new RosterConditions(context, "confirm-down", down);
                    if (!conditions.isDue(seen)) {
                        return CompletableFuture.completedFuture(List.<BoxIncarnation>of());
                    }
                    List<BoxIncarnation> waiting =
                            seen.unconfirmed().stream().map(BoxIncarnation::of).toList();
                    down.stream()
                            .filter(named -> !waiting.contains(named))
                            .forEach(named -> refuseIfMistaken(seen, named, down));
                    return session.amendRoster(conditions.guarding(roster -> confirming(roster, down)))
                            .thenApply(_ -> down.stream()
                                    .distinct()
                                    .filter(waiting::contains)
                                    .toList());
                }));
    }

    /** For an incarnation that nothing waits for. */
    private static void refuseIfMistaken(Roster roster, BoxIncarnation named, List<BoxIncarnation> down) {
        Member member = roster.named(named.box());
        if (member != null && member.incarnation().equals(named.incarnation())) {
            throw OperatorException.conflict(named
                    + " has not been declared dead, so it cannot be confirmed down yet. That takes another box"
                    + " that is running; 'lamplighter status' then says WAITING");
        } else if (roster.unconfirmed().stream()
                .anyMatch(gone -> gone.box().equals(named.box()) && !down.contains(BoxIncarnation.of(gone)))) {
            throw OperatorException.conflict(
                    "nothing was changed: heirs wait for another incarnation of %s than %s; see 'lamplighter status'"
                            .formatted(named.box(), named.incarnation()));
        }
    }

    private static Optional<Change> confirming(Roster roster, List<BoxIncarnation> down) {
        List<Departure> confirmed = roster.unconfirmed().stream()
                .filter(gone -> down.contains(BoxIncarnation.of(gone)))
                .map(Departure::confirmed)
                .toList();
        return confirmed.isEmpty()
                ? Optional.empty()
                : Optional.of(Change.ofMembers(confirmed, List.of(), new TreeMap<>()));
    }
}
