package lamplighter.cli.volumes;

import java.io.BufferedInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.nio.file.Path;
import java.util.Optional;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.hosts.AppCommand;
import lamplighter.node.archive.ArchiveUpload;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.volumes.VolumeCommands;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "import",
        description = {
            "Replaces an app's volume with the tar archive on standard input, whole or not at all, and restarts the app.",
            "Members are named as in the container, without the leading slash. It takes a snapshot first, so that this can be undone."
        },
        footer = "%nExample:%n  tar -C /srv/shop -c data | lamplighter volumes import shop")
final class ImportVolumeCommand extends AppCommand {
    /** At 60 ms for a put, they fill a link of 8 Gbit/s. */
    private static final int PUTS_AT_ONCE = 64;

    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Option(
            names = "--allow-empty",
            description = "Accepts an archive with nothing in it, so that the app starts afresh.")
    private boolean allowEmpty;

    @Override
    protected int run() {
        if (isOnATerminal()) {
            throw wrongUsage("give the archive on standard input, as in: lamplighter volumes import APP < FILE.tar");
        }
        var in = new BufferedInputStream(new FileInputStream(FileDescriptor.in), 1 << 16);
        long known = Path.of("/dev/stdin").toFile().length();
        Optional<String> undo =
                operate(operator -> new VolumeCommands(forVolumes(operator.context()), operator.changes(), app)
                        .replace(definition -> new ArchiveUpload(
                                in,
                                definition,
                                allowEmpty,
                                PUTS_AT_ONCE,
                                operator.context().scheduler(),
                                read -> progress()
                                        .update(
                                                known > 0 ? "Importing, in MiB" : "Importing, in MiB of the quota",
                                                read >> 20,
                                                (known > 0 ? known : definition.volumeBytes()) >> 20))));
        report(
                VolumeJson.replaced(app, undo.orElse(null)),
                "Imported the volume of %s. %s"
                        .formatted(
                                app,
                                undo.map("To undo that, restore the snapshot %s."::formatted)
                                        .orElse("The one before it was lost.")));
        return 0;
    }
}
