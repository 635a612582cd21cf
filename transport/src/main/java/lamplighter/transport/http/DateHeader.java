package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.DATE;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** Dates a reply that has no date (RFC 9110, 6.6.1). The text is made once a second, for one thread. */
final class DateHeader {
    private long second;
    private AsciiString text = AsciiString.EMPTY_STRING;

    void addIfMissing(HttpHeaders headers) {
        if (!headers.contains(DATE)) {
            long now = System.currentTimeMillis() / 1000;
            if (now != second) {
                second = now;
                text = new AsciiString(DateFormatter.format(Date.from(Instant.ofEpochSecond(now))));
            }
            headers.add(DATE, text);
        }
    }
}
