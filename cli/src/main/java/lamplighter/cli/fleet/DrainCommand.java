package lamplighter.cli.fleet;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.fleet.Draining;
import lamplighter.protocol.kernel.Context;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drain",
        description =
                "Hands the hostnames of some boxes or of a pool to the others, and waits for that. Holds across restarts until undrain.",
        footer = "%nExample:%n  lamplighter drain box-17 box-18%n  lamplighter drain --pool old")
public final class DrainCommand extends EmptyingCommand {
    @Mixin
    private TargetOptions options;

    @Option(
            names = "--force",
            description = "If not all the apps in use would fit on the other boxes, moves those that do.")
    private boolean force;

    @Override
    DrainTarget target() {
        return options.target();
    }

    @Override
    CompletableFuture<Integer> empty(Context context, DrainTarget target, Duration limit) {
        return Draining.drain(context, target, force, limit, progress());
    }
}
