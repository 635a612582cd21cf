package lamplighter.cli.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.time.Clock;
import java.util.Objects;
import lamplighter.cli.common.Words;
import lamplighter.node.BucketOptions;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.operator.move.ClusterMove;
import lamplighter.operator.move.Transfer;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "move",
        description = {
            "Moves the cluster to another bucket, while it serves.",
            "The target must be empty, and the nodes' credentials must open it. Running nodes follow with no restart, and the"
                    + " old bucket is fenced for good. If it is interrupted, run it again."
        },
        footer = "%nExample:%n  lamplighter cluster move --bucket s3://fleet --to s3://new-fleet")
final class MoveCommand extends FoundingCommand {
    @Option(
            names = "--to",
            required = true,
            paramLabel = "URL",
            converter = BucketOptions.LocationConverter.class,
            description = "The new bucket, written as for --bucket.")
    private Location to;

    @Option(
            names = "--to-endpoint",
            paramLabel = "URL",
            converter = BucketOptions.EndpointConverter.class,
            description = "Its store's address. By default that of the old bucket, if both are s3:// or both az://.")
    private @Nullable URI toEndpoint;

    @Override
    protected int run() {
        StoreConfig source = config();
        URI endpoint = toEndpoint == null && to.service() == location().service() ? source.endpoint() : toEndpoint;
        var address = new BucketAddress(to.toString(), Objects.toString(endpoint, null));
        StoreConfig target = usable(() -> source.at(address, System.getenv()));
        if (to.bucket().equals(location().bucket())
                && Objects.equals(target.endpoint(), source.endpoint())
                && to.prefix().startsWith(location().prefix())
                && Transfer.takes(to.prefix().substring(location().prefix().length()))) {
            throw wrongUsage(to + " lies among the cluster's own objects; choose another prefix");
        }

        var move = await(context -> completedFuture(new ClusterMove(
                node().wholeBucket().sentBy(context.sender()),
                node().buckets(),
                source.bucket(),
                address,
                progress())));
        if (!await(_ -> move.hasBegun())) {
            try (var examiner = new Node(Role.CLI, "move", target, Clock.systemUTC())) {
                prepare(examiner, to);
            }
        }
        ClusterMove.Result result = await(_ -> move.run());

        var json = object().put("bucket", address.bucket())
                .put("endpoint", address.endpoint())
                .put("objects", result.objects());
        result.silent().forEach(json.putArray("silent")::add);
        String text = "The cluster has moved. Give commands, and each node's next start: " + address.flags()
                + "\nKeep the old bucket until every node has logged bucket_moved or been stopped."
                + "\nMake a new backup: earlier ones name the old bucket as their own.";
        report(
                json,
                result.silent().isEmpty()
                        ? text
                        : text
                                + "\nThese did not answer, and need the old bucket to find the new one if they still run: "
                                + Words.some(result.silent()) + ".");
        return 0;
    }
}
