package lamplighter.simulator.check;

import static lamplighter.simulator.kernel.World.seconds;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * A box whose beats keep succeeding is never declared dead (rules 5 and 6). Another machine's seal lands only on a beat
 * that is truly older than the lease it stated; a seal is final; and only a sealed beat gives way to a new incarnation.
 */
final class BeatingBoxLives extends Checker {
    private record Term(String incarnation, long number) {}

    /** By edge. */
    private final Map<Term, Map<String, ToBox.Withdrawal>> withdrawals = new HashMap<>();

    BeatingBoxLives(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void beatWritten(Uplink writer, @Nullable Beat before, @Nullable Beat after) {
        if (before == null || after == null || history.harm().toBeats()) {
            return;
        }
        IncarnationHistory life = history.life(before.incarnation());
        if (!after.incarnation().equals(before.incarnation())) {
            if (!before.isSealed()) {
                throw broken("%s replaced the beat of %s, which was not sealed".formatted(writer, life));
            }
        } else if (before.verdict() != null && after.verdict() == null) {
            throw broken("%s beat again after it was %s"
                    .formatted(life, before.state().text()));
        } else if (life != null && after.isSealed() && !before.isSealed()) {
            checkAge(writer, life);
        }
    }

    @Override
    public void withdrew(String edge, ToBox.Withdrawal withdrawal) {
        withdrawals
                .computeIfAbsent(new Term(withdrawal.incarnation(), withdrawal.term()), _ -> new HashMap<>())
                .putIfAbsent(edge, withdrawal);
    }

    /** All of the quorum must sit in one lineup: a seat's former holder does not count beside one that knew of the change. */
    private boolean hasQuorumWithdrawn(String incarnation, WitnessTerm term) {
        Map<String, Lineup> known = new HashMap<>();
        withdrawals
                .getOrDefault(new Term(incarnation, term.number()), Map.of())
                .forEach(
                        (edge, said) -> known.put(edge, Objects.requireNonNullElse(said.lineup(), Lineup.first(term))));
        return known.values().stream()
                .anyMatch(lineup ->
                        withdrawnIn(lineup, known) >= Math.min(2, term.edges().size()));
    }

    private static long withdrawnIn(Lineup lineup, Map<String, Lineup> known) {
        return lineup.seats().stream()
                .filter(seat -> {
                    Lineup its = known.get(seat.edge());
                    // A newcomer need not know of its seat if the former holder has withdrawn too.
                    boolean vacated = seat.since() == lineup.version() && known.containsKey(lineup.unseated());
                    return its != null && (vacated || its.seats().contains(seat)) && its.version() <= lineup.version();
                })
                .count();
    }

    private void checkAge(Uplink writer, IncarnationHistory life) {
        Beat last = life.lastBeat();
        WitnessTerm term = last.witnesses();
        boolean withdrawn = term != null && hasQuorumWithdrawn(last.incarnation(), term);
        long lease = withdrawn ? life.shortestLease() : last.lease().toNanos();
        long age = now() - life.lastBeatAt();
        if (writer != life.agent().machine().uplink() && age < lease) {
            throw broken("%s sealed %s only %s s after a beat that stated a lease of %s s"
                    .formatted(writer, life, seconds(age), seconds(lease)));
        }
    }
}
