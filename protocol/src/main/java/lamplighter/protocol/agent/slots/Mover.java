package lamplighter.protocol.agent.slots;

import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Order;
import org.jspecify.annotations.Nullable;

/** Moves one app out of its slot, as an operator would. Its futures may complete on any thread. */
public interface Mover {
    /**
     * Into a slot that is set apart for it. Completes with false if the app has its slot to itself, and nothing was done.
     *
     * @param toBox null to leave the choice to the wardens
     * @param urgent whether a request that outlasts the drain timeout is cut, rather than the move called off
     */
    CompletableFuture<Boolean> moveOut(AppRef app, int slot, @Nullable String toBox, boolean urgent);

    /** To a box on which that version may run, once that box has prepared it. The deploy goes on there. */
    CompletableFuture<Void> moveToDeploy(Order.Deploy order, Definition version);

    /** Into a slot that has the constraint. */
    CompletableFuture<Void> steer(AppRef app, Constraint constraint);
}
