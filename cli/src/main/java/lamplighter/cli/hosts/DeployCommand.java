package lamplighter.cli.hosts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lamplighter.node.Durations;
import lamplighter.operator.apps.AppDefinitions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "deploy",
        description = {
            "Changes an app's definition, and runs the new version now. Its requests wait for the change.",
            "If the new version does not become ready, the old one returns, and this exits 1."
        },
        footer = {DefinitionArguments.KEYS, "%nExample:%n  lamplighter apps deploy shop image=ghcr.io/acme/shop:2"})
final class DeployCommand extends TryingCommand {
    @Parameters(index = "1..*", arity = "0..*", paramLabel = "KEY=VALUE", description = "One of the keys below.")
    private List<String> pairs = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long to wait for the outcome (default: 10m).")
    private Duration timeout = AppDefinitions.USUAL_DEPLOY_LIMIT;

    @Override
    protected int run() {
        Map<String, String> keys = usable(() -> DefinitionArguments.parse(pairs));
        return tryVersion(definitions -> definitions.deploy(app, keys, timeout), "Deployed %s: version %d is ready.");
    }
}
