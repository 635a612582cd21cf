package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.agent.lease.BeatWriter;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.lease.ShortLease;
import lamplighter.protocol.agent.lease.Vouching;
import lamplighter.protocol.agent.slots.Apps;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Feeds an incarnation's lease with what its beats and its witnesses allow, and tells the apps and the edges of each change. */
final class LeaseKeeper {
    final Lease lease;
    final Vouching vouching;
    private final Scope scope;
    private final Context context;
    private final String incarnation;
    private final RosterFollower follower;
    private final BeatWriter beatWriter;
    private final EdgeSessions edgeSessions;
    private final Withdrawals withdrawals;
    private final Apps apps;
    private final Runnable onConfirmed;
    private final Isolation isolation;
    private @Nullable LocalTick lapsedAt;

    /** @param onConfirmed runs whenever the lease begins to run on beats */
    LeaseKeeper(
            Scope scope,
            String incarnation,
            RosterFollower follower,
            BeatWriter beatWriter,
            EdgeSessions edgeSessions,
            Withdrawals withdrawals,
            ShortLease shortLease,
            Apps apps,
            Runnable onConfirmed) {
        this.scope = scope;
        this.incarnation = incarnation;
        this.follower = follower;
        this.beatWriter = beatWriter;
        this.edgeSessions = edgeSessions;
        this.withdrawals = withdrawals;
        this.apps = apps;
        this.onConfirmed = onConfirmed;
        context = scope.context();
        isolation = new Isolation(context, edgeSessions::heardAt, this::cutOff);
        lease = new Lease(context, new ForLease());
        vouching = new Vouching(context, shortLease, new ForVouching());
    }

    /** Only for a member. */
    void update() {
        if (lease.runsOnBeats()) {
            vouching.leaseRuns();
        }
        lease.update(vouching.allowsUntil(beatWriter.allowsUntil()), vouching.ridesUntil());
    }

    boolean isRidingOut() {
        return lease.isRunning()
                && !lease.runsOnBeats()
                && beatWriter.allowsUntil().isBefore(context.now());
    }

    /** A ride would follow, and one write that is let in now would hold up its app's replies for all of it. */
    private boolean fearsAnOutage() {
        return follower.roster().settings().rideOut()
                && context.bucketHealth().isAway(BucketHealth.Access.WRITE, context.now());
    }

    boolean hasLapsedFor(Duration span) {
        return lapsedAt != null && context.elapsed(lapsedAt, span);
    }

    private void cutOff() {
        context.report(
                Event.CUT_OFF,
                "neither the bucket nor an edge is in reach, so the apps may have heirs: their connections to the outside are reset");
        apps.endSessions();
    }

    private final class ForLease implements Lease.Holder {
        @Override
        public void confirmMembership(Runnable confirmed) {
            // A roster without us, or damage, ends the incarnation before this callback could run.
            follower.refreshAtOnce(scope.whileOpen(confirmed));
        }

        @Override
        public void extended(LocalTick until) {
            apps.leaseLasts(vouching.shortestLease(beatWriter.lease()));
            apps.leaseExtended(incarnation, until);
            apps.setRidingOut(isRidingOut() || fearsAnOutage());
            edgeSessions.leaseChanged();
        }

        @Override
        public void confirmed() {
            vouching.leaseRuns();
            apps.setRidingOut(false);
            onConfirmed.run();
        }

        @Override
        public void began() {
            if (lapsedAt != null) {
                context.report(
                        Event.RESUMED,
                        "serving again after a lapse of %s, with every binding kept"
                                .formatted(Spans.text(context.now().since(lapsedAt))));
                apps.thaw();
            }
            lapsedAt = null;
            isolation.resumed();
            edgeSessions.tellAll();
        }

        @Override
        public void lapsed() {
            lapsedAt = context.now();
            apps.freeze();
            isolation.lapsed();
            edgeSessions.tellAll();
            LocalTick beatsAllow = beatWriter.allowsUntil();
            boolean vouchesWereLate = context.now().isBefore(beatsAllow.minus(Lease.STOP_MARGIN))
                    && vouching.allowsUntil(beatsAllow).isBefore(beatsAllow);
            context.report(
                    Event.LAPSED,
                    "the lease lapsed, and the apps are frozen: "
                            + (vouchesWereLate ? "its witnesses' vouches were late" : beatWriter.trouble()));
            withdrawals.disturbed();
        }
    }

    private final class ForVouching implements Vouching.Host {
        @Override
        public List<ToBox.Hello> edges() {
            return edgeSessions.edges();
        }

        @Override
        public boolean hasCalledSince(String edge, LocalTick moment) {
            return edgeSessions.hasCalledSince(edge, moment);
        }

        @Override
        public void send(String edge, ToEdge message) {
            edgeSessions.send(edge::equals, message);
        }

        @Override
        public void quorumLost() {
            withdrawals.disturbed();
        }

        @Override
        public LocalTick promised() {
            return lease.promised();
        }

        @Override
        public void vouched() {
            update();
        }

        @Override
        public void beatSoon() {
            beatWriter.beatSoon();
        }
    }
}
