package lamplighter.cli.hosts;

import static lamplighter.cli.hosts.Layout.cell;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.packed.HashIndex;
import lamplighter.protocol.kernel.packed.PackedList;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.catalog.Hostname;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * A file for {@code hosts import}, checked whole: one hostname a line, or a table with the columns {@code hostname} and
 * optionally {@code app} and {@code app_id}. Whatever could be misread is a problem that names its line.
 *
 * <p>There may be millions of rows, so they are kept packed.
 */
final class HostsFile {
    private static final Pattern WORD_AFTER_MARK = Pattern.compile("#[^#\\h]");
    private static final String REMARK_OR_ROW =
            "it starts with # and has a hostname; put a space after the # if it is a remark, or else remove the #";

    private static final String NO_HEADER = "a file with several columns needs the header hostname,app";

    /** What databases and scripts write for a missing value. Their other marks are not valid names. */
    private static final Pattern MISSING_VALUE = Pattern.compile("(?i:null)|None|nil|undefined|NA|NaN|nan");

    private static final int MOST_ROWS = 20_000_000;

    /** Beyond this many, it is not a list with faults but some other file. */
    private static final int MOST_PROBLEMS = 1_000_000;

    private final List<Line> lines = new PackedList<>((out, line) -> line.pack(out), Line::unpack);
    private final List<Assignment> assignments = Lists.transform(lines, Line::assignment);
    private final List<Problem> problems = new ArrayList<>();
    private final Set<String> disputed = new HashSet<>();
    private final Layout layout;
    private final int hostnameColumn;
    private final int appColumn;
    private final int idColumn;

    /** Where each hostname is among the lines. It is made only when needed, since it is a third as large as they are. */
    private @Nullable HashIndex<String> index;

    private boolean hasPlainRows;

    /** The first row that starts with a number such as #1, or 0. */
    private long numberedLine;

    private record Line(long number, Assignment assignment) {
        void pack(Packer out) {
            AppId id = assignment.id();
            out.number(number);
            out.name(assignment.hostname());
            out.name(
                    assignment.hostname().equals(assignment.app())
                            ? "."
                            : Objects.requireNonNullElse(assignment.app(), ""));
            byte[] idBytes = HexFormat.of().parseHex(id == null ? "" : id.text());
            out.number(idBytes.length);
            out.bytes(idBytes);
        }

        static Line unpack(Unpacker in) {
            long number = in.number();
            String hostname = in.name();
            String app = in.name();
            byte[] id = in.bytes(in.smallNumber());
            return new Line(
                    number,
                    new Assignment(
                            hostname,
                            app.isEmpty() ? null : app.equals(".") ? hostname : app,
                            id.length == 0 ? null : new AppId(HexFormat.of().formatHex(id))));
        }
    }

    /** A fault after which other rows may be misread. */
    private static final class Doubt extends IllegalArgumentException {
        Doubt(String message) {
            super(message);
        }
    }

    /** @param afterEachPart runs as the reading goes on */
    HostsFile(Reader reader, Runnable afterEachPart) throws IOException {
        var records = new RecordReader(reader, this::readRecord, problems::add);
        layout = records.layout();
        hostnameColumn = layout.hostnameColumn();
        appColumn = layout.appColumn();
        idColumn = layout.idColumn();
        problems.addAll(layout.problems());
        records.readAll(() -> {
            checkSize();
            afterEachPart.run();
        });
        index = null;
        if (numberedLine > 0 && hasPlainRows) {
            problems.add(new Problem(numberedLine, REMARK_OR_ROW, false));
        }
        if (assignments.isEmpty()
                && problems.size() > 1
                && problems.stream().allMatch(problem -> problem.message().equals(NO_HEADER))) {
            problems.subList(1, problems.size()).clear(); // One fault of the file's, and not one of each row's.
        }
    }

    /** In the file's order, each hostname once. One that the file gives to two apps is left out. */
    List<Assignment> assignments() {
        return without(assignments, disputed);
    }

    static List<Assignment> without(List<Assignment> rows, Set<String> hostnames) {
        return hostnames.isEmpty()
                ? rows
                : Lists.transform(
                        Ints.asList(IntStream.range(0, rows.size())
                                .filter(i -> !hostnames.contains(rows.get(i).hostname()))
                                .toArray()),
                        rows::get);
    }

    List<Problem> problems() {
        return problems;
    }

    /** What is allowed, but may not be what was meant. */
    List<String> warnings() {
        var warnings = new ArrayList<String>();
        if (!layout.ignoredColumns().isEmpty()) {
            warnings.add(
                    "ignoring the columns " + layout.ignoredColumns() + "; only hostname, app and app_id are read");
        }
        if (assignments.isEmpty()) {
            warnings.add("it has no hostnames");
        }
        IntFunction<String> folded = i -> assignments.get(i).appOrDefault().toLowerCase(Locale.ROOT);
        var spellings = new HashIndex<>(folded);
        for (int i = 0; appColumn >= 0 && i < assignments.size(); i++) {
            String app = assignments.get(i).app();
            String first = app == null
                    ? null
                    : assignments
                            .get(spellings.putIfAbsent(app.toLowerCase(Locale.ROOT), i))
                            .app();
            if (first != null && !first.equals(app)) {
                warnings.add("line %d: %s and %s are two apps, since case matters in an app's name"
                        .formatted(lines.get(i).number(), first, app));
                break;
            }
        }
        return warnings;
    }

