package lamplighter.cli.hosts;

import java.time.Duration;
import lamplighter.node.Durations;
import lamplighter.operator.apps.AppDefinitions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rollback",
        description = "Deploys the last version of an app that served before its present one.",
        footer = "%nExample:%n  lamplighter apps rollback shop")
final class RollbackCommand extends DefiningCommand {
    @Option(
            names = "--timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long to wait for the outcome (default: 10m).")
    private Duration timeout = AppDefinitions.USUAL_DEPLOY_LIMIT;

    @Override
    protected int run() {
        return define(definitions -> definitions.rollback(app, timeout), "Rolled %s back, as version %d.");
    }
}
