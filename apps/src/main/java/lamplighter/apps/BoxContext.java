package lamplighter.apps;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.cluster.Profile;
import org.jspecify.annotations.Nullable;

/** What the apps of one box share that is not handed in with their {@link AppHost}. */
final class BoxContext {
    private static final int FOOTPRINTS_KEPT = 4096;
    private static final Duration STUCK_COMMIT = Duration.ofSeconds(2);

    final AppHost host;
    final AppTimeouts timeouts;
    final HeldReplies replies;
    final Arrivals arrivals;
    final BoxVolumes volumes;
    final StopDeadline stopDeadline;
    final EarlyRuns early = new EarlyRuns(this);

    volatile @Nullable Profile profile;

    /** While the lease has lapsed, nothing starts. */
    boolean lapsed;

    /** Whether the box serves on its witnesses' word, with no bucket. */
    volatile boolean ridingOut;

    /** Nor does anything once the agent has handed the apps to another. */
    boolean retired;

    /** After a pause, a start that was queued can have its turn before anything has noticed the lapse. */
    volatile @Nullable LocalTick leaseEnd;

    /** Rises as each lapse of the lease, and each ride, begins or ends. */
    final AtomicInteger outageMarks = new AtomicInteger();

    private final RelayCost relayCost;

    /** Of apps that are here, were, or may come. The one that was asked for last comes last. */
    private final SequencedMap<AppId, Footprint> footprints = new LinkedHashMap<>(16, 0.75f, true);

    BoxContext(AppHost host, AppTimeouts timeouts) {
        this.host = host;
        this.timeouts = timeouts;
        stopDeadline = new StopDeadline(timeouts, host.traffic());
        relayCost = new RelayCost(host.starts().machine());
        replies = new HeldReplies(host.traffic());
        arrivals = new Arrivals(host.preparer());
        volumes = new BoxVolumes(this, host);
        arrivals.addLoader(volumes);
        arrivals.addListener(volumes);
        arrivals.addListener(early);
    }

    String name() {
        Profile box = profile;
        return box == null ? "" : box.box();
    }

    boolean leaseRuns() {
        LocalTick end = leaseEnd;
        return !lapsed && !retired && (end == null || host.traffic().now().isBefore(end));
    }

    /** The result says later whether the box's beats have gone on landing, so that no outage of the cluster's bucket explains a failure. */
    BooleanSupplier watchBeats() {
        int marks = outageMarks.get();
        LocalTick end = leaseEnd;
        return () -> leaseRuns() && !ridingOut && marks == outageMarks.get() && !Objects.equals(end, leaseEnd);
    }

    /** Whether the app can finish no request just now, through no fault of its own: it is frozen, or waits for the bucket. */
    boolean holdsUp(AppTenure app) {
        return !leaseRuns() || app.isStuckSaving(STUCK_COMMIT);
    }

    Footprint footprintOf(AppRef app) {
        Footprint footprint = footprints.computeIfAbsent(app.id(), _ -> new Footprint(relayCost));
        if (footprints.size() > FOOTPRINTS_KEPT) {
            footprints.pollFirstEntry();
        }
        return footprint;
    }

    List<SavedApp.Size> sizes() {
        return footprints.entrySet().stream()
                .map(app -> app.getValue().save(app.getKey()))
                .filter(size -> size.neededBytes() > 0)
                .toList();
    }

    void restore(SavedApp.Size size) {
        footprints.computeIfAbsent(size.app(), _ -> new Footprint(relayCost)).restore(size);
    }

    Habits habitsOf(Definition definition) {
        return Habits.of(definition, host.defaults(), timeouts.idle());
    }

    /** Why an app of that definition may not run on this box, or null if it may. */
    @Nullable
    String objectionTo(Definition definition) {
        Profile box = profile;
        if (box == null || definition.keys().isEmpty()) {
            return volumes.objectionTo(definition);
        }
        Constraint constraint = definition.constraint();
        if (box.meets(constraint)) {
            return volumes.objectionTo(definition);
        }
        return constraint.labels().entrySet().stream()
                .filter(label -> !box.labels().entrySet().contains(label))
                .findFirst()
                .map(label -> "it requires the label %s, which box %s lacks".formatted(label, box.box()))
                .orElse("it may run only in pool %s, and box %s is in %s"
                        .formatted(String.join(" or ", constraint.pools()), box.box(), box.pool()));
    }
}
