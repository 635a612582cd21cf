package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import picocli.CommandLine.Option;

/** What {@code hosts add} and {@code hosts import} share. */
abstract class AddingCommand extends ReportingCommand {
    @Option(names = "--replace", description = "Takes a hostname from the app that has it.")
    private boolean replace;

    @Option(names = "--dry-run", description = "Checks everything, and writes nothing.")
    private boolean dryRun;

    /** See {@link Permits}. */
    final HostChanges.Added add(List<Assignment> assignments, boolean adopt, boolean startEmpty, boolean onlyCheck) {
        var permits = new Permits(replace, adopt, startEmpty);
        return dryRun || onlyCheck
                ? await(context -> new HostChanges(context).preview(assignments, permits))
                : change(changes -> changes.add(assignments, permits, progress()));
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
