package lamplighter.cli.cluster;

import java.nio.file.Path;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.migration.OldBackup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Copies the hostnames, the apps, their state and volumes, and the settings into a folder.",
            "The fleet runs on. The backup holds everything that was confirmed before it began."
        },
        footer = "%nExample:%n  lamplighter backup /backups/monday --bucket s3://fleet")
public final class BackupCommand extends ReportingCommand {
    @Parameters(paramLabel = "DIR", description = "A new or empty folder.")
    private Path folder;

    @Override
    protected int run() {
        var archive = FolderArchive.create(folder);
        Backup.Result result = await(_ -> OldBackup.run(node().wholeBucket(), config().bucket(), archive, progress()))
                .orElseGet(() ->
                        await(context -> Backup.run(forVolumes(context), config().bucket(), archive, progress())));
        archive.sync();
        var json = object().put("taken", result.at().toString())
                .put("hostnames", result.hostnames())
                .put("apps", result.apps())
                .put("bytes", result.bytes());
        result.lostApps().forEach(json.putArray("lost_apps")::add);
        report(
                json,
                "Backed up %s and %s into %s, in %s.%s"
                        .formatted(
                                Words.count(result.hostnames(), "hostname"),
                                Words.count(result.apps(), "app"),
                                folder,
                                Words.count(result.bytes(), "byte"),
                                result.lostApps().isEmpty()
                                        ? ""
                                        : " The bucket had lost the state of: " + Words.some(result.lostApps()) + "."));
        return 0;
    }
}
