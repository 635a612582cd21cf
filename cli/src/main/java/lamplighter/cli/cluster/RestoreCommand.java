package lamplighter.cli.cluster;

import java.nio.file.Path;
import java.util.stream.Stream;
import lamplighter.cli.common.Words;
import lamplighter.operator.backup.Archive;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.backup.Restore;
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
                    "Your word that the backup's fleet has stopped for good, for a restore into another bucket that cannot prove it.")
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
        Purpose purpose = rehearsal ? Purpose.REHEARSAL : sourceIsGone ? Purpose.SOURCE_IS_GONE : Purpose.UNSTATED;
        var archive = FolderArchive.open(folder);
        if (lostOnly) {
            return restoreLost(archive);
        }
        Restore restore = Restore.of(archive, progress()).checkingKeys(!skipKeyCheck);
        progress().clear();
        prepareBucket();
        Restore.Result result = await(context ->
                restore.into(config().bucket(), node().buckets(), purpose).run(context, riders(), progress()));
        report(
                rehearsal ? "Made a rehearsal of" : "Restored",
                result.recovery(),
                "the backup began at %s, and lacks later commits and changes to hostnames".formatted(result.at())
                        + (result.keys().isEmpty()
                                ? ""
                                : "; boxes need these keys for its secrets: " + Words.some(result.keys())));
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
