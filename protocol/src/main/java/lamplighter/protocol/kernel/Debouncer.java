package lamplighter.protocol.kernel;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/**
 * A task that runs once for all the requests that come within a short delay of the first. A costly one rests for twice as long
 * as it ran, so that the thread's other work is not held up at every step.
 */
public final class Debouncer {
    /** A run may have seemed long only because the process was paused. */
    private static final Duration LONGEST_REST = Duration.ofMillis(100);

    private final Context context;
    private final Duration delay;
    private final Runnable task;
    private boolean queued;
    private LocalTick restsUntil = LocalTick.LONG_AGO;

    public Debouncer(Context context, Duration delay, Runnable task) {
        this.context = context;
        this.delay = delay;
        this.task = task;
    }

    public void request() {
        if (!queued) {
            queued = true;
            context.at(context.now().plus(delay).orLater(restsUntil), () -> {
                queued = false;
                LocalTick began = context.now();
                task.run();
                LocalTick ended = context.now();
                restsUntil =
                        ended.plus(Spans.min(LONGEST_REST, ended.since(began).multipliedBy(2)));
            });
        }
    }
}
