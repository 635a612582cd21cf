package lamplighter.runner.cgroups;

import java.util.Locale;
import lamplighter.protocol.agent.slots.Urgency;

/**
 * Who gets a box's CPU when there is too little. Starts have a reserve against the apps that serve, and against the agent as it relays
 * requests. Neither loses all of its share to them (rule 14). See journal/orphans-first.md and journal/giving-the-core-back.md.
 */
final class CpuShares {
    /** Of a run while it makes or ends its namespaces and mounts. All others of the machine wait for the locks that those take. */
    static final int HURRIED = 4 * Cgroup.USUAL_WEIGHT;

    /** Of work that no app's start has reached yet. Any lower, and one busy app would keep it from giving up the kernel's locks. */
    static final int LEAST = Cgroup.USUAL_WEIGHT / 5;

    /** What nice -10 gives a thread or a session. */
    private static final int RAISED_AGENT = 930;

    /** That the kernel takes. */
    private static final int MOST_WEIGHT = 10_000;

    private final Cgroup box;
    private final int weightBesideAgent;
    private int reserves;

    /** @param appNice 0 if the agent has raised itself above its apps */
    CpuShares(Cgroup box, int appNice) {
        this.box = box;
        int ofAgent = box.sibling(OwnCgroup.LEAF).cpuWeight().orElse(appNice == 0 ? RAISED_AGENT : Cgroup.USUAL_WEIGHT);
        // The agent keeps two thirds. It needs that much at four fifths of a box's peak, if the apps do next to nothing
        // for a request.
        weightBesideAgent = Math.max(Cgroup.USUAL_WEIGHT, ofAgent / 2);
    }

    /** Beside each app that serves. Only an orphan's may weigh more than one of those. */
    static int ofStart(Urgency urgency, double orphansWeight) {
        long due = Math.round(orphansWeight * Cgroup.USUAL_WEIGHT);
        return switch (urgency) {
            case ORPHAN -> Math.clamp(due, 1, MOST_WEIGHT);
            case WANTED, PLANNED -> Math.clamp(due, LEAST, Cgroup.USUAL_WEIGHT);
            case STANDING -> LEAST;
        };
    }

    /** Of the tools that fetch, beside all the apps together. */
    static int ofTools(Urgency urgency) {
        return urgency == Urgency.ORPHAN ? Cgroup.USUAL_WEIGHT : LEAST;
    }

    Cgroup toolsFor(Urgency urgency) {
        return box.child("tools-" + urgency.name().toLowerCase(Locale.ROOT));
    }

    /** Raises all the apps and tools together against the agent. Returns what ends that, which is to be run once. */
    synchronized Runnable reserve(double orphansWeight) {
        // To the tools, all the apps are one.
        toolsFor(Urgency.ORPHAN).setCpuWeight(ofStart(Urgency.ORPHAN, Math.min(1, orphansWeight)));
        if (reserves++ == 0) {
            box.setCpuWeight(weightBesideAgent);
        }
        return this::release;
    }

    private synchronized void release() {
        if (--reserves == 0) {
            box.setCpuWeight(Cgroup.USUAL_WEIGHT);
        }
    }
}
