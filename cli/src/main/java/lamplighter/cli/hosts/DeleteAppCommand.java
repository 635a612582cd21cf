package lamplighter.cli.hosts;

import lamplighter.cli.common.ConditionOptions;
import lamplighter.cli.common.Words;
import lamplighter.operator.apps.AppConditions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "delete",
        description = "Removes an app's hostnames and its state, for good. Only its generation is kept.",
        footer = "%nExample:%n  lamplighter apps delete shop")
final class DeleteAppCommand extends AppCommand {
    @Mixin
    ConditionOptions conditions = new ConditionOptions();

    @Override
    protected int run() {
        int removed = operate(operator -> AppConditions.delete(operator.context(), operator.changes(), app));
        report(
                object().put("app", app).put("removed", removed),
                "Deleted app " + app + ", with its state and " + Words.count(removed, "hostname") + ".");
        return 0;
    }
}
