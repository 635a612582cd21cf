package lamplighter.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.node.operations.ClusterJson;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.roster.Roster;
import picocli.CommandLine.Command;

@Command(
        name = "show",
        description = "Shows the cluster's identity and settings.",
        footer = "%nExample:%n  lamplighter cluster show --json")
final class ShowClusterCommand extends ReportingCommand {
    @Override
    protected int run() {
        ClusterSettings.View view = await(ClusterSettings::show);
        Roster roster = view.roster();
        ObjectNode json = ClusterJson.of(view);
        var table = new Table()
                .row(
                        "Cluster",
                        "%s in %s, format %d%s"
                                .formatted(
                                        view.id(),
                                        location(),
                                        roster.format(),
                                        roster.settings().rehearsal() ? "; a rehearsal, whose apps reach nothing" : ""))
                .row(
                        "Versions",
                        "epoch %d, catalog %d, generation floor %d"
                                .formatted(roster.epoch(), view.catalog().version(), roster.floor()));
        Map<String, String> remarks = Map.of(
                "lease",
                roster.settings().leaseMillis() == 0
                        ? " (now " + Quantities.format(roster.timings().lease()) + ")"
                        : "",
                "budget",
                " requests a second",
                "slots",
                " (" + roster.slots() + " in use)");
        json.path("settings")
                .forEachEntry((key, value) -> table.row(key, value.asText("none") + remarks.getOrDefault(key, "")));
        report(json, table);
        return 0;
    }
}
