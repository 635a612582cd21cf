package lamplighter.cli.hosts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import lamplighter.cli.common.Converters;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.operator.status.Listing;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        description = "Lists hostnames with their apps and boxes.",
        footer = "%nExample:%n  lamplighter hosts list --dark")
final class ListCommand extends ReportingCommand {
    @Option(
            names = "--box",
            paramLabel = "NAME",
            converter = Converters.Box.class,
            description = "Only those that this box serves.")
    private @Nullable String box;

    @Option(names = "--dark", description = "Only those without a live owner.")
    private boolean dark;

    @Override
    protected int run() throws IOException {
        if (dark && box != null) {
            throw wrongUsage("a dark hostname has no box, so give --dark or --box, not both");
        }
        Listing listing = await(context -> Listing.read(
                context,
                entry -> dark ? entry.whyDark() != null : box == null || box.equals(boxOf(entry)),
                progress()));
        if (box != null
                && listing.boxes().stream().noneMatch(report -> report.name().equals(box))) {
            err().println("No box named " + box + " is running; see 'lamplighter boxes'.");
        }
        List<Listing.Entry> entries = listing.hostnames();
        if (wantsJson()) {
            printJsonList("hostnames", entries.stream().map(ListCommand::json));
        } else {
            new Table()
                    .row("HOSTNAME", "APP", "BOX")
                    .print(
                            out(),
                            entries,
                            (table, entry) -> table.row(
                                    entry.row().name(),
                                    entry.row().app(),
                                    entry.whyDark() != null ? "dark: " + entry.whyDark() : boxOf(entry)));
        }
        return 0;
    }

    private static ObjectNode json(Listing.Entry entry) {
        ObjectNode json = object().put("hostname", entry.row().name())
                .put("app", entry.row().app())
                .put("slot", entry.row().slot())
                .put("box", boxOf(entry))
                .put("dark", entry.whyDark() != null);
        return entry.whyDark() == null ? json : json.put("why_dark", entry.whyDark());
    }

    private static @Nullable String boxOf(Listing.Entry entry) {
        Member server = entry.slotStatus().server();
        return server == null ? null : server.box();
    }
}
