package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.volume.Snapshot;

/**
 * An operator's edit is never made behind the back of an opening that serves (rule 31). Such an opening would show what a restore has
 * replaced, and its next save would be refused. Every edit leaves a snapshot, so an opening that knows of the edit lists that.
 */
public final class EditsHold extends Checker {
    private record Confirmed(String snapshot, long at) {}

    /** The latest for each volume. Older snapshots may have made way. */
    private final Map<String, Confirmed> edits = new HashMap<>();

    EditsHold(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void volumeEdited(String volume, String snapshot) {
        edits.put(volume, new Confirmed(snapshot, now()));
    }

    @Override
    public void openingShown(Agent agent, String volume, List<Snapshot> snapshots, long askedAt) {
        Confirmed edit = edits.get(volume);
        if (edit == null || askedAt <= edit.at() || isDeceived(agent)) {
            return;
        }
        fleet.world().counters().add(Outcome.SERVED_AFTER_AN_EDIT);
        if (snapshots.stream().noneMatch(snapshot -> snapshot.id().equals(edit.snapshot()))) {
            throw broken("%s served volume %s from an opening that knows nothing of the confirmed edit %s"
                    .formatted(agent.machine(), volume, edit.snapshot()));
        }
    }

    public enum Outcome {
        SERVED_AFTER_AN_EDIT
    }
}
