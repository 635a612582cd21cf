package lamplighter.cli.cluster;

import java.util.ArrayList;
import java.util.Optional;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.node.doctor.StoreCheck;
import lamplighter.operator.Session;
import lamplighter.operator.fleet.FormatRaise;
import lamplighter.operator.migration.Upgrade;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = {
            "Raises the bucket's format to this release's. If it is interrupted, run it again.",
            "From format 3 nothing stops. It refuses, and names them, while some nodes do not know format 4.",
            "From format 1 or 2 it converts the bucket, which stops the old nodes for good, and takes about half a minute."
                    + " Nodes of this release wait for it, and then serve."
        },
        footer = "%nExample:%n  lamplighter cluster upgrade --dry-run --bucket s3://fleet")
final class UpgradeCommand extends ReportingCommand {
    @Option(names = "--dry-run", description = "Reads everything, says what would come of it, and writes nothing.")
    private boolean dryRun;

    @Option(
            names = "--none-cut-off",
            description = "Your word that no box is riding out an outage: every site is off, or reaches the bucket.")
    private boolean noneCutOff;

    @Override
    protected int run() {
        Context whole = node().wholeBucket();
        // No node of this release would start on such a store, so the old ones must not be stopped.
        await(_ -> Session.once(whole, session -> StoreCheck.ofEdge(session.context(), node().bucketAdmin()::isMinio)))
                .ifPresent(objection -> {
                    throw new IllegalStateException(objection);
                });
        Optional<Upgrade.Result> converted =
                await(_ -> dryRun ? Upgrade.dryRun(whole, progress()) : Upgrade.run(whole, noneCutOff, progress()));

        boolean raises = converted.isPresent() || await(dryRun ? FormatRaise::dryRun : FormatRaise::run);

        var json = object().put("format", Format.NEWEST).put("raised", raises && !dryRun);
        converted.ifPresent(result -> {
            json.put("hostnames", result.hostnames()).put("apps", result.apps());
            result.notes().forEach(json.putArray("notes")::add);
            result.lostApps().forEach(json.putArray("lost_apps")::add);
        });
        report(
                json,
                converted
                        .map(this::text)
                        .orElse("The bucket %s format %d."
                                .formatted(
                                        !raises ? "already has" : dryRun ? "would have" : "now has", Format.NEWEST)));
        return 0;
    }

    private String text(Upgrade.Result result) {
        var lines = new ArrayList<String>();
        lines.add("The bucket %s format %d, with %s and %s."
                .formatted(
                        dryRun ? "would have" : "now has",
                        Format.NEWEST,
                        Words.count(result.hostnames(), "hostname"),
                        Words.count(result.apps(), "app")));
        result.notes().forEach(note -> lines.add("Note: " + note + "."));
        if (!result.lostApps().isEmpty()) {
            lines.add(
                    "The bucket has lost the state of these apps, which are refused until 'restore --lost-only' or 'apps confirm-lost': "
                            + Words.some(result.lostApps()) + ".");
        }
        return String.join("\n", lines);
    }
}
