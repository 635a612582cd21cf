package lamplighter.simulator;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.report.Report;
import lamplighter.drill.scenario.BadInput;
import lamplighter.drill.scenario.Scenario;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.scenario.ScenarioRun;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "scenario",
        description =
                "Models the timing of scenario files under the reference store profile, with demo apps and brief requests.",
        footer = "%nExample: bin/simulate scenario scenarios/pool-loss.json --set witness=on")
final class ScenarioCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE")
    private List<Path> files;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "As for 'cluster set'.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(names = "--seed", paramLabel = "N", description = "In place of the file's.")
    private @Nullable Long seed;

    @Option(names = "--boxes", paramLabel = "N", description = "In place of the file's; the pools keep their shares.")
    private @Nullable Integer boxes;

    @Option(names = "--hostnames", paramLabel = "N", description = "In place of the file's.")
    private @Nullable Integer hostnames;

    @Option(names = "--edges", paramLabel = "N", description = "In place of the file's.")
    private @Nullable Integer edges;

    @Option(names = "--out", paramLabel = "DIR", description = "Gets a record for each file. Default: out/model.")
    private Path records = Path.of("out", "model");

    @Option(names = "--trace", description = "Prints the trace too.")
    private boolean trace;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        boolean kept = true;
        for (Path file : files) {
            var dir =
                    new RecordDir(records.resolve(file.getFileName().toString().replaceFirst("\\.json$", "")));
            try {
                ScenarioRun run = prepare(file, out);
                dir.prepare();
                Report report = run.run(dir);
                report.save(dir);
                report.printVerdict(dir, out);
                kept &= report.promisesKept();
            } catch (BadInput e) {
                throw new ParameterException(spec.commandLine(), e.getMessage());
            } catch (DrillFailure e) {
                spec.commandLine().getErr().println(file + ": " + e.getMessage());
                kept = false;
            }
        }
        return kept ? 0 : 1;
    }

    private ScenarioRun prepare(Path file, PrintWriter out) {
        try {
            Scenario read = Scenario.read(file);
            Scenario scenario = read.with(requireNonNullElse(seed, read.seed()), null, overrides)
                    .resized(
                            requireNonNullElse(boxes, read.boxes()),
                            requireNonNullElse(hostnames, read.hostnames()),
                            requireNonNullElse(edges, read.edges()));
            var wanted = new LinkedHashMap<>(scenario.settings());
            String slots = wanted.remove("slots");
            Settings settings = Settings.DEFAULT;
            for (var setting : wanted.entrySet()) {
                settings = with(settings, setting.getKey(), setting.getValue());
            }
            return new ScenarioRun(
                    scenario,
                    slots == null ? CatalogHead.DEFAULT_SLOTS : Integer.parseInt(slots),
                    settings,
                    trace ? line -> out.write(line + "\n") : null);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), file + ": " + e.getMessage());
        }
    }

    static Settings with(Settings settings, String key, String value) {
        String setting = key + "=" + value;
        if (setting.matches("lease=[0-9.]+s")) {
            return settings.withLeaseMillis(Math.round(1000 * Double.parseDouble(value.replace("s", ""))));
        } else if (setting.matches("budget=[0-9]+")) {
            return settings.withBudget(Integer.parseInt(value));
        } else if (setting.matches("rebalance=(on|off)")) {
            return settings.withRebalance(value.equals("on"));
        } else if (setting.matches("witness-lease=[0-9.]+s")) {
            return settings.withWitnessLeaseMillis(Math.round(1000 * Double.parseDouble(value.replace("s", ""))));
        } else if (setting.matches("ride-out=(on|off)")) {
            return settings.withRideOut(value.equals("on"));
        } else if (key.equals("ride-out")) {
            return settings.withRide(Quantities.duration(value));
        } else if (setting.matches("witness=(on|off)")) {
            return settings.withWitness(value.equals("on"));
        } else if (setting.matches("orphan-wait=[0-9.]+s")) {
            return settings.withOrphanWaitMillis(Math.round(1000 * Double.parseDouble(value.replace("s", ""))));
        } else if (setting.matches("retry-reads=(on|off)")) {
            return settings.withRetryReads(value.equals("on"));
        }
        throw new IllegalArgumentException(
                setting + " is no setting: try lease=8s, budget=3000, rebalance=off, witness=on or slots=16384");
    }
}