    long lineOf(String hostname) {
        int found = index().find(hostname);
        return found < 0 ? 0 : lines.get(found).number();
    }

    private HashIndex<String> index() {
        if (index == null) {
            index = new HashIndex<>(i -> assignments.get(i).hostname());
            for (int i = 0; i < assignments.size(); i++) {
                var _ = index.putIfAbsent(assignments.get(i).hostname(), i);
            }
        }
        return index;
    }

    private void checkSize() {
        if (lines.size() > MOST_ROWS) {
            throw new IllegalArgumentException("the file has over 20 million hostnames; split it");
        } else if (problems.size() > MOST_PROBLEMS) {
            throw new IllegalArgumentException(
                    "the file has over a million bad lines, the first at " + problems.getFirst());
        }
    }

    private void readRecord(CSVRecord record, long line) {
        try {
            checkNoRowIsQuoted(record);
            readRow(Layout.cells(record), line);
        } catch (IllegalArgumentException e) {
            long more = record.stream()
                    .flatMapToInt(String::chars)
                    .filter(c -> c == '\n')
                    .count();
            problems.add(new Problem(
                    line,
                    e.getMessage() + (more == 0 ? "" : " (the row ends on line " + (line + more) + ")"),
                    !(e instanceof Doubt)));
        }
    }

    private void readRow(List<String> cells, long line) {
        if (cells.isEmpty()
                || (line == 1 && cells.equals(List.of("sep=")))
                || cells.equals(layout.header())
                || isRemark(cells, line)) {
            return;
        }
        if (layout.header().isEmpty() && cells.size() > 1) {
            throw new IllegalArgumentException(NO_HEADER);
        }
        if (!layout.header().isEmpty() && cells.size() > layout.header().size()) {
            throw new IllegalArgumentException("it has more columns than the header");
        }
        String id = cell(cells, idColumn).toLowerCase(Locale.ROOT);
        if (Layout.namesBothColumns(cells) && !AppId.isValid(id)) {
            throw new Doubt("it is a second header, unlike the first; give each table a file of its own");
        }
        String written = cell(cells, hostnameColumn);
        String app = cell(cells, appColumn);
        if (written.isEmpty()) {
            throw new IllegalArgumentException("the hostname is missing; remove the line if it is a total or a note");
        }
        if (layout.header().isEmpty() && lines.isEmpty() && written.contains(" ")) {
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
        // An export passes, since it has ids.
        if (id.isEmpty() && MISSING_VALUE.matcher(app).matches()) {
            throw new IllegalArgumentException(("the app '%s' looks like a missing value;"
                            + " empty the cell, or give its app_id or use `hosts add` if that is its name")
                    .formatted(app));
        }
        add(
                new Assignment(
                        hostname, app.isEmpty() ? null : AppName.check(app), id.isEmpty() ? null : new AppId(id)),
                line);
    }

    /** Two stray quotes, such as ditto marks, make one cell of all that lies between them. */
    private void checkNoRowIsQuoted(CSVRecord record) {
        String delimiter = String.valueOf(layout.delimiter());
        for (String cell : record) {
            if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
                cell.lines()
                        .filter(part -> part.contains(delimiter))
                        .flatMap(part -> layout.split(part).stream())
                        .filter(Layout::isDottedHostname)
                        .findFirst()
                        .ifPresent(hostname -> {
                            throw new Doubt(("a quote here runs on over several lines, and takes in '%s';"
                                            + " remove the stray quotes, or put the cell on one line")
                                    .formatted(hostname));
                        });
            }
        }
    }

    /** Where the hostname is not the first column, a # may also belong to the first cell, as in the row number #1. */
    private boolean isRemark(List<String> cells, long line) {
        String first = cells.getFirst();
        String hostname = cell(cells, hostnameColumn);
        if (!first.startsWith("#")) {
            hasPlainRows = true;
            return false;
        } else if (layout.isNumbered(first) && !hostname.isEmpty()) {
            numberedLine = numberedLine == 0 ? line : numberedLine;
            return false;
        } else if (hostnameColumn > 0
                && WORD_AFTER_MARK.matcher(first).lookingAt()
                && Layout.isDottedHostname(hostname)) {
            throw new IllegalArgumentException(REMARK_OR_ROW);
        }
        return true;
    }

    private void add(Assignment assignment, long line) {
        int found = index().putIfAbsent(assignment.hostname(), lines.size());
        if (found == lines.size()) {
            lines.add(new Line(line, assignment));
            return;
        }
        Line first = lines.get(found);
        Assignment earlier = first.assignment();
        if (!earlier.appOrDefault().equals(assignment.appOrDefault())) {
            disputed.add(assignment.hostname());
            throw new IllegalArgumentException("%s is given to app %s here, but to app %s on line %d"
                    .formatted(
                            assignment.hostname(), assignment.appOrDefault(), earlier.appOrDefault(), first.number()));
        } else if (!Objects.equals(earlier.id(), assignment.id())) {
            disputed.add(assignment.hostname());
            throw new IllegalArgumentException(
                    "%s has another app_id here than on line %d".formatted(assignment.hostname(), first.number()));
        }
    }
}
