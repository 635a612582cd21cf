package lamplighter.apps;

import java.time.Duration;

/**
 * What a run has taken of its machine since it began. Zero where that is not known.
 *
 * @param waitedForCore for how long it could have run and had no core, through no limit of its own
 * @param memoryBytes what it holds now, and its end would free
 */
public record RunUsage(Duration cpu, Duration waitedForCore, long memoryBytes) {
    public static final RunUsage UNKNOWN = new RunUsage(Duration.ZERO, Duration.ZERO, 0);
}
