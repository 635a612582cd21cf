package lamplighter.cli.volumes;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.Converters;
import lamplighter.cli.common.OperatorCommand;
import lamplighter.node.archive.Listing;
import lamplighter.node.archive.Packing;
import lamplighter.node.archive.Spool;
import lamplighter.operator.volumes.Download;
import lamplighter.operator.volumes.Export;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Writes an app's volume to standard output, as a tar archive. The app runs on.",
            "The archive shows one moment, with every write that was confirmed before the command began."
        },
        footer = "%nExample:%n  lamplighter volumes export shop > shop.tar")
final class ExportVolumeCommand extends OperatorCommand {
    @Parameters(paramLabel = "APP", arity = "0..1", converter = Converters.App.class, description = "The app's name.")
    private @Nullable String app;

    @Option(names = "--orphan", paramLabel = "ID", description = "In place of APP, a volume that has no app.")
    private @Nullable String orphan;

    @Option(
            names = "--temp",
            paramLabel = "DIR",
            defaultValue = "${env:TMPDIR:-/tmp}",
            description = "Where the volume is kept until it is written (default: ${DEFAULT-VALUE}).")
    private Path temp;

    @Option(
            names = "--even-if-older",
            description = "Exports what is left of a volume that the bucket has taken back to an older version.")
    private boolean evenIfOlder;

    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Override
    protected int run() throws IOException {
        if ((app == null) == (orphan == null)) {
            throw wrongUsage("give either APP or --orphan");
        } else if (isOnATerminal()) {
            throw wrongUsage("send the archive to a file or a pipe, as in: lamplighter volumes export APP > FILE.tar");
        }
        try (var spool = new Spool(temp, "--temp")) {
            Export export = await(context -> app != null
                    ? Export.of(forVolumes(context), app, spool, evenIfOlder, progress())
                    : Export.ofOrphan(forVolumes(context), requireNonNull(orphan), spool, progress()));
            var out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
            new Packing(new Listing(export), spool, out, Download.Meter.showing("Writing", progress())).run();
        } finally {
            progress().clear();
        }
        return 0;
    }
}
