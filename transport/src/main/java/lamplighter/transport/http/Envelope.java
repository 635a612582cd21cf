package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What an edge believes a request is for, so that the box can check it again. It travels as
 * {@code Lamplighter-Route: SLOT GENERATION CATALOG_VERSION APP}; clients cannot send it and apps never see it.
 */
public record Envelope(String app, int slot, long generation, long catalogVersion) {
    private static final AsciiString ROUTE = AsciiString.cached("lamplighter-route");
    private static final AsciiString REPLY_TIMEOUT = AsciiString.cached("lamplighter-reply-timeout");
    private static final Duration USUAL_REPLY_TIMEOUT = Duration.ofMinutes(1);

    /** Tells the box if the edge awaits a reply for less than the usual time. */
    static void writeReplyTimeout(Duration timeout, HttpHeaders headers) {
        if (timeout.compareTo(USUAL_REPLY_TIMEOUT) < 0) {
            headers.setInt(REPLY_TIMEOUT, (int) timeout.toMillis());
        }
    }

    static Duration replyTimeoutIn(HttpHeaders headers) {
        Integer millis = headers.getInt(REPLY_TIMEOUT);
        return millis == null ? USUAL_REPLY_TIMEOUT : Duration.ofMillis(millis);
    }

    public void writeTo(HttpHeaders headers) {
        headers.set(ROUTE, slot + " " + generation + " " + catalogVersion + " " + app);
    }

    static @Nullable Envelope of(HttpHeaders headers) {
        String[] fields = headers.get(ROUTE, "").split(" ", 4);
        if (fields.length < 4 || fields[3].isEmpty()) {
            return null;
        }
        try {
            return new Envelope(
                    fields[3], Integer.parseInt(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
        } catch (NumberFormatException _) {
            return null;
        }
    }
}
