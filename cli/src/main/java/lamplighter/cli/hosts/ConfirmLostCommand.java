package lamplighter.cli.hosts;

import java.util.ArrayList;
import java.util.List;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.apps.AppConditions;
import lamplighter.protocol.state.catalog.AppName;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-lost",
        description = {
            "Lets apps whose state the bucket has lost start empty. Until then they are refused.",
            "One whose definition is lost too stays refused until 'apps set' gives it a whole new one.",
            "It never touches state that is not lost. To give them a backup's state instead, see 'restore --lost-only'."
        },
        footer = "%nExample:%n  lamplighter apps confirm-lost shop blog")
final class ConfirmLostCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Parameters(paramLabel = "APP", description = "The apps' names.")
    private List<String> apps = new ArrayList<>();

    @Option(names = "--all", description = "Every app that 'status' names as lost.")
    private boolean all;

    @Override
    protected int run() {
        if (all && !apps.isEmpty()) {
            throw wrongUsage("name some apps or give --all, not both");
        }
        List<String> names = usable(() -> apps.stream().map(AppName::check).toList());
        List<String> confirmed = await(context -> AppConditions.confirmLost(context, all ? null : names));
        report(
                AppJson.confirmedLost(confirmed),
                confirmed.isEmpty()
                        ? "Nothing was changed: no app was named whose state is lost. 'lamplighter status' names any that are."
                        : "%s may start empty now: %s. Any that has lost its definition waits for 'lamplighter apps set'."
                                .formatted(Words.count(confirmed.size(), "app"), Words.some(confirmed)));
        return 0;
    }
}
