package lamplighter.box.apps;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import lamplighter.transport.http.ExecMessages;
import org.jspecify.annotations.Nullable;

/** The commands of {@code apps exec} in one run. Beyond its share, or the box's, one is refused. For the traffic thread. */
final class Execs {
    private static final int MOST_IN_A_RUN = 8;

    /** Each takes three of this process's threads. */
    private static final Semaphore PLACES_IN_THE_BOX = new Semaphore(32);

    private final Set<ExecSession> sessions = new HashSet<>(0);

    /** @param place null if the run cannot be entered */
    void serve(AdmittedRequest request, @Nullable ExecPlace place, RunFate fate) {
        if (place == null) {
            request.refuseForApp(ExecMessages.OLD_BOX, "The box's guard is of an older release.");
        } else if (sessions.size() >= MOST_IN_A_RUN || !PLACES_IN_THE_BOX.tryAcquire()) {
            request.refuseForApp(ExecMessages.TOO_MANY, "Too many commands are running.");
        } else {
            var session = new ExecSession(request, place, fate);
            sessions.add(session);
            session.open(() -> {
                sessions.remove(session);
                PLACES_IN_THE_BOX.release();
            });
        }
    }

    /** One that came too late for the guard's kill would sit frozen in the run's cgroup. */
    void runIsGone() {
        sessions.forEach(ExecSession::kill);
    }
}
