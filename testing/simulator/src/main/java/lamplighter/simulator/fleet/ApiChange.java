package lamplighter.simulator.fleet;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;

/** A change that either a command or an edge can make. */
public sealed interface ApiChange permits HostCommand, DefinitionCommand {
    /** Runs it in the machine's process. */
    CompletableFuture<?> run(Machine machine, Context context, HostChanges hosts, BooleanSupplier awaited);
}
