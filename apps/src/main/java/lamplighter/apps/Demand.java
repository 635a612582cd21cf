package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.Resources;

/** What one {@link App} asks of its box, by which it is given its turn, its room and its place in the fleet. */
final class Demand {
    /** In the order of starts, a visitor who waits is worth a request a second. */
    private static final int PER_MINUTE_FOR_A_VISITOR = 60;

    /** What the box spends on a start, beside the app. */
    private static final Duration LAUNCH_CPU = Duration.ofMillis(100);

    private final App app;
    private final Footprint footprint;
    private final Scheduler clock;

    Demand(App app, Footprint footprint, Scheduler clock) {
        this.app = app;
        this.footprint = footprint;
        this.clock = clock;
    }

    Urgency urgency() {
        return app.wants.has(Want.FAILOVER) ? Urgency.ORPHAN : Urgency.WANTED;
    }

    /**
     * Among equally urgent apps, the greater starts first. Orphans come all at once, so they go by the traffic that a second of CPU
     * brings back. A stream of other starts in that order could keep a costly one waiting for ever.
     */
    double worth() {
        if (app.wants.hasMadeWay()) {
            return Double.MAX_VALUE;
        }
        double traffic = perMinute() + (double) PER_MINUTE_FOR_A_VISITOR * app.visitors.count();
        return urgency() == Urgency.ORPHAN ? worthOfOrphan(traffic, startCpu()) : traffic;
    }

    static double worthOf(Notice orphan) {
        return worthOfOrphan(
                orphan.load().perMinute(), Duration.ofMillis(orphan.load().startMillis()));
    }

    /** It is above 0, since worths are compared by their ratio. */
    private static double worthOfOrphan(double perMinute, Duration startCpu) {
        return Math.max(1, perMinute) / Spans.seconds(startCpu.plus(LAUNCH_CPU));
    }

    Activity.Use use() {
        if (!(app.phase() instanceof Phase.Serving(WatchedRun run)) || !run.isReady() || run.hasRequests()) {
            return Activity.Use.SERVING;
        }
        return app.mustStayAwake() ? Activity.Use.AT_WORK : run.activity.use(footprint.visits.at(clock.now()));
    }

    double perMinute() {
        return footprint.perMinute.at(clock.now());
    }

    double usualRate() {
        return footprint.usual.at(clock.now());
    }

    /** 0 if that is not known. */
    long neededBytes() {
        return footprint.neededBytes(app.nextVersion());
    }

    long leastBytes() {
        return footprint.leastBytes(app.nextVersion());
    }

    /** 0 if that is not known. */
    long heldBytes() {
        Start start = app.start();
        return start != null ? start.peakBytes() : footprint.heldBytes();
    }

    Duration startCpu() {
        return footprint.startCpu();
    }

    Resources uses() {
        return footprint.uses(app.nextVersion(), clock.now());
    }
}
