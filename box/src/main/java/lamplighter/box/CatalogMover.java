package lamplighter.box;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.apps.OperatorMover;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.binding.Order;
import org.jspecify.annotations.Nullable;

/** Moves apps in the {@link SideContext}. */
final class CatalogMover implements Mover {
    private final Context side;
    private @Nullable Mover mover;

    CatalogMover(Context side) {
        this.side = side;
    }

    @Override
    public CompletableFuture<Boolean> moveOut(AppRef app, int slot, @Nullable String toBox, boolean urgent) {
        return aside(shared -> shared.moveOut(app, slot, toBox, urgent));
    }

    @Override
    public CompletableFuture<Void> moveToDeploy(Order.Deploy order, Definition version) {
        return aside(shared -> shared.moveToDeploy(order, version));
    }

    @Override
    public CompletableFuture<Void> steer(AppRef app, Constraint constraint) {
        return aside(shared -> shared.steer(app, constraint));
    }

    private <T> CompletableFuture<T> aside(Function<Mover, CompletableFuture<T>> move) {
        return CompletableFuture.supplyAsync(this::mover, side.scheduler()).thenComposeAsync(move, side.scheduler());
    }

    private Mover mover() {
        if (mover == null) {
            mover = new OperatorMover(side);
        }
        return mover;
    }
}
