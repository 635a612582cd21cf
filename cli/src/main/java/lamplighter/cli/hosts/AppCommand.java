package lamplighter.cli.hosts;

import lamplighter.cli.common.Converters;
import lamplighter.cli.common.ReportingCommand;
import picocli.CommandLine.Parameters;

/** A command whose first argument names an app. */
public abstract class AppCommand extends ReportingCommand {
    @Parameters(index = "0", paramLabel = "APP", converter = Converters.App.class, description = "The app's name.")
    protected String app;
}
