package lamplighter.apps;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/** Replies that a lapse has caught. Each leaves if the lease resumes in time, and is dropped otherwise. */
final class HeldReplies {
    /** Outlasts the bucket outages that an edge rides out. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(20);

    private static final Duration LOOK_EVERY = Duration.ofMillis(25);

    private final Scheduler scheduler;
    private final Map<AppRequest, LocalTick> deadlines = new LinkedHashMap<>();
    private boolean looking;

    HeldReplies(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void add(AppRequest request) {
        deadlines.putIfAbsent(request, scheduler.now().plus(LONGEST_HOLD));
        lookLater();
    }

    void remove(AppRequest request) {
        deadlines.remove(request);
    }

    private void lookLater() {
        if (!looking && !deadlines.isEmpty()) {
            looking = true;
            scheduler.after(LOOK_EVERY, this::look);
        }
    }

    private void look() {
        looking = false;
        LocalTick now = scheduler.now();
        new LinkedHashMap<>(deadlines).forEach((request, deadline) -> {
            if (request.isAllowed()) {
                deadlines.remove(request);
                request.resumeReply();
            } else if (request.isReopenedByClient() || deadline.isBefore(now)) {
                request.failForLapse();
            }
        });
        lookLater();
    }
}
