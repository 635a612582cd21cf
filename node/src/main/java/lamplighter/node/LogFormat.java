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

    /** Says whose output an entry is, since apps' names are reused. The stream is null for the box's word about that output. */
    record Origin(String app, String id, @Nullable String stream) {}

    /** @param event the protocol's event, or else the logger's short name */
    String line(Instant time, Level level, @Nullable String node, String event, String message) {
        return line(time, level, node, node == null ? "" : field("node", node), event, message);
    }

    String line(Instant time, Level level, Origin origin, String message) {
        String stream = origin.stream();
        return line(
                time,
                level,
                (origin.id() + (stream == null ? "" : " " + stream)).strip(),
                field("app", origin.app())
                        + field("app_id", origin.id())
                        + (stream == null ? "" : field("stream", stream)),
                "app",
                message);
    }

    private String line(
            Instant time, Level level, @Nullable String asText, String asJson, String event, String message) {
        String severity = level == Level.WARNING ? "WARN" : level.getName();
        return switch (this) {
            case TEXT ->
                TIME.format(time) + " " + severity + " ".repeat(Math.max(1, 6 - severity.length()))
                        + (asText == null ? "" : asText + " ") + event + ": " + printable(message);
            case JSON ->
                "{\"time\":\"" + TIME.format(time) + "\"" + field("level", severity.toLowerCase(Locale.ROOT)) + asJson
                        + field("event", event) + field("message", message) + "}";
        };
    }

    private static String field(String name, String value) {
        return ",\"" + name + "\":\"" + escaped(value) + "\"";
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
