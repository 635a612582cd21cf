package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code hosts add} and {@code hosts import} share. */
abstract class AddingCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Option(names = "--replace", description = "Takes a hostname from the app that has it.")
    boolean replace;

    @Option(
            names = "--create-app",
            description =
                    "Makes an app that is named and does not exist, even if the hostname is another app's, or no box could run it yet.")
    boolean createApp;

    @Option(names = "--dry-run", description = "Checks everything, and writes nothing.")
    private boolean dryRun;

    /** See {@link HostChanges#addPart}. */
    final HostChanges.Added add(
            List<Assignment> whole, List<Assignment> assignments, Permits permits, boolean onlyCheck) {
        return dryRun || onlyCheck
                ? await(context -> new HostChanges(context).preview(assignments, permits))
                : change(changes -> changes.addPart(whole, assignments, permits, progress()));
    }

    final ObjectNode json(HostChanges.Added result) {
        return AppJson.added(result, dryRun);
    }

    final String text(HostChanges.Added result) {
        return (dryRun ? "Would add " : "Added ")
                + Words.count(result.added(), "hostname")
                + (result.moved() == 0
                        ? ""
                        : (dryRun ? " and move " : " and moved ") + Words.number(result.moved()) + " to another app")
                + (result.unchanged() == 0 ? "." : "; " + Words.number(result.unchanged()) + " already there.");
    }
}
