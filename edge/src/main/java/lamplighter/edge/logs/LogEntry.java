package lamplighter.edge.logs;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import lamplighter.protocol.state.link.OutputLine;

/**
 * A line as the API gives it.
 *
 * @param kind {@code stdout} or {@code stderr} for the app's own. The box's word is {@code start}, {@code end}, {@code left} or {@code gap}.
 */
public record LogEntry(String kind, String time, String box, long generation, long version, String text) {
    static final String START = "start";
    static final String END = "end";

    private static final String GAP = "gap";
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    static LogEntry of(String box, OutputLine line) {
        String kind = line.kind() == OutputLine.Kind.DROPPED
                ? GAP
                : line.kind().name().toLowerCase(Locale.ROOT);
        String time = TIME.format(Instant.ofEpochMilli(line.epochMillis()));
        return new LogEntry(kind, time, box, line.generation(), line.version(), line.text());
    }

    /** Stands just before this line. */
    LogEntry gap(String why) {
        return new LogEntry(GAP, time, box, generation, version, why);
    }
}
