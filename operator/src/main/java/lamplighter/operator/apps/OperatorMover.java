package lamplighter.operator.apps;

import java.util.concurrent.CompletableFuture;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Order;
import org.jspecify.annotations.Nullable;

/** Moves apps for a box or a warden, by the operator's own steps. Use it on the context's thread. Its moves share their writes. */
public final class OperatorMover implements Mover {
    private final Context context;
    private final HostChanges changes;

    public OperatorMover(Context context) {
        this.context = context;
        changes = new HostChanges(context);
    }

    @Override
    public CompletableFuture<Boolean> moveOut(AppRef app, int slot, @Nullable String toBox, boolean urgent) {
        return AppMove.outOf(context, changes, app, slot, toBox, urgent);
    }

    @Override
    public CompletableFuture<Void> moveToDeploy(Order.Deploy order, Definition version) {
        return DeployMove.run(context, changes, order, version);
    }

    @Override
    public CompletableFuture<Void> steer(AppRef app, Constraint constraint) {
        return ClassMove.steer(context, changes, app, constraint).thenAccept(_ -> {});
    }
}
