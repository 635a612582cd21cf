package lamplighter.protocol.routing;

import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import lamplighter.protocol.state.link.ToBox.Pace;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boxes that keep this edge waiting far longer than their peers do, round after round (rules 15 and 20). Peers are
 * the boxes of the same pool. So a distant site, a slow edge or a load that all boxes bear accuses nobody, and at most half of
 * a pool is ever slow.
 */
public final class SlowBoxes {
    static final Duration ROUND = Duration.ofSeconds(6);

    /** It takes this many more slow rounds than good ones to be found slow, and as many good ones to be cleared. */
    private static final int ROUNDS = 3;

    /** For how long a verdict may outlast its cause: the round in which that ends, the good rounds, and one for the news to travel. */
    public static final Duration CLEARED_WITHIN = ROUND.multipliedBy(ROUNDS + 2);

    private static final int TIMES_THE_USUAL = 3;

    /** Visitors would not gain enough from less to pay for a restart. */
    private static final Duration WORTH_A_MOVE = Duration.ofMillis(100);

    private record Suspect(int rounds, Pace pace) {}

    /** By incarnation. */
    private Map<String, Suspect> suspects = Map.of();

    Pace paceOf(Member box) {
        Suspect suspect = suspects.get(box.incarnation());
        return suspect == null ? Pace.USUAL : suspect.pace();
    }

    boolean suspects(Member box) {
        return suspects.containsKey(box.incarnation());
    }

    void judge(Map<Member, Latency.Figures> round) {
        var next = new HashMap<String, Suspect>();
        for (List<Member> pool : round.keySet().stream()
                .collect(groupingBy(box -> box.profile().pool()))
                .values()) {
            List<Latency.Figures> peers = pool.stream().map(round::get).toList();
            Duration usualLink = usual(peers, Latency.Figures::link);
            Duration usualApps = usual(peers, Latency.Figures::apps);
            for (int i = 0; i < pool.size(); i++) {
                Pace seen = exceeds(peers.get(i).apps(), usualApps)
                        ? Pace.SLOW_APPS
                        : exceeds(peers.get(i).link(), usualLink) ? Pace.SLOW_LINK : Pace.USUAL;
                String box = pool.get(i).incarnation();
                Suspect before = suspects.getOrDefault(box, new Suspect(0, Pace.USUAL));
                int rounds = Math.clamp(before.rounds() + (seen == Pace.USUAL ? -1L : 1L), 0, ROUNDS);
                if (rounds > 0) {
                    next.put(box, new Suspect(rounds, rounds == ROUNDS ? seen : before.pace()));
                }
            }
        }
        suspects = next;
    }

    /** The lower median, so that of two boxes the quicker is the measure. */
    private static Duration usual(List<Latency.Figures> pool, Function<Latency.Figures, @Nullable Duration> figure) {
        List<Duration> known =
                pool.stream().map(figure).filter(Objects::nonNull).sorted().toList();
        return known.isEmpty() ? Duration.ZERO : known.get((known.size() - 1) / 2);
    }

    private static boolean exceeds(@Nullable Duration figure, Duration usual) {
        return figure != null
                && figure.compareTo(usual.multipliedBy(TIMES_THE_USUAL).plus(WORTH_A_MOVE)) > 0;
    }
}
