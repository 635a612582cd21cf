package lamplighter.cli.fleet;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.cli.common.Converters;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.fleet.Draining;
import lamplighter.protocol.kernel.Context;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "evict",
        description = "Drains a box that will not cooperate, by barring its beats and waiting out its lease.",
        footer = "%nExample:%n  lamplighter evict box-17")
public final class EvictCommand extends EmptyingCommand {
    @Parameters(paramLabel = "BOX", converter = Converters.Box.class, description = "The box's name.")
    private String box;

    @Override
    DrainTarget target() {
        return DrainTarget.boxes(List.of(box));
    }

    @Override
    CompletableFuture<Integer> empty(Context context, DrainTarget target, Duration limit) {
        return Draining.evict(context, box, limit, progress());
    }
}
