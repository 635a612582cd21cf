package lamplighter.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import picocli.CommandLine.Option;

/** An operator's command whose result can also be had as JSON. */
public abstract class ReportingCommand extends OperatorCommand {
    @Option(names = "--json", description = "Prints the result as JSON.")
    private boolean json;

    protected final boolean wantsJson() {
        return json;
    }

    protected final void report(JsonNode data, Object text) {
        out().println(json ? data.toPrettyString() : text);
    }
}
