package lamplighter.runner.cgroups;

import java.util.Locale;
import lamplighter.protocol.agent.slots.Urgency;

/**
 * Who gets a box's CPU when there is too little. Orphans have a reserve against the apps that serve, and against the agent as it relays
 * requests. Neither loses all of its share to them (rule 14). See journal/orphans-first.md.
 */
final class CpuShares {
    /** Of a run while it makes or ends its namespaces and mounts. All others of the machine wait for the locks that those take. */
    static final int HURRIED = 4 * Cgroup.USUAL_WEIGHT;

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
        // The agent keeps four fifths, as a neighbour that serves requests does.
        weightBesideAgent = Math.max(Cgroup.USUAL_WEIGHT, ofAgent / 4);
    }

    /** Of a start, beside each app that serves. Of the tools that fetch, beside all the apps together. */
    static int weightOf(Urgency urgency, double orphansWeight) {
        return switch (urgency) {
            case ORPHAN -> Math.clamp(Math.round(orphansWeight * Cgroup.USUAL_WEIGHT), 1, MOST_WEIGHT);
            // Any lower, and one busy app would keep them from finishing, and from giving up the kernel's locks.
            case WANTED, PLANNED, STANDING -> Cgroup.USUAL_WEIGHT / 5;
        };
    }

    Cgroup toolsFor(Urgency urgency) {
        return box.child("tools-" + urgency.name().toLowerCase(Locale.ROOT));
    }

    /** Raises all the apps and tools together against the agent. Returns what ends that, which is to be run once. */
    synchronized Runnable reserve(double orphansWeight) {
        // To the tools, all the apps are one.
        toolsFor(Urgency.ORPHAN).setCpuWeight(weightOf(Urgency.ORPHAN, Math.min(1, orphansWeight)));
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
