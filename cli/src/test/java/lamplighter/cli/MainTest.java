package lamplighter.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class MainTest {
    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @CsvSource({
        "stauts, lamplighter status",
        "hosts, Missing required subcommand",
        "hosts add a.example --ap x, Unknown option",
        "hosts add a.example --app ../x, is not an app name",
        "hosts show a..example, empty label",
        "hosts list --dark --box a, not both",
        "drain a/b, is no box name",
        "evict a --timeout soon, is not a duration",
        "init --slots 0, must be a whole number",
        "init --slots 65537, 65536",
        "cluster set slots=65537, 65536",
        "cluster set lease=0s, from 2s to 20s",
        "cluster set lease=21s, from 2s to 20s",
        "cluster set lease, is not KEY=VALUE",
        "cluster set budget=lots, must be a whole number",
        "cluster set rebalance=yes, must be on or off",
        "cluster set orphan-wait=2m, from 0s to 60s",
        "cluster set retry-reads=1, must be on or off",
        "cluster set witness=on witness=off, given twice",
        "up --boxes 0, --boxes must be from 1"
    })
    void wrongUsageExits2AndSaysWhy(String command, String reason) {
        String[] args = command.split(" ", -1);
        var nowhere = Map.of("LAMPLIGHTER_BUCKET", "s3://fleet", "LAMPLIGHTER_ENDPOINT", "http://127.0.0.1:1");

        int exit = commandLine(nowhere, args).execute(args);

        assertThat(exit).isEqualTo(2);
        assertThat(err.toString()).contains(reason).doesNotContain("Exception");
    }

    @Test
    void everyFlagHasAVariableAndTheFlagWins() {
        var variables = Map.of(
                "LAMPLIGHTER_BUCKET",
                "s3://fleet",
                "LAMPLIGHTER_DRY_RUN",
                "1",
                "LAMPLIGHTER_JSON",
                "true",
                "LAMPLIGHTER_APP",
                "env");
        String[] args = {"hosts", "add", "a.example", "--json", "--app", "flag"};

        CommandSpec add = commandLine(variables, args)
                .parseArgs(args)
                .subcommand()
                .subcommand()
                .commandSpec();

        assertThat(Stream.of("--dry-run", "--json", "--replace", "--app")
                        .<Object>map(flag -> add.findOption(flag).getValue()))
                .containsExactly(true, true, false, "flag");
    }

    @Test
    void aCommandsOwnWordsHideNoVariable() {
        var variables = Map.of("LAMPLIGHTER_BUCKET", "s3://fleet", "LAMPLIGHTER_EXPECT_APP_ID", "id");
        String[] args = {"apps", "exec", "shop", "--", "backup", "--bucket", "photos", "--expect-app-id"};

        CommandSpec exec = commandLine(variables, args)
                .parseArgs(args)
                .subcommand()
                .subcommand()
                .commandSpec();

        assertThat(exec.findOption("--expect-app-id").<String>getValue()).isEqualTo("id");
        assertThat(exec.findOption("--bucket").<Object>getValue()).asString().contains("fleet");
    }

    @Test
    void whatABoxTellsItsAppIsNoFlag() {
        assertThat(appGiven(Map.of("LAMPLIGHTER_APP", "shop"))).isEqualTo("shop");
        assertThat(appGiven(Map.of("LAMPLIGHTER_APP", "signup", "LAMPLIGHTER_BOX", "box-1")))
                .isNull();
    }

    private @Nullable String appGiven(Map<String, String> variables) {
        String[] args = {"hosts", "add", "a.example", "--bucket", "s3://fleet"};
        return commandLine(variables, args)
                .parseArgs(args)
                .subcommand()
                .subcommand()
                .commandSpec()
                .findOption("--app")
                .getValue();
    }

    @Test
    void everyCommandsHelpHasAnExample() {
        List<CommandLine> commands = leaves(Main.commandLine()).toList();

        assertThat(commands)
                .hasSizeGreaterThan(20)
                .allSatisfy(command -> assertThat(command.getUsageMessage()).contains("Example", "--help"));
    }

    private CommandLine commandLine(Map<String, String> variables, String... args) {
        return Main.commandLine(args)
                .setDefaultValueProvider(new EnvironmentDefaults(variables, List.of(args)))
                .setErr(new PrintWriter(err, true));
    }

    private static Stream<CommandLine> leaves(CommandLine command) {
        if (command.getCommandSpec().usageMessage().hidden()) {
            return Stream.empty();
        }
        return command.getSubcommands().isEmpty()
                ? Stream.of(command)
                : command.getSubcommands().values().stream().flatMap(MainTest::leaves);
    }
}
