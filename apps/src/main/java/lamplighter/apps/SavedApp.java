package lamplighter.apps;

import java.util.List;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.app.Route;
import org.jspecify.annotations.Nullable;

/**
 * An awake app, as an agent passes it to its successor. It is a stored format.
 *
 * @param running the version of its run, and {@code settled} that of its next
 * @param requests those that the run has. They stay with the processes that carry them.
 * @param life null from 0.6.1
 */
public record SavedApp(
        int slot,
        AppId id,
        Definition running,
        Definition settled,
        long firstGeneration,
        LocalTick launchedAt,
        boolean ending,
        Times times,
        int perMinute,
        Resources cost,
        List<Request> requests,
        @Nullable Life life) {

    /** All that an app's state machine holds beside its run. */
    public record Life(
            Phase.Name phase,
            Wants.Saved wants,
            Job.Saved job,
            LoadedVolume.@Nullable Saved volume,
            Checkpoint.@Nullable Saved checkpoint) {}

    /** An app that has no run, but is wanted or has a job. */
    public record Asleep(int slot, AppId id, Life life) {}

    /** 0.6.1 said only whether its run was ending, and whether that had been ready. */
    Phase.Name phase() {
        if (life != null) {
            return life.phase();
        }
        return ending ? Phase.Name.STOPPING : times.readyAt() != null ? Phase.Name.SERVING : Phase.Name.STARTING;
    }

    /** What a box has measured of an app, which may be asleep. */
    public record Size(AppId app, long neededBytes, long startCpuMillis) {}

    /** How 0.6.1 names an app that is owed a run with no visitor. It does not say why. */
    public record Owed(int slot, AppId id) {}

    /** @param readyAt null while the run is starting */
    public record Times(
            @Nullable LocalTick readyAt,
            long startMillis,
            LocalTick usedAt,
            LocalTick workedAt,
            LocalTick awakeUntil) {}

    /** @param carrier the process that has its connections, and {@code number} what that calls it */
    public record Request(
            long carrier, int number, Route route, String kind, LocalTick since, AppRequest.ReplyKind reply) {}
}
