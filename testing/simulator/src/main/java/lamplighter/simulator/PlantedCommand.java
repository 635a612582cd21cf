package lamplighter.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import lamplighter.simulator.campaign.PlantedBug;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "planted",
        description = "Breaks each rule in a copy of the protocol, and fails unless the right checker catches it.",
        footer = "%nExample: bin/simulate planted 07")
final class PlantedCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only the bugs whose names begin so.")
    private String prefix = "";

    @Option(names = "--seeds", paramLabel = "N", description = "The most to try on each (default: 10000).")
    private int seeds = 10_000;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds at once (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException {
        Path checkout = Path.of(System.getProperty("lamplighter.checkout", "."));
        List<PlantedBug> bugs = PlantedBug.allIn(checkout).stream()
                .filter(bug -> bug.name().startsWith(prefix))
                .toList();
        if (bugs.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "no file of testing/simulator/planted begins with " + prefix);
        }
        PrintWriter out = spec.commandLine().getOut();
        int caught = 0;
        for (PlantedBug bug : bugs) {
            Path scratch = Files.createTempDirectory("planted");
            try {
                Optional<String> failure = hunt(bug, checkout, scratch);
                out.printf("%-34s %s%n", bug.name(), failure.orElse("MISSED by " + bug.checker()));
                caught += failure.isPresent() ? 1 : 0;
            } finally {
                delete(scratch);
            }
        }
        out.printf("%d of %d planted bugs were caught%n", caught, bugs.size());
        return caught == bugs.size() ? 0 : 1;
    }

    /** Runs a campaign with the broken class ahead of the real one, until the checker speaks. */
    private Optional<String> hunt(PlantedBug bug, Path checkout, Path scratch) throws IOException {
        bug.compile(checkout, scratch);
        Process campaign = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseParallelGC",
                        "-XX:ActiveProcessorCount=" + threads,
                        "-cp",
                        scratch + File.pathSeparator + System.getProperty("java.class.path"),
                        Simulate.class.getName(),
                        "campaign",
                        "1",
                        Integer.toString(seeds),
                        "--size=" + bug.size(),
                        "--max-failures=" + seeds)
                .redirectErrorStream(true)
                .start();
        try (var output = campaign.inputReader(UTF_8)) {
            return output.lines()
                    .filter(line -> line.contains(" s: " + bug.checker() + ": "))
                    .findFirst();
        } finally {
            campaign.destroyForcibly().onExit().join();
        }
    }

    private static void delete(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
