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
        List<Request> requests) {

    /** What a box has measured of an app, which may be asleep. */
    public record Size(AppId app, long neededBytes, long startCpuMillis) {}

    /** An app that is owed a run with no visitor. It may be between two failed starts. */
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
