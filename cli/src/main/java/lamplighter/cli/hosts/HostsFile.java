package lamplighter.cli.hosts;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import lamplighter.protocol.catalog.AppName;
import lamplighter.protocol.catalog.Hostname;
import lamplighter.protocol.operator.hosts.Assignment;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A file for {@code hosts import}, checked whole: one hostname a line, or a table with the columns {@code hostname} and
 * optionally {@code app}. Whatever could be misread is a problem that names its line.
 */
final class HostsFile {
    private final List<Assignment> assignments = new ArrayList<>();
    private final Map<String, Seen> seen = new HashMap<>();
    private final List<String> problems = new ArrayList<>();
    private final Layout layout;
    private final int hostnameColumn;
    private final int appColumn;

    private record Seen(int index, long line) {}

    HostsFile(String content) {
        String text = content.startsWith("\uFEFF") ? content.substring(1) : content;
        layout = Layout.of(text);
        hostnameColumn = layout.hostnameColumn();
        appColumn = layout.appColumn();
        problems.addAll(layout.problems());
        if (problems.isEmpty()) {
            readRows(text.substring(layout.bodyOffset()));
        }
    }

    /** In the file's order, each hostname once. */
    List<Assignment> assignments() {
        return assignments;
    }

    List<String> problems() {
        return problems;
    }

    /** What is allowed, but may not be what was meant. */
    List<String> warnings() {
        var warnings = new ArrayList<String>();
        if (!layout.ignoredColumns().isEmpty()) {
            warnings.add("ignoring the columns " + layout.ignoredColumns() + "; only hostname and app are read");
        }
        if (assignments.isEmpty()) {
            warnings.add("it has no hostnames");
        }
        var spellings = new HashMap<String, String>();
        for (Assignment assignment : assignments) {
            String app = assignment.app();
            String first = app == null ? null : spellings.putIfAbsent(app.toLowerCase(Locale.ROOT), app);
            if (first != null && !first.equals(app)) {
                warnings.add("line %d: %s and %s are two apps, since case matters in an app's name"
                        .formatted(lineOf(assignment.hostname()), first, app));
                break;
            }
        }
        return warnings;
    }

    long lineOf(String hostname) {
        Seen first = seen.get(hostname);
        return first == null ? 0 : first.line();
    }

    private void readRows(String body) {
        long line = layout.bodyLine();
        try (var parser = CSVParser.parse(body, Layout.format(layout.delimiter()))) {
            for (CSVRecord record : parser) {
                try {
                    readRow(Layout.cells(record), line);
                } catch (IllegalArgumentException e) {
                    problems.add("line " + line + ": " + e.getMessage());
                }
                line = layout.bodyLine() + parser.getCurrentLineNumber();
            }
        } catch (IOException | UncheckedIOException e) {
            problems.add("line " + line + ": a quote is not closed, or text follows a closing quote");
        }
    }

    private void readRow(List<String> cells, long line) {
        if (cells.isEmpty()
                || isRemark(cells)
                || (line == 1 && cells.equals(List.of("sep=")))
                || cells.equals(layout.header())) {
            return;
        }
        if (layout.header().isEmpty() && cells.size() > 1) {
            throw new IllegalArgumentException("a file with several columns needs the header hostname,app");
        }
        if (!layout.header().isEmpty() && cells.size() > layout.header().size()) {
            throw new IllegalArgumentException("it has more columns than the header");
        }
        String written = cell(cells, hostnameColumn);
        String app = cell(cells, appColumn);
        if (written.isEmpty()) {
            throw new IllegalArgumentException("the hostname is missing; remove the line if it is a total or a note");
        }
        if (layout.header().isEmpty() && seen.isEmpty() && written.contains(" ")) {
            throw new IllegalArgumentException(
                    "it has a space, as a title does; start it with #, or put the header hostname below it");
        }
        String hostname = Hostname.normalise(written);
        // "Domains" and "Total,3" are valid names, but far more often a title or a footer. An export passes.
        if (!hostname.contains(".") && (app.isEmpty() || !hostname.equals(written))) {
            throw new IllegalArgumentException(("'%s' has no dot and looks like a heading or a total;"
                            + " remove the line, or use `hosts add` if it is a hostname")
                    .formatted(written));
        }
        add(new Assignment(hostname, app.isEmpty() ? null : AppName.check(app)), line);
    }

    /** A row number such as #1 in a first column does not make a row with a hostname a remark. */
    private boolean isRemark(List<String> cells) {
        return cells.getFirst().startsWith("#")
                && (hostnameColumn == 0 || cell(cells, hostnameColumn).isEmpty());
    }

    private void add(Assignment assignment, long line) {
        Seen first = seen.putIfAbsent(assignment.hostname(), new Seen(assignments.size(), line));
        if (first == null) {
            assignments.add(assignment);
            return;
        }
        Assignment earlier = assignments.get(first.index());
        if (!earlier.appOrDefault().equals(assignment.appOrDefault())) {
            throw new IllegalArgumentException("%s is given to app %s here, but to app %s on line %d"
                    .formatted(assignment.hostname(), assignment.appOrDefault(), earlier.appOrDefault(), first.line()));
        }
    }

    private static String cell(List<String> cells, int column) {
        return column >= 0 && column < cells.size() ? cells.get(column) : "";
    }
}
