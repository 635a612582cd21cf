package lamplighter.protocol.agent.lease;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import org.jspecify.annotations.Nullable;

/** A term as its box sees it: who has each seat, and which request each last answered. */
final class OpenTerm {
    /** Leaves the box about half of its lease in which to beat without those witnesses. */
    private static final double SHARE_OF_LEASE_TO_GIVE_UP = 0.35;

    final WitnessTerm id;
    /** When the request was sent, since a vouch that is slow to arrive is no younger for it (rule 7). */
    private final LocalTick[] answered;
    /** Counted in requests and not by the clock, so that a box does not blame its witnesses for its own stall. */
    private final Duration[] unanswered;

    private final Duration limit;

    private Lineup lineup;
    private List<String> seated;
    /** Those that stay, and have saved the lineup, while it differs from who is seated. */
    private final Set<String> agreed = new HashSet<>();

    OpenTerm(WitnessTerm id) {
        this.id = id;
        lineup = Lineup.first(id);
        seated = id.edges();
        limit = Spans.times(id.lease(), SHARE_OF_LEASE_TO_GIVE_UP);
        answered = new LocalTick[id.edges().size()];
        unanswered = new Duration[answered.length];
        Arrays.fill(answered, LocalTick.LONG_AGO);
        Arrays.fill(unanswered, Duration.ZERO);
    }

    List<String> seated() {
        return seated;
    }

    /** Null while it is the one that beats name. */
    @Nullable
    Lineup changedLineup() {
        return lineup.version() == 0 ? null : lineup;
    }

    /** Whether it has lost a witness, and enough are left to give that seat away. */
    boolean hasVacancy() {
        int lost = lost().size();
        return lost > 0 && seated.size() - lost >= id.toRide() && seated.equals(lineup.edges());
    }

    /** The lost witness counts until the others have agreed. */
    void propose(String newcomer) {
        lineup = lineup.replacing(lost().getFirst(), newcomer);
        agreed.clear();
    }

    void asked(Duration period) {
        Arrays.setAll(unanswered, i -> unanswered[i].plus(period));
    }

    void vouched(String edge, LocalTick requested, int savedLineup) {
        int i = seated.indexOf(edge);
        if (i < 0) {
            return;
        }
        answered[i] = answered[i].orLater(requested);
        unanswered[i] = Duration.ZERO;
        if (savedLineup > 0
                && savedLineup == lineup.version()
                && lineup.edges().contains(edge)
                && agreed.add(edge)
                && agreed.size() == id.toRide()) {
            List<String> next = lineup.edges();
            for (int seat = 0; seat < next.size(); seat++) {
                if (!next.get(seat).equals(seated.get(seat))) {
                    answered[seat] = LocalTick.LONG_AGO;
                    unanswered[seat] = Duration.ZERO;
                }
            }
            seated = next;
        }
    }

    LocalTick quorumUntil() {
        return until(id.toServe());
    }

    LocalTick ridesUntil() {
        return until(id.toRide());
    }

    LocalTick allUntil() {
        return until(answered.length);
    }

    /** The witnesses that have stopped answering. */
    List<String> lost() {
        return IntStream.range(0, answered.length)
                .filter(i -> unanswered[i].compareTo(limit) >= 0)
                .mapToObj(seated::get)
                .toList();
    }

    /** Whether its lease has turned out too short, or it could not serve on the witnesses that the next term keeps. */
    boolean isOutdatedBy(OpenTerm next) {
        return id.leaseMillis() < next.id.leaseMillis()
                || (!equals(next)
                        && seated.stream().filter(next.seated::contains).count() < id.toServe());
    }

    boolean hasQuorum() {
        return answered.length - lost().size() >= id.toServe();
    }

    private LocalTick until(int vouches) {
        LocalTick[] oldestFirst = answered.clone();
        Arrays.sort(oldestFirst, (a, b) -> Long.compare(a.nanos(), b.nanos()));
        return oldestFirst[answered.length - vouches].plus(Timings.surely(id.lease()));
    }
}
