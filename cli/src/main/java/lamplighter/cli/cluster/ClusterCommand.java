package lamplighter.cli.cluster;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Shows and changes the cluster's settings, format and bucket.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ShowClusterCommand.class, SetCommand.class, UpgradeCommand.class, MoveCommand.class})
public final class ClusterCommand {}
