package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.app.VolumeMark;

/**
 * The last marks of volumes in the replies that an edge has carried, for whoever holds their slots next (rule 3). Time alone ends none,
 * since a slot may stay dark for any time. One goes once its slot has gone on saving for so long that the app's record has it.
 */
final class SeenSaves {
    /** How often {@link #age} is to be called. */
    static final Duration TICK = Duration.ofMinutes(1);

    /** An owner records a mark within ten minutes. */
    private static final int TICKS_KEPT = 12;

    private record Key(String incarnation, String volume) {}

    private record Save(int slot, String incarnation, long generation, VolumeMark mark, int tick) {}

    private final Map<Integer, Map<Key, Save>> bySlot = new ConcurrentHashMap<>();
    private volatile int tick;

    /** Any thread may call. Returns whether that was news. */
    boolean note(int slot, String incarnation, long generation, VolumeMark mark) {
        Map<Key, Save> saves = bySlot.computeIfAbsent(slot, _ -> new ConcurrentHashMap<>());
        var key = new Key(incarnation, mark.volume());
        Save known = saves.get(key);
        if (known != null && known.mark().mark() >= mark.mark()) {
            return false;
        }
        saves.merge(
                key,
                new Save(slot, incarnation, generation, mark, tick),
                (was, next) -> next.mark().mark() > was.mark().mark() ? next : was);
        return true;
    }

    /** From the edge's disk. */
    void recall(Saves saves) {
        saves.bySlot()
                .forEach((slot, marks) ->
                        marks.forEach(mark -> note(slot, saves.incarnation(), saves.floor() + 1, mark)));
    }

    void age() {
        int now = tick;
        tick = now + 1;
        for (Map<Key, Save> saves : bySlot.values()) {
            int latest = saves.values().stream().mapToInt(Save::tick).max().orElse(now);
            saves.values().removeIf(save -> latest - save.tick() >= TICKS_KEPT);
        }
    }

    /** The latest so many of all. */
    List<Saves> latest(int most, long floor) {
        return latest(bySlot.keySet(), "", most, floor);
    }

    /** The latest so many of those slots, without those of that incarnation. */
    List<Saves> latest(Collection<Integer> slots, String except, int most, long floor) {
        var byIncarnation = new TreeMap<String, SortedMap<Integer, List<VolumeMark>>>();
        slots.stream()
                .flatMap(slot -> Stream.ofNullable(bySlot.get(slot)))
                .flatMap(saves -> saves.values().stream())
                .filter(save -> save.generation() > floor && !save.incarnation().equals(except))
                .sorted(Comparator.comparingInt(save -> -save.tick()))
                .limit(most)
                .forEach(save -> byIncarnation
                        .computeIfAbsent(save.incarnation(), _ -> new TreeMap<>())
                        .computeIfAbsent(save.slot(), _ -> new ArrayList<>())
                        .add(save.mark()));
        return byIncarnation.entrySet().stream()
                .map(one -> new Saves(floor, one.getKey(), one.getValue()))
                .toList();
    }
}
