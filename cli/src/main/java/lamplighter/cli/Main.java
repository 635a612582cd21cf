package lamplighter.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.List;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** The {@code lamplighter} command. It exits 0 when done, 1 when it failed, and 2 on wrong usage. */
@Command(
        name = "lamplighter",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        synopsisSubcommandLabel = "COMMAND",
        description = "Gives each hostname exactly one live box, through a shared bucket alone.",
        footer = {"%nEvery flag has a variable: --bucket is LAMPLIGHTER_BUCKET.", "To see it work: lamplighter up"})
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(run(args));
    }

    /** Runs a command in this JVM, and returns its exit code. */
    public static int run(String... args) {
        CommandLine cli = commandLine(args);
        int code = cli.execute(args);
        // Both flush, and both keep a failed write to themselves until they are asked.
        boolean cut = cli.getOut().checkError() || System.out.checkError();
        if (cut && code == CommandLine.ExitCode.OK) {
            cli.getErr().println("lamplighter: the output is incomplete: its disk is full, or its reader has gone");
            code = CommandLine.ExitCode.SOFTWARE;
        }
        cli.getErr().flush();
        return code;
    }

    /** Holds only the command that the arguments name, since reading them all would double the start-up time. */
    static CommandLine commandLine(String... args) {
        var cli = new CommandLine(new Main());
        Commands.forFirstArgument(args.length == 0 ? "" : args[0]).forEach(cli::addSubcommand);
        cli.getSubcommands().values().forEach(Main::addHelp);
        return cli.setDefaultValueProvider(new EnvironmentDefaults(System.getenv(), List.of(args)))
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setParameterExceptionHandler((problem, _) -> wrongUsage(problem))
                .setExecutionExceptionHandler((failure, command, _) -> failed(failure, command));
    }

    private static void addHelp(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        if (spec.findOption("--help") == null) {
            spec.addOption(CommandLine.Model.OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Shows this help.")
                    .build());
        }
        command.getSubcommands().values().forEach(Main::addHelp);
    }

    private static int wrongUsage(ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        String name = command.getCommandSpec().qualifiedName();
        PrintWriter err = command.getErr();
        err.println(name + ": " + problem.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(problem, err);
        if (command.getSubcommands().isEmpty() || problem instanceof CommandLine.UnmatchedArgumentException) {
            err.println("See '" + name + " --help'.");
        } else {
            command.usage(err);
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int failed(Exception failure, CommandLine command) {
        Throwable cause = Futures.cause(failure);
        // A message of ours is a sentence. The JDK's are often only a path, and need their class beside them.
        boolean explained = cause.getMessage() != null
                && !(cause instanceof FileSystemException)
                && !(cause instanceof NullPointerException || cause instanceof IndexOutOfBoundsException);
        command.getErr()
                .println(command.getCommandSpec().qualifiedName() + ": " + (explained ? cause.getMessage() : cause));
        if (System.getenv("LAMPLIGHTER_TRACE") != null) {
            cause.printStackTrace(command.getErr());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            String release = requireNonNullElse(Main.class.getPackage().getImplementationVersion(), "unreleased");
            return new String[] {"lamplighter " + release + " (bucket format " + Format.NEWEST + ")"};
        }
    }
}
