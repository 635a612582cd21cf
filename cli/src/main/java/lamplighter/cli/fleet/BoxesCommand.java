package lamplighter.cli.fleet;

import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.FleetJson;
import lamplighter.operator.status.BoxList;
import lamplighter.operator.status.BoxReport;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.WitnessTerm;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
        name = "boxes",
        description = "Lists the boxes with their state, load, lease, version and labels.",
        footer = "%nExample:%n  lamplighter boxes")
public final class BoxesCommand extends ReportingCommand {
    @Override
    protected int run() {
        BoxList listing = await(context -> BoxList.read(context, progress()));
        Map<String, Long> hostnames = listing.hostnames();
        var table = new Table()
                .row(
                        "BOX",
                        "POOL",
                        "STATE",
                        "HOSTNAMES",
                        "SLOTS",
                        "AWAKE",
                        "MEMORY",
                        "CPU",
                        "WEIGHT",
                        "LAST BEAT",
                        "LEASE",
                        "UP",
                        "VERSION",
                        "ADDRESS",
                        "LABELS");
        for (BoxReport box : listing.boxes()) {
            long served = hostnames.getOrDefault(box.name(), 0L);

            Beat beat = box.beat();
            if (beat == null) {
                table.row(box.name(), null, box.state() + (box.drained() ? ", drained" : ""), served, null);
                continue;
            }
            Profile profile = beat.profile();
            Cost used = box.usage().total();
            table.row(
                    box.name(),
                    profile.pool(),
                    box.state(),
                    served,
                    beat.load().slots(),
                    used.apps(),
                    UseText.memory(used.resources(), box.capacity()),
                    UseText.cpu(used.resources(), box.capacity()),
                    profile.weight(),
                    Words.span(box.beatAge()) + " ago",
                    Quantities.format(beat.lease()) + witnessed(beat.witnesses()),
                    Words.span(Duration.ofMillis(beat.uptimeMillis())),
                    profile.version(),
                    profile.address(),
                    profile.labels().isEmpty()
                            ? null
                            : profile.labels().entrySet().stream()
                                    .map(label -> label.getKey() + "=" + label.getValue())
                                    .collect(Collectors.joining(",")));
        }
        report(FleetJson.boxes(listing.boxes(), hostnames), table);
        return 0;
    }

    private static String witnessed(@Nullable WitnessTerm term) {
        return term == null
                ? ""
                : ", witnessed " + Quantities.format(term.lease()) + " by "
                        + term.edges().size();
    }
}
