package lamplighter.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import lamplighter.simulator.campaign.Campaign;
import lamplighter.simulator.campaign.Trial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "campaign",
        description = "Runs a range of seeds on all cores.",
        footer = "%nExample: bin/simulate campaign 1 100000")
final class CampaignCommand implements Callable<Integer> {
    private static final Duration PROGRESS_GAP = Duration.ofSeconds(10);

    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FIRST", description = "The first seed.")
    private long first;

    @Parameters(index = "1", paramLabel = "LAST", description = "The last seed.")
    private long last;

    @Option(
            names = "--size",
            description =
                    "small (3 to 30 boxes, the default), nat (which dial out), reference (600), or volume (one volume, and no fleet).")
    private Trial.Size size = Trial.Size.SMALL;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds at once (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "N", description = "Stops after this many (default: 20).")
    private int mostFailures = 20;

    @Option(names = "--counters", description = "Prints how often each fault, outcome and protocol event came up.")
    private boolean showCounters;

    private long progressAt = System.nanoTime();

    @Override
    public Integer call() {
        if (last < first || threads < 1 || mostFailures < 1) {
            throw new ParameterException(
                    spec.commandLine(), "LAST must not be below FIRST, and each N must be at least 1");
        }
        PrintWriter out = spec.commandLine().getOut();
        long began = System.nanoTime();
        var campaign = new Campaign(size);
        campaign.run(first, last, threads, mostFailures, verdict -> {
            if (verdict.failure() != null) {
                out.println(campaign.explain(verdict));
            }
            showProgress(campaign);
        });
        if (showCounters) {
            campaign.counted()
                    .forEach(kind -> out.printf(
                            "%,15d  %s.%s%n",
                            campaign.counters().of(kind),
                            kind.getDeclaringClass().getSimpleName(),
                            kind));
        }
        campaign.failures().stream()
                .collect(groupingBy(verdict -> verdict.complaint().split(":", 2)[0], TreeMap::new, counting()))
                .forEach((checker, seeds) -> out.printf("%s: %,d seeds%n", checker, seeds));
        out.println("never reached: " + campaign.neverReached());
        out.printf(
                "%,d seeds in %d s: %,d failed; fingerprint %016x%n",
                campaign.seedsRun(),
                Duration.ofNanos(System.nanoTime() - began).toSeconds(),
                campaign.failures().size(),
                campaign.fingerprint());
        return campaign.failures().isEmpty() ? 0 : 1;
    }

    private void showProgress(Campaign campaign) {
        if (System.nanoTime() - progressAt > PROGRESS_GAP.toNanos()) {
            progressAt = System.nanoTime();
            spec.commandLine().getErr().printf("%,d of %,d seeds%n", campaign.seedsRun(), last - first + 1);
        }
    }
}
