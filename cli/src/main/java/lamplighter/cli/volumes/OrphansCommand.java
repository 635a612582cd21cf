package lamplighter.cli.volumes;

import java.util.List;
import java.util.Objects;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.volumes.Orphans;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "orphans",
        description = {
            "Lists the volumes that no app has, such as those of apps that a restored backup lacks.",
            "'lamplighter volumes export --orphan ID' gets the files of one."
        },
        footer = "%nExample:%n  lamplighter volumes orphans")
final class OrphansCommand extends ReportingCommand {
    @Option(names = "--delete", paramLabel = "ID", description = "Deletes that one for good, with its snapshots.")
    private @Nullable String doomed;

    @Override
    protected int run() {
        String id = doomed;
        if (id != null) {
            await(context -> Orphans.delete(forVolumes(context), id));
            report(VolumeJson.deleted(id), "Deleted volume " + id + ".");
            return 0;
        }
        List<StoredVolumes.Listed> orphans = await(context -> Orphans.list(forVolumes(context)));
        if (orphans.isEmpty()) {
            report(VolumeJson.orphans(orphans), "Every volume has its app.");
            return 0;
        }
        var table = new Table().row("ID", "STORED", "SAVED");
        orphans.forEach(
                one -> table.row(one.volume().id(), Words.size(one.bytes()), Objects.toString(one.savedAt(), "never")));
        report(VolumeJson.orphans(orphans), table);
        return 0;
    }
}
