package lamplighter.cli.cluster;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Shows and changes the cluster's settings.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ShowClusterCommand.class, SetCommand.class})
public final class ClusterCommand {}
