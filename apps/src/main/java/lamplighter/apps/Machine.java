package lamplighter.apps;

import java.time.Duration;

/**
 * What a box's machine really has for apps, under whichever of its limits is the tightest. It is asked on the traffic
 * thread, up to about 50 times a second, so no answer may block. The defaults are those of a machine that is never short.
 */
@FunctionalInterface
public interface Machine {
    /** For apps whose starts cost nothing. */
    Machine BOUNDLESS = () -> 1 << 20;

    /** Any change shows in its answers within this time. */
    Duration LAG = Duration.ofMillis(200);

    /** How many the box may keep busy, by its affinity and its quota. */
    double cores();

    /** How many of them were idle in about the last tenth of a second. None if that is not known. */
    default double idleCores() {
        return 0;
    }

    /** What the agent itself has used so far. Zero if that is not known. */
    default Duration agentCpu() {
        return Duration.ZERO;
    }

    /** All that the box may use. */
    default long memoryBytes() {
        return Long.MAX_VALUE;
    }

    /** What can still be taken before the kernel must kill something. Cache that it would give up is free. */
    default long freeMemoryBytes() {
        return Long.MAX_VALUE;
    }

    /** The most that the kernel lets a run take whose app declares no {@code memory}, or 0 if there is no such limit. */
    default long usualLimitBytes() {
        return 0;
    }

    /** Where images and apps' files are kept. What the box would delete to make room is free. */
    default long freeDiskBytes() {
        return Long.MAX_VALUE;
    }
}
