package lamplighter.cli.cluster;

import java.nio.file.Path;
import java.util.stream.Stream;
import lamplighter.cli.common.Converters;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.backup.AppRestore;
import lamplighter.operator.backup.Archive;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.backup.Restore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Replaces all that the bucket holds with a backup. It needs no 'init'.",
            "It checks the backup, fences every box as 'recover' does, and loads it. Nothing is served meanwhile;"
                    + " then the boxes rejoin by themselves. If it is interrupted, run it again.",
            "In another bucket than the backup's, it refuses while the backup's fleet runs, and otherwise halts that fleet."
        },
        footer = "%nExample:%n  lamplighter restore /backups/monday --bucket s3://fleet")
public final class RestoreCommand extends RecoveringCommand {
    @Parameters(paramLabel = "DIR", description = "A folder that 'lamplighter backup' wrote.")
    private Path folder;

    @Option(
            names = "--app",
            paramLabel = "APP",
            converter = Converters.App.class,
            description =
                    "Only restores this app, with its hostnames, definition, state and volume, even if it was deleted. The fleet runs on.")
    private @Nullable String app;

    @Option(
            names = "--as",
            paramLabel = "NAME",
            converter = Converters.App.class,
            description = "With --app: a new name for a deleted app, if another has taken its own.")
    private @Nullable String newName;

    @Option(
            names = "--lost-only",
            description = "Only gives the apps whose state is lost the state that the backup has. The fleet runs on.")
    private boolean lostOnly;

    @Option(
            names = "--rehearsal",
            description =
                    "Makes a copy in an empty bucket while the backup's fleet runs on. Its boxes run only containers, which can reach nothing.")
    private boolean rehearsal;

    @Option(
            names = "--source-is-gone",
            description =
                    "Your word that the backup's fleet runs in no other bucket, for a restore that cannot prove it.")
    private boolean sourceIsGone;

    @Option(
            names = "--skip-key-check",
            description = "Restores even if the boxes seem to lack a key that the backup's secrets need.")
    private boolean skipKeyCheck;

    @Override
    protected int run() {
        if (Stream.of(lostOnly, rehearsal, sourceIsGone).filter(given -> given).count() > 1) {
            throw wrongUsage("give only one of --lost-only, --rehearsal and --source-is-gone");
        }
        if (app == null ? newName != null : lostOnly || rehearsal) {
            throw wrongUsage("--as needs --app, which goes with neither --lost-only nor --rehearsal");
        }
        if ((noneCutOff || waitForRides) && (lostOnly || app != null)) {
            throw wrongUsage(
                    "--app and --lost-only fence no box, so they take neither --none-cut-off nor --wait-for-rides");
        }
        Purpose purpose = rehearsal ? Purpose.REHEARSAL : sourceIsGone ? Purpose.SOURCE_IS_GONE : Purpose.UNSTATED;
        var archive = FolderArchive.open(folder);
        if (lostOnly) {
            return restoreLost(archive);
        } else if (app != null) {
            return restoreApp(archive, app);
        }
        Restore restore = Restore.of(archive, progress()).checkingKeys(!skipKeyCheck);
        progress().clear();
        prepareBucket();
        Restore.Result result = await(context -> restore.into(config().bucket(), node().buckets(), purpose)
                .run(forVolumes(context), riders(), progress()));
        report(
                rehearsal ? "Made a rehearsal of" : "Restored",
                result.recovery(),
                "the backup began at %s, and lacks later commits and changes to hostnames".formatted(result.at())
                        + (result.keys().isEmpty()
                                ? ""
                                : "; boxes need these keys for its secrets: " + Words.some(result.keys()))
                        + (result.orphans() == 0
                                ? ""
                                : "; %s that it has no record of stay in the bucket: see 'lamplighter volumes orphans'"
                                        .formatted(Words.count(result.orphans(), "volume")))
                        + (result.leftBuckets().isEmpty()
                                ? ""
                                : "; its volumes are now in this cluster's own bucket, and those in %s were left alone"
                                        .formatted(Words.some(result.leftBuckets()))));
        return 0;
    }

    private int restoreApp(Archive archive, String name) {
        var restore = new AppRestore(archive, name, progress());
        AppRestore.Result result = operate(operator ->
                restore.run(forVolumes(operator.context()), operator.changes(), newName, sourceIsGone, !skipKeyCheck));
        var json = VolumeJson.replaced(result.app(), result.undo())
                .put("taken", result.at().toString());
        result.hostnames().forEach(json.putArray("hostnames")::add);
        result.skipped().forEach(json.putArray("skipped_hostnames")::add);
        report(
                json,
                "Restored %s as it was at %s, with %s.%s%s%s"
                        .formatted(
                                result.app(),
                                result.at(),
                                Words.count(result.hostnames().size(), "hostname"),
                                result.undo() == null
                                        ? ""
                                        : " The snapshot " + result.undo() + " has the volume from before.",
                                result.earlierUndo() == null
                                        ? ""
                                        : " The app had been restored already, and " + result.earlierUndo()
                                                + " has the volume from before that.",
                                result.skipped().isEmpty()
                                        ? ""
                                        : " These are now another app's, and stay so: " + Words.some(result.skipped())
                                                + "."));
        return 0;
    }

    private int restoreLost(Archive archive) {
        LostStateRestore.Result result = await(context -> LostStateRestore.run(context, archive, progress()));
        var json = object().put("taken", result.at().toString());
        result.restored().forEach(json.putArray("restored_apps")::add);
        result.stillLost().forEach(json.putArray("lost_apps")::add);
        result.undefined().forEach(json.putArray("undefined_apps")::add);
        report(
                json,
                "Restored the state of %s, as it was at %s.%s%s"
                        .formatted(
                                Words.count(result.restored().size(), "app"),
                                result.at(),
                                result.stillLost().isEmpty()
                                        ? ""
                                        : " The backup has none for: " + Words.some(result.stillLost()) + ".",
                                result.undefined().isEmpty()
                                        ? ""
                                        : " It has no definition for these, which stay refused until 'apps set': "
                                                + Words.some(result.undefined()) + "."));
        return result.stillLost().isEmpty() && result.undefined().isEmpty() ? 0 : 1;
    }
}
