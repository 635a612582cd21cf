package lamplighter.node.operations;

import lamplighter.node.Node;
import lamplighter.node.secrets.SealingKey;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.volumes.VolumeCommands;
import lamplighter.protocol.kernel.Context;

/** What an operation runs with, on the context's thread. An edge has one {@link HostChanges}, so its calls share writes. */
public record Operator(Node node, Context context, HostChanges changes, Progress progress) {
    public VolumeCommands volumeOf(String app) {
        return new VolumeCommands(context, changes, app);
    }

    public AppDefinitions definitions() {
        return new AppDefinitions(
                context,
                changes,
                (roster, app, name, value) -> SealingKey.of(roster).seal(app, name, value));
    }
}
