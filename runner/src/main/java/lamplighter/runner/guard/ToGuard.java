package lamplighter.runner.guard;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.VolumeMount;
import org.jspecify.annotations.Nullable;

/** What an agent tells its guard. A guard with runs outlasts upgrades of its agent, so this is a stored format, with the names of its classes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface ToGuard {
    /** The first message. A box with the demo app has no runner. The cgroup is for this guard's runs alone. */
    record Setup(@Nullable RunnerSettings runner, @Nullable Cgroup cgroup) implements ToGuard {}

    /** Apps may run until this reading of CLOCK_BOOTTIME, which both processes share. */
    record Lease(String incarnation, long untilNanos) implements ToGuard {}

    /**
     * The agent's own view of its lease. Apps run only while both views allow it.
     *
     * @param cutOff true if the box has lost its edges too, so that the apps' sessions are to end. A guard of 0.7.0 ignores it.
     */
    record Lapse(boolean lapsed, @Nullable Boolean cutOff) implements ToGuard {}

    record Start(Run run, @Nullable VolumeMount volume) implements ToGuard {}

    /** @param launcher the agent's {@code lamplighter}, for this keeper and any later one */
    record StartKeeper(String launcher) implements ToGuard {}

    record ForKeeper(ToKeeper order) implements ToGuard {}

    /**
     * @param imageOnly true to leave out the program of {@code --app-prepare}
     * @param tagOnly true to say which build the image's tag names, and fetch nothing. A guard of 0.6.1 fetches it too.
     */
    record Prepare(
            Run run,
            @Nullable Boolean imageOnly,
            @Nullable Boolean lookOnly,
            @Nullable Boolean tagOnly) implements ToGuard {}

    /** The digests of the images that are to outlast others, the most wanted first. It replaces the last list. */
    record KeepImages(List<String> digests) implements ToGuard {}

    /** The state API listens in the run's own network. */
    record Reached(int run) implements ToGuard {}

    /** The run serves from now on. */
    record Promote(int run) implements ToGuard {}

    record Stop(int run) implements ToGuard {}

    record Kill(int run) implements ToGuard {}

    record SetReach(int run, Reach reach) implements ToGuard {}

    /** For a run that is {@link ToAgent.StillSending}: a successor waits. Unless it is at once, its data gets one stop timeout from its end. */
    record Cut(int run, boolean atOnce) implements ToGuard {}

    /** Answered by {@link ToAgent.Unharmed}, or else by the run's end. */
    record AskUnharmed(int run) implements ToGuard {}

    /** The cluster has moved, and the old bucket may be gone by the time that a seal is due. */
    record Moved(BucketMove move) implements ToGuard {}

    /** Answered by {@link ToAgent.Output}. A guard of 0.6.1 knows neither this nor {@link Left}. */
    record ReadOutput(String question, OutputQuery query) implements ToGuard {}

    /**
     * An app's lines from the guard that gave way to this one. They come even before {@link Setup}.
     *
     * @param missed whether that guard had dropped earlier ones
     */
    record InheritOutput(AppId app, List<OutputLine> lines, boolean missed) implements ToGuard {}

    /** The box has given these apps up. */
    record Left(List<AppId> apps) implements ToGuard {}

    record Ping() implements ToGuard {}

    /** The agent has left the fleet by itself, so there is nothing to seal. */
    record Dismiss() implements ToGuard {}
}
