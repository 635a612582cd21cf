package lamplighter.cli.hosts;

import picocli.CommandLine.Command;

@Command(
        name = "apps",
        description = "Shows and deletes apps.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ShowAppCommand.class, DeleteAppCommand.class})
public final class AppsCommand {}
