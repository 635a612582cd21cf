package lamplighter.cli.hosts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.state.app.DefinitionKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "set",
        description = "Stores a new version of an app's definition, for its next run.",
        footer = {
            DefinitionArguments.KEYS,
            "%nExample:%n  lamplighter apps set shop env.MODE=live secret.DB_URL=@db-url.txt"
        })
final class SetAppCommand extends DefiningCommand {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE", description = "One of the keys below.")
    private List<String> pairs = new ArrayList<>();

    @Override
    protected int run() {
        Map<String, String> keys = usable(() -> DefinitionArguments.parse(pairs));
        int exit = define(
                definitions -> definitions.set(app, keys),
                "App %s has version %d for its next run. 'lamplighter apps deploy' starts it now.");
        // A misspelt pool stops a working app.
        if (keys.keySet().stream().anyMatch(DefinitionKeys::places)) {
            String why = await(context -> AppReport.ofApp(context, app)).whyDark();
            if (why != null) {
                err().println("Warning: " + why + ".");
            }
        }
        return exit;
    }
}
