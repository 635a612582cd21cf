package lamplighter.simulator;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The command behind {@code bin/simulate}. It exits 1 if a promise was broken, and 2 on wrong usage. */
@Command(
        name = "bin/simulate",
        description = "Runs the protocol on virtual time, with seeded faults, and checks every promise.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            CampaignCommand.class,
            ReplayCommand.class,
            ScenarioCommand.class,
            LoadCommand.class,
            YearCommand.class,
            PlantedCommand.class
        })
public final class Simulate {
    private Simulate() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Simulate()).setCaseInsensitiveEnumValuesAllowed(true);
    }
}
