package lamplighter.cli.cluster;

import lamplighter.operator.recovery.Recovery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Makes a copied or damaged bucket safe again.",
            "It fences every box, waits out the longest lease, and raises every generation above any that was issued."
                    + " Nothing is served for about half a minute; then the boxes rejoin by themselves.",
            "An app whose state is lost is named, and refused until 'restore --lost-only' or 'apps confirm-lost'."
        },
        footer = "%nExample:%n  lamplighter recover --bucket s3://fleet")
public final class RecoverCommand extends RecoveringCommand {
    /** Generations must fit in 53 bits, with room to rise. */
    private static final long HIGHEST = 1L << 52;

    @Option(
            names = "--above",
            paramLabel = "N",
            description =
                    "A generation that your apps or their storage have seen. Give it if the store's clock may have gone back with its data.")
    private long above;

    @Override
    protected int run() {
        if (above < 0 || above > HIGHEST) {
            throw wrongUsage("--above must be from 0 to " + HIGHEST);
        }
        createBucket(node(), location());
        report(
                "Recovered",
                await(context -> Recovery.run(context, riders(), above, progress())),
                "if the bucket was restored from an older copy, the commits and the changes to hostnames"
                        + " made since then are lost too; it has forgotten them, so they cannot be listed");
        return 0;
    }
}
