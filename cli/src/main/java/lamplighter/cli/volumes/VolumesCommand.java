package lamplighter.cli.volumes;

import picocli.CommandLine.Command;

@Command(
        name = "volumes",
        description = "Looks after the folders that follow an app.",
        subcommands = {
            ShowVolumeCommand.class,
            SnapshotCommand.class,
            RestoreSnapshotCommand.class,
            ExportVolumeCommand.class,
            ImportVolumeCommand.class,
            OrphansCommand.class
        })
public final class VolumesCommand {}
