package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import lamplighter.cli.common.Converters;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.status.Traffic;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        description = "Lists the awake apps with the most requests, and how busy their boxes are.",
        footer = "%nExample:%n  lamplighter apps top --box box-17")
final class TopAppsCommand extends ReportingCommand {
    @Option(
            names = "--box",
            paramLabel = "NAME",
            converter = Converters.Box.class,
            description = "Only those on this box.")
    private @Nullable String box;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "20",
            description = "How many to list (default: ${DEFAULT-VALUE}).")
    private int limit;

    @Override
    protected int run() {
        if (limit < 1) {
            throw wrongUsage("--limit must be at least 1");
        }
        Traffic traffic = await(context -> Traffic.read(context, progress()));
        if (box != null
                && traffic.boxes().stream().noneMatch(report -> report.name().equals(box))) {
            err().println("No box named " + box + " is running; see 'lamplighter boxes'.");
        }
        ObjectNode json = AppJson.busiest(traffic, box, limit);
        var table = new Table().row("APP", "REQ/MIN", "OPEN", "SLOT", "BOX", "BOX REQ/MIN");
        for (JsonNode app : json.path("apps")) {
            table.row(
                    app.path("app").asText(),
                    Words.number(app.path("requests_per_minute").asLong()),
                    app.path("open_requests"),
                    app.path("slot"),
                    app.path("box").asText(),
                    Words.number(app.path("box_requests_per_minute").asLong()));
        }
        report(json, json.path("apps").isEmpty() ? "No box reports an awake app." : table);
        return 0;
    }
}
