package lamplighter.cli.volumes;

import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.hosts.AppCommand;
import lamplighter.node.operations.VolumeJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "snapshot",
        description = {
            "Keeps an app's volume as it is now, and prints the snapshot's id. The app runs on.",
            "A volume keeps the last 15 that were taken this way."
        },
        footer = "%nExample:%n  lamplighter volumes snapshot shop")
final class SnapshotCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Override
    protected int run() {
        String id = operate(operator -> operator.volumeOf(app).snapshot());
        report(VolumeJson.snapshot(app, id), id);
        return 0;
    }
}
