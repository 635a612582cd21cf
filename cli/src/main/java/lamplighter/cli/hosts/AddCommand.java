package lamplighter.cli.hosts;

import java.util.List;
import lamplighter.cli.common.Converters;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.state.catalog.Hostname;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add",
        description = "Adds hostnames: all of them, or none.",
        footer = "%nExample:%n  lamplighter hosts add shop.example.com '*.shop.example.com' --app shop")
final class AddCommand extends AddingCommand {
    @Parameters(arity = "1..*", paramLabel = "HOSTNAME", description = "A name, or a wildcard for one label.")
    private List<String> hostnames;

    @Option(
            names = "--app",
            paramLabel = "APP",
            converter = Converters.App.class,
            description = "The app that serves them (default: for each, an app of the same name).")
    private @Nullable String app;

    @Override
    protected int run() {
        HostChanges.Added added = add(
                usable(() -> hostnames.stream()
                        .map(Hostname::normalise)
                        .distinct()
                        .map(hostname -> new Assignment(hostname, app))
                        .toList()),
                true,
                false,
                false);
        report(json(added), text(added));
        return 0;
    }
}
