package lamplighter.box.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import lamplighter.protocol.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * How a box runs its apps.
 *
 * @param identity tells this box from every other on the machine, and survives restarts
 * @param environment what every app and every call of the driver gets
 */
public record RunnerSettings(
        Kind kind,
        String program,
        String identity,
        @Nullable AppUser user,
        Map<String, String> environment,
        String scratchDirectory,
        long startTimeoutMillis,
        long stopTimeoutMillis) {

    /** Which flag named the program. */
    public enum Kind {
        COMMAND,
        DRIVER
    }

    /** The scheduler's thread must live as long as the apps: the kernel kills an app whose starting thread ends. */
    public Runner newRunner(Scheduler scheduler, Runner.Listener listener) {
        return switch (kind) {
            case COMMAND -> new CommandRunner(this, scheduler, listener);
            case DRIVER ->
                new DriverRunner(this, new Driver(program, Path.of(scratchDirectory), scheduler), scheduler, listener);
        };
    }

    Duration startTimeout() {
        return Duration.ofMillis(startTimeoutMillis);
    }

    Duration stopTimeout() {
        return Duration.ofMillis(stopTimeoutMillis);
    }
}
