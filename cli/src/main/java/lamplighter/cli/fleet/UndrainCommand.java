package lamplighter.cli.fleet;

import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.node.operations.FleetJson;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.operator.fleet.Draining;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "undrain",
        description = "Lets drained or evicted boxes, or a pool, take hostnames again.",
        footer = "%nExample:%n  lamplighter undrain box-17")
public final class UndrainCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Mixin
    private TargetOptions options;

    @Override
    protected int run() {
        DrainTarget target = options.target();
        boolean was = await(context -> Draining.undrain(context, target));
        report(
                FleetJson.undrained(target, was),
                was ? target.name() + " may take hostnames again." : target.is() + " not drained.");
        return 0;
    }
}
