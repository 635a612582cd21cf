package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.ColdStart;
import lamplighter.protocol.state.roster.RosterFollower;

/**
 * Keeps {@link ColdStart#home} true. An object gets a new stamp when it is encrypted anew, and on some stores when its permissions
 * change. A member that has followed the roster all along knows that this bucket is no copy, and records the new stamp.
 */
final class HomeWatch {
    private static final Duration PERIOD = Duration.ofMinutes(1);

    private final Context context;
    private final RosterFollower follower;
    private final BooleanSupplier isLeadingMember;

    HomeWatch(Context context, RosterFollower follower, BooleanSupplier isLeadingMember) {
        this.context = context;
        this.follower = follower;
        this.isLeadingMember = isLeadingMember;
    }

    void start() {
        context.after(PERIOD, this::look);
    }

    private void look() {
        if (!isLeadingMember.getAsBoolean()) {
            start();
            return;
        }
        // A read corrects only what was known before it began: a raise of the format may land while the reply is on its
        // way.
        ColdStart known = follower.roster().start();
        RetriedReads.object(context, Cluster.KEY, found -> {
            if (found != null
                    && known != null
                    && known.equals(follower.roster().start())
                    && !found.modified().equals(known.home())
                    && follower.damage() == null) {
                follower.propose(Change.NONE.starting(new ColdStart(known.generations(), found.modified())), _ -> {});
            }
            start();
        });
    }
}
