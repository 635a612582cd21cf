package lamplighter.cli.fleet;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.node.Durations;
import lamplighter.node.operations.FleetJson;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.protocol.kernel.Context;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code drain} and {@code evict} share. */
abstract class EmptyingCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Option(
            names = "--timeout",
            paramLabel = "D",
            defaultValue = "5m",
            converter = Durations.Converter.class,
            description = "How long to wait for the hostnames to move (default: ${DEFAULT-VALUE}).")
    private Duration timeout;

    abstract DrainTarget target();

    /** Completes with the number of slots that moved. */
    abstract CompletableFuture<Integer> empty(Context context, DrainTarget target, Duration limit);

    @Override
    protected final int run() {
        DrainTarget target = target();
        int moved = await(context -> empty(context, target, timeout));
        report(
                FleetJson.drained(target, moved),
                "%s empty: %s moved. That holds until 'lamplighter undrain %s', unless no other box is left."
                        .formatted(target.is(), Words.count(moved, "slot"), target.arguments()));
        return 0;
    }
}
