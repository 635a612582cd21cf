package lamplighter.protocol.budget;

import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.time.LocalTick;

/** Work that begins in its turn. That turn pays for its first request, and each later one takes another. */
public final class Job {
    final LocalTick since;
    final long number;
    private final Lane lane;
    private final Consumer<Job> work;
    private int paid = 1;
    private boolean underWay;

    Job(Lane lane, LocalTick since, long number, Consumer<Job> work) {
        this.lane = lane;
        this.since = since;
        this.number = number;
        this.work = work;
    }

    /** For the job's calls. */
    public Context context() {
        return lane.context().taking(send -> {
            if (paid > 0) {
                paid--;
                send.run();
            } else {
                lane.await(send);
            }
        });
    }

    /** Requests are waiting for it, so it goes first. */
    public void hurry() {
        lane.hurry(this);
    }

    /** Gives up its place in the queue, or among the jobs under way. */
    public void end() {
        lane.end(this, underWay);
        underWay = false;
    }

    void begin(int morePaid) {
        paid += morePaid;
        underWay = true;
        work.accept(this);
    }
}
