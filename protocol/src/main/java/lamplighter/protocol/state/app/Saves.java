package lamplighter.protocol.state.app;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The marks that volumes reached while one incarnation had them. Any other incarnation that opens one of them later must find that much,
 * so these can be compared with an opening however late they come (rule 3).
 *
 * @param floor the roster's. A recovery voids them.
 * @param bySlot by the slot of each volume's app
 */
public record Saves(long floor, String incarnation, SortedMap<Integer, List<VolumeMark>> bySlot) {

    /** Those of these slots. Empty if there are none. */
    public Stream<Saves> in(IntPredicate slots) {
        var kept = new TreeMap<>(bySlot);
        kept.keySet().removeIf(slot -> !slots.test(slot));
        return kept.isEmpty() ? Stream.empty() : Stream.of(new Saves(floor, incarnation, kept));
    }

    public Stream<VolumeMark> marks() {
        return bySlot.values().stream().flatMap(Collection::stream);
    }
}
