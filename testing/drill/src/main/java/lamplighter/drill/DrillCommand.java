package lamplighter.drill;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import lamplighter.drill.fleet.ContainerBoxes;
import lamplighter.drill.fleet.Definitions;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.fleet.Layout;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.report.Judge;
import lamplighter.drill.report.Report;
import lamplighter.drill.run.AttachedDrill;
import lamplighter.drill.run.LocalDrill;
import lamplighter.drill.scenario.Attachment;
import lamplighter.drill.scenario.BadInput;
import lamplighter.drill.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lamplighter drill}: runs a scenario on real processes, and judges what happened. */
@Command(
        name = "drill",
        header = "Run a scenario of faults on real processes, and check each promise.",
        description = "Writes the record, report.json and timeline.svg into DIR, and exits 1 if a promise is broken.",
        footer = {"%nExample:", "  lamplighter drill scenarios/small.json --out out/small"})
public final class DrillCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "SCENARIO.json",
            arity = "0..1",
            description = "See scenarios/ and testing/drill/README.md.")
    private @Nullable Path scenarioFile;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            required = true,
            description = "Where the record goes. An earlier drill's record there is replaced.")
    private Path out;

    @Option(names = "--seed", paramLabel = "N|fresh", description = "Replaces the scenario's seed.")
    private @Nullable String seed;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting, as for `cluster set`. Repeatable.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--app-command",
            paramLabel = "PROGRAM",
            description = "Run real apps, which must answer as the demo app does.")
    private @Nullable Path appCommand;

    @Option(
            names = "--launcher",
            paramLabel = "PROGRAM",
            description =
                    "Another release's bin/lamplighter, for the boxes, edges and commands. The store stays this one's.")
    private @Nullable Path launcher;

    @Option(
            names = "--boxes-per-process",
            paramLabel = "N",
            description = "Default: 1, unless the fleet is too big for this machine.")
    private @Nullable Integer boxesPerProcess;

    @Option(names = "--dial-out", description = "Start every box with --dial-out.")
    private boolean dialOut;

    @Option(
            names = "--store-data",
            paramLabel = "DIR",
            description = "An empty folder for the store, such as one that is not on the boxes' disk.")
    private @Nullable Path storeData;

    @Option(
            names = "--attach",
            paramLabel = "FILE",
            description = "Instead of a scenario: record a running fleet that someone else faults. Then run `check`.")
    private @Nullable Path attachFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter err = spec.commandLine().getErr();
        var dir = new RecordDir(out.toAbsolutePath());
        try {
            if (scenarioFile != null && attachFile == null) {
                return runScenario(Scenario.read(scenarioFile), dir, err);
            } else if (attachFile != null && scenarioFile == null) {
                return attach(attachFile, dir, err);
            }
            throw new BadInput("give either a scenario file or --attach FILE");
        } catch (BadInput | DrillFailure e) {
            err.println("lamplighter drill: " + e.getMessage());
            return e instanceof BadInput ? ExitCode.USAGE : ExitCode.SOFTWARE;
        }
    }

    private int runScenario(Scenario given, RecordDir dir, PrintWriter err) throws IOException, InterruptedException {
        Scenario.Apps apps = appCommand == null ? given.apps() : new Scenario.Apps(appCommand, null);
        Layout layout = layout(given.with(seedOr(given.seed()), apps, settings));
        Scenario.Containers containers = given.containers();
        Stream.of(
                        launcher,
                        containers == null ? null : containers.images(),
                        apps == null ? null : apps.command(),
                        apps == null ? null : apps.prepare())
                .forEach(program -> {
                    if (program != null && !(Files.isRegularFile(program) && Files.isExecutable(program))) {
                        throw new BadInput(program + " is not an executable file");
                    }
                });
        String own = System.getProperty("lamplighter.launcher");
        if (own == null) {
            throw new BadInput("start the drill through bin/lamplighter, which it uses to start the nodes");
        }
        Judge.requirePython();
        dir.prepare();
        if (storeData != null) {
            Files.createSymbolicLink(Files.createDirectories(dir.work()).resolve("store"), storeData.toRealPath());
        }
        new LocalDrill(Path.of(own), launcher == null ? Path.of(own) : launcher.toAbsolutePath(), layout, dir, err)
                .run();
        Report report = Report.of(dir, dir.audit(), List.of());
        report.save(dir);
        report.printVerdict(dir, spec.commandLine().getOut());
        return report.promisesKept() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private int attach(Path file, RecordDir dir, PrintWriter err) throws IOException, InterruptedException {
        if (seed != null
                || !settings.isEmpty()
                || appCommand != null
                || launcher != null
                || boxesPerProcess != null
                || storeData != null
                || dialOut) {
            throw new BadInput("--attach starts no fleet, and takes no other option than --out");
        }
        Attachment fleet = Attachment.read(file);
        List<String> hostnames = fleet.readHostnames(file);
        Path auditLog = fleet.auditLog() == null ? null : file.resolveSibling(fleet.auditLog());
        Definitions definitions =
                fleet.definitions() == null ? null : Definitions.read(file.resolveSibling(fleet.definitions()));
        dir.prepare();
        new AttachedDrill(fleet, hostnames, auditLog, definitions, dir, err).run();
        spec.commandLine()
                .getOut()
                .println("Recorded. Next: lamplighter check " + out + " --audit-log FILE --faults FILE");
        return ExitCode.OK;
    }

    private Layout layout(Scenario scenario) {
        if (boxesPerProcess != null && boxesPerProcess < 1) {
            throw new BadInput("--boxes-per-process must be at least 1, not " + boxesPerProcess);
        }
        var layout = new Layout(
                scenario,
                boxesPerProcess == null ? Layout.fitting(scenario).boxesPerProcess() : boxesPerProcess,
                dialOut);
        Scenario.Traffic traffic = scenario.traffic();
        if (scenario.apps() == null && traffic.polls() + traffic.streams() + traffic.websockets() > 0) {
            throw new BadInput("polls, streams and websockets need real apps: add \"apps\" to the scenario");
        }
        if (scenario.edgeCores() >= Runtime.getRuntime().availableProcessors()) {
            throw new BadInput("edge_cores leaves no core of this machine for the boxes");
        }
        if (scenario.containers() != null) {
            ContainerBoxes.requireRoom(layout);
        }
        if ((scenario.apps() != null || scenario.containers() != null) && layout.boxesPerProcess() > 1) {
            throw new BadInput("real apps need a process for each box: use fewer boxes, or --boxes-per-process 1");
        }
        if (layout.leastBytes() > Layout.machineBytes()) {
            throw new BadInput(
                    "the boxes need over %d GiB of memory, and this machine has %d: use fewer, or another --boxes-per-process"
                            .formatted(layout.leastBytes() >> 30, Layout.machineBytes() >> 30));
        }
        return layout;
    }

    private long seedOr(long scenarios) {
        if (seed == null) {
            return scenarios;
        }
        try {
            return seed.equals("fresh") ? ThreadLocalRandom.current().nextInt(1_000_000_000) : Long.parseLong(seed);
        } catch (NumberFormatException _) {
            throw new BadInput("--seed must be a whole number or fresh, not \"" + seed + "\"");
        }
    }
}
