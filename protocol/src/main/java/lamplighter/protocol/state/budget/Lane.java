package lamplighter.protocol.state.budget;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.RequestPermits;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;

/** A token bucket for one class of request. Work that has begun goes first, then hurried jobs, then the oldest. */
final class Lane implements RequestPermits {
    /** At this many, no job begins: a bucket that stops answering must not use up the node's sockets. */
    private static final int MOST_UNDER_WAY = 512;

    /** Nor at this many bytes of bodies. A beat waits behind their encoding, and shares the uplink with them. */
    private static final int MOST_BYTES_UNDER_WAY = 16 << 20;

    /** An idle lane saves up this long of its rate, and a read and a write more. */
    private static final double BURST_SECONDS = 0.05;

    private static final double BURST_REQUESTS = 2;

    /** The rate may have risen by then. */
    private static final Duration LONGEST_SLEEP = Duration.ofMillis(500);

    private static final Duration LOOK_FOR_CONNECTION = Duration.ofMillis(10);

    private final Context context;
    private final int mostAwaitingConnection;
    private final DoubleSupplier rate;
    private final BooleanSupplier mayBegin;
    private final Runnable spent;
    private final Queue<Runnable> begun = new ArrayDeque<>();
    private final SequencedSet<Job> hurried = new LinkedHashSet<>();
    private final SequencedSet<Job> waiting =
            new TreeSet<>(Comparator.<Job, LocalTick>comparing(job -> job.since).thenComparingLong(job -> job.number));
    private long jobs;
    private int requestsQueued;
    private int underWay;
    private long bytesUnderWay;
    private double tokens;
    private LocalTick filledAt = LocalTick.LONG_AGO;
    private Scheduler.Timer alarm = Scheduler.Timer.NONE;
    private boolean woken;
    private boolean awaitingToken;

    /**
     * @param mostAwaitingConnection while this many of the node's calls wait for a connection, the lane sends none. There a request
     *     could not be hurried, and its wait would be taken for the bucket's and answered with copies.
     * @param rate in requests a second, above zero
     */
    Lane(Context context, int mostAwaitingConnection, DoubleSupplier rate, BooleanSupplier mayBegin, Runnable spent) {
        this.context = context;
        this.mostAwaitingConnection = mostAwaitingConnection;
        this.rate = rate;
        this.mayBegin = mayBegin;
        this.spent = spent;
    }

    Context context() {
        return context;
    }

    int queued() {
        return hurried.size() + waiting.size();
    }

    /** Those of the jobs that wait, and those that wait themselves. */
    int requestsLeft() {
        return requestsQueued + begun.size();
    }

    @Override
    public void await(Runnable send) {
        if (begun.isEmpty() && !lacksConnections() && takeToken()) {
            send.run();
        } else {
            begun.add(send);
            wake();
        }
    }

    Job enqueue(LocalTick since, int requests, Consumer<Job> work) {
        var job = new Job(this, since, ++jobs, requests, work);
        requestsQueued += requests;
        waiting.add(job);
        wake();
        return job;
    }

    /** Begins the job at once. Those that wait make up for its requests. */
    void overdraw(int requests, Consumer<Job> work) {
        fill();
        tokens = Math.max(-BURST_REQUESTS, tokens - requests);
        underWay++;
        new Job(this, context.now(), ++jobs, requests, work).begin(Math.max(0, requests - 1));
    }

    void addBytes(int bytes) {
        bytesUnderWay += bytes;
        if (bytes < 0) {
            wake();
        }
    }

    void hurry(Job job) {
        if (waiting.remove(job)) {
            hurried.add(job);
        }
    }

    void end(Job job, boolean wasUnderWay) {
        if (waiting.remove(job) || hurried.remove(job)) {
            requestsQueued -= job.requests;
        }
        if (wasUnderWay) {
            underWay--;
            wake();
        }
    }

    /** The whole fleet has just been given work. Each box starts at a random point of its first turn, with no burst. */
    void stagger() {
        if (awaitingToken) {
            wake(); // It keeps what it has saved up, or a stream of epochs would starve it.
            return;
        }
        fill();
        tokens = Math.min(tokens, context.random().nextDouble());
        wake();
    }

    void wake() {
        if (!woken && (!begun.isEmpty() || queued() > 0)) {
            woken = true;
            context.scheduler().execute(this::run);
        }
    }

    private void run() {
        woken = false;
        awaitingToken = false;
        alarm.cancel();
        while (!begun.isEmpty() || (queued() > 0 && hasRoom() && mayBegin.getAsBoolean())) {
            if (lacksConnections()) {
                alarm = context.after(LOOK_FOR_CONNECTION, this::run);
                return;
            } else if (!takeToken()) {
                awaitingToken = true;
                Duration untilNext = Spans.ofSeconds((1 - tokens) / rate.getAsDouble());
                alarm = context.after(Spans.min(LONGEST_SLEEP, untilNext.plusNanos(1000)), this::run);
                return;
            } else if (!begun.isEmpty()) {
                begun.remove().run();
            } else {
                underWay++;
                Job job = (hurried.isEmpty() ? waiting : hurried).removeFirst();
                requestsQueued -= job.requests;
                job.begin(0);
            }
        }
    }

    private boolean lacksConnections() {
        return context.bucketHealth().callsWaiting() >= mostAwaitingConnection;
    }

    private boolean hasRoom() {
        return underWay < MOST_UNDER_WAY && bytesUnderWay < MOST_BYTES_UNDER_WAY;
    }

    private boolean takeToken() {
        fill();
        if (tokens < 1) {
            return false;
        }
        tokens--;
        spent.run();
        return true;
    }

    private void fill() {
        LocalTick now = context.now();
        double perSecond = rate.getAsDouble();
        tokens = Math.min(
                BURST_REQUESTS + BURST_SECONDS * perSecond,
                tokens + perSecond * now.since(filledAt).toNanos() / 1e9);
        filledAt = now;
    }
}
