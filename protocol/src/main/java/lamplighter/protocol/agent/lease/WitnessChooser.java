package lamplighter.protocol.agent.lease;

import static java.util.Comparator.comparing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.link.ToBox;

/** Picks a box's witnesses: in as many pools as it can, so that a lost site takes only one, and otherwise at random. */
final class WitnessChooser {
    private static final Duration AVOIDED_FOR = Duration.ofSeconds(3);

    private final Context context;
    private final BiPredicate<String, LocalTick> hasCalledSince;
    private final Map<String, LocalTick> avoided = new HashMap<>();
    private Set<String> awaited = new HashSet<>();

    WitnessChooser(Context context, BiPredicate<String, LocalTick> hasCalledSince) {
        this.context = context;
        this.hasCalledSince = hasCalledSince;
    }

    /** For a while, and until it is heard again, since a link may outlast its edge. */
    void avoid(String edge) {
        avoided.put(edge, context.now());
    }

    /** The box has lost its quorum of these. They may only have stalled, so each is taken back once, as soon as it vouches. */
    void await(List<String> edges) {
        awaited = new HashSet<>(edges);
    }

    void vouched(String edge) {
        if (avoided.containsKey(edge) && awaited.remove(edge)) {
            avoided.remove(edge);
        }
    }

    /** @param present the witnesses that it has, which stay unless another edge adds a pool */
    List<String> choose(List<ToBox.Hello> linked, List<String> present) {
        avoided.entrySet()
                .removeIf(lost -> context.elapsed(lost.getValue(), AVOIDED_FOR)
                        && hasCalledSince.test(lost.getKey(), lost.getValue()));
        var newest = new LinkedHashMap<String, ToBox.Hello>(); // An edge that is being replaced has two links.
        linked.forEach(edge -> newest.put(edge.edgeName(), edge));
        List<ToBox.Hello> edges = new ArrayList<>(newest.values());
        edges.removeIf(edge -> avoided.containsKey(edge.edge()));
        Collections.shuffle(edges, context.random());
        edges.sort(comparing(edge -> !present.contains(edge.edge())));
        Set<String> pools = new HashSet<>();
        List<ToBox.Hello> firstOfTheirPools =
                edges.stream().filter(edge -> pools.add(edge.pool())).toList();
        return Stream.concat(firstOfTheirPools.stream(), edges.stream())
                .map(ToBox.Hello::edge)
                .distinct()
                .limit(WitnessTerm.MOST_EDGES)
                .sorted()
                .toList();
    }
}
