package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * What an edge believes a request is for, so that the box can check it again. It travels as
 * {@code Lamplighter-Route: SLOT GENERATION CATALOG_VERSION APP}; clients cannot send it and apps never see it.
 */
public record Envelope(String app, int slot, long generation, long catalogVersion) {
    private static final AsciiString ROUTE = AsciiString.cached("lamplighter-route");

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
