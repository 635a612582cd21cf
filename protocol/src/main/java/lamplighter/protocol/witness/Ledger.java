package lamplighter.protocol.witness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.cluster.Lineup;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a witness must not forget: the terms from which it has withdrawn, and the lineups that it has been told. It lists every
 * box that could be serving at its epoch, so one that had left by then gets no vouch, however old the edge's roster.
 */
final class Ledger {
    /** @param lineups by term */
    private record Entry(long withdrawnThrough, SortedMap<Long, Lineup> lineups) {
        Entry withdrawn(long term) {
            return new Entry(Math.max(withdrawnThrough, term), lineups);
        }
    }

    /** @param boxes by incarnation */
    private record Contents(String cluster, long epoch, Map<String, Entry> boxes) {}

    private static final Entry NEW = new Entry(0, new TreeMap<>());
    private static final Entry LEFT = NEW.withdrawn(Long.MAX_VALUE);

    private final WitnessDisk disk;
    private Contents contents;
    private List<Runnable> waiting = new ArrayList<>();
    /** At first too, since the last process may have died while it saved. */
    private boolean unsaved = true;

    private boolean saving;

    Ledger(WitnessDisk disk, byte @Nullable [] saved) {
        this.disk = disk;
        contents = saved == null
                ? new Contents("", 0, Map.of())
                : Json.decode(saved, Contents.class).orElseThrow();
        afterSaving(() -> {});
    }

    /** Whether it lists the box, or shows that it has left, given that it had been admitted by that epoch. */
    boolean covers(String incarnation, long epoch) {
        return contents.boxes.containsKey(incarnation) || epoch <= contents.epoch;
    }

    void follow(String cluster, Roster roster) {
        if (roster.epoch() > contents.epoch || !cluster.equals(contents.cluster)) {
            var boxes = new LinkedHashMap<String, Entry>();
            roster.members()
                    .forEach(box -> boxes.put(box.incarnation(), contents.boxes.getOrDefault(box.incarnation(), NEW)));
            roster.unconfirmed()
                    .forEach(box ->
                            boxes.put(box.incarnation(), of(box.incarnation()).withdrawn(Long.MAX_VALUE)));
            unsaved |= !boxes.equals(contents.boxes);
            contents = new Contents(cluster, roster.epoch(), boxes);
        }
    }

    boolean hasWithdrawn(String incarnation, long term) {
        return term <= of(incarnation).withdrawnThrough;
    }

    /** Only for a box that it {@link #covers}. */
    void withdraw(String incarnation, long term) {
        // For one that has left, it is the epoch that must be saved.
        unsaved |= !hasWithdrawn(incarnation, term) || !contents.boxes.containsKey(incarnation);
        contents.boxes.computeIfPresent(incarnation, (_, entry) -> entry.withdrawn(term));
    }

    /** Null for the one that the beat names. */
    @Nullable
    Lineup lineup(String incarnation, long term) {
        return of(incarnation).lineups.get(term);
    }

    /** @param oldestTerm the box will serve on no earlier one, so their lineups are dropped */
    void learn(String incarnation, long term, Lineup lineup, long oldestTerm) {
        Lineup known = lineup(incarnation, term);
        if (known == null || known.version() < lineup.version()) {
            var lineups = new TreeMap<>(of(incarnation).lineups.tailMap(oldestTerm));
            lineups.put(term, lineup);
            contents.boxes.put(incarnation, new Entry(of(incarnation).withdrawnThrough, lineups));
            unsaved = true;
        }
    }

    /** Runs the task once all that the ledger holds now is on disk. Changes that come meanwhile share the next write. */
    void afterSaving(Runnable task) {
        waiting.add(task);
        save();
    }

    private void save() {
        if (saving || waiting.isEmpty()) {
            return;
        }
        List<Runnable> tasks = waiting;
        waiting = new ArrayList<>();
        if (!unsaved) {
            tasks.forEach(Runnable::run);
            return;
        }
        unsaved = false;
        saving = true;
        disk.save(Json.encode(contents), () -> {
            saving = false;
            tasks.forEach(Runnable::run);
            save();
        });
    }

    private Entry of(String incarnation) {
        return contents.boxes.getOrDefault(incarnation, LEFT);
    }
}
