package lamplighter.node;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a log entry is written. Either way it is one line, whatever its message holds. */
public enum LogFormat {
    TEXT,
    JSON;

    static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    /** @param event the protocol's event, or else the logger's short name */
    String line(Instant time, Level level, @Nullable String node, String event, String message) {
        String severity = level == Level.WARNING ? "WARN" : level.getName();
        return switch (this) {
            case TEXT ->
                TIME.format(time) + " " + severity + " ".repeat(Math.max(1, 6 - severity.length()))
                        + (node == null ? "" : node + " ") + event + ": " + printable(message);
            case JSON ->
                "{\"time\":\"" + TIME.format(time) + "\",\"level\":\"" + severity.toLowerCase(Locale.ROOT)
                        + (node == null ? "" : "\",\"node\":\"" + escaped(node))
                        + "\",\"event\":\"" + escaped(event) + "\",\"message\":\"" + escaped(message) + "\"}";
        };
    }

    private static String printable(String text) {
        var line = new StringBuilder(text.length());
        text.codePoints().forEach(c -> line.appendCodePoint(Character.isISOControl(c) ? ' ' : c));
        return line.toString();
    }

    private static String escaped(String text) {
        return new String(JsonStringEncoder.getInstance().quoteAsString(text));
    }
}
