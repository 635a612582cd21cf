package lamplighter.cli.hosts;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lamplighter.cli.common.Converters;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.state.app.AppId;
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

    @Option(
            names = "--expect-app-id",
            paramLabel = "ID",
            description = "Changes nothing unless that app exists, and has this id.")
    private @Nullable String appId;

    @Override
    protected int run() {
        if (appId != null && app == null) {
            throw wrongUsage("--expect-app-id goes only with --app");
        }
        AppId id = appId == null ? null : usable(() -> new AppId(requireNonNull(appId)));
        List<Assignment> assignments = usable(() -> hostnames.stream()
                .map(Hostname::normalise)
                .distinct()
                .map(hostname -> new Assignment(hostname, app, id))
                .toList());
        HostChanges.Added added =
                add(assignments, assignments, usable(() -> Permits.forOneApp(replace, id != null, createApp)), false);
        report(json(added), text(added));
        return 0;
    }
}
