package lamplighter.simulator.fleet;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Context;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/** One run of an operator's command, on a machine of its own, so that it can be paused, cut off or interrupted. */
public final class Command extends Machine {
    /** How it ended. */
    public enum Exit {
        COMMAND_DONE,
        COMMAND_REFUSED,
        COMMAND_INTERRUPTED
    }

    private final VirtualProcess process;
    private String refusal = "";
    private final CompletableFuture<Exit> exit = new CompletableFuture<>();

    Command(SimulatedFleet fleet, String name, String line, BiFunction<Command, Context, CompletableFuture<?>> action) {
        super(fleet, name, "");
        this.process = spawn(name);
        world.trace(name, () -> "runs: lamplighter " + line);
        process.execute(() -> {
            var _ = action.apply(this, contextOf(process))
                    .whenComplete((_, failure) -> process.execute(() -> {
                        if (failure == null) {
                            end(Exit.COMMAND_DONE, "");
                        } else {
                            fail(failure instanceof CompletionException wrapper ? wrapper.getCause() : failure, line);
                        }
                    }));
        });
    }

    @Override
    public VirtualProcess process() {
        return process;
    }

    @Override
    public void kill() {
        end(Exit.COMMAND_INTERRUPTED, "");
    }

    public boolean isOver() {
        return exit.isDone();
    }

    public boolean succeeded() {
        return exit.getNow(Exit.COMMAND_INTERRUPTED) == Exit.COMMAND_DONE;
    }

    public boolean wasRefusedWith(String words) {
        return refusal.contains(words);
    }

    public void then(Consumer<Boolean> succeeded) {
        var _ = exit.thenRun(() -> world.timeline().at(world.now(), () -> succeeded.accept(succeeded())));
    }

    @Override
    void launch() {
        throw new UnsupportedOperationException("a command runs once");
    }

    private void fail(@Nullable Throwable cause, String line) {
        if (!(cause instanceof OperatorException)) {
            throw new IllegalStateException("'" + line + "' crashed", cause);
        }
        refusal = ": " + cause.getMessage();
        end(Exit.COMMAND_REFUSED, refusal);
    }

    private void end(Exit how, String detail) {
        process.kill();
        if (!exit.isDone()) {
            world.counters().add(how);
            world.trace(name(), () -> how + detail);
            exit.complete(how);
        }
    }
}
