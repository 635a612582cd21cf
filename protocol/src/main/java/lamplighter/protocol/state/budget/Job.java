package lamplighter.protocol.state.budget;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.RequestPermits;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/** Work that begins in its turn. That turn pays for its first request, and each later one takes another. */
public final class Job {
    /** A smaller body weighs less than the request around it. */
    private static final int LARGE_BODY = 32 << 10;

    /** A write that takes longer is stuck, and must not hold up the lane. */
    private static final Duration LONGEST_UPLOAD = Duration.ofSeconds(5);

    private static final int SENDS_KEPT = 8;

    final LocalTick since;
    final long number;
    final int requests;
    private final Lane lane;
    private final Deque<LocalTick> latestSent = new ArrayDeque<>();
    private final Consumer<Job> work;
    private int paid = 1;
    private boolean underWay;
    private boolean cancelled;
    private int bytes;
    private Scheduler.Timer uploaded = Scheduler.Timer.NONE;

    Job(Lane lane, LocalTick since, long number, int requests, Consumer<Job> work) {
        this.lane = lane;
        this.since = since;
        this.number = number;
        this.requests = requests;
        this.work = work;
    }

    /** For the job's calls. */
    public Context context() {
        return lane.context().taking(new Permits());
    }

    /** How many of its latest few requests were sent from then on. */
    public long sentSince(LocalTick then) {
        return latestSent.stream().filter(at -> !at.isBefore(then)).count();
    }

    /** Requests are waiting for it, so it goes first. */
    public void hurry() {
        lane.hurry(this);
    }

    /** Gives up its place in the queue, or among the jobs under way. */
    public void end() {
        lane.end(this, underWay);
        underWay = false;
        unload();
    }

    /** Ends it, and sends none of its requests from now on. Those on their way may still be answered. */
    public void cancel() {
        cancelled = true;
        end();
    }

    private void unload() {
        uploaded.cancel();
        lane.addBytes(-bytes);
        bytes = 0;
    }

    void begin(int morePaid) {
        paid += morePaid;
        underWay = true;
        work.accept(this);
    }

    private final class Permits implements RequestPermits {
        @Override
        public void await(Runnable send) {
            Runnable noted = () -> {
                if (cancelled) {
                    return;
                }
                latestSent.add(lane.context().now());
                if (latestSent.size() > SENDS_KEPT) {
                    latestSent.remove();
                }
                send.run();
            };
            if (paid > 0) {
                paid--;
                noted.run();
            } else {
                lane.await(noted);
            }
        }

        /** It counts against the lane until the job ends. */
        @Override
        public void uploading(int size) {
            unload();
            if (size >= LARGE_BODY) {
                bytes = size;
                lane.addBytes(size);
                uploaded = lane.context().after(LONGEST_UPLOAD, Job.this::unload);
            }
        }
    }
}
