package lamplighter.cli.volumes;

import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.hosts.AppCommand;
import lamplighter.node.operations.VolumeJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Puts a snapshot in the place of an app's volume, and restarts the app.",
            "It takes a snapshot first, so that this can be undone."
        },
        footer = "%nExample:%n  lamplighter volumes restore shop deploy-7-at-412")
final class RestoreSnapshotCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Parameters(index = "1", paramLabel = "SNAPSHOT", description = "Its id, as 'volumes show' lists it.")
    private String snapshot;

    @Override
    protected int run() {
        String undo = operate(operator -> operator.volumeOf(app).restore(snapshot));
        report(
                VolumeJson.replaced(app, undo),
                "Restored %s to %s. To undo that, restore %s.".formatted(app, snapshot, undo));
        return 0;
    }
}
