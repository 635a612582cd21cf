package lamplighter.runner.run;

import org.jspecify.annotations.Nullable;

/**
 * How a run ended.
 *
 * @param why for the log
 * @param leftProcesses whether any of its processes had to be killed
 * @param outstayed true if it was asked to stop, and was killed when its time was up. A guard of format 3 does not say.
 * @param cpuNanos all that it used, if its cgroup tells
 */
public record Ending(
        Kind kind,
        String why,
        boolean leftProcesses,
        @Nullable Boolean outstayed,
        @Nullable Long cpuNanos) {
    /** What follows for the app's next start. */
    public enum Kind {
        /** It exited with status 0, unasked. */
        CLEAN,
        /** The box ended it for a reason of the box's own, such as a lapse, which says nothing about the app. */
        INTERRUPTED,
        /** The box could not start it, as for want of its image or a key. None of the app's code has run. */
        UNAVAILABLE,
        /** A failure, unless the agent asked for the end. */
        OTHER
    }

    public static Ending other(String why) {
        return new Ending(Kind.OTHER, why, false, null, null);
    }

    public static Ending outstayedItsStop() {
        return new Ending(Kind.OTHER, "killed, as it did not exit when asked", false, true, null);
    }

    public static Ending notStarted(@Nullable String why) {
        return unavailable(String.valueOf(why));
    }

    public static Ending interrupted(String why) {
        return new Ending(Kind.INTERRUPTED, why, false, null, null);
    }

    public static Ending unavailable(String why) {
        return new Ending(Kind.UNAVAILABLE, "could not be started: " + why, false, null, null);
    }

    public static Ending exited(int status) {
        return new Ending(status == 0 ? Kind.CLEAN : Kind.OTHER, "exited with status " + status, false, null, null);
    }

    public Ending withProcessesLeft() {
        return new Ending(kind, why, true, outstayed, cpuNanos);
    }

    public Ending withCpu(long usedNanos) {
        return new Ending(kind, why, leftProcesses, outstayed, usedNanos);
    }
}
