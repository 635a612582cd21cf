package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;

/**
 * Data is fenced without clocks (rule 11), so this checker excuses no frozen machine. A commit lands only under the
 * generation that made it. One that was called saved has reached the bucket, in a slot that is open, and one that was
 * called fenced never gets there.
 */
final class CommitsKept extends Checker {
    private record Origin(int slot, long generation) {}

    private record Place(AppId app, int slot) {}

    private final Map<Long, Origin> origins = new HashMap<>();
    private final Map<AppId, Long> newestLanded = new HashMap<>();
    /** The newest to land while its slot was open and no recovery had begun. The answer to it may come after a restore. */
    private final Map<Place, Long> landedInService = new HashMap<>();

    private final Set<Long> landed = new HashSet<>();
    private final Set<Long> fenced = new HashSet<>();

    /** What each recovery mended, by a count that is above every commit before it. */
    private final NavigableMap<Long, Harm> recoveries = new TreeMap<>();

    CommitsKept(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void committing(RunTenure app, long count) {
        origins.put(count, new Origin(app.slot().slot(), app.slot().generation()));
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        history.states().countsIn(after).forEach((app, count) -> {
            if (count != TrueStates.LOST && landed.add(count)) {
                newestLanded.merge(app, count, Math::max);
                if (after.slot() < history.roster().slots()
                        && history.roster().halt() == null
                        && fleet.operator().beingRestored() == null) {
                    landedInService.merge(new Place(app, after.slot()), count, Math::max);
                }
                if (!history.harm().toSlot(after.slot())) {
                    checkLanding(app, count, before);
                }
            }
        });
    }

    @Override
    public void committed(RunTenure app, long count, AppTenure.Commit outcome) {
        int slot = app.slot().slot();
        if (isHarmedSince(count, slot)) {
            return;
        }
        if (outcome == AppTenure.Commit.FENCED) {
            fenced.add(count);
            if (landed.contains(count)) {
                throw broken("commit %d of %s was called fenced, but it had landed".formatted(count, app.app()));
            }
        } else if (outcome == AppTenure.Commit.SAVED) {
            if (newestLanded.getOrDefault(app.app().id(), 0L) < count) {
                throw broken(
                        "commit %d of %s was called saved, but never reached the bucket".formatted(count, app.app()));
            }
            if (slot >= history.roster().slots()
                    && !history.harm().toRoster()
                    && landedInService.getOrDefault(new Place(app.app().id(), slot), 0L) < count) {
                throw broken("commit %d of %s was called saved in slot %d, which is not open"
                        .formatted(count, app.app(), slot));
            }
        }
    }

    @Override
    public void recovered(Harm mended) {
        recoveries.put(fleet.nextCount(), mended);
    }

    private boolean isHarmedSince(long count, int slot) {
        return history.harm().toSlot(slot)
                || recoveries.tailMap(count).values().stream().anyMatch(harm -> harm.toSlot(slot));
    }

    private void checkLanding(AppId app, long count, Binding before) {
        if (before.owner() == null || !new Origin(before.slot(), before.generation()).equals(origins.get(count))) {
            throw broken("commit %d of %s, of %s, landed on generation %d of slot %d, owned by %s"
                    .formatted(count, app, origins.get(count), before.generation(), before.slot(), before.owner()));
        }
        if (fenced.contains(count)) {
            throw broken("commit %d of %s landed after it was called fenced".formatted(count, app));
        }
    }
}
