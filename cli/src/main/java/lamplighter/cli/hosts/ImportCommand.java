package lamplighter.cli.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import lamplighter.cli.common.Words;
import lamplighter.operator.OperatorException;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Adds the hostnames in a file to those that are there.",
            "The file has one hostname a line, or is a CSV with the columns hostname and, optionally, app and app_id. It is checked"
                    + " whole before anything is written. An import is safe to interrupt and repeat."
        },
        footer = "%nExample:%n  lamplighter hosts import customers.csv --dry-run")
final class ImportCommand extends AddingCommand {

    @Parameters(paramLabel = "FILE", description = "UTF-8 text, or - for standard input.")
    private String file;

    @Option(
            names = "--adopt",
            description =
                    "Lets a row whose app_id is missing, or is another, have the app that now has that name, with its state.")
    private boolean adopt;

    @Option(
            names = "--start-empty",
            description = "After a restore or a recovery, lets an app whose app_id the cluster lacks start empty.")
    private boolean startEmpty;

    @Option(names = "--skip-bad", description = "Names the bad lines, and imports the others.")
    private boolean skipBad;

    @Override
    protected int run() {
        var hosts = read();
        var problems = new ArrayList<>(hosts.problems());
        List<Assignment> rows = hosts.assignments();
        if (!problems.stream().allMatch(Problem::skippable)) {
            return refuse(problems);
        }
        hosts.warnings().forEach(warning -> err().println(file + ": " + warning));
        // A refusal is rehearsed, so that it also names the lines that the catalog would refuse.
        while (problems.isEmpty() || !rows.isEmpty()) {
            boolean goesAhead = skipBad || problems.isEmpty();
            try {
                HostChanges.Added added = add(
                        hosts.assignments(),
                        rows,
                        Permits.forImport(replace, adopt, startEmpty, createApp),
                        !goesAhead);
                if (!goesAhead) {
                    break;
                }
                ObjectNode json = json(added);
                String skipped = problems.isEmpty() ? "" : " Skipped " + Words.count(problems.size(), "bad line") + ".";
                report(skipBad ? name(problems, json, "skipped") : json, text(added) + skipped);
                return 0;
            } catch (OperatorException e) {
                if (e.problems().isEmpty() && goesAhead) {
                    throw e;
                }
                var refused = new HashSet<String>();
                for (OperatorException.Problem problem : e.problems()) {
                    refused.add(problem.hostname());
                    problems.add(new Problem(hosts.lineOf(problem.hostname()), problem.message(), true));
                }
                List<Assignment> rest = HostsFile.without(rows, refused);
                if (!skipBad || rest.size() == rows.size()) {
                    break;
                }
                rows = rest;
            }
        }
        return refuse(problems);
    }

    private HostsFile read() {
        try (var in = new CountingInputStream(file.equals("-") ? System.in : Files.newInputStream(Path.of(file)))) {
            long size = file.equals("-") ? 0 : Files.size(Path.of(file));
            return new HostsFile(
                    new InputStreamReader(in, UTF_8.newDecoder()),
                    () -> progress().update("Reading the file", in.getCount(), Math.max(size, in.getCount())));
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(
                    file + " is not UTF-8 text; in a spreadsheet, save it as 'CSV UTF-8'", e);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException("there is no file " + file, e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
        }
    }

    private int refuse(List<Problem> problems) {
        ObjectNode json = name(problems, object(), "problems");
        boolean canSkip = !skipBad && problems.stream().allMatch(Problem::skippable);
        err().println("Nothing was imported: " + Words.count(problems.size(), "problem")
                + (canSkip ? ". --skip-bad imports the other lines." : "."));
        if (wantsJson()) {
            report(json, "");
        }
        return 1;
    }

    /** Names every one, in the file's order: on standard error, and in the JSON. */
    private ObjectNode name(List<Problem> problems, ObjectNode json, String field) {
        ArrayNode listed = json.putArray(field);
        problems.stream().sorted(Comparator.comparingLong(Problem::line)).forEach(problem -> {
            err().println(file + ": " + problem);
            if (wantsJson()) {
                listed.addObject().put("line", problem.line()).put("problem", problem.message());
            }
        });
        return json;
    }
}
