package lamplighter.cli.volumes;

import static java.util.Objects.requireNonNullElse;

import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.cli.hosts.AppCommand;
import lamplighter.node.operations.VolumeJson;
import lamplighter.operator.volumes.VolumeReport;
import lamplighter.protocol.state.app.AppVolume;
import picocli.CommandLine.Command;

@Command(
        name = "show",
        description =
                "Shows an app's volume as it was last saved: its folders, size and snapshots. Exits 1 if its head is lost.",
        footer = "%nExample:%n  lamplighter volumes show shop")
final class ShowVolumeCommand extends AppCommand {
    @Override
    protected int run() {
        VolumeReport volume = await(context -> VolumeReport.of(context, app));
        var table = new Table().row("Folders", Words.folders(volume)).row("Holds", Words.volume(volume));
        if (volume.id() != null) {
            table.row(
                    "Stored in", requireNonNullElse(volume.bucket(), location()) + "/" + AppVolume.KEYS + volume.id());
        }
        volume.snapshots().reversed().forEach(snapshot -> table.row("Snapshot", snapshot.at() + "  " + snapshot.id()));
        report(VolumeJson.of(volume).put("app", app), table);
        return volume.damage() == null ? 0 : 1;
    }
}
