package lamplighter.protocol.agent.slots;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.SavedState;
import org.jspecify.annotations.Nullable;

/**
 * The results of one holding's scheduled jobs that the bucket does not have yet: at most one for each app. No job waits for them, so
 * a schedule is kept through an outage. Before format 4 they stay here.
 */
final class JobResults {
    private final OwnershipContext ownership;
    private final Map<AppId, JobResult> unwritten = new TreeMap<>();
    private Map<AppId, JobResult> beingWritten = Map.of();

    JobResults(OwnershipContext ownership) {
        this.ownership = ownership;
    }

    void note(AppId app, JobResult result) {
        unwritten.put(app, ownership.roster().format() >= Format.V5 ? result : result.skipping(null));
    }

    /** The app's result, as the next write will leave it. */
    @Nullable
    JobResult latest(AppId app, SavedState stored) {
        return unwritten.getOrDefault(app, stored.job());
    }

    boolean hasNews() {
        return !unwritten.isEmpty() && mayBeStored();
    }

    /** @param leaving the apps that leave this box with that write */
    BindingEdit addTo(BindingEdit next, Predicate<AppId> leaving) {
        beingWritten = new TreeMap<>(unwritten);
        if (mayBeStored()) {
            return next.jobs(beingWritten);
        }
        beingWritten.keySet().removeIf(leaving.negate());
        return next;
    }

    /** What was last added need not be again. */
    void written() {
        beingWritten.forEach(unwritten::remove);
    }

    private boolean mayBeStored() {
        return ownership.roster().format() >= Format.V4;
    }
}
