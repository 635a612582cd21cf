package lamplighter.runner.registry;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * How one request ended.
 *
 * @param status of the last reply, after any redirects; 0 if none came
 * @param headers by their names in lower case
 * @param exit curl's, which is not 0 if the connection failed, even in the midst of a good reply
 * @param complaint curl's words
 */
record Reply(int status, Map<String, String> headers, boolean wasRedirected, int exit, String complaint) {
    /** Starts the line that ends the output. No header can, for its spaces. */
    static final String LAST_LINE = "curl ended with ";

    /** @param output the heads of the replies, and then {@link #LAST_LINE} with the exit status, the status, the number of redirects and any complaint */
    static Reply parse(String output) {
        var headers = new HashMap<String, String>();
        int end = output.lastIndexOf(LAST_LINE);
        for (String line : output.substring(0, end).lines().toList()) {
            String[] parts = line.split(":", 2);
            if (line.startsWith("HTTP/")) {
                headers.clear();
            } else if (parts.length == 2) {
                headers.putIfAbsent(parts[0].toLowerCase(Locale.ROOT), parts[1].strip());
            }
        }
        var words = Splitter.on(' ').limit(4).splitToList(output.substring(end + LAST_LINE.length()));
        return new Reply(
                Integer.parseInt(words.get(1)),
                headers,
                !words.get(2).equals("0"),
                Integer.parseInt(words.get(0)),
                words.get(3).strip());
    }

    boolean isWhole() {
        return status / 100 == 2 && exit == 0;
    }

    /** A date is compared with the reply's own, since the box's clock may be wrong. */
    Optional<Duration> retryAfter() {
        String value = headers.getOrDefault("retry-after", "");
        if (value.matches("[0-9]{1,9}")) {
            return Optional.of(Duration.ofSeconds(Long.parseLong(value)));
        }
        try {
            return Optional.of(Duration.between(
                    ZonedDateTime.parse(headers.getOrDefault("date", ""), RFC_1123_DATE_TIME),
                    ZonedDateTime.parse(value, RFC_1123_DATE_TIME)));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }
}
