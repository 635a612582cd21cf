package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import lamplighter.apps.Machine;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.simulator.kernel.Timeline;

/**
 * A box's cores and memory, as its kernel deals them out. A run has one thread. When there are too few cores, runs share them
 * by weight, and a start weighs little unless it is an orphan's. A start takes its memory as it computes, and when none is left the largest run is killed.
 */
public final class Hardware implements Machine {
    private static final double START_WEIGHT = 0.05;
    private static final double ORPHAN_WEIGHT = 0.25;
    private static final double AGENT_WEIGHT = 9;
    private static final double IDLE_AVERAGED_OVER = 50 * Timeline.MILLISECOND;
    private static final long OVERRUN_SEEN_WITHIN = 20 * Timeline.MILLISECOND;

    private final Timeline timeline;
    private final BoxSize size;
    private final List<Share> shares = new ArrayList<>();
    private final List<Share> computing = new ArrayList<>();
    private double speed = 1;
    private long usualLimitBytes;
    private long reckonedAt;
    private long alarmAt = Long.MAX_VALUE;
    private double recentlyBusy;
    private double requestNanos;

    Hardware(Timeline timeline, BoxSize size) {
        this.timeline = timeline;
        this.size = size;
    }

    public BoxSize size() {
        return size;
    }

    @Override
    public double cores() {
        return size.cores();
    }

    @Override
    public double idleCores() {
        reckon();
        return Math.max(0, size.cores() - recentlyBusy);
    }

    @Override
    public long memoryBytes() {
        return size.mebibytes() == 0 ? Long.MAX_VALUE : size.mebibytes() << 20;
    }

    @Override
    public long freeMemoryBytes() {
        return size.mebibytes() == 0 ? Long.MAX_VALUE : Math.max(0, memoryBytes() - usedBytes());
    }

    /** As a box with containers does. Nothing here enforces it. */
    public void limitRunsTo(long mebibytes) {
        usualLimitBytes = mebibytes << 20;
    }

    @Override
    public long usualLimitBytes() {
        return usualLimitBytes;
    }

    /** Runs get only this share of the time that they would have, as beside a greedy tenant of the same host. */
    public void starve(double share) {
        reckon();
        speed = share;
        shareOut();
    }

    public long usedBytes() {
        reckon();
        return shares.stream().mapToLong(Share::bytes).sum();
    }

    /** The CPU that requests have had so far. */
    public double servingSeconds() {
        reckon();
        return requestNanos / Timeline.SECOND;
    }

    /** @param killed hears that the kernel has killed the run for memory */
    Share open(AppCost cost, Urgency urgency, Runnable killed) {
        long rivals = computing.stream().filter(other -> !other.starting).count();
        var share =
                new Share(cost, urgency == Urgency.ORPHAN ? ORPHAN_WEIGHT * Math.max(1, rivals) : START_WEIGHT, killed);
        shares.add(share);
        return share;
    }

    /** For the agent's own work, which goes before the runs'. */
    Share openForAgent() {
        var share = new Share(AppCost.FREE, 0, () -> {});
        share.starting = false;
        share.servingWeight = AGENT_WEIGHT;
        shares.add(share);
        return share;
    }

    /** Gives each run what it has computed since the last reckoning. */
    private void reckon() {
        long span = timeline.now() - reckonedAt;
        if (span > 0) {
            reckonedAt = timeline.now();
            double busy = 0;
            for (Share share : computing) {
                share.computed += share.rate * span;
                share.waited += (1 - share.rate) * span;
                requestNanos += share.starting ? 0 : share.rate * span;
                busy += share.rate;
            }
            recentlyBusy = busy + (recentlyBusy - busy) * StrictMath.exp(-span / IDLE_AVERAGED_OVER);
        }
    }

    private void shareOut() {
        long starts = computing.stream().filter(share -> share.starting).count();
        double cores = size.cores();
        double weights = computing.stream().mapToDouble(Share::weight).sum();
        long next = starts > 0 && mayOverrun() ? OVERRUN_SEEN_WITHIN : Timeline.SECOND;
        // What the heaviest cannot use of their shares goes to the rest.
        for (Share share : computing.stream()
                .sorted(Comparator.comparingDouble(Share::weight).reversed())
                .toList()) {
            double part = Math.min(1, cores * share.weight() / Math.max(weights, share.weight()));
            cores -= part;
            weights -= share.weight();
            share.rate = speed * part;
            next = Math.min(next, (long) Math.ceil((share.jobs.element().endsAt - share.computed) / share.rate));
        }
        long due = timeline.now() + Math.max(1, next);
        if (!computing.isEmpty() && due < alarmAt) {
            alarmAt = due;
            timeline.at(due, () -> ring(due));
        }
    }

    private void ring(long due) {
        if (due != alarmAt) {
            return;
        }
        alarmAt = Long.MAX_VALUE;
        reckon();
        while (mayOverrun() && usedBytes() > memoryBytes()) {
            Share victim =
                    shares.stream().max(Comparator.comparingLong(Share::bytes)).orElseThrow();
            victim.killed.run();
            victim.close();
        }
        var done = new ArrayList<Runnable>();
        for (Share share : computing) {
            while (!share.jobs.isEmpty() && share.jobs.element().endsAt <= share.computed + 1) {
                done.add(share.jobs.remove().then);
            }
        }
        computing.removeIf(share -> share.jobs.isEmpty());
        shareOut();
        done.forEach(Runnable::run);
    }

    private boolean mayOverrun() {
        return size.mebibytes() > 0 && demand() > size.mebibytes();
    }

    private long demand() {
        return shares.stream().mapToLong(share -> share.cost.mebibytes()).sum();
    }

    private record Job(double endsAt, Runnable then) {}

    /** One run's part of the machine. */
    final class Share {
        private final AppCost cost;
        private final double startWeight;
        private final Runnable killed;
        private final Queue<Job> jobs = new ArrayDeque<>();
        private boolean starting = true;
        private double servingWeight = 1;
        private double rate;
        private double computed;
        private double waited;
        private double asked;

        private Share(AppCost cost, double startWeight, Runnable killed) {
            this.cost = cost;
            this.startWeight = startWeight;
            this.killed = killed;
        }

        private double weight() {
            return starting ? startWeight : servingWeight;
        }

        /** Its jobs are done in turn. */
        void compute(Duration cpu, Runnable then) {
            if (cpu.isZero()) {
                then.run();
                return;
            }
            reckon();
            asked = (jobs.isEmpty() ? computed : asked) + cpu.toNanos();
            jobs.add(new Job(asked, then));
            if (jobs.size() == 1 && shares.contains(this)) {
                computing.add(this);
                shareOut();
            }
        }

        void startIsOver() {
            reckon();
            starting = false;
            shareOut();
        }

        RunUsage usage() {
            reckon();
            return new RunUsage(Duration.ofNanos((long) computed), Duration.ofNanos((long) waited), bytes());
        }

        void close() {
            reckon();
            shares.remove(this);
            if (computing.remove(this)) {
                shareOut();
            }
        }

        private long bytes() {
            double grown = cost.startCpu().isZero()
                    ? 1
                    : Math.min(1, (computed + 1) / cost.startCpu().toNanos());
            return (long) (grown * (cost.mebibytes() << 20));
        }
    }
}
