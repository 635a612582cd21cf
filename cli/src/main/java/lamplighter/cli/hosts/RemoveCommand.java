package lamplighter.cli.hosts;

import java.util.List;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.protocol.state.catalog.Hostname;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        description = "Removes hostnames. Their apps keep their state.",
        footer = "%nExample:%n  lamplighter hosts remove shop.example.com")
final class RemoveCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Parameters(arity = "1..*", paramLabel = "HOSTNAME", description = "A name or a wildcard, as it was added.")
    private List<String> hostnames;

    @Override
    protected int run() {
        List<String> names =
                usable(() -> hostnames.stream().map(Hostname::normalise).toList());
        int removed = change(changes -> changes.remove(names, progress()));
        report(object().put("removed", removed), "Removed " + Words.count(removed, "hostname") + ".");
        return 0;
    }
}
