package lamplighter.cli.hosts;

import java.time.Duration;
import lamplighter.node.Durations;
import lamplighter.operator.apps.AppDefinitions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rollback",
        description =
                "Deploys the last version of an app that served before its present one, or the one that you name.",
        footer = "%nExample:%n  lamplighter apps rollback shop")
final class RollbackCommand extends TryingCommand {
    @Option(names = "--to", paramLabel = "VERSION", description = "One of the kept versions that 'apps show' lists.")
    private @Nullable Long to;

    @Option(
            names = "--timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long to wait for the outcome (default: 10m).")
    private Duration timeout = AppDefinitions.USUAL_DEPLOY_LIMIT;

    @Override
    protected int run() {
        return tryVersion(definitions -> definitions.rollback(app, to, timeout), "Rolled %s back, as version %d.");
    }
}
