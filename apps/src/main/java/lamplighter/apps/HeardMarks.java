package lamplighter.apps;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeMark;
import org.jspecify.annotations.Nullable;

/**
 * What beats, edges and boxes have told of volumes' saves (rule 3). An opening waits for none of them. So a mark that comes in time is the
 * least that the head must have, and one that comes later is compared with what the opening found, and with the head's {@link Lineage}.
 */
final class HeardMarks {
    /** Beyond it, those that were heard of first are forgotten. */
    private static final int MOST = 16_384;

    /** For each volume. Beyond it, those that were heard of first are forgotten. */
    private static final int MOST_OWNERS = 32;

    private record Opening(long generation, long found, Lineage lineage) {}

    private final SequencedMap<String, Long> floors = new LinkedHashMap<>();

    /** For each volume, the highest mark of each incarnation, by its name in a lineage. */
    private final SequencedMap<String, SequencedMap<Integer, Long>> ofOtherOwners = new LinkedHashMap<>();

    /** The first of the latest tenure. A later one finds this box's own saves. */
    private final SequencedMap<String, Opening> openings = new LinkedHashMap<>();

    private final Map<String, Runnable> watchers = new HashMap<>();

    /** It may be one of this box's own. */
    void hear(VolumeMark told) {
        floors.merge(told.volume(), told.mark(), Math::max);
        bound(floors, MOST);
    }

    void hearOfAnotherOwner(String incarnation, VolumeMark told) {
        hear(told);
        SequencedMap<Integer, Long> byOwner = ofOtherOwners.computeIfAbsent(told.volume(), _ -> new LinkedHashMap<>());
        byOwner.merge(Lineage.nameOf(incarnation), told.mark(), Math::max);
        bound(byOwner, MOST_OWNERS);
        bound(ofOtherOwners, MOST);
        watchers.getOrDefault(told.volume(), () -> {}).run();
    }

    private static void bound(SequencedMap<?, ?> known, int most) {
        if (known.size() > most) {
            known.pollFirstEntry();
        }
    }

    /** The least mark that the volume's head must have. */
    long floorOf(AppVolume stored) {
        return Math.max(stored.mark(), floors.getOrDefault(nameOf(stored), 0L));
    }

    /**
     * The volume is open at that generation, and its head had that mark before.
     *
     * @param watcher runs now, and at each word of another owner's save until {@link #closed}
     */
    void opened(AppVolume volume, long generation, long found, Lineage lineage, Runnable watcher) {
        openings.merge(
                nameOf(volume),
                new Opening(generation, found, lineage),
                (was, next) -> was.generation() == generation ? was : next);
        bound(openings, MOST);
        watchers.put(nameOf(volume), watcher);
        watcher.run();
    }

    void closed(AppVolume volume, Runnable watcher) {
        watchers.remove(nameOf(volume), watcher);
    }

    /** Proof that the volume had gone back before this box opened it at that generation, or null. Others may have had it since an earlier one. */
    @Nullable
    String lossOf(AppVolume volume, long generation) {
        Opening opening = openings.get(nameOf(volume));
        if (opening == null || opening.generation() != generation) {
            return null;
        }
        for (Map.Entry<Integer, Long> told : ofOtherOwners
                .getOrDefault(nameOf(volume), Collections.emptyNavigableMap())
                .entrySet()) {
            long backTo =
                    opening.lineage().wentBackTo(told.getKey(), told.getValue()).orElse(opening.found());
            if (backTo < told.getValue()) {
                return "volume %s went back from save %d to %d before this box opened it"
                        .formatted(volume.id(), told.getValue(), backTo);
            }
        }
        return null;
    }

    /** The incarnation is over, perhaps by a recovery. */
    void clear() {
        floors.clear();
        ofOtherOwners.clear();
        openings.clear();
    }

    private static String nameOf(AppVolume volume) {
        return VolumeMark.of(volume).volume();
    }
}
