package lamplighter.cli.hosts;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.apps.AppDefinitions;
import picocli.CommandLine.Mixin;

/** What {@code apps suspend} and {@code apps resume} share. A late repeat of one may find that the other has followed it. */
abstract class SuspendingCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    final int apply(Function<AppDefinitions, CompletableFuture<AppDefinitions.Defined>> change) {
        AppDefinitions.Defined defined = operate(operator -> change.apply(operator.definitions()));
        report(
                AppJson.defined(defined),
                (defined.versions().isSuspended() ? "App %s is suspended, and has no run." : "App %s may run.")
                        .formatted(app));
        return 0;
    }
}
