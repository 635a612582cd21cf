package lamplighter.cli.hosts;

import picocli.CommandLine.Command;

@Command(
        name = "resume",
        description = "Lets a suspended app run again.",
        footer = "%nExample:%n  lamplighter apps resume shop")
final class ResumeAppCommand extends SuspendingCommand {
    @Override
    protected int run() {
        return apply(definitions -> definitions.resume(app));
    }
}
