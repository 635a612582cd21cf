package lamplighter.cli.hosts;

import java.time.Duration;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.Converters;
import lamplighter.node.Durations;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.apps.AppMove;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "move",
        description = {
            "Moves an app to another box, with its state, and waits until that box owns it.",
            "No other app is touched. It is not pinned there: a failure or a drain moves it as any other."
        },
        footer = "%nExample:%n  lamplighter apps move shop --to box-17")
final class MoveAppCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Option(
            names = "--to",
            paramLabel = "BOX",
            converter = Converters.Box.class,
            description = "Where it goes (default: the serving box with the fewest requests for its weight).")
    private @Nullable String to;

    @Option(
            names = "--timeout",
            paramLabel = "D",
            defaultValue = "2m",
            converter = Durations.Converter.class,
            description = "How long to wait for it (default: ${DEFAULT-VALUE}).")
    private Duration timeout;

    @Override
    protected int run() {
        AppMove.Result move = await(context -> AppMove.run(context, app, to, timeout, progress()));
        report(
                AppJson.moved(app, move),
                move.to().equals(move.from())
                        ? "%s is already on %s.".formatted(app, move.to())
                        : "Moved %s %sto %s."
                                .formatted(app, move.from() == null ? "" : "from " + move.from() + " ", move.to()));
        return 0;
    }
}
