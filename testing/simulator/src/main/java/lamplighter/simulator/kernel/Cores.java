package lamplighter.simulator.kernel;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Cores that agents and their guards share evenly. One piece of work gets at most a whole core. */
public final class Cores {
    private record Work(double doneAt, long order, Runnable then) {}

    private final Timeline timeline;
    private final double count;
    private final PriorityQueue<Work> underWay =
            new PriorityQueue<>(Comparator.comparingDouble(Work::doneAt).thenComparingLong(Work::order));

    /** The CPU that a piece of work would have had by now, had it been under way from the start. */
    private double progress;

    private long progressAt;
    private long changes;
    private long spent;

    public Cores(Timeline timeline, double count) {
        this.timeline = timeline;
        this.count = count;
    }

    /** The nanoseconds of CPU that have been asked for. */
    public long spent() {
        return spent;
    }

    void compute(long nanos, Runnable then) {
        advance();
        spent += nanos;
        underWay.add(new Work(progress + nanos, changes, then));
        plan();
    }

    private double share() {
        return Math.min(1, count / Math.max(1, underWay.size()));
    }

    private void advance() {
        progress += (timeline.now() - progressAt) * share();
        progressAt = timeline.now();
    }

    private void plan() {
        long planned = ++changes;
        Work first = underWay.peek();
        if (first != null) {
            timeline.at(timeline.now() + (long) ((first.doneAt - progress) / share()), () -> {
                if (planned == changes) {
                    advance();
                    underWay.remove();
                    plan();
                    first.then.run();
                }
            });
        }
    }
}
