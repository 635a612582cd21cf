package lamplighter.cli.hosts;

import java.time.Duration;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.node.Durations;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.apps.AppRestart;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = {
            "Stops one app, so that its next request starts its current code.",
            "Its requests in flight finish, and new ones wait. Other apps, also those of its slot, keep running.",
            "If an image was set, the app serves until its box has fetched that."
        },
        footer = "%nExample:%n  lamplighter apps restart shop")
final class RestartAppCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Option(
            names = "--timeout",
            paramLabel = "D",
            defaultValue = "2m",
            converter = Durations.Converter.class,
            description = "How long to wait for it (default: ${DEFAULT-VALUE}).")
    private Duration timeout;

    @Override
    protected int run() {
        String box = await(context -> AppRestart.run(context, app, timeout)).orElse(null);
        report(
                AppJson.restarted(app, box),
                box == null
                        ? app + " has no owner just now, so nothing runs. It starts afresh on its next box."
                        : "Restarted %s on %s: no earlier run of it serves.".formatted(app, box));
        return 0;
    }
}
