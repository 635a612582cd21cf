package lamplighter.cli.hosts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.cli.common.ConditionOptions;
import lamplighter.node.operations.AppJson;
import lamplighter.operator.apps.AppDefinitions;
import picocli.CommandLine.Mixin;

/** What the commands that change an app's definition share. */
abstract class DefiningCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    /** @param sentence takes the app's name and its version */
    final int define(Function<AppDefinitions, CompletableFuture<AppDefinitions.Defined>> change, String sentence) {
        AppDefinitions.Defined defined =
                operate(operator -> change.apply(operator.definitions().reportingTo(progress())));
        List<String> folders = defined.versions().current().folders();
        report(
                AppJson.defined(defined),
                sentence.formatted(app, defined.versions().current().version())
                        + (folders.isEmpty() ? "" : " Its volume keeps %s.".formatted(String.join(", ", folders))));
        return 0;
    }
}
