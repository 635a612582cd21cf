package lamplighter.simulator.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.JobSpec;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.jspecify.annotations.Nullable;

/**
 * A job is not run again once it has succeeded or has had its tries, by what the bucket holds and by what its own box has seen. A good
 * job does not fail, however long it takes. And no job is left unfinished.
 */
public final class JobsHold extends Checker {
    /** The most tries of the longest job, with their pauses. */
    private static final Duration TO_FINISH = Duration.ofMinutes(6);

    /** What the owner of a slot knows, whether or not it has been stored. */
    private record Seen(int slot, long generation, int tries, boolean succeeded) {}

    private final Map<AppId, Seen> seen = new HashMap<>();
    private final Set<String> crashed = new HashSet<>();
    private boolean mayHaveForgotten;

    public JobsHold(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
        if (!JobSpec.describes(run.definition()) || mayHaveForgotten || isDeceived(agent)) {
            return;
        }
        int slot = run.slot().slot();
        JobResult stored = resultOf(run.app().id(), slot);
        Seen here = seen.get(run.app().id());
        if (here == null
                || here.slot() != slot
                || here.generation() != run.slot().generation()) {
            here = new Seen(slot, run.slot().generation(), 0, false);
        }
        int tries = Math.max(here.tries(), stored == null ? 0 : stored.tries()) + 1;
        if (here.succeeded()
                || (stored != null && stored.isSettled())
                || tries > run.definition().jobTries()) {
            throw broken("%s begins try %d of %d, after %s; the bucket has %s"
                    .formatted(run.app(), tries, run.definition().jobTries(), here, stored));
        }
        seen.put(run.app().id(), new Seen(slot, here.generation(), tries, false));
    }

    @Override
    public void jobSucceeded(RunTenure run) {
        seen.computeIfPresent(
                run.app().id(),
                (_, last) -> last.generation() == run.slot().generation()
                        ? new Seen(last.slot(), last.generation(), last.tries(), true)
                        : last);
    }

    @Override
    public void mayMove(String app) {
        crashed.add(app);
    }

    @Override
    public void damaged(String key) {
        mayHaveForgotten = true;
    }

    @Override
    public void recovering(boolean done) {
        mayHaveForgotten = true;
    }

    /** Call it once the faults are over. */
    public void finish() {
        for (AppRow app : history.catalog().apps()) {
            Definition job = history.versionsOf(app).current();
            if (JobSpec.describes(job) && !mayHaveForgotten) {
                boolean isOver = fleet.runUntil(() -> isOver(app), TO_FINISH);
                JobResult result = resultOf(app.id(), app.slot());
                boolean failedForNothing = Release.of(job) == Release.JOB
                        && !crashed.contains(app.name())
                        && result != null
                        && result.status() == JobResult.Status.FAILED;
                if (failedForNothing || (!isOver && hasABox(app))) {
                    throw broken("%s has come to %s".formatted(app, result));
                }
            }
        }
    }

    private boolean isOver(AppRow app) {
        AppRow now = history.catalog().app(app.id());
        JobResult result = now == null ? null : resultOf(app.id(), now.slot());
        return result == null || result.isSettled();
    }

    private boolean hasABox(AppRow app) {
        IncarnationHistory owner = history.owner(app.slot());
        return owner != null && hasRoom(owner.agent().machine(), app);
    }

    private @Nullable JobResult resultOf(AppId app, int slot) {
        Binding binding = history.binding(slot);
        return binding == null ? null : history.states().jobIn(binding, app);
    }
}
