package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Keeps a box that joins a working fleet untried until as many edges have reached it as reach any other box (rule 19). A wrong
 * address or firewall rule then costs no app its service.
 *
 * <p>An edge that has stopped stays listed, and one that runs complains of a box that it cannot reach. So a box that has long
 * heard neither call nor complaint is no worse than its peers.
 */
final class Newcomer {
    /** Twice the time that an edge gives a new box before it complains. */
    private static final Duration COMPLAINTS_WITHIN = Duration.ofSeconds(30);

    private final Context context;
    private final RollCall.Host host;
    private final Runnable tried;
    private final Set<String> reachedBy = new HashSet<>();
    private boolean untried;

    Newcomer(Context context, RollCall.Host host, Runnable tried) {
        this.context = context;
        this.host = host;
        this.tried = tried;
        Roster roster = host.roster();
        untried = !roster.members().isEmpty() && !roster.isUnplaced() && host.self() == null && !replacesATriedOne();
    }

    void start() {
        if (untried) {
            RetriedReads.object(context, EdgeDirectory.KEY, found -> {
                if (EdgeDirectory.Listing.in(found).edges().isEmpty()) {
                    end();
                }
            });
        }
    }

    /** Edges call a box only once it is in the roster. */
    void admitted() {
        context.after(COMPLAINTS_WITHIN, () -> {
            if (untried) {
                RetriedReads.object(context, EdgeDirectory.KEY, found -> {
                    Member self = host.self();
                    if (self != null && ReachReports.in(found, host.roster()).blames(self)) {
                        admitted();
                    } else {
                        end();
                    }
                });
            }
        });
    }

    boolean isUntried() {
        return untried;
    }

    void heard(String edge, ToBox.Reach reach) {
        if (untried && reach.works()) {
            reachedBy.add(edge);
            if (reachedBy.size() >= reach.edges()) {
                end();
            }
        }
    }

    /** Otherwise the first few to be reached after a power cut would be the only fit boxes, and be given every orphan. */
    private boolean replacesATriedOne() {
        Member last = host.roster().named(host.profile().box());
        return last != null
                && last.state() == BoxState.SERVING
                && last.profile().address().equals(host.profile().address());
    }

    private void end() {
        if (untried) {
            untried = false;
            tried.run();
        }
    }
}
