package lamplighter.cli.fleet;

import java.util.List;
import java.util.stream.Collectors;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.node.operations.FleetJson;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.fleet.Confirmation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-down",
        description = {
            "Says that boxes which were lost with most of their witnesses are off, so that their apps may wake elsewhere.",
            "Only ride-out needs it, and 'status' names the boxes. If one is only cut off, two copies of its apps run."
        },
        footer = "%nExample:%n  lamplighter confirm-down box-17:5f0c2e9a41d7b863 box-18:c41e07b2d95a3f68")
public final class ConfirmDownCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Parameters(paramLabel = "BOX:INCARNATION", arity = "1..*", description = "As 'status' prints them.")
    private List<String> names;

    @Override
    protected int run() {
        List<BoxIncarnation> down =
                usable(() -> names.stream().map(BoxIncarnation::parse).toList());
        List<BoxIncarnation> confirmed = await(context -> Confirmation.confirmDown(context, down));
        report(
                FleetJson.confirmedDown(confirmed),
                down.stream()
                        .map(named -> confirmed.contains(named)
                                ? "The apps of " + named.box() + " may wake."
                                : "Nothing waits for " + named + ".")
                        .collect(Collectors.joining(System.lineSeparator())));
        return 0;
    }
}
