package lamplighter.simulator;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.year.Candidate;
import lamplighter.simulator.year.Year;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "year",
        description = "Scores settings by the seconds in a year for which an awake hostname is dark.",
        showDefaultValues = true,
        footer = "%nExample: bin/simulate year --set witness=on --set ride-out=on")
final class YearCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "As for 'cluster set'.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(names = "--only", paramLabel = "TEXT", description = "Only the events with this in their names.")
    private String only = "";

    @Option(names = "--boxes", paramLabel = "N", description = "The events' counts do not follow it.")
    private int boxes = 600;

    @Option(names = "--edges", paramLabel = "N", description = "They are dealt round three pools.")
    private int edges = 3;

    @Option(names = "--seed", paramLabel = "N", description = "Picks the victims and the latencies.")
    private long seed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "How many events are simulated at once.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Override
    public void run() {
        Candidate fleet = candidate();
        PrintWriter out = spec.commandLine().getOut();
        try (var pool = Executors.newFixedThreadPool(threads)) {
            out.printf("%-42s %22s %22s%n", "", "INSTANT STARTS", "STARTS OF 2 S");
            out.printf("%-42s%s%n", "SECONDS FOR EACH HOSTNAME", "  LATE OR FAILED FAILED".repeat(2));
            Year.score(fleet, only, pool)
                    .forEach((name, dark) -> out.printf(
                            Locale.ROOT,
                            "%-42s %15.1f %6.1f %15.1f %6.1f%n",
                            name,
                            dark.late(),
                            dark.failed(),
                            dark.slowLate(),
                            dark.slowFailed()));
        }
    }

    private Candidate candidate() {
        try {
            Settings settings = Settings.DEFAULT;
            for (var setting : overrides.entrySet()) {
                settings = ScenarioCommand.with(settings, setting.getKey(), setting.getValue());
            }

            if (boxes < 30 || edges < 2 || threads < 1) {
                throw new IllegalArgumentException("it takes at least 30 boxes, 2 edges and 1 thread");
            } else if (settings.rideOut()
                    && (!settings.witness() || settings.ride().toHours() < 1)) {
                throw new IllegalArgumentException("ride-out needs witness=on, and is scored only from 1h");
            }
            return new Candidate(boxes, edges, settings, seed);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage());
        }
    }
}
