package lamplighter.runner.image;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.state.app.DefinitionKeys;

/**
 * Shares the threads that fetch, so that registries which hang delay no other's images. Each may always have one, and more only
 * up to a share of those that are free. Each urgency counts as a source of its own, so that no fetch waits for a less urgent one. For one thread.
 */
public final class FetchQueue {
    /** More wait their turn. */
    static final int MOST_FOR_ONE_SOURCE = 16;

    private static final int FREE_FOR_EACH_TAKEN = 3;
    private static final int SHARED = MOST_FOR_ONE_SOURCE * (1 + FREE_FOR_EACH_TAKEN);

    /** Those that are not shared are for each source's first. */
    public static final int THREADS = 2 * SHARED;

    private static final int MOST_WAITING = 4096;

    private final Executor thread;
    private final Executor fetchers;

    private final Map<Lane, Queued> lanes = new HashMap<>();
    private int running;

    private record Lane(String source, Urgency urgency) {}

    private static final class Queued {
        final Queue<Runnable> waiting = new ArrayDeque<>();
        int running;
    }

    FetchQueue(Executor thread, Executor fetchers) {
        this.thread = thread;
        this.fetchers = fetchers;
    }

    /** False if too many wait already. */
    boolean add(ImageRef ref, Urgency urgency, Runnable fetch) {
        String name = ref instanceof ImageRef.Registry registry ? DefinitionKeys.sourceOf(registry.name()) : "";
        var lane = new Lane(name, urgency);
        Queued queued = lanes.computeIfAbsent(lane, _ -> new Queued());
        if (queued.waiting.size() >= MOST_WAITING) {
            return false;
        }
        queued.waiting.add(fetch);
        proceed(lane, queued);
        return true;
    }

    private boolean mayTakeAnother(Lane lane, Queued queued) {
        return queued.running == 0
                || (lane.urgency() != Urgency.STANDING && queued.running * FREE_FOR_EACH_TAKEN < SHARED - running);
    }

    private void proceed(Lane lane, Queued queued) {
        if (queued.waiting.isEmpty() && queued.running == 0) {
            lanes.remove(lane);
        }
        while (!queued.waiting.isEmpty() && mayTakeAnother(lane, queued)) {
            Runnable fetch = queued.waiting.remove();
            queued.running++;
            running++;
            fetchers.execute(() -> {
                try {
                    fetch.run();
                } finally {
                    thread.execute(() -> {
                        queued.running--;
                        running--;
                        proceed(lane, queued);
                    });
                }
            });
        }
    }
}
