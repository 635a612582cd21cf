package lamplighter.cli.cluster;

import java.util.List;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.Pairs;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.node.Node;
import lamplighter.node.operations.SettingsEdit;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.s3.Location;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "set",
        description = "Changes settings. A running fleet follows within seconds.",
        footer = {
            "%nKeys:",
            "  lease=D|auto      2s to 20s. Shorter fails over sooner; longer rides out longer outages of the bucket.",
            "  budget=N          The requests a second that the bucket takes before it throttles.",
            "  rebalance=on|off  Whether hostnames move to even out the load.",
            "  witness=on|off    Whether edges witness leases: faster failover, at the price of trusting the edges.",
            "  witness-lease=D   The least short lease of a witnessed box, 500ms to 10s. A longer pause is a death.",
            "  ride-out=D|on|off For how long witnessed boxes serve reads without the bucket. On is 24h.",
            "  orphan-wait=D     0s to 60s. How long edges hold a request for a hostname whose box is known dead.",
            "  retry-reads=on|off  Whether a GET or HEAD that a dead box left unanswered goes to the next owner.",
            "  secret-key=age1...  The public key that new secrets are sealed to; see 'lamplighter secrets keygen'.",
            "  volume-bucket=URL   Where new volumes go, at the same endpoint. Empty for the cluster's own bucket.",
            "  slots=N           How many objects the apps are spread over. Raising it moves apps; only a budget can lower it.",
            "%nExample:%n  lamplighter cluster set lease=12s rebalance=off"
        })
final class SetCommand extends ReportingCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Parameters(arity = "1..*", paramLabel = "KEY=VALUE", description = "One of the keys below.")
    private List<String> pairs;

    @Override
    protected int run() {
        SettingsEdit edit = usable(() -> new SettingsEdit(Pairs.parse(pairs)));
        edit.volumeBucket().ifPresent(this::createForVolumes);
        SettingsEdit.Applied applied = operate(edit::apply);
        applied.notes().forEach(out()::println);
        applied.warnings().forEach(why -> err().println("Warning: " + why + "."));
        out().println("Set " + String.join(" ", pairs) + ".");

        return 0;
    }

    private void createForVolumes(Location bucket) {
        if (bucket.service() != location().service()) {
            throw wrongUsage("volume-bucket must be at the same store as " + location());
        }
        try (Node there = node().another(
                        new BucketAddress(bucket.toString(), config().bucket().endpoint()))) {
            createBucket(there, bucket);
        }
    }
}
