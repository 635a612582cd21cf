package lamplighter.simulator;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import lamplighter.simulator.campaign.Trial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "replay",
        description = "Runs one seed, and prints its trace: faults, writes, messages and protocol events.",
        footer = "%nExample: bin/simulate replay 17 | grep -E 'FAULT|box-3'")
final class ReplayCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SEED")
    private long seed;

    @Option(names = "--size", description = "As in the campaign: small (the default), reference or volume.")
    private Trial.Size size = Trial.Size.SMALL;

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        Trial.Verdict verdict = Trial.run(seed, size, line -> out.write(line + "\n"));
        if (verdict.failure() == null) {
            out.printf("every promise was kept; fingerprint %016x%n", verdict.fingerprint());
            return 0;
        }
        out.println("FAILED " + verdict.complaint());
        verdict.failure().printStackTrace(spec.commandLine().getErr());
        return 1;
    }
}
