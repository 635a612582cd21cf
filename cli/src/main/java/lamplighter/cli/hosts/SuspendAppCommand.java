package lamplighter.cli.hosts;

import picocli.CommandLine.Command;

@Command(
        name = "suspend",
        description = {
            "Stops one app, and keeps it from running until 'apps resume'.",
            "Its visitors get 503 'suspended'. It keeps its hostnames, definition, state and volume."
        },
        footer = "%nExample:%n  lamplighter apps suspend shop")
final class SuspendAppCommand extends SuspendingCommand {
    @Override
    protected int run() {
        return apply(definitions -> definitions.suspend(app));
    }
}
