package lamplighter.cli.hosts;

import java.io.IOException;
import java.util.List;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.state.catalog.AppRow;
import picocli.CommandLine.Command;

@Command(
        name = "list",
        description = "Lists every app, with its id.",
        footer = "%nExample:%n  lamplighter apps list --json")
final class ListAppsCommand extends ReportingCommand {
    @Override
    protected int run() throws IOException {
        List<AppRow> apps = await(Listing::apps);
        if (wantsJson()) {
            printJsonList("apps", apps.stream().map(AppJson::listed));
        } else {
            new Table().row("APP", "ID").print(out(), apps, (table, app) -> table.row(app.name(), app.id()));
        }
        return 0;
    }
}
