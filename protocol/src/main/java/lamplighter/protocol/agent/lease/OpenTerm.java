package lamplighter.protocol.agent.lease;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

    private final boolean[] awaited;
    private final Duration limit;

    private boolean tooShortForItsBox;
    private Lineup lineup;
    private List<String> seated;
    /** Those that are seated, and have saved the lineup, while it differs from who is seated. */
    private final Set<String> agreed = new HashSet<>();

    OpenTerm(WitnessTerm id) {
        this.id = id;
        lineup = Lineup.first(id);
        seated = id.edges();
        limit = Spans.times(id.lease(), SHARE_OF_LEASE_TO_GIVE_UP);
        answered = new LocalTick[id.edges().size()];
        unanswered = new Duration[answered.length];
        awaited = new boolean[answered.length];
        Arrays.fill(answered, LocalTick.LONG_AGO);
        Arrays.setAll(unanswered, i -> seated.get(i).equals(WitnessTerm.VACANT) ? limit : Duration.ZERO);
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
        return lost > 0 && seated.size() - lost >= id.toRide() && !isChanging();
    }

    /** Whether every seat answers, and one could be spared while it changes hands. */
    boolean canSpareASeat() {
        return seated.size() > id.toRide() && lost().isEmpty() && !isChanging();
    }

    /** The leaver counts until a majority has agreed. */
    void propose(String leaver, String newcomer) {
        lineup = lineup.replacing(leaver, newcomer);
        agreed.clear();
    }

    private boolean isChanging() {
        return !seated.equals(lineup.edges());
    }

    void asked() {
        Arrays.fill(awaited, true);
    }

    /** A request counts against a witness only once it has had a whole period to answer. */
    void waited(Duration period) {
        Arrays.setAll(unanswered, i -> awaited[i] ? unanswered[i].plus(period) : unanswered[i]);
    }

    /**
     * @param answers whether an edge vouches for another term. The leaver's own consent counts only if the newcomer does, and one that was to stay
     *     is lost, or the box could give up a live witness for a dead one.
     */
    void vouched(String edge, LocalTick requested, int savedLineup, Predicate<String> answers) {
        int i = seated.indexOf(edge);
        if (i < 0) {
            return;
        }
        answered[i] = answered[i].orLater(requested);
        unanswered[i] = Duration.ZERO;
        awaited[i] = false;
        if (!isChanging() || savedLineup != lineup.version()) {
            return;
        }
        agreed.add(edge);
        List<String> next = lineup.edges();
        boolean leaverCounts = lost().stream().anyMatch(next::contains)
                && next.stream().filter(other -> !seated.contains(other)).allMatch(answers);
        if (agreed.stream()
                        .filter(other -> leaverCounts || next.contains(other))
                        .count()
                >= id.toRide()) {
            for (int seat = 0; seat < next.size(); seat++) {
                if (!next.get(seat).equals(seated.get(seat))) {
                    answered[seat] = LocalTick.LONG_AGO;
                    unanswered[seat] = Duration.ZERO;
                    awaited[seat] = false;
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
        return until(witnesses().size());
    }

    /** Those that are seated, without a vacant seat. */
    List<String> witnesses() {
        return seated.stream().filter(edge -> !edge.equals(WitnessTerm.VACANT)).toList();
    }

    boolean isAnsweredBy(String edge) {
        return seated.contains(edge)
                && !lost().contains(edge)
                && !answered[seated.indexOf(edge)].equals(LocalTick.LONG_AGO);
    }

    boolean hasLostAWitness() {
        return witnesses().stream().anyMatch(lost()::contains);
    }

    /** The witnesses that have stopped answering, and a vacant seat. */
    List<String> lost() {
        return IntStream.range(0, answered.length)
                .filter(i -> unanswered[i].compareTo(limit) >= 0)
                .mapToObj(seated::get)
                .toList();
    }

    /** The box itself has stalled, and a lease of that length would leave room for it. */
    void boxNeeds(Duration lease) {
        tooShortForItsBox |= id.lease().compareTo(lease) < 0;
    }

    /** Whether the box's next stall may outlast its lease, or the box could not serve on the witnesses that the next term keeps. */
    boolean isOutdatedBy(OpenTerm next) {
        return (tooShortForItsBox && id.leaseMillis() < next.id.leaseMillis())
                || (!equals(next)
                        && witnesses().stream().filter(next.seated::contains).count() < id.toServe());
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
