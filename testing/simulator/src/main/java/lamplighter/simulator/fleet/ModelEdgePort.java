package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.routing.ControlPlane;
import lamplighter.simulator.kernel.VirtualProcess;

/** One process's {@code --box-listen}. A dial waits for the box's control connection, and then for its call-back. */
final class ModelEdgePort {
    private final class Call {
        final Agent box;
        final Runnable answered;

        Call(Agent box, Runnable answered) {
            this.box = box;
            this.answered = answered;
        }

        void askOn(ModelDialer.Control control) {
            control.askForCallBack(() -> {
                if (calls.remove(this)) {
                    answered.run();
                }
            });
        }
    }

    final VirtualProcess process;
    final String key;
    private final ControlPlane plane;
    private final Map<Agent, ModelDialer.Control> controls = new HashMap<>();
    private final List<Call> calls = new ArrayList<>();

    /** The boxes to which the edge is taken to have an idle connection for requests. */
    private final Set<Agent> pooled = new HashSet<>();

    ModelEdgePort(VirtualProcess process, String key, ControlPlane plane) {
        this.process = process;
        this.key = key;
        this.plane = plane;
    }

    /** Runs one of the two tasks. */
    void callBack(Agent box, Duration timeout, Runnable answered, Runnable timedOut) {
        var call = new Call(box, answered);
        calls.add(call);
        process.after(timeout, () -> {
            if (calls.remove(call)) {
                timedOut.run();
            }
        });
        ModelDialer.Control control = controls.get(box);
        if (control != null) {
            call.askOn(control);
        }
    }

    /** As {@link #callBack}, unless a request has had one since the box last connected, and the box could still make one. */
    void connectionFor(Agent box, boolean takesNone, Duration timeout, Runnable ready, Runnable timedOut) {
        if (pooled.contains(box) && !takesNone) {
            ready.run();
            return;
        }
        callBack(
                box,
                timeout,
                () -> {
                    pooled.add(box);
                    ready.run();
                },
                timedOut);
    }

    boolean isPublished() {
        return plane.isPublished();
    }

    long edgeAddresses() {
        return plane.edgeAddresses();
    }

    void opened(Agent box, ModelDialer.Control control) {
        controls.put(box, control);
        pooled.remove(box);
        calls.stream().filter(call -> call.box.equals(box)).forEach(call -> call.askOn(control));
    }

    void closed(Agent box, ModelDialer.Control control) {
        controls.remove(box, control);
    }
}
