package lamplighter.cli.hosts;

import lamplighter.cli.common.Converters;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.state.catalog.HostRow;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "show",
        description = "Says who serves a hostname, or why it is dark and since when, and why it last moved.",
        footer = "%nExample:%n  lamplighter hosts show shop.example.com")
final class ShowCommand extends ReportingCommand {
    @Parameters(
            paramLabel = "HOSTNAME",
            converter = Converters.Host.class,
            description = "A name, also one that a wildcard covers.")
    private String hostname;

    @Override
    protected int run() {
        AppReport report = await(context -> AppReport.ofHostname(context, hostname));
        HostRow row = report.hosts().getFirst();

        var table = new Table().row("Hostname", hostname);
        if (!row.name().equals(hostname)) {

            table.row("Wildcard", row.name());
        }
        report(AppJson.hostname(hostname, report), new Ownership(report).addTo(table.row("App", row.app())));
        return 0;
    }
}
