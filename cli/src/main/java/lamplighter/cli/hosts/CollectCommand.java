package lamplighter.cli.hosts;

import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Words;
import lamplighter.protocol.operator.hosts.HostChanges;
import picocli.CommandLine.Command;

@Command(
        name = "collect",
        description = {
            "Forgets removed hostnames now, as edges do once there are many.",
            "Every app is handed over once, 16 slots a second. An app that has no hostname is kept until 'apps delete'."
        },
        footer = "%nExample:%n  lamplighter hosts collect")
final class CollectCommand extends ReportingCommand {
    @Override
    protected int run() {
        HostChanges.Collected collected = change(changes -> changes.collect(1, progress()));
        report(
                object().put("forgotten", collected.forgotten()).put("kept", collected.kept()),
                "Forgot %s, and kept %d."
                        .formatted(Words.count(collected.forgotten(), "removed hostname"), collected.kept()));
        return 0;
    }
}
