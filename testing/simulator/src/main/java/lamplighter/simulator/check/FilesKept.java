package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;

/**
 * No reply or commit gets out before all that its app had written is in the bucket (rule 25). And none lacks a write that was behind
 * an earlier one, whether or not its writer was ever answered.
 */
public final class FilesKept extends Checker {
    /** Each write has a higher number than the one that it was made over. An empty volume has 0. */
    private final Map<Long, Long> madeOver = new HashMap<>();

    private final Set<Long> saved = new HashSet<>();

    /** For each app, its latest confirmed write from each time on. */
    private final Map<AppId, NavigableMap<Long, Long>> confirmed = new HashMap<>();

    FilesKept(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    /** A deletion takes the files. An import may then give a new app that id. */
    @Override
    public void catalogWritten(Uplink writer, Map<String, List<Row>> before) {
        for (List<Row> rows : before.values()) {
            AppRow was = AppRow.among(rows);
            if (was != null && was.isDeleting() && history.catalog().app(was.id()) == null) {
                confirmed.remove(was.id());
            }
        }
    }

    @Override
    public void fileWritten(long write, long over) {
        madeOver.put(write, over);
    }

    @Override
    public void fileSaved(long write) {
        saved.add(write);
    }

    @Override
    public void fileShown(Agent agent, AppRef app, long write, long askedAt) {
        NavigableMap<Long, Long> byTime = confirmed.computeIfAbsent(app.id(), _ -> new TreeMap<>(Map.of(-1L, 0L)));
        long owed = byTime.lowerEntry(askedAt).getValue();
        long latest = byTime.lastEntry().getValue();
        if (write != 0 && !saved.contains(write)) {
            throw broken("output of %s left %s before write %d was saved".formatted(app, agent.machine(), write));
        } else if (!includes(write, owed) && !isDeceived(agent)) {
            throw broken("%s on %s showed write %d, which lacks the confirmed write %d"
                    .formatted(app, agent.machine(), write, owed));
        } else if (!includes(write, latest) && !includes(latest, write)) {
            throw broken("writes %d and %d of %s were both confirmed, and neither has the other"
                    .formatted(write, latest, app));
        } else if (write > latest) {
            byTime.put(now(), write);
            fleet.world().counters().add(Outcome.WRITE_CONFIRMED);
        }
    }

    private boolean includes(long later, long earlier) {
        long write = later;
        while (write > earlier) {
            write = madeOver.getOrDefault(write, 0L);
        }
        return write == earlier;
    }

    public enum Outcome {
        WRITE_CONFIRMED
    }
}
