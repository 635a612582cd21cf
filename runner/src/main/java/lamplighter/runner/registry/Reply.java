package lamplighter.runner.registry;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import java.io.IOException;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one request ended.
 *
 * @param status of the last reply, after any redirects; 0 if none came
 * @param headers by their names in lower case
 * @param exit curl's, which is not 0 if the connection failed, even in the midst of a good reply
 * @param complaint curl's words
 * @param redirect the address to which it redirects, or empty
 * @param stranger where it came from, if a redirect led to another server
 */
record Reply(
        int status,
        Map<String, String> headers,
        int exit,
        String complaint,
        String redirect,
        @Nullable Address stranger) {
    /** What curl is to print after the heads. */
    static final String WRITE_OUT = "\\ncurl ended with %{exitcode} %{response_code} %{redirect_url}\\n%{errormsg}";

    /** No header can begin so, for its spaces. */
    private static final String END = "\ncurl ended with ";

    private static final Pattern ENDING = Pattern.compile("(?s)([0-9]{1,3}) ([0-9]{1,3}) ([^\n]*)\n(.*)");

    /** @param output the heads of the replies, and then {@link #WRITE_OUT} */
    static Reply parse(String output) throws IOException {
        int end = output.lastIndexOf(END);
        Matcher words = ENDING.matcher(end < 0 ? "" : output.substring(end + END.length()));
        if (!words.matches()) {
            throw new IOException("curl did not say how its request ended; it must be of version 7.75 or later");
        }
        var headers = new HashMap<String, String>();
        for (String line : output.substring(0, end).lines().toList()) {
            String[] parts = line.split(":", 2);
            if (line.startsWith("HTTP/")) {
                headers.clear();
            } else if (parts.length == 2) {
                headers.putIfAbsent(parts[0].toLowerCase(Locale.ROOT), parts[1].strip());
            }
        }
        return new Reply(
                Integer.parseInt(words.group(2)),
                headers,
                Integer.parseInt(words.group(1)),
                words.group(4).strip(),
                words.group(3),
                null);
    }

    Reply from(Address other) {
        return new Reply(status, headers, exit, complaint, redirect, other);
    }

    String challenge() {
        return headers.getOrDefault("www-authenticate", "");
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
