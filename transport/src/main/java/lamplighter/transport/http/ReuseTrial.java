package lamplighter.transport.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out whether an app whose listen queue is full keeps its connections, though it has not promised to. Such an app
 * cannot accept as fast as requests come, so with a connection for each it would never catch up.
 *
 * <p>No request is risked for the answer: connections that have served one are left idle for a moment. A server that closes
 * without saying so does it then, and is not tried again. Two must stay open together, since one may belong to a worker that
 * has not run since its reply, or to a server that can serve no other meanwhile. See journal/relay-containment.md.
 */
final class ReuseTrial {
    private static final Duration LENGTH = Duration.ofMillis(250);
    private static final int LEAST_CONNECTIONS = 2;

    private enum State {
        READY,
        RUNNING,
        PASSED,
        FAILED
    }

    private final Loop loop;
    private final Consumer<Outbound> reuse;
    private final List<Outbound> idle = new ArrayList<>();
    private State state = State.READY;
    private Duration pause = LENGTH;

    ReuseTrial(Loop loop, Consumer<Outbound> reuse) {
        this.loop = loop;
        this.reuse = reuse;
    }

    /** Takes a connection whose last request had no body, and whose reply did not close it. */
    void offer(Outbound connection) {
        if (state == State.READY) {
            state = State.RUNNING;
            loop.after(LENGTH.toNanos(), this::judge);
        }
        if (state == State.RUNNING) {
            connection.becomeIdle();
            idle.add(connection);
        } else if (state == State.PASSED) {
            reuse.accept(connection);
        } else {
            connection.retire();
        }
    }

    private void judge() {
        boolean allOpen = idle.stream().allMatch(Outbound::isOpen);
        state = allOpen && idle.size() >= LEAST_CONNECTIONS ? State.PASSED : State.FAILED;
        idle.forEach(this::offer);
        idle.clear();
        if (allOpen && state == State.FAILED) { // The app may only have been slow.
            pause = pause.multipliedBy(2);
            loop.after(pause.toNanos(), () -> state = State.READY);
        }
    }
}
