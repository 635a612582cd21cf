package lamplighter.drill.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** What boxes that share one machine must be told to run a scenario's apps, or the demo app if it names none. */
final class RealApps {
    /** Up to 16,383, well below the ports that outgoing connections take. */
    private static final int FIRST_PORT = 4_000;

    private static final int PORTS = 12_384;

    private final Scenario.@Nullable Apps apps;
    private final int portsPerBox;
    private int nextPort = FIRST_PORT;

    RealApps(Scenario scenario) {
        apps = scenario.apps();
        int joining = scenario.events().stream()
                .filter(event -> event.action() == Action.JOIN)
                .mapToInt(Scenario.Event::count)
                .sum();
        portsPerBox = PORTS / (scenario.boxes() + joining);
    }

    /** The prepare step is given as a variable, which a release that lacks the flag ignores. */
    Map<String, String> environment() {
        Path prepare = apps == null ? null : apps.prepare();
        return prepare == null
                ? Map.of()
                : Map.of("LAMPLIGHTER_APP_PREPARE", prepare.toAbsolutePath().toString());
    }

    /** Each box gets ports of its own, and a directory that its apps can write to as any user. */
    List<String> argumentsOfNextBox(Path cache) {
        if (apps == null) {
            return List.of("--demo-app");
        }
        try {
            Files.setAttribute(Files.createDirectories(cache), "unix:mode", Integer.parseInt("1777", 8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        nextPort += portsPerBox;
        return List.of(
                "--app-command=" + apps.command().toAbsolutePath(),
                "--app-ports=" + (nextPort - portsPerBox) + "-" + (nextPort - 1),
                "--app-env=APP_CACHE=" + cache,
                "--app-env=JAVA_HOME=" + System.getProperty("java.home"));
    }
}
