package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import lamplighter.protocol.state.link.BindingVersion;
import org.jspecify.annotations.Nullable;

/** {@code Lamplighter-Binding: GENERATION SEQUENCE}, on a reply from a box to an edge. Apps cannot send it, and visitors never see it. */
public final class VersionHeader {
    private static final AsciiString NAME = AsciiString.cached("lamplighter-binding");

    private VersionHeader() {}

    public static void write(BindingVersion version, HttpHeaders headers) {
        headers.set(NAME, version.generation() + " " + version.sequence());
    }

    /** Removes the header. Null if there is none. */
    public static @Nullable BindingVersion takeFrom(HttpHeaders headers) {
        String value = headers.get(NAME);
        if (value == null) {
            return null;
        }
        headers.remove(NAME);
        int space = value.indexOf(' ');
        return new BindingVersion(
                Long.parseLong(value, 0, space, 10), Long.parseLong(value, space + 1, value.length(), 10));
    }
}
