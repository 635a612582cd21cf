package lamplighter.cli.hosts;

import picocli.CommandLine.Command;

@Command(
        name = "apps",
        description = "Defines, deploys, shows, moves and deletes apps.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            CreateAppCommand.class,
            SetAppCommand.class,
            DeployCommand.class,
            RollbackCommand.class,
            ListAppsCommand.class,
            ShowAppCommand.class,
            LogsCommand.class,
            TopAppsCommand.class,
            ExecCommand.class,
            RestartAppCommand.class,
            SuspendAppCommand.class,
            ResumeAppCommand.class,
            MoveAppCommand.class,
            DeleteAppCommand.class,
            ConfirmLostCommand.class
        })
public final class AppsCommand {}
