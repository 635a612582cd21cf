package lamplighter.cli.fleet;

import lamplighter.cli.common.Converters;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.protocol.operator.fleet.Draining;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "undrain",
        description = "Lets a drained or evicted box take hostnames again.",
        footer = "%nExample:%n  lamplighter undrain box-17")
public final class UndrainCommand extends ReportingCommand {
    @Parameters(paramLabel = "BOX", converter = Converters.Box.class, description = "The box's name.")
    private String box;

    @Override
    protected int run() {
        boolean was = await(context -> Draining.undrain(context, box));
        report(
                object().put("box", box).put("was_drained", was),
                box + (was ? " may take hostnames again." : " was not drained."));
        return 0;
    }
}
