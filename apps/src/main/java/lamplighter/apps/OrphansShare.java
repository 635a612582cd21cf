package lamplighter.apps;

import java.util.Collection;
import java.util.DoubleSummaryStatistics;

/**
 * How much of a busy CPU an orphan's start may take (rule 14). From neighbours that work on requests it takes a fifth, which a fleet at
 * four fifths of its peak can spare. From those that compute for no request, and would use any amount, it takes half. Whatever they
 * leave is its own too. See journal/orphans-first.md.
 */
final class OrphansShare {
    private static final double BESIDE_A_SERVER = 0.25;

    /** An app that uses fewer counts as only a part of a busy one. */
    private static final double BUSY_CORES = 0.1;

    /** A run that wants a core for this share of the time never pauses. */
    private static final double ALWAYS = 0.9;

    private OrphansShare() {}

    /** The weight of an orphan's start, where each app that serves has 1. */
    static double weightBeside(Collection<App> awake) {
        int computing = 0;
        var servers = new DoubleSummaryStatistics();
        for (App app : awake) {
            if (app.phase() instanceof Phase.Awake phase && !app.isStarting()) {
                // A server that has fallen behind never pauses either. If it counted, each orphan would make the next
                // one heavier.
                if (app.footprint.wantedCores() >= ALWAYS && !phase.run().hasRequests()) {
                    computing++;
                } else {
                    servers.accept(app.footprint.usedCores());
                }
            }
        }
        double likeTheBusiest = servers.getSum() / Math.max(BUSY_CORES, servers.getMax());
        return computing + BESIDE_A_SERVER * Math.max(1, likeTheBusiest);
    }
}
