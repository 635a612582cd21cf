package lamplighter.box;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.apps.AppHost;
import lamplighter.apps.Preparer;
import lamplighter.apps.StartQueue;
import lamplighter.box.apps.AppLog;
import lamplighter.box.apps.AppMetrics;
import lamplighter.box.apps.GuardedLauncher;
import lamplighter.box.apps.HttpRun;
import lamplighter.box.apps.TrafficThread;
import lamplighter.node.Durations;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.runner.guard.RunnerSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say when apps are prepared, started and restarted. A bad one is an {@link IllegalArgumentException}. */
final class WakeOptions {

    @Option(
            names = "--app-prepare",
            paramLabel = "PROGRAM",
            description =
                    "Is run with LAMPLIGHTER_APP for an app that this box expects to inherit, to fetch its code and data.")
    private @Nullable String prepare;

    @Option(
            names = "--prepare-lead",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description =
                    "After SIGTERM, the longest that apps serve on while their heirs fetch their images or run --app-prepare (default: 2m). With 0s, no slot waits for its heir.")
    private Duration prepareLead = Preparer.DEFAULT_LEAD;

    @Option(
            names = "--max-starts",
            paramLabel = "N",
            description = "The most apps that start at once (default: as many as the machine has room for).")
    private int maxStarts = Integer.MAX_VALUE;

    @Option(
            names = "--ready-path",
            paramLabel = "/PATH",
            description = "For apps with no ready-path of their own: they get no visitor until this answers 2xx.")
    private @Nullable String readyPath;

    @Option(
            names = "--always-on",
            description = "Apps that do not say otherwise never sleep for idleness, once they have been woken.")
    private boolean alwaysOn;

    @Option(
            names = "--keep-alive",
            description = "The box may reuse its connections to apps that do not say otherwise.")
    private boolean keepAlive;

    @Option(
            names = "--hang-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description =
                    "An app that has requests and answers none for this long is restarted; 0s for never (default: 60s).")
    private Duration hangTimeout = AppHost.DEFAULT_HANG_TIMEOUT;

    /** Returns the program of {@code --app-prepare}. */
    @Nullable
    String check() {
        if (maxStarts < 1) {
            throw new IllegalArgumentException("--max-starts must be more than zero");
        }
        var _ = defaults();
        return prepare == null ? null : AppOptions.program("--app-prepare", prepare);
    }

    AppHost host(
            GuardedLauncher launcher, RunnerSettings runner, TrafficThread traffic, AppMetrics metrics, Path uploads)
            throws IOException {
        Duration startTimeout = runner.startTimeout();
        var events = new AppLog(metrics);
        Preparer preparer = runner.prepares()
                ? new Preparer(
                        runner.prepare() == null ? null : launcher::prepare, launcher, prepareLead, traffic, events)
                : null;
        var starts = new StartQueue(launcher.machine(), maxStarts, traffic);
        launcher.weighOrphansBy(starts::orphansWeight);
        return new AppHost(
                HttpRun.startedBy(launcher, traffic, uploads),
                starts,
                preparer,
                startTimeout,
                hangTimeout,
                traffic,
                events,
                defaults());
    }

    private Definition defaults() {
        var keys = new TreeMap<>(Map.of("always-on", alwaysOn ? "on" : "off", "keep-alive", keepAlive ? "on" : "off"));
        if (readyPath != null) {
            keys.put("ready-path", readyPath);
        }
        DefinitionKeys.check(keys);
        return Definition.NONE.with(0, keys);
    }
}
