package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import org.jspecify.annotations.Nullable;

/**
 * What carrying requests takes of a box: CPU, which its apps then lack, and places. It is all free until {@link #charge} is called.
 * journal/waiting-at-the-edge.md has the measurements.
 */
public final class ModelRelay {
    /** To read a request and write an answer, which is all that a refusal costs. */
    private static final Duration READING = Spans.ofSeconds(200e-6);

    /** To pass it to an app as well. */
    private static final Duration PASSING_ON = Spans.ofSeconds(450e-6);

    /** An edge needs a connection for each request that it has open, and keeps it. */
    private static final Duration HANDSHAKE = Duration.ofMillis(3);

    /** Three edges of one thread make so many at once. Further requests wait there for a connection to come free. */
    private static final int MOST_DIALS = 48;

    /** Its {@code --max-requests}. */
    private static final int PLACES = 875;

    private final Hardware hardware;
    private final Map<AppId, Integer> placesByApp = new HashMap<>();
    private final Queue<Runnable> awaitingConnections = new ArrayDeque<>();
    private Hardware.@Nullable Share share;
    private int placesTaken;
    private int idleConnections;
    private int dials;
    private long requests;

    ModelRelay(Hardware hardware) {
        this.hardware = hardware;
    }

    /** Call it while the box has no request. */
    public void charge() {
        share = hardware.openForAgent();
    }

    /** How many edges have sent since then, whatever became of them. */
    public long requests() {
        return requests;
    }

    void read(Runnable then) {
        if (share == null) {
            then.run();
            return;
        }
        requests++;
        awaitingConnections.add(then);
        connect(share);
    }

    private void connect(Hardware.Share agent) {
        for (; idleConnections > 0 && !awaitingConnections.isEmpty(); idleConnections--) {
            agent.compute(READING, awaitingConnections.remove());
        }
        for (; dials < Math.min(MOST_DIALS, awaitingConnections.size()); dials++) {
            agent.compute(HANDSHAKE, () -> {
                dials--;
                answered();
            });
        }
    }

    /** An app has answered. Its request keeps its place until the agent has come round to that. */
    void passOn(Scheduler traffic, Runnable then) {
        if (share == null) {
            then.run();
        } else {
            share.compute(PASSING_ON, () -> traffic.execute(then));
        }
    }

    void answered() {
        if (share != null) {
            idleConnections++;
            connect(share);
        }
    }

    /** As on a real box, an app gets in only while it has fewer requests than there are places left. */
    boolean takePlace(AppId app) {
        if (share != null && placesByApp.getOrDefault(app, 0) >= PLACES - placesTaken) {
            return false;
        }
        placesByApp.merge(app, 1, Integer::sum);
        placesTaken++;
        return true;
    }

    void releasePlace(AppId app) {
        placesByApp.merge(app, -1, Integer::sum);
        placesTaken--;
    }
}
